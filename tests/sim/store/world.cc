#include "sim/store/command.hh"

// Clients run, list, fetch and remove while hosts, disks and the network fail. Then all is mended, and the
// cluster must give what it owes.
namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStorm = 40s, kCalm = 90s;

class StoreWorld {
 public:
  // With an operator, runs are also deserted so that only `skein save` gives them a result.
  StoreWorld(Simulation& simulation, bool has_operator)
      : simulation_(simulation),
        lab_(simulation, 1 + std::max(simulation.below(7), simulation.below(7))),
        checker_(lab_),
        has_operator_(has_operator) {}

  void play() {
    simulation_.note("{} hosts", lab_.hosts());
    start_hosts();
    // Each seed has its own mix, so that some have many of one fault and none of another.
    for (const auto fault :
         {&StoreWorld::crash, &StoreWorld::black_out, &StoreWorld::pause, &StoreWorld::partition,
          &StoreWorld::cut_one_way, &StoreWorld::fill_disk, &StoreWorld::harm_disk, &StoreWorld::ruin_object,
          &StoreWorld::kill_client, &StoreWorld::merge_backup}) {
      if (simulation_.chance(0.4)) scatter(fault, 1 + simulation_.below(3));
    }
    for (Nanos start = simulation_.between(0s, 1s); start < kStorm; start += simulation_.between(2s, 16s))
      simulation_.after(start, [this] { run(); });
    if (simulation_.chance(0.5))
      simulation_.after(simulation_.between(3s, kStorm - 15s), [this] { take_turns(); });
    scatter(&StoreWorld::look, 4 + simulation_.below(12));
    if (has_operator_) scatter(&StoreWorld::save, 4 + simulation_.below(12));
    scatter(&StoreWorld::remove, simulation_.below(3));
    simulation_.after(kStorm + 20s, [this] { mend(); });
    simulation_.after(kStorm + kCalm, [this] { lab_.new_process().spawn([this] { audit(); }); });
    simulation_.after(1h, [this] { simulation_.require(audited_, "the cluster hung"), end(); });
    simulation_.run();
  }

 private:
  using Action = void (StoreWorld::*)();

  void scatter(Action action, size_t times) {
    for (; times > 0; --times) {
      simulation_.after(simulation_.between(0s, kStorm), [this, action] { (this->*action)(); });
    }
    if (action != &StoreWorld::remove) actions_.push_back(action);
  }

  // A run is concluded within some milliseconds of its end, which faults at random times would seldom hit.
  void stir_after(Nanos delay) {
    for (size_t count = simulation_.below(4); count > 0; --count) {
      const Action action = actions_[simulation_.below(actions_.size())];
      simulation_.after(delay + simulation_.between(0ms, 500ms), [this, action] { (this->*action)(); });
    }
  }

  size_t any_host() { return simulation_.below(lab_.hosts()); }
  size_t machines() const { return lab_.hosts() + Lab::kClientMachines; }
  Nanos a_while() { return simulation_.between(0s, simulation_.chance(0.5) ? 3s : 15s); }
  std::string any_run() {
    if (runs_.empty() || simulation_.chance(0.3)) return "last";
    return simulation_.chance(0.5) ? runs_.back() : runs_[simulation_.below(runs_.size())];
  }

  void command(std::function<void(Command&)> work) {
    const size_t machine = lab_.hosts() + simulation_.below(Lab::kClientMachines);
    Process& process = lab_.new_process();
    process.spawn([this, &process, machine, work = std::move(work)] {
      Command command(lab_, checker_, process, machine);
      work(command);
    });
  }

  void run() {
    const std::string id = runs_.emplace_back(fmt::format("r{:02}", runs_.size()));
    command([this, id](Command& command) {
      simulation_.after(100ms, [this, id] { stir_after(500ms * lab_.scripts.at(id).ticks); });
      command.run(id);
    });
    last_runner_ = &lab_.processes.back();
    if (has_operator_ && simulation_.chance(0.5))
      simulation_.after(simulation_.between(0s, 3s), [this] { desert(); });
  }

  void desert() {
    kill_client();
    for (size_t host = 0; host < lab_.hosts(); ++host) stop(host, true);
    harm_disk();
    harm_disk();
  }

  // At any moment, even while hosts are out of reach or are writing the result themselves.
  void save() {
    command([run = any_run()](Command& command) { command.save(run); });
  }

  void look() {
    if (simulation_.chance(0.3)) return command([](Command& command) { command.list(); });
    command([run = any_run(), or_draft = simulation_.chance(0.2)](Command& command) {
      command.fetch(run, or_draft);
    });
  }

  void remove() {
    command([run = any_run()](Command& command) { command.remove(run); });
  }

  void kill_client() {
    simulation_.note("the latest run's client is killed");
    if (last_runner_ != nullptr) last_runner_->kill(false);
  }

  void stop(size_t host, bool power) {
    simulation_.note("h{} {}", host, power ? "loses power" : "crashes");
    if (lab_.is_up(host)) lab_.running[host]->kill(power);
    if (power) lab_.drives[host].lose_power();
    simulation_.after(a_while(), [this, host] { start_host(lab_, host); });
  }

  void start_hosts() {
    for (size_t host = 0; host < lab_.hosts(); ++host) start_host(lab_, host);
  }

  void crash() { stop(any_host(), simulation_.chance(0.5)); }

  void black_out() {
    const double share = simulation_.chance(0.5) ? 1 : 0.5;
    for (size_t host = 0; host < lab_.hosts(); ++host) {
      if (simulation_.chance(share)) stop(host, true);
    }
  }

  // Some hosts are off while clients work with the rest, and then it is the other way round.
  void take_turns() {
    std::vector<bool> goes_first(lab_.hosts());
    for (size_t host = 0; host < lab_.hosts(); ++host) goes_first[host] = simulation_.chance(0.5);
    for (const bool first : {true, false}) {
      simulation_.after(first ? 0s : 9s, [this, goes_first, first] {
        for (size_t host = 0; host < lab_.hosts(); ++host) {
          if (goes_first[host] == first) continue;
          simulation_.note("h{} is off for a turn", host);
          lab_.running[host]->kill(false);
          simulation_.after(9s, [this, host] { start_host(lab_, host); });
        }
        if (first) simulation_.after(100ms, [this] { simulation_.chance(0.5) ? run() : remove(); });
        for (int count = 0; count < 4; ++count)
          simulation_.after(simulation_.between(1s, 8s), [this] { look(); });
      });
    }
  }

  void pause() {
    const size_t host = any_host();
    const Nanos span = a_while();
    simulation_.note("h{} pauses for {:.3f} s", host, to_seconds(span));
    lab_.running[host]->pause(span);
  }

  void heal_later() {
    simulation_.after(a_while(), [this] {
      simulation_.note("the network heals");
      lab_.network.heal();
    });
  }

  void partition() {
    std::vector<uint32_t> sides(machines());
    for (uint32_t& side : sides) side = simulation_.below(2);
    simulation_.note("the hosts, and then the clients, are on sides {}", fmt::join(sides, ""));
    for (size_t from = 0; from < machines(); ++from) {
      for (size_t to = 0; to < machines(); ++to) {
        if (sides[from] != sides[to]) lab_.network.cut(from, to);
      }
    }
    heal_later();
  }

  void cut_one_way() {
    const size_t from = simulation_.below(machines()), to = simulation_.below(machines());
    if (from == to) return;
    simulation_.note("machine {} cannot send to machine {}", from, to);
    lab_.network.cut(from, to);
    heal_later();
  }

  void fill_disk() {
    const size_t host = any_host();
    simulation_.note("h{}'s disk is full", host);
    lab_.drives[host].set_full(true);
    simulation_.after(a_while(), [this, host] { lab_.drives[host].set_full(false); });
  }

  void harm_disk() {
    const size_t host = any_host();
    const uint32_t kind = simulation_.below(3);
    if (kind == 0) lab_.drives[host].take_snapshot();
    simulation_.after(kind == 0 ? a_while() : 0s, [this, host, kind] {
      if (!checker_.can_bear_harm()) return;
      checker_.note_harm(kind == 0);
      Drive& drive = lab_.drives[host];
      const char* const what = kind == 0 ? "old" : kind == 1 ? "empty" : "damaged";
      simulation_.note("h{}'s disk is {}", host, what);
      simulation_.count(fmt::format("{} disks", what));
      stop(host, false);
      if (kind == 0) return drive.roll_back();
      if (kind == 1) return drive.wipe();
      for (const std::string& path : drive.files_under("runs")) {
        if (simulation_.chance(0.5)) drive.damage(path);
      }
      drive.take_snapshot();  // An older one would undo the damage.
    });
  }

  // One host's runs are copied into another's store while it is in use, with the tombstones that an earlier
  // release left in a store that had removed them all.
  void merge_backup() {
    const size_t from = any_host(), to = any_host();
    simulation_.note("h{}'s backup is merged into h{}", from, to);
    simulation_.count("merged backups");
    Drive& drive = lab_.drives[to];
    for (const std::string& run : runs_)
      drive.begin_copy("runs/" + run + (simulation_.chance(0.5) ? "~removed" : "/removed"), "");
    for (const std::string& path : lab_.drives[from].files_under("runs")) {
      if (!lab_.drives[from].keeps(path)) continue;
      simulation_.after(simulation_.between(0s, 3s),
                        drive.begin_copy(path, lab_.drives[from].bytes_of(path)));
    }
  }

  void ruin_object() {
    const std::vector<std::string> paths = lab_.drives[any_host()].files_under("runs");
    if (paths.empty() || simulation_.chance(0.7)) return;
    const std::string& path = paths[simulation_.below(paths.size())];
    simulation_.note("every copy of {} is damaged", path);
    checker_.excuse(std::filesystem::path(path).parent_path().filename());
    for (Drive& drive : lab_.drives) drive.damage(path);
    needs_scrub_ = true;
  }

  void mend() {
    simulation_.note("all is mended");
    lab_.network.heal();
    for (size_t host = 0; host < lab_.hosts() && needs_scrub_; ++host) stop(host, false);
  }

  void audit() {
    Process& process = lab_.processes.back();
    const auto command = [&] { return Command(lab_, checker_, process, lab_.hosts()); };
    const std::optional<Listing> listing = command().list();
    simulation_.require(listing.has_value(), "a mended cluster gives no listing");
    for (const std::string& run : runs_) {
      const auto is_saved = [&](const StoredRun& each) { return each.run == run && each.saved; };
      const bool listed = listing && std::ranges::any_of(listing->runs, is_saved);
      const std::optional<StoredRun> stored = command().fetch(run, false);
      simulation_.require(!listed || stored, run + ": it is listed as saved, and cannot be fetched");
      simulation_.require(!checker_.is_gone(run) || !stored, run + ": it came back after rm");
      if (!checker_.is_owed(run)) continue;
      simulation_.require(listed, run + ": the hosts did not save it by themselves");
      simulation_.require(stored && stored->saved && stored->copies == std::min<size_t>(3, lab_.hosts()),
                          run + ": a mended cluster does not give it, with three copies");
    }
    if (has_operator_ && listing) adopt_drafts(*listing, command());
    audited_ = true;
    simulation_.after(0s, [this] { end(); });
  }

  void adopt_drafts(const Listing& listing, Command command) {
    for (const StoredRun& draft : listing.runs) {
      if (draft.standing != Standing::kDraft || !checker_.has_scenario(draft.run)) continue;
      const std::optional<StoredRun> stored = command.save(draft.run);
      simulation_.require(stored && stored->saved && stored->copies == std::min<size_t>(3, lab_.hosts()),
                          draft.run + ": its draft cannot be saved, with three copies");
    }
  }

  void end() {
    for (Process& process : lab_.processes) process.kill(true);
  }

  Simulation& simulation_;
  Lab lab_;
  Checker checker_;
  const bool has_operator_;
  std::vector<Action> actions_;
  std::vector<std::string> runs_;
  Process* last_runner_ = nullptr;
  bool needs_scrub_ = false, audited_ = false;
};

const World kStore{"store", [](Simulation& simulation) { StoreWorld(simulation, false).play(); }};
const World kDrafts{"drafts", [](Simulation& simulation) { StoreWorld(simulation, true).play(); }};

}  // namespace
}  // namespace skein::sim
