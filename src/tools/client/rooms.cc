#include "tools/client/rooms.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "apps/sandbox/steering.hh"
#include "tools/client/private_cluster.hh"

namespace skein {
namespace {

constexpr const char* kThisMachine = "localhost";

Hardware hardware_of(const HostSpec& host, const HardwareNotes& notes) {
  Hardware here = local_hardware();
  const auto noted = notes.find(machine_of(host));
  if (noted == notes.end()) return here;
  if (!host.is_loopback()) return noted->second;
  // A home folder may be shared between machines.
  if (noted->second.processor == here.processor) here.hop_ns = noted->second.hop_ns;
  return here;
}

std::string key_of_scenario(const Scenario& scenario) {
  return fmt::format("{}, running {} in {}", kThisMachine, scenario.name, SKEIN_VERSION);
}

// 0 if there is none.
double noted_speed(const Scenario& scenario) {
  const Hardware noted = read_hardware_notes(hardware_notes_file())[key_of_scenario(scenario)];
  return noted.processor == local_hardware().processor ? noted.hop_ns : 0;
}

// Hosts that have made no reports go by the notes.
std::vector<HostRoom> rooms_of_chosen(const ChosenHosts& chosen, const RunOptions& options) {
  const std::vector<HostSpec>& hosts = chosen.hosts;
  const HardwareNotes notes = read_hardware_notes(hardware_notes_file());
  const std::vector<RunPlan> shares = split_cores(hosts, options.cores);
  std::vector<HostRoom> rooms;
  for (const HostSpec& host : hosts) {
    Hardware hardware = hardware_of(host, notes);
    bool has_network = !share_one_machine(hosts);
    if (!chosen.reports.empty()) {
      const HostReserved& report = chosen.reports[rooms.size()];
      hardware.cores = report.cores;
      hardware.memory_bytes = report.memory_bytes;
      has_network =
          std::ranges::count(chosen.reports, report.machine, &HostReserved::machine) < std::ssize(hosts);
    }
    const HostForm form = chosen.forms.empty() ? HostForm{} : chosen.forms[rooms.size()];
    const RunPlan& share = shares[rooms.size()];
    const auto neighbours = static_cast<double>(std::ranges::count(hosts, machine_of(host), machine_of));
    const size_t cores = share.cores.empty() ? hardware.cores : share.cores.size();
    const double others = hardware.cores - static_cast<double>(options.cores.size());
    rooms.push_back({.name = host.name,
                     .cores = std::max(static_cast<unsigned>(cores) / share.hosts_sharing_cores, 1U),
                     .is_pinned = !share.cores.empty() && share.hosts_sharing_cores == 1,
                     .other_cores = static_cast<unsigned>(std::max(others, 0.0) / neighbours),
                     .hosts_on_machine = share.hosts_sharing_cores,
                     .workers = options.workers,
                     .offline = options.offline,
                     .has_network = has_network,
                     .may_steer = !host.is_loopback() || may_steer(),
                     .hop_ns = hardware.hop_ns > 0 ? hardware.hop_ns : kUsualHopNs,
                     .is_measured = hardware.hop_ns > 0,
                     .memory_bytes = hardware.memory_bytes / neighbours,
                     .network_bytes_per_s = hardware.network_bytes_per_s / neighbours,
                     .network_cores = form.network_cores,
                     .is_slow = form.is_slow,
                     .rests = form.rests,
                     .has_front = form.has_front});
  }
  return rooms;
}

}  // namespace

std::filesystem::path hardware_notes_file() { return data_home() / "hardware.json"; }

bool share_one_machine(const std::vector<HostSpec>& hosts) {
  return std::ranges::count(hosts, machine_of(hosts.front()), machine_of) == std::ssize(hosts);
}

std::vector<HostRoom> rooms_of(const std::vector<HostSpec>& hosts, const RunOptions& options) {
  return rooms_of_chosen({hosts}, options);
}

std::vector<HostRoom> rooms_for(const Scenario& scenario, const std::vector<HostSpec>& hosts,
                                const RunOptions& options) {
  return rooms_for(scenario, ChosenHosts{hosts}, options);
}

std::vector<HostRoom> rooms_for(const Scenario& scenario, const ChosenHosts& chosen,
                                const RunOptions& options) {
  std::vector<HostRoom> rooms = rooms_of_chosen(chosen, options);
  const double hop_ns = noted_speed(scenario);
  if (hop_ns > 0 && std::ranges::all_of(chosen.hosts, &HostSpec::is_loopback)) set_speed(rooms, hop_ns);
  return rooms;
}

double note_speed(const Scenario& scenario, double hop_ns) {
  constexpr double kNoise = 0.1;
  if (const double noted = noted_speed(scenario); std::fabs(hop_ns - noted) < kNoise * noted) return noted;
  Hardware here = local_hardware();
  here.hop_ns = hop_ns;
  try {
    add_hardware_notes(hardware_notes_file(), {{key_of_scenario(scenario), here}});
  } catch (const std::exception&) {
    // A check needs no folder that it can write to.
  }
  return hop_ns;
}

}  // namespace skein
