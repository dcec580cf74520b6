#include "cluster/host/result_requests.hh"
#include "cluster/transport/errors.hh"
#include "sim/store/toy_run.hh"

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

class LabNetwork final : public StoreNetwork {
 public:
  LabNetwork(Lab& lab, Process& process, size_t self) : lab_(lab), process_(process), self_(self) {}

  const std::vector<std::string>& hosts() const override { return lab_.names; }
  HostId self() const override { return static_cast<HostId>(self_); }
  std::unique_ptr<MessageChannel> dial(HostId host, Nanos patience) override {
    return lab_.network.dial(process_, self_, index_of(host), "store", patience);
  }
  StoreSites sites() const override {
    std::vector<StoreSite> apart;
    apart.reserve(lab_.names.size());
    for (const std::string& name : lab_.names) apart.push_back({name, name, name});
    return StoreSites(std::move(apart));
  }

 private:
  Lab& lab_;
  Process& process_;
  size_t self_;
};

// Joins the parts as Host does.
class LabHost {
 public:
  LabHost(Lab& lab, Process& process, size_t self, Drive& drive)
      : lab_(lab),
        process_(process),
        store_(drive.mount(process)),
        replicator_(store_, std::make_unique<LabNetwork>(lab, process, self), process),
        archive_(store_,
                 {.replicator = &replicator_, .summarize = summarize_toy_run, .scheduler = &process}) {}

  void live() {
    for (bool first = true; process_.is_alive(); first = false, process_.sleep(5s)) {
      if (!in_run_) archive_.maintain(first, first);
      restored_ = true;
    }
  }

  void serve(const std::string& service, Socket& caller) {
    if (service == "store") return replicator_.serve(caller);
    if (service == "status") return;
    // A real client waits likewise before it reserves the hosts that it needs.
    while (service == "run" && !restored_ && process_.is_alive()) process_.sleep(100ms);
    const std::string request = caller.receive(4 * kPatience);
    service == "run" ? take_part(caller, request) : answer(caller, decode_message(request));
  }

 private:
  void take_part(Socket& client, const std::string& run) {
    if (std::exchange(in_run_, true)) return;
    try {
      take_part_in_toy_run(lab_, process_, archive_, client, run);
    } catch (const WireError&) {
      lab_.simulation.count("hosts deserted before a start");
    }
    in_run_ = false;
  }

  void answer(Socket& client, const ControlMessage& request) {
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

  Lab& lab_;
  Process& process_;
  Store store_;
  Replicator replicator_;
  Archive archive_;
  bool restored_ = false, in_run_ = false;
};

}  // namespace

void start_host(Lab& lab, size_t host, Drive* drive) {
  if (lab.is_up(host)) return;
  lab.simulation.note("h{} starts", host);
  Process& process = lab.new_process();
  lab.running[host] = &process;
  process.spawn([&lab, &process, host, drive] {
    const auto own =
        std::make_shared<LabHost>(lab, process, host, drive != nullptr ? *drive : lab.drives[host]);
    if (!process.is_alive()) return;
    lab.network.listen(host, process,
                       [own](const std::string& service, Socket& caller) { own->serve(service, caller); });
    own->live();
  });
}

}  // namespace skein::sim
