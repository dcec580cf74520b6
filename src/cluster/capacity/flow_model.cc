#include "cluster/capacity/flow_model.hh"

#include <cmath>
#include <map>
#include <utility>

#include "cluster/capacity/cell_load.hh"
#include "cluster/capacity/link_gaps.hh"
#include "cluster/capacity/phases.hh"
#include "model/placement/load_forecast.hh"
#include "model/routing/ground_routes.hh"
#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"
#include "model/traffic/user_forecast.hh"

namespace skein {
namespace {

// For a router that sends a packet for `to` on no link.
bool ends_at(const Network& network, const Slot& slot, NodeId to, NodeId router) {
  if (network.pop_of(to) == nullptr) return router == router_of(network, slot, to);
  return !network.is_satellite(router) && !is_relayed(network, slot, router, to) &&
         fibre_delay(network, slot, to, router);
}

}  // namespace

// Finds the share of its load that each bucket passes, given that buckets upstream have thinned that load.
class FlowModel::Solver {
 public:
  Solver(const FlowModel& model, const Epoch& epoch, const Routes& routes)
      : model_(model),
        network_(model.network_),
        epoch_(epoch),
        slot_(*epoch.slot),
        samples_(routes.samples),
        routes_(routes.of_sample),
        buckets_(routes.buckets),
        gaps_(routes.gaps.value()),
        loads_(network_.satellites() + slot_.links.size()),
        passages_(loads_.size()),
        up_(model.terminal_loads(Direction::kUp)),
        down_(model.terminal_loads(Direction::kDown)),
        cells_{pass_through_cells(network_, Direction::kUp, epoch, up_), {}} {
    for (const SampledFlow& sample : samples_) {
      Stream stream{1};
      FlowTotals ignored;
      cross_access_link(sample.flow, Direction::kUp, 1, stream, ignored);
      entering_.push_back(stream.packets_per_s);
    }
    follow_paths();
    settle();
    if (back_off()) settle();
    if (!network_.scenario().cells.empty())
      cells_[index_of(Direction::kDown)] =
          pass_through_cells(network_, Direction::kDown, epoch, reaching_cells());
  }

  EpochLoad tally(const Placement& placement) const {
    EpochLoad load{.workloads = std::vector<SatelliteWorkload>(network_.satellites())};
    for (uint32_t sample = 0; sample < routes_.size(); ++sample) follow(sample, placement, load);
    for (uint32_t bucket = 0; bucket < loads_.size(); ++bucket)
      (is_link(bucket) ? load.link_bps : load.satellite_bps).push_back(loads_[bucket].mean_bps);
    for (const Passage& passage : passages_) load.totals.queues += passage.wait_s > 0 ? 1 : 0;
    return load;
  }

 private:
  // What is left of a flow, part of the way along its route.
  struct Stream {
    double packets_per_s = 0, propagation_s = 0, wait_s = 0;
    double managed_wait_s = 0, outage_wait_s = 0;  // Parts of `wait_s`.

    void wait(double seconds, const Management& management) {
      wait_s += seconds;
      if (management.discipline != Discipline::kTailDrop) managed_wait_s += seconds;
    }
  };
  using Route = Routes::Route;

  bool is_link(uint32_t bucket) const { return bucket >= network_.satellites(); }
  Limiter limiter_of(uint32_t bucket) const {
    return is_link(bucket) ? epoch_.link_limiter(bucket - network_.satellites())
                           : epoch_.satellite_limiter(NodeId{bucket});
  }
  Management management_of(uint32_t bucket) const {
    const Link ends =
        is_link(bucket) ? slot_.links[bucket - network_.satellites()] : Link{NodeId{bucket}, NodeId{bucket}};
    return router_management(network_, epoch_, ends.from, ends.to);
  }
  std::span<const uint32_t> buckets_of(const Route& route) const {
    return {buckets_.data() + route.first, route.count};
  }

  const std::optional<UserSettings>& users_of(const Flow& flow) const {
    return network_.scenario().traffic[flow.entry].users;
  }

  // Load along a pair's path goes by the bucket that it fills first, on this slot's routes.
  void follow_paths() {
    struct Along {
      double sent = 0, filling_bps = INFINITY;
      std::map<uint32_t, double> passing;  // By bucket.
    };
    std::map<uint32_t, Along> entries;
    for (size_t sample = 0; sample < samples_.size(); ++sample) {
      const SampledFlow& sampled = samples_[sample];
      const std::optional<UserSettings>& users = users_of(sampled.flow);
      if (!users || !users->along || sampled.flow.is_of_acks || routes_[sample].count == 0) continue;
      if (users->backs_off() && users->model != UserSettings::Model::kBulk) continue;
      Along& along = entries[sampled.flow.entry];
      along.sent += sampled.packets_per_s;
      for (const uint32_t bucket : buckets_of(routes_[sample]))
        along.passing[bucket] += sampled.packets_per_s;
    }
    for (auto& [entry, along] : entries) {
      for (const auto& [bucket, passing] : along.passing)
        along.filling_bps =
            std::min(along.filling_bps, rate_bps_of(limiter_of(bucket)) * (along.sent / passing));
    }
    for (SampledFlow& sampled : samples_) {
      const Flow& flow = sampled.flow;
      if (const auto along = entries.find(flow.entry); along != entries.end())
        sampled.packets_per_s *=
            along->second.filling_bps / narrowest_bps(network_, {flow.from, flow.to, flow.entry});
    }
  }

  // Users that back off hold back what their routes would drop. Returns whether there are any.
  bool back_off() {
    bool has_any = false;
    for (size_t sample = 0; sample < samples_.size(); ++sample) {
      const std::optional<UserSettings>& users = users_of(samples_[sample].flow);
      if (!users || !users->backs_off()) continue;
      has_any = true;
      for (const uint32_t bucket : buckets_of(routes_[sample]))
        samples_[sample].packets_per_s *= passages_[bucket].share;
    }
    return has_any;
  }

  void settle() {
    constexpr int kMostRounds = 60;
    for (int round = 0; round < kMostRounds && !relax();) ++round;
  }

  // One round of a fixed-point iteration. Returns whether it has settled.
  bool relax() {
    std::fill(loads_.begin(), loads_.end(), BucketLoad{});
    for (size_t sample = 0; sample < routes_.size(); ++sample) {
      const SampledFlow& sampled = samples_[sample];
      BucketLoad load = model_.load_of(sampled.flow, sampled.packets_per_s).times(entering_[sample]);
      for (const uint32_t bucket : buckets_of(routes_[sample])) {
        loads_[bucket] += load;
        load = load.times(passages_[bucket].share);
      }
    }
    double moved_bps = 0, total_bps = 0;
    for (uint32_t bucket = 0; bucket < loads_.size(); ++bucket) {
      const Passage next = pass_through(limiter_of(bucket), loads_[bucket]);
      moved_bps += std::fabs(next.share - passages_[bucket].share) * loads_[bucket].mean_bps;
      total_bps += loads_[bucket].mean_bps;
      // Damped by half. Otherwise full buckets in series would oscillate, each dropping everything in turn.
      passages_[bucket] = {std::sqrt(next.share * passages_[bucket].share), next.wait_s};
    }
    constexpr double kTolerance = 2e-5;
    return moved_bps <= kTolerance * total_bps;
  }

  // The share of a sample that gets to its last router, between its sender's outages.
  double share_across(size_t sample) const {
    if (!routes_[sample].arrives || entering_[sample] <= 0) return 0;
    double share = entering_[sample] / (1 - gaps_.lost_to_outage(samples_[sample].flow.from));
    for (const uint32_t bucket : buckets_of(routes_[sample])) {
      share *= passages_[bucket].share;
      if (is_link(bucket)) share *= 1 - epoch_.link_loss(bucket - network_.satellites());
    }
    return share;
  }

  // What the network leaves of each member's load. One that no sample is bound for fares as its cell does.
  std::vector<BucketLoad> reaching_cells() const {
    struct Sampled {
      double sent = 0, left = 0;
    };
    std::unordered_map<uint32_t, Sampled> members;
    std::vector<Sampled> cells(network_.scenario().cells.size());
    for (size_t sample = 0; sample < samples_.size(); ++sample) {
      const Flow& flow = samples_[sample].flow;
      const std::optional<uint32_t> cell =
          is_synthetic_terminal(network_, flow.to) ? cell_of(network_, flow.to) : std::nullopt;
      if (!cell) continue;
      const double sent = model_.load_of(flow, samples_[sample].packets_per_s).mean_bps;
      for (Sampled* sum : {&members[network_.terminal_of(flow.to)], &cells[*cell]}) {
        sum->sent += sent;
        sum->left += sent * share_across(sample);
      }
    }
    std::vector<BucketLoad> loads = down_;
    for (uint32_t cell = 0; cell < cells.size(); ++cell) {
      for (const uint32_t member : members_of(network_, cell)) {
        const auto own = members.find(member);
        const Sampled& sum = own != members.end() ? own->second : cells[cell];
        if (sum.sent > 0) loads[member] = loads[member].times(sum.left / sum.sent);
      }
    }
    return loads;
  }

  static void thin(Stream& stream, double kept, double& dropped) {
    dropped += stream.packets_per_s * (1 - kept);
    stream.packets_per_s *= kept;
  }

  // Returns the share that finds room.
  double cross_cell(const Flow& flow, uint32_t terminal, Direction direction, Stream& stream,
                    FlowTotals& totals) const {
    const auto found = cells_[index_of(direction)].find(terminal);
    if (found == cells_[index_of(direction)].end()) return 1;
    const CellPassage& passage = found->second;
    totals.in_cells += stream.packets_per_s * passage.held_s;
    totals.piling_in_cells += stream.packets_per_s * passage.unserved;
    totals.full_at_terminals += stream.packets_per_s * (1 - passage.share);
    thin(stream, passage.share, totals.queue_full);
    totals.turn_s += stream.packets_per_s * passage.turn_s_per_bit * model_.packet_bits_[flow.entry];
    if (const OutageSettings& outages = network_.terminal_settings(terminal).outages;
        passage.wait_s > 0 && outages.holds() && gaps_.outage_share(terminal) > 0)
      totals.turn_s += stream.packets_per_s * to_seconds(outages.outage_max);
    totals.hops += direction == Direction::kUp ? stream.packets_per_s : 0;
    stream.wait(passage.wait_s, cell_management(network_, epoch_,
                                                cell_of(network_, network_.terminal_node(terminal)).value()));
    return passage.share;
  }

  static double long_part(double wait_s) { return std::max(wait_s - to_seconds(kChangeReach), 0.0); }

  bool holds_packets(NodeId node) const {
    return is_synthetic_terminal(network_, node) &&
           network_.terminal_settings(network_.terminal_of(node)).outages.holds();
  }

  // Every terminal may hand over in one slot. Its queue has room for `room_s` of its packets.
  static void hold(const OutageSettings& outages, double room_s, const Stream& stream, FlowTotals& totals) {
    const double shortest_s = to_seconds(outages.outage - outages.overlap),
                 longest_s = to_seconds(outages.outage_max - outages.overlap);
    const double fullest_s = std::max(shortest_s, longest_s / 2);
    const double still_out = fullest_s > shortest_s ? fullest_s / (longest_s - shortest_s) : 1;
    const double held_s = std::min(fullest_s * outages.held_share, room_s);
    totals.held += stream.packets_per_s * still_out * held_s;
    totals.long_held += stream.packets_per_s * still_out * std::min(held_s, long_part(fullest_s));
  }

  // Between a router and an end that is no synthetic terminal.
  Nanos ground_delay(const Flow& flow, NodeId end) const {
    const std::optional<UserSettings>& users = users_of(flow);
    if (!users) return Nanos{0};
    if (flow.pop == Flow::kNoPop || !network_.is_router(end)) return users->ground_delay;
    const std::vector<Fibre>& fibres = network_.scenario().pops[flow.pop].fibres;
    return users->ground_delay +
           std::ranges::find(fibres, index_of(end) - network_.satellites(), &Fibre::gateway)->delay;
  }

  // `reaching` is the share of the terminal's load that the network lets through.
  void cross_access_link(const Flow& flow, Direction direction, double reaching, Stream& stream,
                         FlowTotals& totals) const {
    const NodeId node = direction == Direction::kUp ? flow.from : flow.to;
    if (!is_synthetic_terminal(network_, node)) {
      stream.propagation_s += to_seconds(ground_delay(flow, node));
      return;
    }
    const uint32_t terminal = network_.terminal_of(node);
    if (slot_.satellite_of[terminal] == kNoNode) return thin(stream, 0, totals.no_link);
    const KnownNetwork known{network_, *slot_.version.calendar};
    const uint64_t now = index_of(epoch_.id);
    const BucketChanges::Settings changed = terminal_changes(known, now, terminal, kNoNode, direction);
    const TerminalLink link{
        terminal_link(network_, epoch_, terminal, direction).propagation + changed.added_delay,
        terminal_limiter(known, now, &epoch_, terminal, direction)};
    const TerminalSettings& settings = network_.terminal_settings(terminal);
    const BucketLoad& load = (direction == Direction::kUp ? up_ : down_)[terminal];
    if (direction == Direction::kDown) reaching *= cross_cell(flow, terminal, direction, stream, totals);
    const Passage passage = pass_through(link.limiter, load.times(reaching));
    const double out_share =
        direction == Direction::kUp
            ? gaps_.outage_share(terminal)
            : gaps_.share_into_outage(flow.from, terminal,
                                      stream.propagation_s + stream.wait_s - stream.outage_wait_s);
    thin(stream, 1 - out_share * (1 - settings.outages.held_share), totals.no_link);
    totals.full_at_terminals += stream.packets_per_s * (1 - passage.share);
    thin(stream, passage.share, totals.queue_full);
    totals.queued += stream.packets_per_s * passage.wait_s;
    totals.long_queued += stream.packets_per_s * long_part(passage.wait_s);
    totals.long_entries += long_part(passage.wait_s) > 0 ? stream.packets_per_s : 0;
    // Outages start together, so a packet that its sender's link holds does not meet its receiver's.
    if (holds_packets(node) && (direction == Direction::kUp || !holds_packets(flow.from)) &&
        stream.packets_per_s > 0) {
      const double room_s = std::chrono::duration<double>{link.limiter.queue}.count() - passage.wait_s;
      const double busy = load.mean_bps * reaching / rate_bps_of(link.limiter);
      hold(settings.outages, room_s / busy, stream, totals);
      const Passage held = gaps_.pass_held_outage(terminal, busy, room_s);
      totals.full_at_terminals += stream.packets_per_s * (1 - held.share);
      thin(stream, held.share, totals.queue_full);
      stream.wait_s += held.wait_s;
      stream.outage_wait_s += held.wait_s;
    }
    // A packet that the link loses has had its turn in the cell.
    if (direction == Direction::kUp) cross_cell(flow, terminal, direction, stream, totals);
    thin(stream, 1 - gaps_.obstructed_share(terminal), totals.no_link);
    thin(stream, 1 - changed.loss.value_or(settings.noise(direction).loss), totals.no_link);
    totals.hops += stream.packets_per_s;
    stream.propagation_s +=
        to_seconds(link.propagation + settings.access_delay + settings.noise(direction).jitter / 2);
    double sending_bps = rate_bps_of(link.limiter);
    if (const std::optional<uint32_t> cell = cell_of(network_, node))
      sending_bps =
          std::min(sending_bps, rate_bps_of(cell_limiter(network_, *cell, direction, epoch_.start)));
    stream.wait_s += passage.wait_s + model_.packet_bits_[flow.entry] / sending_bps;
  }

  void cross_link(const Flow& flow, uint32_t link, Stream& stream, FlowTotals& totals) const {
    if (const double loss = epoch_.link_loss(link); loss > 0) thin(stream, 1 - loss, totals.no_link);
    const NodeId to = slot_.links[link].to;
    const bool relays = !network_.is_satellite(to) && to != router_of(network_, slot_, flow.to);
    stream.propagation_s +=
        to_seconds(Nanos{epoch_.delay_ns[link]} + (relays ? network_.scenario().gateway.delay : Nanos{0}));
    stream.wait_s += model_.packet_bits_[flow.entry] / rate_bps_of(epoch_.link_limiter(link));
  }

  void follow(uint32_t sample, const Placement& placement, EpochLoad& load) const {
    Flow flow = samples_[sample].flow;
    const double offered = samples_[sample].packets_per_s;
    const std::span<const uint32_t> buckets = buckets_of(routes_[sample]);
    // One for a server at a PoP takes the fibre of the gateway that its route has come to.
    if (network_.pop_of(flow.to) != nullptr && routes_[sample].arrives && !buckets.empty())
      flow.to = slot_.links[buckets.back() - network_.satellites()].to;
    FlowTotals& totals = load.totals;
    totals.offered += offered;
    Stream stream{offered};
    cross_access_link(flow, Direction::kUp, 1, stream, totals);

    // Gateways and terminals live with their satellites. Any will do for a flow that reaches none.
    const auto first = std::ranges::find_if(buckets, [&](uint32_t bucket) { return !is_link(bucket); });
    uint32_t keeper = first != buckets.end() ? *first : sample % network_.satellites();
    load.workloads[keeper].hops += kEntryCost * offered;
    // A packet's share of its keepers' work, in hops. Any worker may have them.
    constexpr double kKeeperCost = 6;
    if (users_of(flow)) load.workloads[sample % network_.satellites()].hops += kKeeperCost * offered;
    for (const uint32_t bucket : buckets) {
      if (!is_link(bucket)) {
        if (placement.host_of_satellite[keeper] != placement.host_of_satellite[bucket]) {
          load.workloads[keeper].crossings_out += stream.packets_per_s;
          load.workloads[bucket].crossings_in += stream.packets_per_s;
        }
        keeper = bucket;
      }
      thin(stream, passages_[bucket].share, totals.queue_full);
      if (passages_[bucket].wait_s > 0) stream.wait(passages_[bucket].wait_s, management_of(bucket));
      const double queued = stream.packets_per_s * passages_[bucket].wait_s;
      totals.queued += queued;
      totals.queued_s += queued * passages_[bucket].wait_s;
      if (!is_link(bucket)) continue;
      cross_link(flow, bucket - network_.satellites(), stream, totals);
      totals.hops += stream.packets_per_s;
      load.workloads[keeper].hops += stream.packets_per_s;
      if (!network_.is_satellite(slot_.links[bucket - network_.satellites()].to))
        load.workloads[keeper].hops += kGatewayCost * stream.packets_per_s;
    }

    if (!routes_[sample].arrives) return thin(stream, 0, totals.no_link);
    cross_access_link(flow, Direction::kDown, stream.packets_per_s / offered, stream, totals);
    if (!network_.is_router(flow.to)) {
      load.workloads[keeper].hops += (1 + kDeliveryCost) * stream.packets_per_s;
    }
    totals.delivered += stream.packets_per_s;
    totals.propagation_s += stream.packets_per_s * stream.propagation_s;
    totals.wait_s += stream.packets_per_s * stream.wait_s;
    totals.managed_wait_s += stream.packets_per_s * stream.managed_wait_s;
  }

  const FlowModel& model_;
  const Network& network_;
  const Epoch& epoch_;
  const Slot& slot_;
  std::vector<SampledFlow> samples_;
  const std::vector<Route>& routes_;
  const std::vector<uint32_t>& buckets_;
  const LinkGaps& gaps_;
  std::vector<double> entering_;  // For each sample, the share that gets to its first router.
  std::vector<BucketLoad> loads_;
  std::vector<Passage> passages_;
  std::vector<BucketLoad> up_, down_;                               // For each terminal.
  std::array<std::unordered_map<uint32_t, CellPassage>, 2> cells_;  // Up and down.
};

void FlowTotals::add(const FlowTotals& other, double weight) {
  for (double FlowTotals::*field :
       {&FlowTotals::offered, &FlowTotals::delivered, &FlowTotals::queue_full, &FlowTotals::no_link,
        &FlowTotals::full_at_terminals, &FlowTotals::hops, &FlowTotals::propagation_s, &FlowTotals::wait_s,
        &FlowTotals::managed_wait_s, &FlowTotals::queued, &FlowTotals::in_cells, &FlowTotals::piling_in_cells,
        &FlowTotals::queued_s, &FlowTotals::queues, &FlowTotals::long_queued, &FlowTotals::held,
        &FlowTotals::long_held, &FlowTotals::turn_s, &FlowTotals::long_entries}) {
    this->*field += other.*field * weight;
  }
}

FlowModel::FlowModel(const Network& network, const Demand& demand, RunTime moment, uint32_t samples)
    : network_(network), demand_(demand) {
  for (const Traffic& traffic : network.scenario().traffic) {
    is_running_.push_back(is_running(traffic, moment));
    packet_bits_.push_back(8 * mean_lump_bytes(network.scenario(), traffic));
  }
  samples_ = sample_flows(demand, samples, is_running_);
  if (network.scenario().routing.splits_by_packet) split_by_packet(samples);
}

// Each part takes one way, so a large flow needs many.
void FlowModel::split_by_packet(uint32_t most_samples) {
  constexpr double kMostParts = 4096;
  double total = 0;
  for (const SampledFlow& sample : samples_) total += sample.packets_per_s;
  for (SampledFlow sample : std::exchange(samples_, {})) {
    const double parts = std::clamp(std::round(sample.packets_per_s / total * most_samples), 1.0, kMostParts);
    sample.packets_per_s /= parts;
    for (; sample.part < parts; ++sample.part) samples_.push_back(sample);
  }
}

std::vector<BucketLoad> FlowModel::terminal_loads(Direction direction) const {
  std::vector<BucketLoad> loads(network_.terminals());
  for (const std::span<const Flow> flows : demand_.all_flows()) {
    for (const Flow& flow : flows) {
      const NodeId node = direction == Direction::kUp ? flow.from : flow.to;
      if (is_running_[flow.entry] && is_synthetic_terminal(network_, node))
        loads[network_.terminal_of(node)] += load_of(flow, flow.packets_per_s);
    }
  }
  return loads;
}

// A flow with mean rate r sends r (on + off) / on or nothing, so its variance is r^2 off / on.
BucketLoad FlowModel::load_of(const Flow& flow, double packets_per_s) const {
  const Traffic& traffic = network_.scenario().traffic[flow.entry];
  const double bits = flow.is_of_acks ? 8 * kAckBytes : packet_bits_[flow.entry];
  const double burstiness = traffic.off > Nanos{0} ? to_seconds(traffic.off) / to_seconds(traffic.on) : 0;
  return {packets_per_s * bits, packets_per_s * bits * flow.packets_per_s * bits * burstiness};
}

void FlowModel::trace(const Slot& slot, ColumnRange columns, Routes& routes) const {
  std::vector<SampledFlow>& samples = routes.samples = samples_;
  for (SampledFlow& sample : samples) {
    sample.flow = with_best_gateway(network_, slot, sample.flow);
    if (network_.scenario().traffic[sample.flow.entry].gateway_set)
      sample.number = demand_.number_towards(sample.number, sample.flow.to);
  }
  if (!routes.gaps) routes.gaps.emplace(network_, slot, samples);
  const auto walk_buckets = [&](auto&& visit) {
    const auto take_step = [&](const FlowStep& step) {
      Routes::Route& route = routes.of_sample[step.sample];
      const bool goes_on = step.link != kNoSuchLink;
      if (!goes_on) route.arrives = ends_at(network_, slot, samples[step.sample].flow.to, step.at);
      if (network_.is_satellite(step.at) && (goes_on || route.arrives)) visit(route, index_of(step.at));
      if (goes_on) visit(route, network_.satellites() + step.link);
    };
    walk_flows(network_, slot, samples, take_step, columns);
  };
  routes.of_sample.resize(samples.size());
  walk_buckets([](Routes::Route& route, uint32_t /*bucket*/) { ++route.count; });
  auto total = static_cast<uint32_t>(routes.buckets.size());
  for (size_t sample = 0; sample < samples.size(); ++sample) {
    if (!columns.contains(slot.column_of[index_of(samples[sample].flow.to)])) continue;
    routes.of_sample[sample].first = total;
    total += std::exchange(routes.of_sample[sample].count, 0);
  }
  routes.buckets.resize(total);
  walk_buckets(
      [&](Routes::Route& route, uint32_t bucket) { routes.buckets[route.first + route.count++] = bucket; });
}

EpochLoad FlowModel::load(const Epoch& epoch, const Routes& routes, const Placement& placement) const {
  return Solver{*this, epoch, routes}.tally(placement);
}

}  // namespace skein
