#include "model/timeline/build_ahead.hh"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/cgroup.hh"
#include "base/errors.hh"
#include "model/routing/ground_routes.hh"
#include "model/scenario/sample.hh"
#include "model/timeline/longest_wait.hh"
#include "model/topology/epoch.hh"

namespace skein {
namespace {

// Short slots are quick to build, and each has its own tables.
constexpr uint64_t kMostSlotsAhead = 8;

// Most entries have one for each terminal that sends, or else for each that receives.
double count_flows(const Scenario& scenario) {
  double flows = 0;
  for (const Traffic& traffic : scenario.traffic) {
    double terminals = 0;
    for (const uint32_t group : traffic.from.empty() ? traffic.to : traffic.from)
      terminals += scenario.terminal_groups[group].count;
    flows += std::max(terminals, static_cast<double>(traffic.rows.size() + traffic.satellites.size()));
  }
  return flows;
}

// A change's own first slot is not among them: what was built ahead of it is given back first.
std::vector<uint64_t> extra_slots(const Network& network) {
  const Calendar& calendar = network.calendar();
  const uint64_t last = network.epoch_at(RunTime{network.scenario().duration});
  std::vector<uint64_t> starts;
  for (const PlannedEvent& planned : calendar.events()) {
    if (!planned.changes_links()) continue;
    for (const uint64_t epoch : {planned.first_epoch, planned.end_epoch}) {
      if (epoch > planned.known_epoch && epoch <= last && epoch != calendar.stretch_start(epoch))
        starts.push_back(epoch);
    }
  }
  for (uint64_t epoch = 0; (epoch = calendar.next_rerouting(epoch + 1)) <= last;) {
    if (epoch != calendar.stretch_start(epoch)) starts.push_back(epoch);
  }
  for (const auto& [phase, grid] : network.own_grids()) {
    for (uint64_t epoch = 0; (epoch = grid.stretch_end(epoch)) <= last;) {
      if (epoch != calendar.stretch_start(epoch)) starts.push_back(epoch);
    }
  }
  for (const uint64_t epoch : network.link_plan().cuts()) {
    if (epoch <= last && epoch != calendar.stretch_start(epoch)) starts.push_back(epoch);
  }
  std::ranges::sort(starts);
  starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
  return starts;
}

uint64_t most_extra_slots(const Network& network, uint64_t epochs, uint64_t last = UINT64_MAX) {
  std::vector<uint64_t> starts = extra_slots(network);
  starts.erase(std::ranges::upper_bound(starts, last), starts.end());
  ptrdiff_t most = 0;
  for (auto first = starts.begin(); first != starts.end(); ++first)
    most = std::max(most, std::lower_bound(first, starts.end(), *first + epochs) - first);
  return static_cast<uint64_t>(most);
}

}  // namespace

BuildAhead epochs_ahead(const Network& network, Nanos ahead) {
  constexpr Nanos kLeastAhead = std::chrono::milliseconds{800};
  const Scenario& scenario = network.scenario();
  const RunTime few_slots = network.epoch_start(kMostSlotsAhead * network.calendar().epochs_per_slot());
  const Nanos margin = std::min(ahead, std::max(kLeastAhead, few_slots.time_since_epoch()));
  const Nanos notice =
      scenario.endpoints.empty() ? Nanos{0} : scenario.notices.lead + scenario.notices.jitter;
  const auto epochs = [&](Nanos more) {
    return static_cast<uint64_t>((margin + more) / scenario.time.epoch) + 2;
  };
  return {.links = epochs(std::max(notice, longest_outlook(network))), .routes = epochs(Nanos{0})};
}

double extra_slots_per_s(const Network& network) {
  return static_cast<double>(extra_slots(network).size()) / to_seconds(network.scenario().duration);
}

double slots_per_s(const Network& network) {
  const Scenario& scenario = network.scenario();
  return std::min(scenario.time.dilation / to_seconds(scenario.handover.slot) + extra_slots_per_s(network),
                  1 / to_seconds(scenario.time.epoch));
}

SlotSize size_of(const Network& network, const Slot& slot) {
  return {slot.routes.stride, slot.links.size(), slot.links.size() - slot.first_link[network.satellites()]};
}

// At worst, each antenna in use has a rate of its own.
uint64_t timeline_bytes(const Network& network, BuildAhead epochs, SlotSize size, RunTime until) {
  constexpr uint64_t kNumber = sizeof(uint32_t), kBytesPerSeed = 2;
  const bool has_outage_ends = network.has_outages();
  const bool rates_differ = network.scenario().gateway.reach.rate_at_min_elevation < 1;
  const std::vector<uint32_t> users_pops = pops_of_users(network.scenario());
  std::set<uint32_t> pops_in_use{users_pops.begin(), users_pops.end()};
  for (const Endpoint& endpoint : network.scenario().endpoints) {
    if (endpoint.pop || endpoint.link.is_ground) pops_in_use.insert(endpoint.pop.value_or(UINT32_MAX));
  }
  const uint64_t slot_bytes = network.routers() * (2 * kNumber + pops_in_use.size() * (1 + 3 * kNumber)) +
                              size.links * (sizeof(Link) + kNumber) +
                              network.terminals() * (3 * kNumber + (has_outage_ends ? sizeof(RunTime) : 0));
  const uint64_t epoch_bytes =
      sizeof(Epoch) + network.satellites() * (sizeof(Vec3) + kNumber) + size.links * 2 * kNumber +
      (rates_differ ? size.antennas * sizeof(Limiter) : 0) + network.endpoints() * sizeof(EndpointLink);
  const auto slots = [&](uint64_t count) {
    const uint64_t each = network.calendar().epochs_per_slot(), last = network.epoch_at(until) + count;
    const uint64_t first_end = network.calendar().stretch_end(0);
    const uint64_t so_far = last < first_end ? 1 : (last - first_end) / each + 2;
    const uint64_t parts = network.link_plan().setup_epochs() % each == 0 ? 1 : 2;
    return parts * std::min(count / each + 2, so_far) + most_extra_slots(network, count, last);
  };
  constexpr uint64_t kTablesInUse = 3;
  const auto to_build =
      static_cast<uint64_t>(slot_cpu_seconds(network) / to_seconds(network.scenario().time.epoch));
  const uint64_t tables =
      std::min(slots(epochs.routes),
               std::max(slots(to_build), most_tables_ahead(network, size.stride) + kTablesInUse));
  // With forks a table has all rows, and with ties each has a second.
  const RoutingSettings& routing = network.scenario().routing;
  const bool has_forks = routing.next_hops || routing.equal_cost || routing.convergence > Nanos{0};
  const uint64_t rows =
      uint64_t{network.routers()} * (routing.equal_cost ? 2 : 1) - (has_forks ? 0 : size.rows_elsewhere);
  return tables * rows * size.stride + slots(epochs.links) * slot_bytes + epochs.links * epoch_bytes +
         network.gateways() * size.stride * kBytesPerSeed;
}

uint64_t epochs_early(const Network& network, BuildAhead ahead, SlotSize size, Nanos build_time) {
  constexpr uint64_t kMost = 10'000;
  const auto wanted = static_cast<uint64_t>(2 * build_time / network.scenario().time.epoch) + 2;
  if (wanted <= ahead.routes) return 0;
  const auto bytes_with = [&](uint64_t early) {
    return static_cast<double>(timeline_bytes(network, {ahead.links + early, ahead.routes + early}, size));
  };
  const double most_bytes = std::min(1.25 * bytes_with(0), usable_memory_bytes() / 2);
  uint64_t early = std::min(wanted - ahead.routes, kMost);
  while (early > 0 && bytes_with(early) > most_bytes) early = early * 7 / 8;
  return early;
}

double slot_cpu_seconds(const Network& network) {
  const double columns =
      std::min<double>(network.terminals(), 0.3 * network.satellites()) + network.gateways();
  return 0.6e-9 * network.routers() * columns + 5e-8 * network.terminals() +
         (chooses_whole_flows(network.scenario()) ? 2e-7 * count_flows(network.scenario()) : 0);
}

void check_timeline_fits(const Network& network, BuildAhead epochs, SlotSize size) {
  const auto needed = static_cast<double>(timeline_bytes(network, epochs, size));
  const double memory = usable_memory_bytes();
  if (needed <= memory) return;
  throw InputError(fmt::format(
      "link state needs {:.1f} GB, and this machine has {:.1f} GB: it holds {:.1f} s of links, and {:.1f} s "
      "of routes "
      "from {} routers to {} "
      "destinations. Use a longer handover.slot or time.epoch, a lower time.dilation, a shorter "
      "notices.lead, or "
      "fewer satellites and gateways{}",
      needed / 1e9, memory / 1e9, to_seconds(network.epoch_start(epochs.links).time_since_epoch()),
      to_seconds(network.epoch_start(epochs.routes).time_since_epoch()), network.routers(), size.stride,
      most_extra_slots(network, epochs.routes) > 0 ? ", or fewer times at which something goes down" : ""));
}

}  // namespace skein
