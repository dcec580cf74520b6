#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "sim/store/command.hh"
#include "sim/store/host.hh"
#include "tools/sweep/host_pool.hh"
#include "tools/sweep/run_queue.hh"

// A sweep keeps every host busy while one fault follows another, and a host joins. Afterwards one hands over
// and leaves.
namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kFaultPeriod = 40s, kAway = 10s;
// What a host had begun before its run, it has ended by then.
constexpr Nanos kWellIntoRun = 15s;
constexpr size_t kOldRuns = 3, kScenarioBytes = 1000;
constexpr const char* kOldest = "runs/old0/scenario";

bool is_old_scenario(const std::string& path) {
  return path.starts_with("runs/old") && path.ends_with("/scenario");
}

class SweepWorld {
 public:
  explicit SweepWorld(Simulation& simulation)
      : simulation_(simulation),
        lab_(simulation, 5 + simulation.below(2)),
        checker_(lab_),
        group_(size_t{1} << simulation.below(3)),
        mix_(static_cast<Mix>(simulation.below(5))) {}

  void play() {
    lab_.in_file -= mix_ == Mix::kJoining ? 1 : 0;
    lab_.glance = 1s;
    lab_.scenario_bytes = kScenarioBytes;
    lab_.slice_bytes = 8 * Scrubber::kBytesPerObject;
    simulation_.note("{} hosts, groups of {}, mix {}", lab_.in_file, group_, static_cast<int>(mix_));
    for (size_t host = 0; host < lab_.in_file; ++host) start_host(lab_, host);
    client_.spawn([this] {
      save_old_runs();
      watch_old_runs();
      sweep();
      while (is_faulty_) client_.sleep(1s);
      if (mix_ == Mix::kClientCuts) start_with_an_empty_disk();
      is_watching_ = false;
      if (mix_ == Mix::kJoining) hand_over();
      if (mix_ == Mix::kHostFaults) find_damage();
      audit();
      simulation_.after(0s, [this] { end(); });
    });
    simulation_.after(3h, [this] { simulation_.require(is_audited_, "the sweep hung"), end(); });
    simulation_.run();
  }

 private:
  enum class Mix : uint8_t { kHostFaults, kJoining, kClientCuts, kHostGone, kDamagedDisk };

  Command command() { return {lab_, checker_, client_, lab_.hosts()}; }
  RunQueue::Moment now() const { return RunQueue::Moment{simulation_.now()}; }
  std::shared_ptr<LabHost> host_at(size_t host) {
    return lab_.is_up(host) ? lab_.served[host].lock() : nullptr;
  }

  void save_old_runs() {
    client_.sleep(kAway);
    for (size_t run = 0; run < kOldRuns; ++run) {
      const std::string id = fmt::format("old{}", run);
      note_if_saved(command().run_on(id, {simulation_.below(lab_.in_file)}, 1));
    }
    simulation_.require(saved_.size() == kOldRuns, "a run was not saved, with no fault");
    client_.sleep(20s);
  }

  void note_if_saved(const std::optional<StoredRun>& stored) {
    if (stored && stored->saved) saved_.push_back(stored->run);
  }

  // No client asks for these, so only repair touches them.
  void watch_old_runs() {
    is_watching_ = true;
    for (size_t host = 0; host < lab_.hosts(); ++host) {
      const auto is_in_run = [this, host] {
        return host_at(host) && host_at(host)->time_in_run() > kWellIntoRun;
      };
      lab_.drives[host].on_read = [this, host, is_in_run](const std::string& path, size_t bytes) {
        if (!is_watching_ || bytes < kScenarioBytes || !is_old_scenario(path)) return;
        if (Process::activity() == "upkeep") readers_.insert(host);
        simulation_.require(Process::activity() != "upkeep" || !is_in_run(), "a host read old data in a run");
      };
      lab_.drives[host].before_rename = [this, host, is_in_run](const std::string& path) {
        if (!is_watching_ || !is_old_scenario(path)) return;
        simulation_.count("old objects copied");
        // A file that has lost its seal stays where it is until it is replaced.
        const bool mends = path == kOldest && damaged_.erase(host) > 0;
        simulation_.require(mends || std::ranges::count(lab_.drives[host].files_under("runs"), path) == 0,
                            path + ": it was sent to one host twice");
        simulation_.require(mix_ != Mix::kHostGone || !is_in_run(),
                            path + ": it was sent to a host in a run");
      };
    }
  }

  void sweep() {
    const size_t jobs = lab_.in_file / group_;
    const bool is_long = mix_ == Mix::kHostGone || mix_ == Mix::kDamagedDisk;
    ticks_ = is_long ? 120 : 6 + simulation_.below(35);
    std::deque<size_t> runs(jobs * (is_long ? 8 : 4));
    std::iota(runs.begin(), runs.end(), 0);
    queue_.emplace(runs, 0);
    pool_.emplace(lab_.in_file, runs.size(), GroupSize{group_, group_});
    add_jobs();
    simulation_.after(simulation_.between(0s, kAway), [this] { begin_faults(); });
    while (working_ > 0) client_.sleep(1s);
    is_swept_ = true;
    simulation_.require(counted_ == runs.size(), "the sweep gave a run up");
  }

  void add_jobs() {
    for (const size_t wanted = pool_->grow_to(lab_.in_file); jobs_ < wanted; ++jobs_, ++working_) {
      queue_->add_allocation();
      client_.spawn([this, job = jobs_] {
        while (client_.is_alive() && !queue_->is_over(now())) {
          const std::optional<size_t> run = queue_->take(job, now());
          run ? attempt(job, *run) : client_.sleep(500ms);
        }
        --working_;
      });
    }
  }

  void attempt(size_t job, size_t run) {
    const HostPool::Hosts group = pool_->muster(job, [this](HostPool::Hosts hosts) {
      std::erase_if(hosts, [this](size_t host) {
        return !host_at(host) || !host_at(host)->wants_run() || !lab_.network.carries(lab_.hosts(), host);
      });
      return hosts;
    });
    if (group.empty()) {
      queue_->find_absent(job, run, now());
      return;
    }
    if (mix_ == Mix::kJoining && group.back() + 1 == lab_.hosts())
      simulation_.count("runs on a host that joined");
    Command one = command();
    const std::optional<StoredRun> stored = one.run_on(fmt::format("r{:03}", attempts_++), group, ticks_);
    note_if_saved(stored);
    if (stored && stored->saved && nlohmann::json::parse(stored->usual().summary).at("verdict") == "valid") {
      ++counted_;
      return queue_->finish(job);
    }
    simulation_.count("runs done again");
    simulation_.require(mix_ != Mix::kClientCuts || !one.has_started(),
                        "a client that lost its network for a minute did not get its run's files");
    queue_->fail(job, run, one.has_started() ? RunQueue::Failure::kHostLost : RunQueue::Failure::kAtStart,
                 now());
  }

  void begin_faults() {
    if (mix_ == Mix::kJoining) return join();
    if (mix_ == Mix::kHostGone) return lose_host_for_good();
    if (mix_ == Mix::kDamagedDisk) return return_with_damage();
    if (is_swept_) return;
    is_faulty_ = true;
    const Nanos length = mix_ == Mix::kClientCuts ? cut_off(lab_.hosts(), 60s) : harm_host();
    simulation_.after(length + kFaultPeriod - kAway, [this] {
      is_faulty_ = false;
      if (mix_ == Mix::kHostFaults) checker_.require_three_copies(simulation_.now() - kFaultPeriod);
      begin_faults();
    });
  }

  Nanos cut_off(size_t machine, Nanos span) {
    simulation_.note("machine {} is cut off", machine);
    for (size_t other = 0; other <= lab_.hosts(); ++other) {
      if (other == machine) continue;
      lab_.network.cut(machine, other);
      lab_.network.cut(other, machine);
    }
    simulation_.after(span, [this] { lab_.network.heal(); });
    return span;
  }

  Nanos harm_host() {
    const size_t host = simulation_.below(lab_.hosts());
    const uint32_t kind = simulation_.below(4);
    if (kind == 0) return cut_off(host, kAway);
    simulation_.note("h{} {}", host, kind == 1 ? "is killed" : kind == 2 ? "restarts" : "loses its disk");
    lab_.running[host]->kill(false);
    if (kind == 3) lose_disk(host);
    simulation_.after(kind == 1 ? kAway : 0s, [this, host] { start_host(lab_, host); });
    return kAway;
  }

  void lose_disk(size_t host) {
    simulation_.count("disks lost");
    checker_.note_harm(false);
    lab_.drives[host].wipe();
  }

  // No host is ever idle, and yet they must make up for it.
  void lose_host_for_good() {
    const size_t host = simulation_.below(lab_.hosts());
    simulation_.note("h{} is gone for good", host);
    lab_.running[host]->kill(false);
    lose_disk(host);
    is_faulty_ = true;
    simulation_.after(UpkeepClock::kLongestWithout + 2min, [this, lost = simulation_.now()] {
      checker_.require_three_copies(lost);
      is_faulty_ = false;
    });
  }

  // Only the oldest object is damaged, which is read last. The host is not kept from runs for that.
  void return_with_damage() {
    is_faulty_ = true;
    client_.spawn([this] {
      client_.sleep(4min);  // So that the store has many slices.
      const size_t host = damage_a_copy(lab_.hosts(), false);
      simulation_.note("h{} comes back with damage", host);
      restart(host);
      const Nanos back = simulation_.now();
      if (simulation_.chance(0.5)) {
        client_.sleep(simulation_.between(0s, kAway));
        cluster_up();
        simulation_.require(simulation_.now() - back < 2min, "`cluster up` waited for more than one run");
      } else {
        client_.sleep(UpkeepClock::kLongestWithout + 2min);
        simulation_.require(std::ranges::all_of(readers_, [&](size_t each) { return each == host; }),
                            "a host that had stayed up read old data again");
      }
      simulation_.require(lab_.drives[host].keeps(kOldest), "a host that came back still has its damage");
      is_faulty_ = false;
    });
  }

  void cluster_up() {
    for (size_t host = 0; host < lab_.hosts(); ++host) {
      while (!host_at(host) && client_.is_alive()) client_.sleep(10ms);
    }
    on_each_host(lab_.hosts(), [](LabHost& host) { host.check_store(); });
  }

  void join() {
    simulation_.note("h{} joins", lab_.in_file);
    start_host(lab_, lab_.in_file++);
    for (size_t host = 0; host + 1 < lab_.in_file; ++host) host_at(host)->restart_after_run();
    add_jobs();
  }

  // Calls `work` on each of the first hosts at once, as `cluster up` does.
  void on_each_host(size_t hosts, const std::function<void(LabHost&)>& work) {
    size_t left = hosts;
    for (size_t host = 0; host < hosts; ++host) {
      lab_.running[host]->spawn([&, own = host_at(host)] {
        work(*own);
        --left;
      });
    }
    while (left > 0 && client_.is_alive()) client_.sleep(100ms);
  }

  // Returns whose it is.
  size_t damage_a_copy(size_t hosts, bool is_by_program) {
    checker_.note_harm(false);
    size_t host = 0;
    while (host + 1 < hosts && !lab_.drives[host].keeps(kOldest)) ++host;
    lab_.drives[host].damage(kOldest, is_by_program);
    damaged_.insert(host);
    return host;
  }

  // Every host then sees at once what is missing.
  void start_with_an_empty_disk() {
    client_.sleep(kFaultPeriod);
    for (size_t host = 0; host < lab_.hosts(); ++host) lab_.running[host]->kill(false);
    const size_t emptied = simulation_.below(lab_.hosts());
    lose_disk(emptied);
    lab_.drives[emptied].slow_syncs_by(50ms);
    for (size_t host = 0; host < lab_.hosts(); ++host) start_host(lab_, host);
    cluster_up();
    client_.sleep(2min);
    checker_.require_three_copies(simulation_.now());
  }

  // It is the oldest, and so is read last.
  void find_damage() {
    client_.sleep(kFaultPeriod);
    checker_.require_three_copies(simulation_.now());
    damage_a_copy(lab_.hosts(), false);
    for (size_t host = 0; host < lab_.hosts(); ++host) restart(host);
    client_.sleep(5min);
    checker_.require_three_copies(simulation_.now());
    damage_a_copy(lab_.hosts(), simulation_.chance(0.5));
    cluster_up();
    checker_.require_three_copies(simulation_.now());
  }

  void restart(size_t host) {
    lab_.running[host]->kill(false);
    start_host(lab_, host);
  }

  void hand_over() {
    client_.sleep(kFaultPeriod);
    checker_.require_three_copies(simulation_.now());
    const size_t staying = lab_.hosts() - 1;
    damage_a_copy(staying, false);
    on_each_host(lab_.hosts(), [](LabHost& host) { host.check_store(); });
    on_each_host(staying, [&](LabHost& host) {
      simulation_.require(host.take_over(staying).empty(), "a hand-over failed");
    });
    simulation_.count("hand-overs");
    lab_.running[staying]->kill(false);
    lab_.drives[staying].wipe();
    checker_.require_three_copies(simulation_.now());
    lab_.in_file = staying;
    for (size_t host = 0; host < staying; ++host) restart(host);
    client_.sleep(kAway);
  }

  void audit() {
    for (const std::string& run : saved_) {
      const std::optional<StoredRun> stored = command().fetch(run, false);
      simulation_.require(stored && stored->saved, run + ": it was saved, and cannot be fetched");
    }
    is_audited_ = true;
  }

  void end() {
    for (Process& process : lab_.processes) process.kill(true);
  }

  Simulation& simulation_;
  Lab lab_;
  Checker checker_;
  Process& client_ = lab_.new_process();
  const size_t group_;
  const Mix mix_;
  unsigned ticks_ = 0;
  std::optional<RunQueue> queue_;
  std::optional<HostPool> pool_;
  size_t jobs_ = 0, working_ = 0, attempts_ = 0, counted_ = 0;
  std::vector<std::string> saved_;
  std::set<size_t> readers_;  // Those whose upkeep has read an old object.
  std::set<size_t> damaged_;  // Those whose oldest object has yet to be replaced.
  bool is_watching_ = false, is_faulty_ = false, is_swept_ = false, is_audited_ = false;
};

const World kSweeps{"sweeps", [](Simulation& simulation) { SweepWorld(simulation).play(); },
                    /*its_stride=*/10};

}  // namespace
}  // namespace skein::sim
