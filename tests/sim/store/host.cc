#include "sim/store/host.hh"

#include "cluster/host/result_requests.hh"
#include "cluster/transport/errors.hh"
#include "sim/store/toy_run.hh"

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kSliceTime = 1s;

class LabNetwork final : public StoreNetwork {
 public:
  LabNetwork(Lab& lab, Process& process, size_t self) : lab_(lab), process_(process), self_(self) {
    for (size_t host = 0; host < lab.in_file; ++host) machines_.push_back(host);
    if (lab.own_files.contains(self)) machines_ = lab.own_files.at(self);
    for (const size_t host : machines_) {
      names_.push_back(lab.names[host]);
      places_.push_back(lab.place_of(host));
    }
  }

  const std::vector<std::string>& hosts() const override { return names_; }
  const std::vector<std::string>& places() const override { return places_; }
  HostId self() const override {
    return static_cast<HostId>(std::ranges::find(machines_, self_) - machines_.begin());
  }
  std::unique_ptr<MessageChannel> dial(HostId host, Nanos patience) override {
    return dial_place(places_[index_of(host)], patience);
  }
  std::unique_ptr<MessageChannel> dial_place(const std::string& place, Nanos patience) override {
    return lab_.network.dial(process_, self_, std::stoul(place.substr(place.find(' '))), "store", patience);
  }
  StoreSites sites() const override {
    std::vector<StoreSite> apart;
    apart.reserve(names_.size());
    for (const std::string& name : names_) apart.push_back({name, name, name});
    return StoreSites(std::move(apart));
  }

 private:
  Lab& lab_;
  Process& process_;
  size_t self_;
  std::vector<size_t> machines_;
  std::vector<std::string> names_, places_;
};

}  // namespace

LabHost::LabHost(Lab& lab, Process& process, size_t self, Drive& drive)
    : lab_(lab),
      process_(process),
      self_(self),
      store_(drive.mount(process)),
      replicator_(store_, std::make_unique<LabNetwork>(lab, process, self), process, lab.slice_bytes),
      archive_(store_, {.replicator = &replicator_, .summarize = summarize_toy_run, .scheduler = &process}),
      upkeep_(process.now()) {}

void LabHost::live() {
  Process::activity() = "upkeep";
  replicator_.outsiders().note_file(archive_.next_order(process_.now()));
  while (process_.is_alive() && (in_run_since_ || !is_outdated_)) {
    if (!in_run_since_) replicator_.read_unread();
    if (!restored_ || upkeep_.is_due(process_.now(), in_run_since_.has_value(), replicator_.check())) {
      if (restored_ && upkeep_.wants_a_gap(process_.now()))
        lab_.simulation.count("gaps that a host asked for");
      if (!archive_.maintain(!restored_, !restored_).met_run)
        upkeep_.note_round(process_.now(), replicator_.check());
      restored_ = true;
    }
    process_.sleep(!in_run_since_ && replicator_.check() == StoreCheck::kReading ? kSliceTime : lab_.glance);
  }
}

bool LabHost::wants_run() const {
  return restored_ && !in_run_since_ && !is_outdated_ && !upkeep_.wants_a_gap(process_.now());
}

void LabHost::restart_after_run() {
  is_outdated_ = true;
  replicator_.attendance().mark_outdated();
}

void LabHost::check_store() {
  while (!restored_ && process_.is_alive()) process_.sleep(10ms);
  replicator_.check_everything([this] { return in_run_since_.has_value(); }, [](uint8_t /*percent*/) {});
  if (in_run_since_ || archive_.maintain(true, true).met_run) replicator_.repair(true, true);
}

std::vector<std::string> LabHost::take_over(size_t staying) {
  return Replicator(store_, std::make_unique<LabNetwork>(lab_, process_, self_), process_)
      .take_over(staying, true, {});
}

void LabHost::serve(const std::string& service, Socket& caller) {
  if (service == "store") return replicator_.serve(caller);
  if (service == "status") return;
  // A real client waits likewise before it reserves the hosts that it needs.
  while (service == "run" && !restored_ && process_.is_alive()) process_.sleep(100ms);
  const std::string request = caller.receive(4 * kPatience);
  service == "run" ? take_part(caller, request) : answer(caller, decode_message(request));
}

void LabHost::take_part(Socket& client, const std::string& run) {
  if (in_run_since_ || is_outdated_) return;
  in_run_since_ = process_.now();
  if (replicator_.check() == StoreCheck::kReading)
    lab_.simulation.count("runs on a host with unread objects");
  try {
    take_part_in_toy_run(lab_, process_, archive_, client, run);
  } catch (const WireError&) {
    lab_.simulation.count("hosts deserted before a start");
  }
  in_run_since_.reset();
}

void LabHost::answer(Socket& client, const ControlMessage& request) {
  const auto send = [&](const ControlMessage& message) { client.send(encode_message(message), kPatience); };
  const bool may_write =
      std::holds_alternative<AskSettle>(request) || std::holds_alternative<AskAdopt>(request) ||
      std::holds_alternative<AskDraft>(request) || std::holds_alternative<AskCommit>(request);
  if (!may_write) Process::activity() = "reading";
  try {
    if (!restored_) {
      lab_.simulation.count("requests refused while catching up");
      throw CatchingUp("it is repairing its store");
    }
    answer_about_results(archive_, request, send);
  } catch (const std::exception& error) {
    send(failure_of(error));
  }
}

void start_host(Lab& lab, size_t host, Drive* drive) {
  if (lab.is_up(host)) return;
  lab.simulation.note("h{} starts", host);
  Process& process = lab.new_process();
  lab.running[host] = &process;
  lab.served[host].reset();
  process.spawn([&lab, &process, host, drive] {
    const auto own =
        std::make_shared<LabHost>(lab, process, host, drive != nullptr ? *drive : lab.drives[host]);
    if (!process.is_alive()) return;
    lab.network.listen(host, process,
                       [own](const std::string& service, Socket& caller) { own->serve(service, caller); });
    lab.served[host] = own;
    own->live();
    if (!process.is_alive()) return;
    lab.simulation.after(0s, [&lab, &process, host, drive] {
      process.kill(false);
      start_host(lab, host, drive);
    });
  });
}

}  // namespace skein::sim
