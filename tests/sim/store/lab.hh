#pragma once

#include <list>

#include "cluster/archive/archive.hh"
#include "cluster/store/upkeep_clock.hh"
#include "sim/core/drive.hh"
#include "sim/core/network.hh"

namespace skein::sim {

inline constexpr Nanos kPatience = std::chrono::milliseconds{2500};

// What the hosts of one run share, in place of a mesh: each one's records so far.
struct RunScript {
  std::string id;
  std::vector<size_t> machines;
  std::vector<Process*> processes;
  std::vector<std::vector<std::string>> records;
  std::vector<bool> part_saved;
  unsigned ticks = 0;
  uint64_t order = 0;
};

class LabHost;

// A cluster's machines, and those of its clients, which are numbered after them.
struct Lab {
  static constexpr size_t kClientMachines = 2;

  Lab(Simulation& its_simulation, size_t hosts)
      : simulation(its_simulation), in_file(hosts), running(hosts), served(hosts) {
    for (size_t host = 0; host < hosts; ++host) {
      names.push_back(fmt::format("h{}", host));
      drives.emplace_back(simulation);
    }
  }

  // As a host's file and a run's start have it. Several machines may have one name.
  std::string place_of(size_t host) const { return fmt::format("{} {}", names[host], host); }
  size_t hosts() const { return names.size(); }
  bool is_up(size_t host) const { return running[host] != nullptr && running[host]->is_alive(); }
  Process& new_process() { return processes.emplace_back(simulation); }

  Simulation& simulation;
  size_t in_file;  // The cluster file has only the first so many hosts. Each reads it as it starts.
  std::map<size_t, std::vector<size_t>> own_files;  // The hosts that read another, and those that it has.
  Nanos glance = UpkeepClock::kInterval;            // How often a host asks its UpkeepClock.
  uint64_t slice_bytes = Scrubber::kSliceBytes;
  size_t scenario_bytes = 0;  // At least.
  std::vector<std::string> names;
  std::deque<Drive> drives;
  std::list<Process> processes;
  std::vector<Process*> running;
  std::vector<std::weak_ptr<LabHost>> served;
  std::map<std::string, RunScript> scripts;
  Network network{simulation};
};

// Starts a host's process, unless it has one: the real store, replicator and archive. It uses `drive`
// in place of its own, if there is one.
void start_host(Lab& lab, size_t host, Drive* drive = nullptr);

}  // namespace skein::sim
