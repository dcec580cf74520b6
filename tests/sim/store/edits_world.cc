#include <nlohmann/json.hpp>

#include "sim/store/command.hh"
#include "sim/store/toy_run.hh"

// The last machine has been replaced by the first, perhaps under the same name. Some hosts still go by the
// former file, and restart with it, while the new machine is in a run.
namespace skein::sim {
namespace {

using namespace std::chrono_literals;

class EditsWorld {
 public:
  explicit EditsWorld(Simulation& simulation)
      : simulation_(simulation), lab_(simulation, 4 + simulation.below(3)), checker_(lab_) {}

  void play() {
    client_.spawn([this] {
      live();
      has_ended_ = true;
      simulation_.after(0s, [this] { end(); });
    });
    simulation_.after(1h, [this] { simulation_.require(has_ended_, "the cluster hung"), end(); });
    simulation_.run();
  }

 private:
  static constexpr unsigned kTicks = 120;

  size_t replaced() const { return lab_.hosts() - 1; }
  Command command() { return {lab_, checker_, client_, lab_.hosts()}; }

  void live() {
    if (simulation_.chance(0.5)) lab_.names.front() = lab_.names.back();
    std::vector<size_t> former;
    for (size_t host = 1; host < lab_.hosts(); ++host) former.push_back(host);
    for (const size_t host : former) lab_.own_files[host] = former;
    for (const size_t host : former) start_host(lab_, host);
    client_.sleep(20s);

    lab_.running[replaced()]->kill(false);
    lab_.in_file = replaced();
    const double share_told = simulation_.below(3) / 2.0;
    for (size_t host = 0; host < replaced(); ++host) {
      if (host == 0 || simulation_.chance(share_told)) follow_the_file(host);
    }
    client_.sleep(20s);
    simulation_.chance(0.7) ? run_beside_former_files() : drop_the_host_of_a_run();
  }

  void run_beside_former_files() {
    // A host that is new to a former file cannot tell that it is former, if the run's host is silent too.
    const bool has_stalls = simulation_.chance(0.5);
    if (!has_stalls && simulation_.chance(0.5)) lab_.drives[replaced()].wipe();
    for (size_t count = 1 + simulation_.below(6); count > 0; --count) {
      simulation_.after(simulation_.between(5s, 50s), [this, has_stalls] {
        if (has_stalls && simulation_.chance(0.5)) lab_.running[0]->pause(simulation_.between(1s, 8s));
        restart(simulation_.chance(0.5) ? replaced() : 1 + simulation_.below(replaced() - 1));
      });
    }
    simulation_.after(simulation_.between(5s, 50s), [this] {
      if (simulation_.chance(0.5)) return;
      lab_.new_process().spawn([this, &process = lab_.processes.back()] {
        const bool is_removed = Command(lab_, checker_, process, lab_.hosts() + 1).remove("run");
        simulation_.require(!is_removed, "a run was removed while it was under way");
      });
    });
    const std::optional<StoredRun> stored = command().run_on("run", {0}, kTicks);
    simulation_.require(stored && stored->saved && stored->usual().author == Author::kClient &&
                            nlohmann::json::parse(stored->usual().summary).at("verdict") == "valid",
                        "a healthy run was not given its whole result");
  }

  // Once it is out of the file, the others need not hear from it.
  void drop_the_host_of_a_run() {
    simulation_.require(launch_toy_run(lab_, client_, lab_.hosts(), "run", kTicks, {0, 1}),
                        "the run did not start");
    client_.sleep(10s);
    lab_.running[0]->kill(false);
    client_.sleep(70s);
    std::vector<size_t> rest;
    for (size_t host = 1; host < replaced(); ++host) rest.push_back(host);
    for (const size_t host : rest) lab_.own_files[host] = rest;
    for (const size_t host : rest) restart(host);
    client_.sleep(60s);
    const auto is_revision = [](const std::string& path) {
      return path.find("/revision-") != std::string::npos;
    };
    simulation_.require(std::ranges::any_of(lab_.drives[1].files_under("runs"), is_revision),
                        "a run whose host was dropped got no result");
    simulation_.count("runs concluded without a dropped host");
  }

  void follow_the_file(size_t host) {
    lab_.own_files.erase(host);
    restart(host);
  }

  void restart(size_t host) {
    if (lab_.is_up(host)) lab_.running[host]->kill(false);
    start_host(lab_, host);
  }

  void end() {
    for (Process& process : lab_.processes) process.kill(true);
  }

  Simulation& simulation_;
  Lab lab_;
  Checker checker_;
  Process& client_ = lab_.new_process();
  bool has_ended_ = false;
};

const World kEdits{"edits", [](Simulation& simulation) { EditsWorld(simulation).play(); }};

}  // namespace
}  // namespace skein::sim
