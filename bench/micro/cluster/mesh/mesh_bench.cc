#include <deque>
#include <future>

#include "cluster/mesh/mesh.hh"
#include "paced_load.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

class Unheeded final : public MeshEvents {
  void message(HostId, std::string_view) override {}
  void lost(HostId, std::string_view) override {}
  void records(HostId, std::string_view) override {}
  void records_ended(HostId) override {}
  void left(HostId) override {}
  void paused() override {}
};

// All in this process, over loopback.
class Hosts {
 public:
  explicit Hosts(unsigned count) {
    const Cluster cluster = create_cluster(folder_ / "cluster.toml", local_hosts(count));
    for (const HostSpec& host : cluster.hosts) {
      const Credentials own{cluster.credentials, host.name};
      const MeshSettings settings{"bench", cluster.hosts, cluster.find(host.name)};
      Mesh& mesh = meshes.emplace_back(own, settings, events_);
      listeners_.emplace_back(own, host, [&mesh](Caller& caller) { mesh.adopt(caller); });
    }
  }

  void everywhere(void (Mesh::*step)(Deadline)) {
    std::vector<std::future<void>> steps;
    steps.reserve(meshes.size());
    for (Mesh& mesh : meshes) steps.push_back(std::async(std::launch::async, step, &mesh, after(60s)));
    for (std::future<void>& each : steps) each.get();
  }

  std::deque<Mesh> meshes;

 private:
  ScratchFolder folder_;
  Unheeded events_;
  std::deque<Listener> listeners_;
};

// Arguments: hosts, MB/s from each, microseconds between frames.
void carry(benchmark::State& state) {
  const auto count = static_cast<unsigned>(state.range(0));
  const Nanos interval = std::chrono::microseconds{state.range(2)};
  Delays delays;
  std::deque<PacedLoad> loads;
  Hosts hosts{count};
  const Nanos connecting = own_time();
  hosts.everywhere(&Mesh::connect);
  state.counters["connect_s"] = to_seconds(own_time() - connecting);

  const double cpu_before = process_cpu_seconds();
  for (Mesh& mesh : hosts.meshes) {
    mesh.start(loads.emplace_back(static_cast<double>(state.range(1)) * 1e6 / (count - 1), interval, delays));
  }
  for ([[maybe_unused]] auto round : state) {
    const Deadline end = after(kLoadTime);
    for (Deadline due = after(0s); due < end; due += interval) {
      std::this_thread::sleep_until(due);
      for (Mesh& mesh : hosts.meshes) {
        for (Task* const lane : mesh.frame_tasks()) lane->try_turn(RunTime{});
      }
    }
  }
  const double cpu = process_cpu_seconds() - cpu_before;
  hosts.everywhere(&Mesh::leave);

  report_load(state, count, cpu, delays);
}

BENCHMARK(carry)
    ->Iterations(1)
    ->Args({8, 0, 750})
    ->Args({8, 20, 750})
    ->Args({8, 100, 750})
    ->Args({8, 100, 1500})
    ->Args({2, 500, 750})
    ->Args({32, 5, 1860});

}  // namespace
}  // namespace skein
