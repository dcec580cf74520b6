#include "model/timeline/slot_builder.hh"

#include "base/random.hh"
#include "model/handover/handover_policy.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/link_weights.hh"
#include "model/routing/nearest_gateways.hh"
#include "model/routing/route_overrides.hh"
#include "model/timeline/build_ahead.hh"
#include "model/timeline/digest.hh"

namespace skein {

namespace {

bool pauses_every_slot(const OutageSettings& settings) {
  return settings.outage_every_slot && settings.has_outages();
}

uint64_t new_edition() {
  static std::atomic<uint64_t> last{0};
  return ++last;
}

// A slot's memory has been another's, which after a small change differs in few ranges.
void copy_terminals(const Slot& from, Slot& to, ThreadPool& pool) {
  to.satellite_of.resize(from.satellite_of.size());
  to.linked_since.resize(from.linked_since.size());
  to.outage_ends.resize(from.outage_ends.size());
  const std::vector<uint64_t> had = std::exchange(to.editions, {});
  pool.run_ranges(from.satellite_of.size(), [&](size_t first, size_t end) {
    const size_t range = first / ThreadPool::kRange;
    if (!had.empty() && had[range] == from.editions[range]) return;
    std::copy_n(&from.satellite_of[first], end - first, &to.satellite_of[first]);
    std::copy_n(&from.linked_since[first], end - first, &to.linked_since[first]);
    if (!from.outage_ends.empty()) std::copy_n(&from.outage_ends[first], end - first, &to.outage_ends[first]);
  });
}

}  // namespace

SlotBuilder::SlotBuilder(const Network& network, BuildOptions options)
    : network_(network),
      options_(std::move(options)),
      pool_(options_.threads, options_.start_threads),
      router_links_(network),
      selector_(network, pool_, options_.choosers),
      columns_(network, options_.only_to),
      route_builder_(network, columns_, pool_),
      version_(whole_sky(network)) {
  options_.host_of_satellite.resize(network.satellites());
  if (options_.route_share) route_builder_.keep_to(*options_.route_share);
}

Nanos SlotBuilder::time_saved() const {
  const unsigned more = pool_.size() - options_.threads;
  return more == 0 ? Nanos{0} : pool_.help() * more / ((pool_.size() - 1) * options_.threads);
}

void SlotBuilder::resume(SkyVersion version, RunTime start, std::shared_ptr<const Slot> before) {
  version_ = std::move(version);
  last_ = std::move(before);
  while (!unrouted_.empty() && unrouted_.back()->start >= start) unrouted_.pop_back();
  for (; !routed_.empty() && routed_.back()->start >= start; routed_.pop_back())
    route_builder_.take_back_table(*routed_.back());
}

std::shared_ptr<Slot> SlotBuilder::begin(uint64_t epoch, std::span<const Vec3> at_start,
                                         std::span<const Vec3> at_end, bool with_links) {
  sky_.at_start = at_start;
  sky_.at_end = at_end;
  sky_.calendar = version_.calendar.get();
  std::shared_ptr<Slot> slot = newest_ = slots_.take();
  survey_sky(epoch, *slot);

  slot->version = version_;
  slot->cut_at = kNever;
  slot->earlier_plans_end = last_ ? std::max(last_->earlier_plans_end, last_->end) : RunTime{};
  slot->number = last_ ? last_->number + 1 : 0;
  const auto cuts_here = [](const PlannedEvent* planned) { return planned->changes_links(); };
  slot->is_planned = (epoch != version_.first_epoch && epoch != sky_.calendar->next_rerouting(epoch)) ||
                     epoch == sky_.calendar->stretch_start(epoch) || sky_.calendar->cuts_at(epoch) ||
                     sky_.calendar->starts_own_stretch(epoch) ||
                     std::ranges::any_of(sky_.calendar->events_at(epoch), cuts_here);
  slot->stretch_number =
      last_ ? last_->stretch_number + (epoch == sky_.calendar->stretch_start(epoch) ? 1 : 0) : 0;
  slot->start = network_.epoch_start(epoch);
  slot->end = network_.epoch_start(sky_.calendar->slot_end(epoch));
  add_rules(epoch, *slot);
  const bool is_for_move = last_ && slot->start < last_->end && !version_.has_events &&
                           slot->rules.digest() == last_->rules.digest();
  slot->number_without_moves = last_ ? last_->number_without_moves + (is_for_move ? 0 : 1) : 0;
  slot->start_without_moves = is_for_move ? last_->start_without_moves : slot->start;
  slot->first_link.clear();
  slot->host_of.clear();
  HandoverPolicy::survey(network_, epoch, sky_);
  if (with_links)
    router_links_.connect(sky_, epoch, last_ && !last_->first_link.empty() ? last_.get() : nullptr, *slot);
  find_lost_links(network_, with_links && last_ && !last_->first_link.empty() ? last_.get() : nullptr, *slot);
  HandoverPolicy::survey_links(network_, *slot, sky_);
  attach_terminals(epoch, *slot);
  return slot;
}

void SlotBuilder::steer(uint64_t epoch, RouteRows rows) {
  if (std::exchange(steered_epoch_, epoch) != epoch) steered_rows_.clear();
  steered_rows_.push_back(std::move(rows));
}

void SlotBuilder::add_rules(uint64_t epoch, Slot& slot) const {
  slot.rules = last_ ? last_->rules : RouteRules{};
  if (const RouteRows* const rows = network_.route_plan().rows_at(epoch))
    slot.rules.add(*rows, network_.routers());
  if (epoch != steered_epoch_) return;
  if (network_.scenario().control.balances) slot.rules.forget_next_hops();
  for (const RouteRows& rows : steered_rows_) slot.rules.add(rows, network_.routers());
}

std::shared_ptr<const Slot> SlotBuilder::pass_over(uint64_t epoch, std::span<const Vec3> at_start,
                                                   std::span<const Vec3> at_end) {
  return last_ = begin(epoch, at_start, at_end,
                       network_.scenario().routing.convergence > Nanos{0} ||
                           HandoverPolicy::needs_links(network_.scenario()));
}

std::shared_ptr<const Slot> SlotBuilder::build(uint64_t epoch, std::span<const Vec3> at_start,
                                               std::span<const Vec3> at_end) {
  const std::shared_ptr<Slot> slot = begin(epoch, at_start, at_end, true);
  weigh_links(network_, *slot);
  route_to_pops(network_, *slot);
  find_nearest_gateways(network_, *slot);
  if (network_.scenario().control.balances)
    slot->rules.forget_next_hops(
        [&](const NextHop& row) { return port_of(network_, *slot, row) == Forks::kDead; });
  columns_.assign(sky_, *slot, pool_);
  place(*slot, last_ && !last_->host_of.empty() ? last_.get() : nullptr);
  if (options_.routes && !last_) check_timeline_fits(network_, {}, size_of(network_, *slot));
  // The digest covers the route table's inputs, not the table, which is many times larger and follows from
  // them by integer arithmetic.
  const GatewaySettings& gateway = network_.scenario().gateway;
  slot->digest = digest_of(
      key_of(slot->number_without_moves, to_ns(slot->end), gateway.relay, gateway.delay.count()), slot->links,
      slot->length_km, slot->column_of, slot->satellite_of, slot->linked_since, slot->outage_ends);
  for (const GroundRoutes& routes : slot->ground_routes)
    slot->digest = digest_of(slot->digest, routes.narrow_km());
  if (slot->route_graph) slot->digest = digest_of(slot->digest, slot->route_graph->cost);
  if (slot->rules.digest() != 0) slot->digest = key_of(slot->digest, slot->rules.digest());
  if (last_ && last_->number_without_moves == slot->number_without_moves) slot->digest = last_->digest;
  if (options_.routes_on_request) {
    unrouted_.push_back(slot);
    if (last_ && last_->stretch_number != slot->stretch_number) first_slots_[slot->start] = {slot, last_};
  } else {
    route(*slot);
  }
  return last_ = slot;
}

void SlotBuilder::place(Slot& slot, const Slot* before) const {
  slot.host_of = options_.host_of_satellite;
  slot.moves = {};
  slot.cross_host_handovers = 0;
  const auto is_first = [](HostId host) { return host == HostId{0}; };
  if (before == nullptr || (std::ranges::all_of(slot.host_of, is_first) && slot.host_of == before->host_of))
    return;
  for (size_t satellite = 0; satellite < slot.host_of.size(); ++satellite) {
    if (slot.host_of[satellite] != before->host_of[satellite])
      slot.moves.gainers |= only(slot.host_of[satellite]);
  }
  if (slot.moves.gainers != 0) slot.moves.host_before = before->host_of;
  const uint64_t epoch = network_.epoch_at(slot.start);
  for (uint32_t terminal = 0; terminal < network_.terminals(); ++terminal) {
    const NodeId from = before->satellite_of[terminal], to = slot.satellite_of[terminal];
    if (from == kNoNode || to == kNoNode) continue;
    const bool changes_host = before->host_of[index_of(from)] != slot.host_of[index_of(to)];
    slot.cross_host_handovers += changes_host && from != to;
    if (slot.moves.gainers != 0 && changes_host && slot.linked_since[terminal] != epoch)
      slot.moves.terminals.push_back(terminal);
  }
}

void SlotBuilder::route(Slot& slot) {
  if (options_.routes) route_builder_.fill_table(slot);
  slot.worker_of.clear();
  const Slot* const before = routed_.size() < 2 ? nullptr : routed_[routed_.size() - 2].get();
  if (options_.choose_whole_flows) {
    slot.whole_flows = before != nullptr && before->number_without_moves == slot.number_without_moves
                           ? before->whole_flows
                           : options_.choose_whole_flows(slot, pool_);
  }
  if (!options_.assign_workers) return;
  const bool has_same_load = before != nullptr && before->routes.owner == slot.routes.owner &&
                             before->host_of == slot.host_of && slot.version.calendar->areas().empty();
  slot.worker_of = has_same_load ? before->worker_of : options_.assign_workers(slot);
}

RunTime SlotBuilder::route_next() {
  routed_.push_back(std::move(unrouted_.front()));
  unrouted_.pop_front();
  route(*routed_.back());
  return routed_.back()->actual_end();
}

bool SlotBuilder::has_enough_tables_after(RunTime time) const {
  const void* last = nullptr;
  size_t tables = 0;
  for (const std::shared_ptr<Slot>& slot : routed_) {
    const void* const table = slot->routes.owner.get();
    tables += std::exchange(last, table) != table && slot->start > time ? 1 : 0;
  }
  return tables > 0 && tables >= most_tables_ahead(network_, routed_.back()->routes.stride);
}

void SlotBuilder::drop_routes_until(RunTime time) {
  for (; !routed_.empty() && routed_.front()->actual_end() <= time; routed_.pop_front())
    route_builder_.take_back_table(*routed_.front());
  first_slots_.erase(first_slots_.begin(), first_slots_.upper_bound(time));
}

Precedent SlotBuilder::precedent_for(const Slot& slot) const {
  if (last_->stretch_number == slot.stretch_number) return {last_.get()};
  const auto displaced = first_slots_.find(slot.start);
  if (displaced == first_slots_.end()) return {};
  return {displaced->second[0].get(), displaced->second[1].get()};
}

// SGP4 can give a position again after it has called an object decayed, so failure is remembered.
void SlotBuilder::survey_sky(uint64_t epoch, Slot& slot) {
  slot.has_failed = last_ ? last_->has_failed : std::vector<uint8_t>(network_.satellites());
  sky_.is_up.resize(network_.satellites());
  sky_.up.clear();
  for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) {
    if (!is_flying(sky_.at_start[satellite]) || !is_flying(sky_.at_end[satellite]))
      slot.has_failed[satellite] = 1;
    sky_.is_up[satellite] =
        !slot.has_failed[satellite] && !sky_.calendar->is_down(NodeId{satellite}, epoch, epoch);
    if (sky_.is_up[satellite]) sky_.up.push_back(satellite);
  }
  slot.is_up = sky_.is_up;
}

void SlotBuilder::attach_terminals(uint64_t epoch, Slot& slot) {
  slot.handovers = 0;
  slot.new_links.clear();
  reserve_huge(slot.satellite_of, network_.terminals());
  reserve_huge(slot.linked_since, network_.terminals());
  reserve_huge(slot.outage_ends, network_.has_outages() ? network_.terminals() : 0);
  if (!last_) {
    slot.satellite_of.assign(network_.terminals(), kNoNode);
    slot.routed_to.assign(network_.endpoints(), kNoNode);
    slot.linked_since.assign(network_.terminals(), 0);
    slot.stranded_at.assign(network_.endpoints(), RunTime{});
    slot.outage_ends.assign(network_.has_outages() ? network_.terminals() : 0, RunTime{});
    slot.forced.clear();
    slot.editions.assign(network_.terminals() / ThreadPool::kRange + 1, new_edition());
    return selector_.choose(sky_, epoch, slot);
  }
  copy_terminals(*last_, slot, pool_);
  slot.routed_to = last_->routed_to;
  slot.stranded_at = last_->stranded_at;
  slot.forced = last_->forced;
  slot.unusual_rates = last_->unusual_rates;
  selector_.choose(sky_, epoch, slot, precedent_for(slot));

  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
    const NodeId node = network_.terminal_node(endpoint);
    const auto is_down = [&](uint64_t when) { return sky_.calendar->is_down(node, when, when); };
    if (sky_.calendar->tail_end(node, epoch) > slot.start ||
        (network_.is_ground_link(node) && is_down(epoch) != is_down(epoch - 1)))
      slot.linked_since[endpoint] = static_cast<uint32_t>(epoch);
  }
  slot.editions = last_->editions;
  std::atomic<uint64_t> handovers{0};
  pool_.run_ranges(network_.terminals(), [&](size_t first, size_t end) {
    handovers += start_links(epoch, static_cast<uint32_t>(first), static_cast<uint32_t>(end), slot);
  });
  slot.handovers = handovers;
  if (options_.route_share && slot.start < slot.earlier_plans_end) list_new_links(epoch, slot);
}

void SlotBuilder::list_new_links(uint64_t epoch, Slot& slot) {
  std::vector<std::vector<uint32_t>> found(network_.terminals() / ThreadPool::kRange + 1);
  pool_.run_ranges(network_.terminals(), [&](size_t first, size_t end) {
    for (size_t terminal = std::max<size_t>(first, network_.endpoints()); terminal < end; ++terminal) {
      if (slot.linked_since[terminal] == epoch && slot.satellite_of[terminal] != kNoNode)
        found[first / ThreadPool::kRange].push_back(static_cast<uint32_t>(terminal));
    }
  });
  for (const std::vector<uint32_t>& some : found)
    slot.new_links.insert(slot.new_links.end(), some.begin(), some.end());
}

// Returns how many of those terminals change satellite.
uint64_t SlotBuilder::start_links(uint64_t epoch, uint32_t first, uint32_t end, Slot& slot) const {
  const bool may_pause = !slot.outage_ends.empty() && network_.calendar().starts_regular_slot(epoch);
  if (!may_pause && first >= network_.endpoints() &&
      std::equal(&slot.satellite_of[first], slot.satellite_of.data() + end, &last_->satellite_of[first]))
    return 0;
  slot.editions[first / ThreadPool::kRange] = new_edition();
  uint64_t handovers = 0;
  for (uint32_t terminal = first; terminal < end; ++terminal) {
    const NodeId from = last_->satellite_of[terminal], to = slot.satellite_of[terminal];
    const bool is_due =
        terminal < network_.endpoints() ? network_.grid_of(terminal).starts_regular_slot(epoch) : may_pause;
    if (from == to && !(is_due && pauses_every_slot(network_.terminal_settings(terminal).outages))) continue;
    slot.linked_since[terminal] = static_cast<uint32_t>(epoch);
    if (from != kNoNode && to == kNoNode && terminal < network_.endpoints())
      slot.stranded_at[terminal] = slot.start;
    if (from == kNoNode || to == kNoNode) continue;
    handovers += from != to;
    if (slot.outage_ends.empty()) continue;
    slot.outage_ends[terminal] = std::max(slot.outage_ends[terminal], draw_outage_end(terminal, epoch));
  }
  return handovers;
}

// 0 if the overlap leaves no outage.
RunTime SlotBuilder::draw_outage_end(uint32_t terminal, uint64_t epoch) const {
  const OutageSettings& settings = network_.terminal_settings(terminal).outages;
  const Nanos spread = std::max(settings.outage_max - settings.outage, Nanos{0});
  const RunTime start = network_.epoch_start(epoch);
  const double share =
      Random{key_of(network_.scenario().seed, Purpose::kOutage, to_ns(start), network_.draw_key(terminal))}
          .uniform();
  const Nanos length = settings.outage + std::chrono::duration_cast<Nanos>(spread * share) - settings.overlap;
  return length > Nanos{0} ? start + length : RunTime{};
}

}  // namespace skein
