#include "cluster/capacity/preview.hh"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "cluster/capacity/phases.hh"
#include "cluster/capacity/real_load.hh"
#include "model/placement/front_placement.hh"
#include "model/placement/whole_chooser.hh"
#include "model/routing/load_balancer.hh"
#include "model/scenario/read_lead.hh"
#include "model/topology/cells.hh"
#include "model/traffic/least_sample.hh"
#include "results/merge/describe.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

std::vector<std::string> names_of(std::span<const HostRoom> rooms) {
  std::vector<std::string> names;
  for (const HostRoom& room : rooms) names.push_back(room.name);
  return names;
}

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

Json shells_json(const Constellation& constellation) {
  Json shells = Json::array();
  for (const Shell& shell : constellation.shells()) {
    shells.push_back({{"name", shell.name},
                      {"satellites", shell.count},
                      {"planes", shell.plane_sizes.size()},
                      {"altitude_m", std::llround(shell.altitude_m)},
                      {"inclination_deg", shell.inclination_deg},
                      {"stragglers", shell.stragglers}});
  }
  return shells;
}

Json left_out_json(const Constellation& constellation) {
  Json objects = Json::array();
  for (const LeftOut& object : constellation.left_out()) {
    objects.push_back({{"shell", object.shell},
                       {"name", object.name},
                       {"catalogue_number", object.catalogue_number},
                       {"reason", object.reason}});
  }
  return objects;
}

template <typename Named>
Json shares_json(const std::vector<Named>& things, const std::vector<double>& shares) {
  constexpr double kSteps = 1e9;  // Hides the sum's rounding, so that full coverage is 1.
  Json object = Json::object();
  for (size_t at = 0; at < things.size(); ++at)
    object[things[at].name] = std::round(shares[at] * kSteps) / kSteps;
  return object;
}

Json missing_routes_json(const Network& network, std::span<const MissingRoute> routes) {
  Json list = Json::array();
  for (const MissingRoute& route : routes) {
    list.push_back({{"from", network.name(route.from)},
                    {"to", network.name(route.to)},
                    {"time_ns", to_ns(route.time)},
                    {"reason", route.reason}});
  }
  return list;
}

// Leaves out the figures that rest on what the flow model lacks, and names that.
void withhold_unforeseen(const Scenario& scenario, const Survey& found, Json& traffic) {
  const auto withhold = [&](std::string_view cause, std::initializer_list<const char*> figures) {
    traffic["unforeseen"].push_back(cause);
    for (const char* const figure : figures) traffic[figure] = nullptr;
  };
  const auto backs_off = [](const Traffic& entry) {
    return entry.users && entry.users->backs_off() && entry.users->flows > 0;
  };
  const auto is_full = [](const std::vector<HotSpot>& spots) {
    return !spots.empty() && spots.front().load() > LoadBalancer::kFull;
  };
  const FlowTotals& flows = found.peak().flows;
  if (flows.offered == 0) return;
  if (!scenario.control.command.empty())
    withhold("the controller's answers",
             {"mean_delay_ns", "queue_full", "queue_full_at_terminals", "no_link"});
  if (scenario.control.balances && (is_full(found.links) || is_full(found.satellites)))
    withhold("balancing by load", {"mean_delay_ns", "queue_full", "queue_full_at_terminals"});
  if (std::ranges::any_of(scenario.traffic, backs_off))
    withhold("users that back off", {"mean_delay_ns", "queue_full", "queue_full_at_terminals"});
  constexpr double kNegligible = 0.02;
  if (flows.managed_wait_s > kNegligible * (flows.propagation_s + flows.wait_s))
    withhold("a full managed queue", {"mean_delay_ns"});
  // A fluid has no turns. A member's queue holds whole packets, and each waits a whole round of the others'.
  constexpr double kLongTurn = 0.1;
  if (flows.turn_s > kLongTurn * (flows.propagation_s + flows.wait_s))
    withhold("long turns in a full cell", {"mean_delay_ns"});
}

Json traffic_json(const Scenario& scenario, const Survey& found) {
  const FlowTotals& flows = found.peak().flows;
  const auto worst = [&](double FlowTotals::*lost) {
    return *std::ranges::max_element(
        found.phases, {}, [&](const Phase& phase) { return ratio(phase.flows.*lost, phase.flows.offered); });
  };
  const Phase full = worst(&FlowTotals::queue_full), unlinked = worst(&FlowTotals::no_link);
  Json traffic{
      {"at_ns", to_ns(found.peak().start)},
      {"packets_per_s", flows.offered},
      {"hops_per_s", flows.hops},
      {"hops_per_packet", ratio(flows.hops, flows.offered)},
      {"propagation_ns", std::llround(1e9 * ratio(flows.propagation_s, flows.delivered))},
      {"mean_delay_ns", std::llround(1e9 * ratio(flows.propagation_s + flows.wait_s, flows.delivered))},
      {"queue_full", ratio(full.flows.queue_full, full.flows.offered)},
      {"queue_full_at_terminals", ratio(full.flows.full_at_terminals, full.flows.offered)},
      {"queue_full_from_ns", to_ns(full.start)},
      {"no_link", ratio(unlinked.flows.no_link, unlinked.flows.offered)},
      {"no_link_from_ns", to_ns(unlinked.start)},
      {"phases", found.phases.size() + found.phases_left_out},
      {"phases_left_out", found.phases_left_out},
      {"unforeseen", Json::array()}};
  withhold_unforeseen(scenario, found, traffic);
  return traffic;
}

Json hot_spots_json(const Network& network, std::span<const HotSpot> spots) {
  Json list = Json::array();
  for (const HotSpot& spot : spots) {
    Json entry = spot.to == kNoNode ? Json{{"node", network.name(spot.from)}}
                                    : Json{{"from", network.name(spot.from)}, {"to", network.name(spot.to)}};
    entry["offered_bps"] = std::round(spot.offered_bps);
    entry["rate_bps"] = std::round(spot.rate_bps);
    list.push_back(std::move(entry));
  }
  return list;
}

// The mean over the surveyed slots and phases.
double lump_wait_s(const PairLoad& pair, double packet_bytes, double sample) {
  double sum_s = 0;
  for (const HotSpot& spot : pair.loaded)
    sum_s += wait_for_lumps_s(spot.load(), 8 * packet_bytes / spot.rate_bps, sample);
  return ratio(sum_s, pair.passages);
}

// The one that is advised, or else the scenario's.
double sample_in_view(const Preview& preview) {
  return preview.fit.sample.value_or(preview.network.scenario().background.sample);
}

Json sample_json(const Preview& preview) {
  const Scenario& scenario = preview.network.scenario();
  std::set<uint32_t> whole;
  for (const Traffic& traffic : scenario.traffic)
    if (!traffic.can_be_sampled) whole.insert(traffic.listed_as);
  const bool has_any = std::ranges::any_of(scenario.traffic, &Traffic::can_be_sampled);
  return {{"given", scenario.background.sample},
          {"least", has_any ? least_sample(preview.network, preview.demand).rounded() : 1},
          {"of_waits", sample_in_view(preview)},
          {"whole_entries", whole}};
}

Json pairs_json(const Network& network, std::span<const PairLoad> pairs, double sample) {
  const double packet_bytes = usual_sampled_bytes(network.scenario());
  std::set<std::pair<NodeId, NodeId>> talking;
  for (const auto& [one, other] : pairs_under_sample(network.scenario()))
    talking.insert(std::minmax(network.terminal_node(one), network.terminal_node(other)));
  Json list = Json::array();
  for (const PairLoad& pair : pairs) {
    if (pair.fullest.empty()) continue;
    const bool talks = talking.contains(std::minmax(pair.from, pair.to));
    const double most_s = talks ? kMostLumpWaitS : INFINITY;
    const auto [least, most] = std::ranges::minmax(pair.fullest, {}, &HotSpot::load);
    const auto loaded =
        std::ranges::count_if(pair.fullest, [](const HotSpot& spot) { return spot.load() > 0; });
    list.push_back(
        {{"from", network.name(pair.from)},
         {"to", network.name(pair.to)},
         {"talks", talks},
         {"slots", pair.fullest.size()},
         {"slots_loaded", loaded},
         {"least_load", least.load()},
         {"most_load", most.load()},
         {"lump_wait_ns",
          sample == 1 || packet_bytes == 0
              ? Json{}
              : Json(std::llround(1e9 * std::min(lump_wait_s(pair, packet_bytes, sample), most_s)))},
         {"fullest", loaded == 0 ? Json{} : hot_spots_json(network, {&most, 1}).front()}});
  }
  return list;
}

// It says so only if every pair was surveyed.
bool misses_endpoints(const Preview& preview, const Json& cells) {
  const Scenario& scenario = preview.network.scenario();
  const std::vector<PairLoad>& pairs = preview.found.pairs;
  if (preview.demand.packets_per_s() == 0 ||
      pairs.size() < scenario.endpoints.size() * (scenario.endpoints.size() - 1))
    return false;
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    if (!scenario.cells[cell].endpoints.empty() &&
        (cells[cell]["up"]["offered_bps"] > 0 || cells[cell]["down"]["offered_bps"] > 0))
      return false;
  }
  bool has_path = false;
  for (const PairLoad& pair : pairs) {
    has_path |= !pair.fullest.empty();
    if (std::ranges::any_of(pair.fullest, [](const HotSpot& spot) { return spot.load() > 0; })) return false;
  }
  return has_path;
}

Json host_json(const HostRoom& room, const HostNeeds& needs) {
  const auto unless_unmet = [&](unsigned count) { return needs.workers == 0 ? Json{} : Json(count); };
  return {{"name", room.name},
          {"cores", unless_unmet(needs.cores)},
          {"workers", unless_unmet(needs.workers)},
          {"memory_bytes", std::llround(needs.memory_bytes.total())},
          {"crossings_per_s", needs.crossings_per_s},
          {"network_bps", 8 * needs.network_bytes_per_s.total()},
          {"forwarding_cores", needs.work_cores},
          {"frame_cores", needs.frame_cores},
          {"planned_workers", needs.plan.workers},
          {"busy", needs.busy},
          {"measured", room.is_measured},
          {"memory_measured", room.weighed.has_value()}};
}

// What each cell is offered in its own busiest phase.
std::vector<double> cell_offers_bps(const Network& network, const Demand& demand, NodeId Flow::*end) {
  const Scenario& scenario = network.scenario();
  if (scenario.cells.empty()) return {};
  std::vector<std::map<uint32_t, double>> bps_by_entry(scenario.cells.size());
  for (const std::span<const Flow> flows : demand.all_flows()) {
    for (const Flow& flow : flows) {
      const std::optional<uint32_t> cell = cell_of(network, flow.*end);
      if (!cell || !is_synthetic_terminal(network, flow.*end)) continue;
      const double bytes = flow.is_of_acks ? kAckBytes : mean_packet_bytes(scenario.traffic[flow.entry]);
      bps_by_entry[*cell][flow.entry] += 8 * bytes * flow.packets_per_s;
    }
  }
  std::vector<double> most(scenario.cells.size());
  for (const RunTime start : phase_starts(scenario, demand)) {
    for (size_t cell = 0; cell < most.size(); ++cell) {
      double bps = 0;
      for (const auto& [entry, entrys_bps] : bps_by_entry[cell])
        bps += is_running(scenario.traffic[entry], start) ? entrys_bps : 0;
      most[cell] = std::max(most[cell], bps);
    }
  }
  return most;
}

Json cells_json(const Network& network, const Demand& demand) {
  const Scenario& scenario = network.scenario();
  const std::vector<double> up_bps = cell_offers_bps(network, demand, &Flow::from),
                            down_bps = cell_offers_bps(network, demand, &Flow::to);
  Json cells = Json::array();
  for (uint32_t number = 0; number < scenario.cells.size(); ++number) {
    const Cell& cell = scenario.cells[number];
    cells.push_back({{"name", cell.name},
                     {"members", members_of(network, number).size()},
                     {"sharing", cell.is_fair ? "fair" : "fifo"},
                     {"up", {{"offered_bps", up_bps[number]}, {"rate_bps", cell.up.mean_bps()}}},
                     {"down", {{"offered_bps", down_bps[number]}, {"rate_bps", cell.down.mean_bps()}}}});
  }
  return cells;
}

Json real_json(const Preview& preview) {
  const std::optional<RealLoad> load =
      estimate_real_load(preview.network.scenario(), preview.placement, preview.rooms, preview.needs);
  if (!load) return {};
  return {{"downloads", load->downloads},
          {"packets_per_s", std::round(load->packets_per_s)},
          {"forwarding_cores", load->forwarding_cores},
          {"application_cores", load->application_cores},
          {"most_downloads", load->most_downloads}};
}

Json fit_json(const Fit& fit, double scale) {
  return {{"fits", fit.fits()},
          {"problems", fit.problems},
          {"remedy", fit.fits() ? Json{} : Json(fit.remedy())},
          {"sample", fit.sample ? Json(*fit.sample) : Json{}},
          {"advises_lead", fit.advises_lead},
          {"exact_check_s", fit.exact_check_s ? Json(std::ceil(*fit.exact_check_s)) : Json{}},
          {"most_scale", std::isinf(fit.headroom) ? Json{} : Json(fit.most_scale(scale))},
          {"headroom", std::isinf(fit.headroom) ? Json{} : Json(fit.most_scale(1))}};
}

std::vector<HostPower> powers_of(const Network& network, const Demand& demand,
                                 std::span<const HostRoom> rooms) {
  std::vector<HostPower> powers;
  powers.reserve(rooms.size());
  for (const HostRoom& room : rooms) {
    ThreadRequest request = room.thread_request();
    request.follows_front = network.scenario().background.has_lead() && !room.has_front;
    const unsigned workers =
        workers_with_a_core(network, demand, static_cast<unsigned>(rooms.size()), request);
    powers.push_back({workers, room.is_measured ? 1 / room.hop_ns : 0, room.has_network});
    powers.back().is_slow = room.is_slow;
    powers.back().rests = room.rests;
    powers.back().has_front = room.has_front;
  }
  return powers;
}

// Unless a rehearsal has, it gives the front to a host, as one would.
std::span<const HostRoom> place_front_in(std::span<HostRoom> rooms, const Scenario& scenario,
                                         const Demand& demand) {
  if (!scenario.background.has_lead() || std::ranges::any_of(rooms, &HostRoom::has_front)) return rooms;
  HostRoom& front = rooms[index_of(place_front(scenario, names_of(rooms), {}).value())];
  front.has_front = true;
  front.rests = front.has_network && !front.offline && front_rests(scenario, rooms.size(), is_light(demand));
  return rooms;
}

}  // namespace

Preview::Preview(Scenario scenario, std::vector<HostRoom> host_rooms, SurveyEffort effort)
    : rooms(std::move(host_rooms)),
      network(std::move(scenario)),
      demand(network),
      placement(place(network, demand, names_of(rooms),
                      powers_of(network, demand, place_front_in(rooms, network.scenario(), demand)))),
      found(survey(network, demand, placement, effort)) {
  require_sound_sample(network, demand);
  if (!demand.whole_flows().empty()) found.link_state_cores += sample_work().choosing_cores();
  judge_again();
}

const SampleWork& Preview::sample_work() {
  if (!sample_work_) sample_work_.emplace(network, demand, found.slots);
  return *sample_work_;
}

void Preview::judge_again() {
  // The survey knows only of lumps.
  std::vector<HostRoom> slowed = rooms;
  for (HostRoom& room : slowed) {
    if (!demand.whole_flows().empty())
      room.hop_ns *= sample_work().over_lumps_alone(network.scenario().background.sample);
  }
  needs = estimate_needs(network, demand, placement, found, slowed);
  fit = judge_fit(found, rooms, needs);
  // A lead spares real packets the way between machines, and only while the background stays well ahead of
  // the clock. On one machine it carries no more than none: journal/the-exact-check.md.
  constexpr double kHeadroomForLead = 2;
  const Scenario& scenario = network.scenario();
  const Background& background = scenario.background;
  fit.advises_lead = rooms.size() > 1 && rooms.front().has_network && fit.headroom >= kHeadroomForLead &&
                     !rooms.front().offline && !scenario.apps.empty() && !scenario.traffic.empty() &&
                     !background.has_lead() && !why_no_lead(scenario);
  if (fit.headroom > 0 && fit.headroom < 1) {
    SampleAdvice advice{network, demand, sample_work(), fit.headroom};
    fit.sample = advice.sample;
    fit.obstacle = std::move(advice.obstacle);
  }
  if (background.is_exact() && !fit.sample) return;
  double work_cores = 0, workers = 0;
  for (const HostNeeds& host : needs) work_cores += host.work_cores;
  for (const HostRoom& room : rooms)
    workers += room.workers > 0 ? std::min(room.workers, room.cores) : room.cores;
  if (background.sample < 1) work_cores /= sample_work().at(background.sample);
  fit.exact_check_s = to_seconds(scenario.duration) * work_cores / std::max(workers, 1.0);
}

Json preview_json(const Preview& preview, double scale) {
  const Network& network = preview.network;
  const Scenario& scenario = network.scenario();
  const Survey& found = preview.found;
  RunHeader header = describe_network(network);
  const Json cells = cells_json(network, preview.demand);
  if (misses_endpoints(preview, cells)) {
    header.warnings.push_back(fmt::format(
        "in the first {:g} s no synthetic traffic shares a cell, a satellite or a link with the endpoints, "
        "so they "
        R"(cannot feel it; add an entry like {{ along = ["{}", "{}"], busy = "90 %" }}, or a cell)",
        to_seconds(found.end.time_since_epoch()), scenario.endpoints[0].name, scenario.endpoints[1].name));
  }
  Json hosts = Json::array();
  for (size_t host = 0; host < preview.rooms.size(); ++host)
    hosts.push_back(host_json(preview.rooms[host], preview.needs[host]));
  return {
      {"format", 1},
      {"name", scenario.name},
      {"duration_ns", scenario.duration.count()},
      {"epoch_ns", scenario.time.epoch.count()},
      {"nodes",
       {{"satellites", header.satellites}, {"terminals", header.terminals}, {"gateways", header.gateways}}},
      {"endpoints", header.endpoints},
      {"apps", scenario.apps.size()},
      {"shells", shells_json(network.constellation())},
      {"left_out", left_out_json(network.constellation())},
      {"warnings", header.warnings},
      {"surveyed", {{"slots", found.slots}, {"until_ns", to_ns(found.end)}}},
      {"coverage",
       {{"terminals", shares_json(scenario.terminal_groups, found.coverage.groups)},
        {"endpoints", shares_json(scenario.endpoints, found.coverage.endpoints)},
        {"gateways", shares_json(scenario.gateways, found.coverage.gateways)}}},
      {"outages",
       {{"dilation", scenario.time.dilation},
        {"terminals", shares_json(scenario.terminal_groups, found.coverage.group_outages)},
        {"endpoints", shares_json(scenario.endpoints, found.coverage.endpoint_outages)}}},
      {"missing_routes", missing_routes_json(network, found.missing_routes)},
      {"traffic", traffic_json(scenario, found)},
      {"cells", cells},
      {"paths", pairs_json(network, found.pairs, sample_in_view(preview))},
      {"sample", sample_json(preview)},
      {"busiest_links", hot_spots_json(network, found.links)},
      {"busiest_satellites", hot_spots_json(network, found.satellites)},
      {"link_state_cores", found.link_state_cores},
      {"needs", hosts},
      {"real", real_json(preview)},
      {"fit", fit_json(preview.fit, scale)}};
}

}  // namespace skein
