#include "dataplane/engine/reference_model.hh"

#include <deque>
#include <map>
#include <queue>
#include <set>
#include <tuple>

#include "dataplane/engine/fates.hh"
#include "dataplane/engine/reference_backlog.hh"
#include "dataplane/engine/reference_cells.hh"
#include "dataplane/engine/reference_routers.hh"
#include "dataplane/engine/reference_routes.hh"
#include "dataplane/engine/reference_skies.hh"
#include "dataplane/exchange/cell_plan.hh"
#include "dataplane/peers/handoff.hh"
#include "model/link/access_link.hh"
#include "model/link/antenna.hh"
#include "model/link/link_end.hh"
#include "model/placement/whole_chooser.hh"
#include "model/routing/ground_routes.hh"
#include "model/timeline/longest_wait.hh"
#include "model/topology/sight_line.hh"
#include "model/traffic/sources.hh"
#include "model/users/users.hh"

namespace skein {
namespace {

using reference::Bucket;
using Ends = std::pair<NodeId, NodeId>;  // Of a link. A satellite's own bucket has it at both.

struct Addressed : Identity {
  NodeId to{};
};

// A packet at a node.
struct Event {
  enum class Kind : uint8_t {
    kChange,  // Not a packet: a change becomes known.
    kWake,    // Not a packet: the sender of the connection `packet.flow` may be at its deadline.
    kUser,    // A packet reaches an end of its connection.
    kCell,    // Not a packet: a cell may have something to do.
    kEpoch,   // Not a packet: routers' managed queues may lose their links.
    kRouter,  // Not a packet: the managed queue from `node` to `bound_for` may have something to do.
    kReach,
    kEnter,  // A packet enters an endpoint's link, or its cell.
    kTurn,   // Not a packet: the link that this one waits for may be free.
  };

  RunTime time;
  Addressed packet;
  NodeId node;
  uint32_t hops = 0;
  NodeId bound_for = kNoNode;
  // Only for a real packet.
  const Entry* entry = nullptr;
  Kind kind = Kind::kReach;
  RunTime reached{};
  Nanos jitter{0}, propagation{0};
  RunTime traced_arrival{};
  bool has_routers_delay = false;
  uint64_t key = 0;
  bool takes_fibre = false;  // It was sent down to a gateway for that, whatever a later slot would choose.
  reference::Header header;
  RunTime delivered_from{};
  // Only with slack: the host that has it, and how long it has been parked.
  std::optional<HostId> host;
  Nanos parked{0};

  // At one time and node, synthetic packets go first.
  auto rank() const {
    return std::tuple{time,
                      kind,
                      entry != nullptr,
                      kind == Kind::kReach ? time : reached,
                      entry ? entry->id : PacketId{},
                      packet.flow,
                      packet.born};
  }
  bool operator<(const Event& other) const { return rank() > other.rank(); }
};

// One direction of an endpoint's link.
struct EndpointQueue {
  TickTime sent{};  // When the packet being sent would end, were it not cut.
  Bucket bucket;
  std::deque<TickTime> turns;         // Tail drop: of the packets that had to wait.
  reference::Backlog<Event> waiting;  // The other disciplines.
  RunTime last_joined{};
  bool times_ahead = false;  // The last packet found tail drop, and none waiting.
  uint64_t last_key = 0, repeats = 0;
  std::map<NodeId, RunTime> last_traced_arrival;  // By sender.
};

struct RouterLink {
  Bucket bucket;
  RunTime seen{};  // The start of the last epoch that it has been brought into.
  bool is_spared = false;
};

class Model {
 public:
  explicit Model(const Network& network) : network_(network), demand_(network), skies_(network) {}

  ReferenceRun run(std::span<const Entry> entries) {
    for (const Entry& entry : entries) send(entry);
    draw_births(Sources{network_.scenario(), demand_}, false);
    if (!demand_.whole_flows().empty()) draw_births(Sources::whole(network_.scenario(), demand_), true);
    start_users();
    for (const RunTime start : skies_.starts()) events_.push({.time = start, .kind = Event::Kind::kChange});
    while (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      // Outside a cell, whose queues time nothing ahead, an endpoint's links meet every change as if it had
      // been planned.
      const bool is_at_endpoint =
          (event.kind == Event::Kind::kEnter && !is_in_cell(event)) || event.kind == Event::Kind::kTurn;
      sky_ = is_at_endpoint ? &skies_.planned() : known_;
      if (event.kind == Event::Kind::kChange) change(event.time);
      if (event.kind == Event::Kind::kWake) wake_user(event.packet.flow, event.time);
      if (event.kind == Event::Kind::kUser) give_to_user(event);
      if (event.kind == Event::Kind::kReach) step(event, sky_->at(event.time));
      if (event.kind == Event::Kind::kEnter) is_in_cell(event) ? enter_cell(event) : enter_link(event);
      if (event.kind == Event::Kind::kCell) run_cell(event);
      if (event.kind == Event::Kind::kEpoch) begin_epoch(sky_->at(event.time));
      if (event.kind == Event::Kind::kRouter) run_router({event.node, event.bound_for}, event.time);
      if (event.kind == Event::Kind::kTurn) give_turns(queue_of(event), event.time);
    }
    for (uint32_t connection = 0; connection < connections_.all().size(); ++connection)
      users_.close_sender(connection);
    return {totals_, endings_, by_downlinks_, by_antennas_, users_.tallies, tallies_, flow_ends_};
  }

 private:
  // The choice is checked in whole_chooser_test.cc. Null if there is none to make.
  const WholeFlows* whole_flows_at(RunTime time) {
    if (demand_.whole_flows().empty()) return nullptr;
    reference::Links& sky = skies_.known_at(time);
    const Slot& slot = *sky.at(time).slot;
    std::shared_ptr<const WholeFlows>& chosen = whole_flows_[{&sky, slot.start}];
    if (!chosen) {
      ThreadPool alone{1};
      chosen = chooser_of_whole_flows(network_, demand_)(slot, alone);
    }
    return chosen.get();
  }

  // Past its last hot bucket, a whole packet of a sampled flow becomes a lump, or else ends.
  bool is_thinned_out(Event& event, const Slot& slot) {
    const WholeFlows* const whole = whole_flows_at(event.time);
    if (whole == nullptr || event.entry != nullptr || !demand_.is_sampled(event.packet.flow) ||
        !event.packet.is_whole() || own_bytes_of(event) > Packet::kMaxPlainBytes ||
        !whole->is_past({event.node, slot.column_of[index_of(event.packet.to)], 0}))
      return false;
    event.packet.word &= ~Identity::kWhole;
    const uint64_t draw = mix(to_ns(event.time) * kGoldenStep + index_of(event.node));
    if (static_cast<double>(draw) < 0x1p64 * network_.scenario().background.sample) return false;
    ++totals_.synthetic.delivered;
    totals_.synthetic_hops += event.hops;
    return true;
  }

  void draw_births(const Sources& sources, bool are_whole) {
    for (uint32_t number = 0; number < demand_.flows().size(); ++number) {
      const Flow& flow = demand_.flows()[number];
      for (FlowState state = sources.start(number); state.next_birth < sources.stop(flow);
           sources.step(number, state)) {
        const WholeFlows* const whole = whole_flows_at(state.next_birth);
        if (are_whole != (whole != nullptr && whole->is_whole[number] != 0)) continue;
        const RunTime epoch_start = network_.epoch_start(network_.epoch_at(state.next_birth));
        if (std::ranges::any_of(network_.scenario().birth_gaps,
                                [&](BirthGap gap) { return gap.covers(epoch_start); })) {
          ++totals_.synthetic_skipped;
          continue;
        }
        ++totals_.synthetic.offered;
        Addressed packet{{state.next_birth, number, are_whole ? Identity::kWhole : 0}, flow.to};
        // The choice of gateway is compared with every gateway's path in nearest_gateways_test.cc.
        if (network_.scenario().traffic[flow.entry].gateway_set) {
          packet.to = destination_in(network_, *skies_.known_at(packet.born).at(packet.born).slot, flow);
          packet.flow = demand_.number_towards(number, packet.to);
        }
        events_.push({.time = packet.born, .packet = packet, .node = flow.from, .header = header_of(packet)});
      }
    }
  }

  void start_users() {
    for (uint32_t connection = 0; connection < connections_.all().size(); ++connection) {
      users_.start_receiver(connection);
      users_.start_sender(connection, RunTime{});
      follow_user(connection);
    }
  }

  void follow_user(uint32_t connection) {
    if (const Millis deadline = ends_.sending[connection].deadline;
        time_at(deadline) < RunTime{network_.scenario().duration})
      events_.push({.time = time_at(deadline), .packet = {{.flow = connection}}, .kind = Event::Kind::kWake});
    for (const Newborn& one : users_.newborn) {
      ++totals_.synthetic.offered;
      Event event{.time = one.identity.born,
                  .packet = {one.identity, one.to},
                  .node = one.from,
                  .header = header_of(one.identity)};
      if (network_.is_router(one.from))
        event.time += connections_.ground_delay(connections_.part_of(one.identity.flow));
      one.from == kNoNode ? end(event, Fate::kNoLink) : events_.push(event);
    }
    users_.newborn.clear();
  }

  const Epoch& epoch_for_users(RunTime now) {
    const Epoch& epoch = sky_->at(now);
    for (const BirthGap gap : network_.scenario().birth_gaps) {
      if (gap.covers(epoch.start)) users_.pause_until(epoch.end);
    }
    return epoch;
  }

  void wake_user(uint32_t connection, RunTime now) {
    if (time_at(ends_.sending[connection].deadline) != now) return;
    users_.wake(connection, epoch_for_users(now));
    follow_user(connection);
  }

  void give_to_user(const Event& event) {
    end(event, Fate::kDelivered);
    const Connections::Part part = connections_.part_of(event.packet.flow);
    const uint32_t word = event.packet.word | (event.header.ecn == 3 ? Identity::kMarked : 0);
    (users_.*(part.is_ack ? &Users::take_acknowledgement : &Users::take_data))(
        part.connection, word, event.time, epoch_for_users(event.time));
    follow_user(part.connection);
  }

  void deliver(Event event) {
    if (event.entry != nullptr || !connections_.has_flow(event.packet.flow))
      return end(event, Fate::kDelivered);
    if (!is_synthetic_terminal(network_, event.packet.to))
      event.time += connections_.ground_delay(
          connections_.as_landed(connections_.part_of(event.packet.flow), event.packet.to, event.node));
    event.kind = Event::Kind::kUser;
    event.reached = event.time;
    events_.push(event);
  }

  // A user's terminal takes its new link's first packets no sooner than this.
  RunTime first_landing(const Slot& slot, uint32_t terminal) const {
    const bool waits = connections_.keeper_of(terminal) != Connections::kNoKeeper && slot.number > 0 &&
                       network_.epoch_start(slot.linked_since[terminal]) == slot.start;
    return waits ? slot.start + handoff_time_ + least_user_delay_ : RunTime{};
  }

  void change(RunTime now) {
    known_ = &skies_.known_at(now);
    sky_ = known_;
  }

  reference::Header header_of(const Identity& packet) const {
    const int traffic_class = demand_.traffic_class(packet.flow);
    return {1024 + packet.flow, demand_.packet_bytes(packet), traffic_class / 4, traffic_class % 4};
  }

  static reference::Header header_of(const Entry& entry) {
    const auto port = [&](uint16_t number) { return entry.fragment ? uint16_t{0} : number; };
    const uint64_t hash = key_of(index_of(entry.from), index_of(entry.to), entry.protocol,
                                 port(entry.src_port), port(entry.dst_port));
    return {hash % 1024, entry.bytes, dscp_of(entry.traffic_class).value_or(0),
            ecn_of(entry.traffic_class).value_or(entry.ecn ? 2 : 0)};
  }

  void send(const Entry& entry) {
    events_.push({.time = entry.sent,
                  .packet = {{}, entry.to},
                  .node = entry.from,
                  .entry = &entry,
                  .header = header_of(entry)});
  }

  void end(const Event& event, Fate fate, Detail detail = Detail::kNone, NodeId bucket_to = kNoNode) {
    if (event.entry != nullptr) {
      if (bucket_to != kNoNode && network_.is_ground_link(event.node)) bucket_to = event.node;
      const bool has_class = fate == Fate::kDelivered && event.entry->traffic_class != TrafficClass::kUnknown;
      return endings_.push_back(
          {.entry = *event.entry,
           .fate = fate,
           .detail = detail,
           .node = event.hops == 0 ? event.entry->from : event.node,
           .due = event.time,
           .hops = static_cast<uint8_t>(event.hops),
           .jitter = event.jitter,
           .bucket_to = bucket_to,
           .delivered_class =
               has_class ? traffic_class_of(event.header.dscp, event.header.ecn) : TrafficClass::kUnknown});
    }
    if (fate == Fate::kDelivered)
      totals_.synthetic_delay_ns += (event.time - event.packet.born - event.parked).count();
    totals_.synthetic.delivered += fate == Fate::kDelivered ? 1 : 0;
    totals_.synthetic.queue_full += fate == Fate::kQueueFull ? 1 : 0;
    totals_.synthetic.no_link += fate == Fate::kNoLink ? 1 : 0;
    if (network_.scenario().record_demands)
      flow_ends_.push_back({event.packet.flow, fate, event.time - event.packet.born});
    totals_.synthetic_hops += event.hops;
    totals_.synthetic_digest += digest_term(event.packet, fate, event.time);
  }

  void step(Event event, const Epoch& epoch) {
    const Slot& slot = *epoch.slot;
    const NodeId to = event.packet.to;
    const uint32_t bytes = bytes_of(event);
    if (!network_.is_router(to)) {
      const NodeId serving = slot.satellite_of[network_.terminal_of(to)];
      const bool moved = event.bound_for != kNoNode && event.bound_for != serving;
      if (moved && network_.scenario().handover.drop_in_flight)
        return end(event, Fate::kNoLink,
                   sky_->why_moved(network_.terminal_of(to), event.entry ? event.entry->sent : event.time,
                                   event.time));
      event.bound_for = serving;
    }

    if (network_.scenario().background.has_slack() && is_parked(event, slot)) return;
    if (!network_.is_router(event.node)) return cross_ground(event, epoch, Direction::kUp, event.time, bytes);
    if (event.takes_fibre || stays_on_ground(event))
      return cross_ground(event, epoch, Direction::kDown, event.time, bytes);
    if (is_thinned_out(event, slot)) return;
    if (has_no_way(event, slot)) return end(event, Fate::kNoLink, why_no_way(event, slot));
    if (!network_.is_satellite(event.node) || !is_managed(event, event.node, event.time))
      pass_router(event, epoch);
  }

  // A cut holds from the first epoch that starts at its time or later.
  std::optional<HostId> host_of(NodeId satellite, RunTime time) const {
    const RunTime epoch_start = network_.epoch_start(network_.epoch_at(time));
    std::optional<HostId> host;
    for (const TimedCut& cut : network_.scenario().background.cuts) {
      if (cut.at <= epoch_start && satellite != kNoNode) host = cut.host_of[index_of(satellite)];
    }
    return host;
  }

  // A terminal's uplink and a gateway's belong to the host of the satellite that they reach. A packet with no
  // way on stays where it is.
  bool is_parked(Event& event, const Slot& slot) {
    NodeId satellite = event.node;
    if (!network_.is_router(event.node)) {
      satellite = slot.satellite_of[network_.terminal_of(event.node)];
    } else if (slot.column_of[index_of(event.packet.to)] == RouteTable::kUnreachable) {
      return false;
    } else if (!network_.is_satellite(event.node)) {
      const uint8_t port = port_for(event, slot);
      if (port >= RouteTable::kHere) return false;
      satellite = slot.links[slot.first_link[index_of(event.node)] + port].to;
    }
    const std::optional<HostId> before = std::exchange(event.host, host_of(satellite, event.time));
    if (!before || before == event.host) return false;
    event.time += network_.scenario().background.slack;
    event.parked += network_.scenario().background.slack;
    // It then starts afresh, on whichever host has its router and towards whichever satellite its terminal
    // has.
    event.host.reset();
    event.bound_for = kNoNode;
    events_.push(event);
    return true;
  }

  reference::Router router_for(const Event& event, const Slot& slot) const {
    if (event.entry != nullptr)
      return {network_, slot, event.packet.to, reference::flow_of(network_, *event.entry),
              index_of(event.entry->id)};
    const bool starts_at_gateway = event.hops == 0 && !network_.is_satellite(event.node);
    return {network_, slot, event.packet.to, event.packet.flow,
            starts_at_gateway ? 0 : static_cast<uint64_t>(to_ns(event.packet.born))};
  }
  uint8_t port_for(const Event& event, const Slot& slot) const {
    return router_for(event, slot).port(event.node).value_or(RouteTable::kNoRoute);
  }
  Detail why_no_way(const Event& event, const Slot& slot) const {
    return router_for(event, slot).port(event.node) ? Detail::kNoRoute : Detail::kDeadNextHop;
  }
  bool has_no_way(const Event& event, const Slot& slot) const {
    return port_for(event, slot) == RouteTable::kNoRoute || event.hops == 255;
  }

  void pass_router(Event event, const Epoch& epoch) {
    const Slot& slot = *epoch.slot;
    if (has_no_way(event, slot)) return end(event, Fate::kNoLink, why_no_way(event, slot));
    const uint32_t bytes = bytes_of(event);
    const uint8_t port = port_for(event, slot);
    TickTime time = event.time;
    if (network_.is_satellite(event.node)) {
      const auto passed =
          own_bucket(event.node, index_of(epoch.id))
              .pass(sky_->rates_of(event.node, kNoNode), time, bytes, 0, bytes - own_bytes_of(event));
      tally(event, event.node, passed.has_value());
      if (!passed) return end(event, Fate::kQueueFull, Detail::kNone, event.node);
      time = *passed;
      const RunTime lost = lost_with_host(event.node, event.node, epoch.start);
      for (RunTime then = std::min(slot.end, lost); then <= from_ticks(time); then = sky_->at(then).end) {
        const uint64_t number = network_.epoch_at(then);
        if (then != lost && !sky_->network().calendar().is_down(event.node, number, number)) continue;
        if (event.entry != nullptr) event.time = then;
        return end(event, Fate::kNoLink, Detail::kNoRoute);
      }
    }
    if (port == RouteTable::kHere && network_.is_ground_link(event.packet.to))
      return take_fibre_to_link(event);
    if (port == RouteTable::kHere)
      return cross_ground(event, epoch, Direction::kDown, from_ticks(time), bytes);

    const NodeId next = slot.links[slot.first_link[index_of(event.node)] + port].to;
    if (!is_managed(event, next, time)) take_link(event, epoch, next, time);
  }

  void tally(const Event& event, NodeId bucket_to, bool passes) {
    const ControlSettings& control = network_.scenario().control;
    if (!control.measures() ||
        network_.epoch_at(event.time) >= network_.epoch_at(RunTime{network_.scenario().duration}))
      return;
    LinkTally& sum =
        tallies_[{event.time - event.time.time_since_epoch() % control.period, event.node, bucket_to}];
    (passes ? sum.packets : sum.drops) +=
        (static_cast<int64_t>(1024 * weight_of(event)) + to_ns(event.time) % 1024) / 1024;
    (passes ? sum.bytes : sum.dropped_bytes) += bytes_of(event);
  }

  // A link between satellites goes on sending through a gap that does not cut its queue, and so does any that
  // a lost host ends.
  Bucket& link_bucket(const Slot& slot, NodeId from, NodeId to) {
    auto& [bucket, seen, is_spared] = links_[{from, to}];
    const bool is_antenna = !network_.is_satellite(std::max(from, to));
    const auto exists_at = [&](RunTime time) {
      return sky_->at(time).slot->find_link(from, to) != kNoSuchLink;
    };
    while (seen < slot.start) {
      const bool existed = exists_at(seen);
      seen += network_.scenario().time.epoch;
      const uint64_t epoch = network_.epoch_at(seen);
      const Calendar& calendar = sky_->network().calendar();
      const auto loses_host = [&](const PlannedEvent& one) {
        return one.event->is_for_lost_host && one.first_epoch == epoch;
      };
      if (!exists_at(seen)) {
        if (existed)
          is_spared = std::ranges::any_of(calendar.events(), loses_host) &&
                      lost_with_host(from, to, seen - Nanos{1}) != seen;
        if (!is_spared && (is_antenna || network_.scenario().handover.drop_in_flight ||
                           calendar.is_severed(from, to, epoch, epoch)))
          bucket = {.last_arrival = bucket.last_arrival};
      } else if (!existed && bucket.busy_until < seen) {
        bucket.busy_until = is_antenna ? TickTime{seen} : Limiter::kIdle;
      }
    }
    return bucket;
  }

  // When the link's queue next goes with a host, or kNever.
  RunTime lost_with_host(NodeId from, NodeId to, RunTime after) const {
    RunTime first = kNever;
    for (const PlannedEvent& one : network_.calendar().events()) {
      if (one.event->is_for_lost_host && one.event->times_again && one.event->at > after &&
          network_.calendar().is_severed(from, to, one.first_epoch, one.first_epoch))
        first = std::min(first, one.event->at);
    }
    return first;
  }

  // Its delay, the events' part of that, and its loss. It may have ended.
  std::tuple<Nanos, Nanos, double> link_in(const Epoch& epoch, NodeId from, NodeId to) {
    if (const uint32_t link = epoch.slot->find_link(from, to); link != kNoSuchLink)
      return {Nanos{epoch.delay_ns[link]}, epoch.added_delay(link), epoch.link_loss(link)};
    const BucketChanges::Settings settings = isl_settings(sky_->network(), index_of(epoch.id), from, to);
    const Vec3 span = epoch.positions[index_of(from)] - epoch.positions[index_of(to)];
    return {link_delay(std::sqrt(dot(span, span))) + settings.added_delay, settings.added_delay,
            settings.loss.value_or(0)};
  }

  void take_link(Event event, const Epoch& epoch, NodeId next, TickTime time) {
    const Slot& slot = *epoch.slot;
    const uint32_t bytes = bytes_of(event);
    const auto [delay, by_event, loss] = link_in(epoch, event.node, next);
    Bucket& bucket = link_bucket(slot, event.node, next);
    const bool is_antenna = !network_.is_satellite(std::max(event.node, next));
    const RunTime turn = from_ticks(std::max(time, bucket.busy_until));
    const auto leaves =
        bucket.pass(sky_->rates_of(event.node, next), time, bytes, 0, bytes - own_bytes_of(event));
    if (!leaves) tally(event, next, false);
    if (!leaves && event.entry != nullptr) event.time = from_ticks(time);
    if (!leaves) return end(event, Fate::kQueueFull, Detail::kNone, next);
    if (is_antenna && stays_behind(event, slot, next, from_ticks(time), turn, from_ticks(*leaves))) return;
    tally(event, next, true);
    if (const RunTime lost = lost_with_host(event.node, next, epoch.start);
        lost <= from_ticks(*leaves) && !sky_->is_cut(slot, event.node, next, lost)) {
      if (event.entry != nullptr) event.time = std::max(lost, from_ticks(time));
      return end(event, Fate::kNoLink, Detail::kNoRoute);
    }
    if (const auto cut = sky_->cut_time(slot, event.node, next, from_ticks(*leaves))) {
      if (event.entry != nullptr) event.time = std::max(*cut, from_ticks(time));
      return end(event, Fate::kNoLink, sky_->why_lost(slot, event.node, next, from_ticks(*leaves)));
    }
    const RunTime due = std::max(from_ticks(*leaves) + delay, bucket.last_arrival + Nanos{1});
    if (draw_for_link(event.node, next, due) < loss) {
      bucket.last_arrival = due;
      if (event.entry != nullptr) event.time = from_ticks(*leaves);
      return end(event, Fate::kNoLink, Detail::kLoss);
    }
    event.propagation += delay;
    event.has_routers_delay |= by_event > Nanos{0};
    if (event.entry != nullptr && by_event > Nanos{0} &&
        (traced_delays(event.entry->from, Direction::kUp) != nullptr ||
         traced_delays(event.entry->to, Direction::kDown) != nullptr))
      event.traced_arrival = std::max(event.traced_arrival, event.entry->sent) + by_event;
    arrive(event, bucket, next, from_ticks(*leaves) + delay);
    if (is_antenna)
      by_antennas_.push_back(
          {std::min(event.node, next), from_ticks(time), from_ticks(*leaves), bucket.last_arrival});
  }

  double draw_for_link(NodeId from, NodeId to, RunTime due) const {
    return Random{key_of(network_.scenario().seed, Purpose::kLoss, from, to, to_ns(due))}.uniform();
  }

  // If its router's bucket towards `to` has or has had a discipline, gives the packet to that.
  bool is_managed(const Event& event, NodeId to, TickTime enters) {
    const Ends ends{event.node, to};
    if (!routers_.contains(ends)) {
      const Epoch& epoch = sky_->at(event.time);
      if (router_management(network_, epoch, event.node, to).is_tail_drop()) return false;
      if (!std::exchange(has_managed_routers_, true))
        events_.push({.time = epoch.end, .kind = Event::Kind::kEpoch});
      routers_.try_emplace(ends, router_rules(event.node, to));
    }
    routers_.at(ends).step(event.time);
    routers_.at(ends).offer(event, event.time, enters);
    run_router(ends, event.time);
    return true;
  }

  reference::RouterQueue<Event>::Rules router_rules(NodeId from, NodeId to) {
    const auto busy_until = [=, this](RunTime now) {
      const Epoch& epoch = sky_->at(now);
      return (from == to ? own_bucket(from, index_of(epoch.id)) : link_bucket(*epoch.slot, from, to))
          .busy_until;
    };
    const auto limiter = [=, this](RunTime now) {
      const Epoch& epoch = sky_->at(now);
      if (from == to) return epoch.satellite_limiter(from);
      const uint32_t link = epoch.slot->find_link(from, to);
      return link != kNoSuchLink ? epoch.link_limiter(link)
                                 : isl_limiter(sky_->network(), index_of(epoch.id), from, to);
    };
    const auto management = [=, this](RunTime now) {
      return router_management(network_, sky_->at(now), from, to);
    };
    const auto send_on = [=, this](Event event, RunTime now, TickTime enters) {
      const Epoch& epoch = sky_->at(now);
      event.time = from == to ? now : std::max(event.time, epoch.start);
      event.host = host_of(network_.is_satellite(from) ? from : to, epoch.start);  // A queue moves whole.
      if (!network_.is_router(event.packet.to))
        event.bound_for = epoch.slot->satellite_of[network_.terminal_of(event.packet.to)];
      from == to ? pass_router(event, epoch) : take_link(event, epoch, to, enters);
    };
    const auto drop = [=, this](Event event, RunTime now) {
      event.time = now;
      tally(event, to, false);
      end(event, Fate::kQueueFull, Detail::kNone, to);
    };
    return {busy_until, limiter, management, send_on, drop};
  }

  void run_router(Ends ends, RunTime now) {
    const auto queue = routers_.find(ends);
    const RunTime next = queue == routers_.end() ? kNever : queue->second.step(now);
    if (next != kNever && router_alarms_.emplace(next, ends).second)
      events_.push(
          {.time = next, .node = ends.first, .bound_for = ends.second, .kind = Event::Kind::kRouter});
  }

  void begin_epoch(const Epoch& epoch) {
    for (auto one = routers_.begin(); one != routers_.end() && epoch.start == epoch.slot->start;)
      one = lasts_into(epoch, one->first, one->second) ? std::next(one) : routers_.erase(one);
    if (!events_.empty()) events_.push({.time = epoch.end, .kind = Event::Kind::kEpoch});
  }

  bool lasts_into(const Epoch& epoch, Ends ends, reference::RouterQueue<Event>& queue) {
    const auto [from, to] = ends;
    const Scenario& scenario = network_.scenario();
    const uint64_t now = index_of(epoch.id);
    const bool is_down = epoch.slot->version.calendar->is_severed(from, to, now, now);
    const auto exists_at = [&](RunTime time) {
      return ends.first == ends.second ||
             sky_->at(time).slot->find_link(ends.first, ends.second) != kNoSuchLink;
    };
    const bool drains = network_.is_satellite(std::max(from, to)) && !scenario.handover.drop_in_flight;
    const bool lasts = !is_down && (drains || exists_at(epoch.start));
    const auto goes = [&](const Event& one) {
      return !lasts || (scenario.handover.drop_in_flight && one.bound_for != kNoNode &&
                        one.bound_for != epoch.slot->satellite_of[network_.terminal_of(one.packet.to)]);
    };
    const Limiter pace =
        Limiter::of({rate_to_pass_on(network_, *epoch.slot, std::min(from, to), std::max(from, to))});
    RunTime again = epoch.start + std::chrono::milliseconds{network_.is_satellite(from) ? 0 : 10};
    for (auto& one : queue.take_if(goes)) {
      one.time = epoch.start;
      if (lasts) {
        end(one, Fate::kNoLink,
            sky_->why_moved(network_.terminal_of(one.packet.to), one.entry ? one.entry->sent : one.time,
                            one.time));
      } else if (is_down || scenario.handover.drop_in_flight) {
        end(one, Fate::kNoLink, is_down ? Detail::kNoRoute : Detail::kHandover);
      } else {
        one.time = std::max(again, from_ticks(one.enters));
        one.host = host_of(network_.is_satellite(from) ? from : to, epoch.start);
        again = one.time + std::chrono::ceil<Nanos>(pace.time_for(one.header.bytes));
        events_.push(one);
      }
    }
    return lasts && (!queue.empty() || (exists_at(epoch.start) && exists_at(epoch.start - Nanos{1})));
  }

  // What it held as it went down takes no turn.
  Bucket& own_bucket(NodeId satellite, uint64_t epoch) {
    Bucket& bucket = nodes_[satellite];
    for (uint64_t since = std::exchange(last_used_[satellite], epoch); since < epoch; ++since) {
      if (sky_->network().calendar().is_down(satellite, since, since))
        bucket.busy_until = std::min<TickTime>(bucket.busy_until, network_.epoch_start(since));
    }
    return bucket;
  }

  // If the antenna turns away too soon, the packet is routed again from where it is.
  bool stays_behind(Event event, const Slot& slot, NodeId next, RunTime enters, RunTime turn,
                    RunTime leaves) {
    const NodeId gateway = std::max(event.node, next);
    const RunTime lost = lost_with_host(event.node, next, event.time);
    for (RunTime time = slot.end; time <= point_of_no_return(slot, index_of(gateway), turn, leaves);
         time = sky_->at(time).end) {
      if (sky_->at(time).slot->find_link(event.node, next) != kNoSuchLink) continue;
      const auto passed_on = [&](reference::Links& sky) {
        return std::max(
            {time, enters, time_to_pass_on(network_, *sky.at(time).slot, event.node, gateway, turn)});
      };
      event.time =
          event.node == gateway ? std::max(time, enters + std::chrono::milliseconds{10}) : passed_on(*sky_);
      if (sky_->is_cut(slot, event.node, next, time) || lost <= std::min(event.time, leaves) ||
          sky_->network().calendar().is_down(event.node, network_.epoch_at(slot.end),
                                             network_.epoch_at(std::min(event.time, leaves))))
        return false;
      if (event.node != gateway) event.time = passed_on(skies_.known_at(time));
      events_.push(event);
      return true;
    }
    return false;
  }

  void cross_ground(Event event, const Epoch& epoch, Direction direction, RunTime time, uint32_t bytes) {
    const Slot& slot = *epoch.slot;
    const bool up = direction == Direction::kUp;
    const uint32_t terminal = network_.terminal_of(up ? event.node : event.packet.to);
    if (event.entry == nullptr && terminal < network_.endpoints()) {
      event.time = time;
      return deliver(event);
    }
    if (network_.is_server(network_.terminal_node(terminal)))
      return cross_to_or_from_server(event, epoch, terminal, time);
    if (network_.is_ground_link(network_.terminal_node(terminal))) return come_to_ground_link(event, epoch);
    const NodeId satellite = slot.satellite_of[terminal];
    if (event.entry == nullptr && is_in_cell(event)) {
      if (!up && sky_->is_cut(slot, event.node, event.packet.to, time)) return end(event, Fate::kNoLink);
      event.kind = Event::Kind::kEnter;
      event.reached = event.time = time;
      event.bound_for = kNoNode;
      return events_.push(event);
    }
    if (satellite == kNoNode) {
      if (!is_in_cell(event)) event.time = time;  // A cell turns it away as it reaches the satellite.
      return end(event, Fate::kNoLink, Detail::kNoRoute);
    }
    if (event.entry != nullptr) {
      event.kind = Event::Kind::kEnter;
      event.reached = std::exchange(event.time, time);
      return events_.push(event);
    }

    const NodeId next = up ? satellite : event.packet.to;
    if (!up && event.hops < 254 && !sky_->is_cut(slot, event.node, next, time)) {
      for (RunTime then = slot.end; then <= time - handoff_time_; then = sky_->at(then).end) {
        if (sky_->at(then).slot->satellite_of[terminal] != satellite) return follow_terminal(event, time);
      }
    }
    Bucket& bucket = up ? uplink_bucket(slot, terminal) : downlink_bucket(slot, terminal);
    const uint64_t key = key_of(event.packet.flow, to_ns(event.packet.born));
    const RunTime lost = network_.scenario().waivers.follows(Rule::kLossTakesTerminalsQueues)
                             ? lost_with_host(satellite, satellite, event.time)
                             : kNever;
    if (is_lost_in_outage(slot, terminal, direction, key, time) || lost <= time ||
        sky_->is_cut(slot, event.node, next, time))
      return end(event, Fate::kNoLink);
    pass_cut_packets(bucket, slot, event.node, next, lost);
    const TickTime turn = bucket.busy_until;
    const reference::Rates rates = sky_->rates_of(event.node, next);
    const auto passed = bucket.pass(rates, time, bytes, bucket.passed_packets(time).first);
    if (!passed) return end(event, Fate::kQueueFull);
    const RunTime leaves = from_ticks(*passed);
    if (const RunTime cut = std::min(lost, sky_->cut_time(slot, event.node, next, leaves).value_or(kNever));
        cut <= leaves) {
      bucket.note_cut(rates, cut, turn, bytes);
      bucket.cut.back().bytes = std::round(bucket.cut.back().bytes);
      return end(event, Fate::kNoLink);
    }
    if (is_lost_in_queue(slot, terminal, direction, key, leaves) ||
        SightLine{network_, terminal, slot.satellite_of[terminal]}.is_blocked(leaves) ||
        is_lost(terminal, direction, key, event.time, leaves))
      return end(event, Fate::kNoLink);
    const Nanos propagation = terminal_link(network_, epoch, terminal, direction).propagation;
    if (!up) event.delivered_from = first_landing(slot, terminal);
    arrive(event, bucket, next,
           leaves + propagation + network_.terminal_settings(terminal).access_delay +
               sky_->changes(terminal, direction, event.time).added_delay +
               jitter(terminal, direction, leaves));
    if (!up) by_downlinks_.push_back({satellite, time, leaves, bucket.last_arrival});
  }

  // A packet waits behind those that are to be cut only if it is cut with them.
  void pass_cut_packets(Bucket& bucket, const Slot& slot, NodeId from, NodeId to, RunTime lost = kNever) {
    if (!bucket.cut_at) return;
    if (bucket.busy_until > *bucket.cut_at &&
        (lost <= *bucket.cut_at || sky_->is_cut(slot, from, to, *bucket.cut_at)))
      return;
    bucket.busy_until = std::min<TickTime>(bucket.busy_until, *bucket.cut_at);
    bucket.cut_at.reset();
  }

  void follow_terminal(const Event& event, RunTime arrival) {
    const uint32_t terminal = network_.terminal_of(event.packet.to);
    const NodeId next = sky_->at(arrival).slot->satellite_of[terminal];
    events_.push({.time = arrival,
                  .packet = event.packet,
                  .node = next == kNoNode ? event.node : next,
                  .hops = event.hops + 1,
                  .header = event.header,
                  .host = event.host,
                  .parked = event.parked});
  }

  void cross_to_or_from_server(Event event, const Epoch& epoch, uint32_t server, RunTime enters) {
    const RunTime reached = std::exchange(event.time, enters);
    const EndpointLink& link = epoch.endpoints[server];
    const uint64_t now = index_of(epoch.id);
    if (stays_on_ground(event)
            ? epoch.slot->version.calendar->is_down(network_.terminal_node(server), now, now)
            : link.down)
      return end(event, Fate::kNoLink, Detail::kNoRoute);
    if (sky_->is_down_at(network_.terminal_node(server), reached))
      return end(event, Fate::kNoLink, Detail::kNoRoute);
    if (network_.pop_of(network_.terminal_node(server)) != nullptr && !stays_on_ground(event))
      return cross_fibre(event, epoch, server);
    const Nanos delay = link.propagation + link.added_delay;
    if (is_lost_at_server(event, reached, delay)) return;
    follow_traces(event, Nanos{0}, link.added_delay, wire_keeps_order(event, reached));
    event.propagation += delay;
    if (!is_going_up(event)) return reach(event, event.packet.to, come_to_server(event, reached, delay));
    if (stays_on_ground(event)) return go_on_by_fibre(event, event.time + delay);
    arrive(event, queue_of(event).bucket, network_.gateway_of_server(event.node), event.time + delay);
  }

  // Packets to a server are moved apart only just after its delay has fallen, or if a router's adds to a
  // trace's.
  bool wire_keeps_order(const Event& event, RunTime reached) {
    const auto added_at = [&](RunTime time) {
      return sky_->at(time).endpoints[endpoint_of(event)].added_delay;
    };
    bool keeps_order = is_going_up(event);
    const Nanos epoch = network_.scenario().time.epoch;
    RunTime clear_at{};
    for (RunTime start{epoch}; start <= reached; start += epoch) {
      if (added_at(start - epoch) <= added_at(start)) continue;
      clear_at = std::max(clear_at, start + added_at(start - epoch));
      keeps_order |= reached + added_at(start) < clear_at + kWindow;
    }
    for (RunTime start{}; longest_traced_ > Nanos{0} && start <= reached; start += epoch) {
      const std::vector<Nanos>& added = sky_->at(start).added_delays;
      keeps_order = keeps_order || (!added.empty() && reached < start + epoch + std::ranges::max(added) +
                                                                    longest_traced_ + kWindow);
    }
    return keeps_order;
  }

  RunTime due_on_wire(const Event& event, RunTime reached, Nanos delay) {
    const RunTime due = event.time + delay;
    return wire_keeps_order(event, reached) ? std::max(due, queue_of(event).bucket.last_arrival + Nanos{1})
                                            : due;
  }

  RunTime come_to_server(const Event& event, RunTime reached, Nanos delay) {
    const RunTime due = due_on_wire(event, reached, delay);
    RunTime& last = queue_of(event).bucket.last_arrival;
    last = std::max(last, due);
    return due;
  }

  bool is_lost_at_server(const Event& event, RunTime reached, Nanos delay) {
    RunTime& last = queue_of(event).bucket.last_arrival;
    const RunTime due = due_on_wire(event, reached, delay);
    const uint64_t key =
        key_of(network_.scenario().seed, direction_of(event), Purpose::kLoss,
               network_.draw_key(event.entry->from), network_.draw_key(event.entry->to), to_ns(due));
    if (Random{key}.uniform() >= sky_->loss_by_event(endpoint_of(event), reached).value_or(0)) return false;
    last = std::max(last, due);
    end(event, Fate::kNoLink, Detail::kLoss);
    return true;
  }

  // The choice of gateway is compared with a search of its own in ground_routes_test.cc.
  void cross_fibre(Event event, const Epoch& epoch, uint32_t endpoint) {
    const bool up = is_going_up(event);
    const NodeId server = network_.terminal_node(endpoint), peer = up ? event.packet.to : event.entry->from;
    const NodeId gateway = up ? best_gateway(network_, *epoch.slot, server, peer) : event.node;
    if (epoch.slot->version.calendar->is_severed(server, gateway, index_of(epoch.id), index_of(epoch.id)))
      return end(event, Fate::kNoLink, Detail::kNoRoute);
    Nanos fibre{0};
    for (const Fibre& one : network_.pop_of(server)->fibres) {
      if (network_.gateway_node(one.gateway) == gateway) fibre = one.delay;
    }
    const Nanos ground = epoch.endpoints[endpoint].propagation + epoch.endpoints[endpoint].added_delay;
    if (is_lost_at_server(event, event.time, ground)) return;
    follow_traces(event, Nanos{0}, epoch.endpoints[endpoint].added_delay,
                  wire_keeps_order(event, event.time));
    event.propagation += ground + fibre;
    const RunTime at_pop =
        up ? queue_of(event).bucket.in_order(event.time + ground) : come_to_server(event, event.time, ground);
    reach(event, up ? gateway : server, at_pop + fibre);
  }

  void take_fibre_to_link(Event event) {
    const Nanos fibre = fibre_between(network_, event.node, event.packet.to);
    event.time += fibre;
    event.propagation += fibre;
    event.takes_fibre = true;
    events_.push(event);
  }

  void come_to_ground_link(Event event, const Epoch& epoch) {
    const bool is_for_sky = is_going_up(event) && !stays_on_ground(event);
    if (epoch.endpoints[endpoint_of(event)].down ||
        (is_for_sky && best_gateway(network_, *epoch.slot, event.node, event.packet.to) == kNoNode))
      return end(event, Fate::kNoLink, Detail::kNoRoute);
    event.kind = Event::Kind::kEnter;
    event.reached = event.time;
    events_.push(event);
  }

  // It is at the far end of its sender's own link at `time`, unless another is ahead.
  void go_on_by_fibre(Event event, RunTime time) {
    const NodeId next = stays_on_ground(event)
                            ? event.packet.to
                            : best_gateway(network_, slot_of(event), event.node, event.packet.to);
    const Nanos fibre = fibre_between(network_, event.node, next);
    time = queue_of(event).bucket.in_order(time) + fibre;
    event.propagation += fibre;
    if (network_.is_router(next)) return reach(event, next, time);
    event.kind = Event::Kind::kReach;
    event.node = NodeId{0};  // Any router, so that it is going down.
    event.time = time;
    events_.push(event);
  }

  bool stays_on_ground(const Event& event) const {
    if (event.entry == nullptr) return false;
    std::vector<const Endpoint*> ends;
    for (const NodeId node : {event.entry->from, event.entry->to}) {
      if (network_.is_router(node) || network_.terminal_of(node) >= network_.endpoints()) return false;
      const Endpoint* const one =
          ends.emplace_back(&network_.scenario().endpoints[network_.terminal_of(node)]);
      if (!one->link.is_ground && !one->pop && !one->gateway) return false;
    }
    return network_.scenario().fibre.between_servers || ends[0]->link.is_ground || ends[1]->link.is_ground ||
           (ends[0]->pop && ends[0]->pop == ends[1]->pop);
  }
  bool is_going_up(const Event& event) const { return !network_.is_router(event.node); }
  Direction direction_of(const Event& event) const {
    return is_going_up(event) ? Direction::kUp : Direction::kDown;
  }
  uint32_t endpoint_of(const Event& event) const {
    return network_.terminal_of(is_going_up(event) ? event.node : event.packet.to);
  }
  EndpointQueue& queue_of(const Event& event) {
    return endpoints_[{endpoint_of(event), direction_of(event)}];
  }
  const Slot& slot_of(const Event& event) { return *sky_->at(event.reached).slot; }
  NodeId far_end(const Event& event) {
    if (network_.is_ground_link(event.node)) return NodeId{0};
    return is_going_up(event) ? slot_of(event).satellite_of[endpoint_of(event)] : event.packet.to;
  }

  Detail why_lost(const Event& event, RunTime time) {
    return sky_->why_lost(slot_of(event), event.node, far_end(event), time);
  }

  // Ends the packet if its link has been cut by `time`.
  bool is_lost_with_link(Event event, RunTime time) {
    if (!sky_->is_cut(slot_of(event), event.node, far_end(event), time)) return false;
    event.time = time;
    end(event, Fate::kNoLink, why_lost(event, time));
    return true;
  }

  bool is_in_cell(const Event& event) const {
    return cell_of(network_, network_.terminal_node(endpoint_of(event))).has_value();
  }
  std::pair<uint32_t, Direction> way_of(const Event& event) const {
    return {network_.terminal_settings(endpoint_of(event)).cell.value(), direction_of(event)};
  }

  reference::Beam<Event>& beam_of(const Event& event) {
    const auto way = way_of(event);
    if (const auto found = beams_.find(way); found != beams_.end()) return found->second;
    reference::Beam<Event>::Rules rules{
        .sky = [this]() -> reference::Links& { return *sky_; },
        .loses_link = [this](const Event& one, RunTime now) { return is_lost_in_cell(one, now); },
        .overflow =
            [this](Event one, RunTime now, Detail why) {
              one.time = now;
              end(one, Fate::kQueueFull, why,
                  why == Detail::kCell ? network_.terminal_node(endpoint_of(one)) : far_end(one));
            },
        .leave = [this](const Event& one, RunTime now) { land(one, now); }};
    return beams_.try_emplace(way, network_, way.first, way.second, std::move(rules)).first->second;
  }

  bool is_lost_in_cell(Event event, RunTime now) {
    // A cell times nothing ahead, so a `down` that has become known since the packet joined takes it too.
    reference::Links* const known = std::exchange(sky_, &skies_.planned());
    const bool is_cut = is_lost_with_link(event, now);
    sky_ = known;
    if (is_cut) return true;
    if (!is_lost_in_queue(slot_of(event), endpoint_of(event), direction_of(event), event.key, now))
      return false;
    event.time = now;
    end(event, Fate::kNoLink, why_lost(event, now));
    return true;
  }

  void run_cell(Event event) {
    event.time = beam_of(event).step(event.time);
    event.kind = Event::Kind::kCell;
    const auto [cell, direction] = way_of(event);
    if (event.time != kNever && cell_alarms_.emplace(event.time, cell, direction).second) events_.push(event);
  }

  void enter_cell(Event event) {
    const uint32_t member = endpoint_of(event);
    if (slot_of(event).satellite_of[member] == kNoNode) return end(event, Fate::kNoLink, Detail::kNoRoute);
    if (event.entry == nullptr && !is_going_up(event)) event.node = slot_of(event).satellite_of[member];
    run_cell(event);
    if (!finds_link(event) || is_lost_in_cell(event, event.time)) return;
    beam_of(event).join(event, member);
    run_cell(event);
  }

  uint32_t own_bytes_of(const Event& event) const {
    return event.entry ? event.entry->bytes : demand_.packet_bytes(event.packet);
  }
  double weight_of(const Event& event) const {
    const Scenario& scenario = network_.scenario();
    const bool is_sampled =
        !event.entry && scenario.traffic[demand_.flow(event.packet.flow).entry].can_be_sampled;
    return is_sampled && !event.packet.is_whole() ? 1 / scenario.background.sample : 1;
  }
  uint32_t bytes_of(const Event& event) const {
    return static_cast<uint32_t>(own_bytes_of(event) * weight_of(event));
  }

  // Draws its chances, and ends it if it finds no link.
  bool finds_link(Event& event) {
    event.key = key_of(event.packet.flow, to_ns(event.packet.born));
    if (event.entry != nullptr) {
      EndpointQueue& queue = queue_of(event);
      const uint64_t key = key_of(network_.draw_key(event.entry->from), network_.draw_key(event.entry->to),
                                  to_ns(event.entry->sent));
      queue.repeats = std::exchange(queue.last_key, key) == key ? queue.repeats + 1 : 0;
      event.key = key_of(key, queue.repeats);
    }
    if (!sky_->is_down_at(network_.terminal_node(endpoint_of(event)), event.time) &&
        !is_lost_in_outage(slot_of(event), endpoint_of(event), direction_of(event), event.key, event.time))
      return !is_lost_with_link(event, event.time);
    end(event, Fate::kNoLink, why_lost(event, event.time));
    return false;
  }

  void enter_link(Event event) {
    const uint32_t endpoint = endpoint_of(event);
    EndpointQueue& queue = queue_of(event);
    Bucket& bucket = queue.bucket;
    give_turns(queue, event.time);
    if (!finds_link(event)) return;
    pass_cut_packets(bucket, slot_of(event), event.node, far_end(event));
    std::erase_if(queue.turns, [&](TickTime turn) { return turn >= bucket.busy_until; });

    const EndpointLink& link = sky_->at(event.reached).endpoints[endpoint];
    const QueueLimit limit = (is_going_up(event) ? link.up : link.down_link).queue;
    const int64_t most = limit.unit == QueueLimit::Unit::kPackets ? limit.amount : INT64_MAX;
    queue.waiting.manage(link.up.management);
    queue.times_ahead = link.up.management.is_tail_drop() && queue.waiting.packets() == 0;
    if (!queue.times_ahead) return join_backlog(event, most);
    std::erase_if(queue.turns, [&](TickTime turn) { return turn <= event.time; });
    const bool must_wait = bucket.busy_until > event.time;
    const auto [cut_bytes, cut_packets] = bucket.passed_packets(event.time);
    if (bucket.is_full(sky_->rates_of(event.node, far_end(event)), event.time, cut_bytes) ||
        (must_wait && std::ssize(queue.turns) + cut_packets >= most))
      return end(event, Fate::kQueueFull, Detail::kNone, far_end(event));
    if (must_wait) queue.turns.push_back(bucket.busy_until);
    transmit(event, event.time);
  }

  void overflow(Event event, RunTime time) {
    event.time = time;
    end(event, Fate::kQueueFull, Detail::kNone, far_end(event));
  }

  // The newcomer displaces one packet, or at most its own size.
  void join_backlog(const Event& event, int64_t most_packets) {
    EndpointQueue& queue = queue_of(event);
    give_turns(queue, event.time);
    queue.last_joined = event.time;
    queue.waiting.push(event, event.time);
    give_turns(queue, event.time);
    if (queue.waiting.packets() == 1) {
      Event turn = event;
      turn.kind = Event::Kind::kTurn;
      turn.time = std::min(from_ticks(queue.bucket.busy_until), queue.bucket.cut_at.value_or(kNever));
      events_.push(turn);
    }
    if (queue.waiting.packets() > most_packets) return overflow(queue.waiting.evict(), event.time);

    const reference::Rates rates = sky_->rates_of(event.node, far_end(event));
    const double being_sent = std::min(Bucket{.busy_until = queue.sent}.bytes(rates, event.time), 1500.0);
    const auto is_over_limit = [&] {
      const auto ahead = static_cast<double>(queue.waiting.bytes() - event.entry->bytes);
      return Bucket{.busy_until = event.time}.overflows(rates, event.time, being_sent + ahead);
    };
    for (int freed = 0; queue.waiting.packets() > 0 && freed < event.entry->bytes && is_over_limit();) {
      const Event evicted = queue.waiting.evict();
      freed += evicted.entry->bytes;
      overflow(evicted, event.time);
    }
  }

  void give_turns(EndpointQueue& queue, RunTime now) {
    if (const RunTime cut = queue.bucket.cut_at.value_or(kNever); queue.waiting.packets() > 0 && cut <= now) {
      queue.bucket.busy_until = std::min<TickTime>(queue.bucket.busy_until, cut);
      queue.bucket.cut_at.reset();
    }
    while (queue.waiting.packets() > 0 && queue.bucket.busy_until <= now) {
      const RunTime turn = std::max(from_ticks(queue.bucket.busy_until), queue.last_joined);
      const auto next = queue.waiting.pop(turn, [&](const Event& dropped) { overflow(dropped, turn); });
      if (!next || is_lost_with_link(*next, turn)) continue;
      turn - next->time > kLongestQueueWait ? overflow(*next, turn) : transmit(*next, turn);
    }
  }

  void transmit(Event event, RunTime now) {
    const uint32_t endpoint = endpoint_of(event);
    const Entry& entry = *event.entry;
    EndpointQueue& queue = queue_of(event);
    const reference::Rates rates = sky_->rates_of(event.node, far_end(event));
    const auto from_now = [&](TickTime time) { return rates(std::max<TickTime>(time, now)); };
    const TickTime exact_turn = queue.bucket.busy_until;
    const RunTime leaves = from_ticks(queue.bucket.charge(from_now, event.time, entry.bytes));
    queue.sent = queue.bucket.busy_until;
    const auto cut = sky_->cut_time(slot_of(event), event.node, far_end(event), leaves);
    Event turn = event;
    turn.kind = Event::Kind::kTurn;
    turn.time = cut.value_or(leaves);
    events_.push(turn);

    if (cut) {
      if (queue.times_ahead) {
        queue.bucket.note_cut(from_now, *cut, exact_turn, entry.bytes);
      } else {
        queue.bucket.busy_until = *cut;
      }
    }
    const Direction direction = direction_of(event);
    if (is_lost_in_queue(slot_of(event), endpoint, direction, event.key, cut.value_or(leaves))) {
      event.time = std::max(now, slot_of(event).end);
      while (!sky_->meets_outage(slot_of(event), endpoint, event.time)) event.time = sky_->at(event.time).end;
      return end(event, Fate::kNoLink, why_lost(event, event.time));
    }
    if (!cut) return land(event, leaves);
    event.time = *cut;
    end(event, Fate::kNoLink, why_lost(event, event.time));
  }

  // Its last bit is sent at `leaves`.
  void land(Event event, RunTime leaves) {
    const uint32_t endpoint = endpoint_of(event);
    const Direction direction = direction_of(event);
    EndpointQueue& queue = queue_of(event);
    const Nanos in_queue = leaves - std::exchange(event.time, leaves);
    if (SightLine{network_, endpoint, slot_of(event).satellite_of[endpoint]}.is_blocked(leaves))
      return end(event, Fate::kNoLink, Detail::kObstructed);
    if (is_lost(endpoint, direction, event.key, event.reached, leaves))
      return end(event, Fate::kNoLink, Detail::kLoss);
    const Nanos by_event = sky_->changes(endpoint, direction, event.reached).added_delay;
    const Epoch& epoch = sky_->at(event.reached);
    Nanos delay = (event.entry ? epoch.endpoints[endpoint].propagation
                               : terminal_link(network_, epoch, endpoint, direction).propagation) +
                  network_.terminal_settings(endpoint).access_delay + by_event;
    if (is_in_cell(event)) delay = std::max(delay, least_cell_delay_);
    const Nanos added = jitter(endpoint, direction, leaves);
    if (event.entry != nullptr)
      follow_traces(event, in_queue, by_event - drawn_delay(network_, index_of(epoch.id), endpoint));
    event.jitter += added;
    event.propagation += delay;
    if (network_.is_ground_link(event.node)) return go_on_by_fibre(event, leaves + delay + added);
    arrive(event, queue.bucket, far_end(event), leaves + delay + added);
  }

  const StepSeries* traced_delays(NodeId node, Direction direction) const {
    const LinkTrace* const trace =
        network_.is_router(node) ? nullptr : network_.trace(network_.terminal_of(node), direction);
    return trace != nullptr && !trace->delay_ns.empty() ? &trace->delay_ns : nullptr;
  }

  void follow_traces(Event& event, Nanos in_queue, Nanos by_event, bool keeps_order = true) {
    const Entry& entry = *event.entry;
    const StepSeries *const up = traced_delays(entry.from, Direction::kUp), *const down = traced_delays(
                                                                                entry.to, Direction::kDown);
    const StepSeries* const own = is_going_up(event) ? up : down;
    const RunTime so_far = std::max(event.traced_arrival, entry.sent), begins = so_far + in_queue;
    RunTime& last = queue_of(event).last_traced_arrival[entry.from];
    if (own != nullptr) {
      event.traced_arrival = last =
          std::max(begins + Nanos{std::llround(own->at(begins).value)} + by_event, last + Nanos{1});
    } else if ((up != nullptr || down != nullptr) &&
               (by_event > Nanos{0} || event.has_routers_delay || so_far < last)) {
      event.traced_arrival = keeps_order ? std::max(so_far + by_event, last + Nanos{1}) : so_far + by_event;
      last = std::max(last, event.traced_arrival);
    }
  }

  bool is_held(uint32_t terminal, Direction direction, uint64_t key, RunTime occasion) const {
    return Random{key_of(network_.scenario().seed, Purpose::kOutage, direction, key, to_ns(occasion))}
               .uniform() < network_.terminal_settings(terminal).outages.held_share;
  }
  bool is_lost_in_outage(const Slot& slot, uint32_t terminal, Direction direction, uint64_t key,
                         RunTime enters) const {
    return enters < slot.outage_end(terminal) &&
           !is_held(terminal, direction, key, slot.outage_end(terminal));
  }
  bool is_lost_in_queue(const Slot& slot, uint32_t terminal, Direction direction, uint64_t key,
                        RunTime leaves) {
    const RunTime occasion =
        network_.epoch_start(network_.calendar().stretch_end(network_.epoch_at(slot.start)));
    return sky_->meets_outage(slot, terminal, leaves) && !is_held(terminal, direction, key, occasion);
  }

  bool is_lost(uint32_t terminal, Direction direction, uint64_t packet_key, RunTime reached, RunTime leaves) {
    if (sky_->is_dead(terminal, direction, leaves)) return true;
    double loss = network_.terminal_settings(terminal).noise(direction).loss;
    const LinkTrace* const trace = network_.trace(terminal, direction);
    const bool is_traced = trace != nullptr && trace->loss.is_measured(leaves);
    if (is_traced) loss = trace->loss.at(leaves).value;
    const std::optional<double> by_event = sky_->loss_by_event(terminal, reached);
    const int64_t burst_ns = network_.terminal_settings(terminal).noise(direction).loss_burst.count();
    const uint64_t seed = network_.scenario().seed;
    const uint64_t key = by_event || is_traced || burst_ns == 0
                             ? key_of(seed, Purpose::kLoss, direction, packet_key)
                             : key_of(seed, Purpose::kLossBurst, network_.draw_key(terminal), direction,
                                      to_ns(leaves) / burst_ns);
    return Random{key}.uniform() < by_event.value_or(loss);
  }

  Nanos jitter(uint32_t terminal, Direction direction, RunTime leaves) const {
    return jitter_at(
        key_of(network_.scenario().seed, Purpose::kJitter, network_.draw_key(terminal), direction),
        network_.terminal_settings(terminal).noise(direction).jitter, leaves);
  }

  // An uplink's queue lasts through handovers. If every one cuts it, each link starts with no tokens.
  Bucket& uplink_bucket(const Slot& slot, uint32_t terminal) {
    const OutageSettings& outages = network_.terminal_settings(terminal).outages;
    const bool lasts =
        !network_.scenario().handover.drop_in_flight && (!outages.drops() || outages.overlap > Nanos{0});
    Bucket& bucket = terminals_[{terminal, Direction::kUp}];
    const uint32_t since = slot.linked_since[terminal];
    if (std::exchange(bucket.linked_since, since) == since) return bucket;
    if (lasts) return bucket;
    // Only a handover that was not foreseen leaves it packets to send.
    const RunTime start = network_.epoch_start(since);
    bucket.busy_until = from_ticks(bucket.busy_until);
    if (bucket.busy_until <= start || bucket.cut_at.value_or(kNever) <= start)
      bucket = {.busy_until = start, .linked_since = since};
    return bucket;
  }

  // A downlink's queue lasts through every handover that does not cut it. Its tokens do not.
  Bucket& downlink_bucket(const Slot& slot, uint32_t terminal) {
    Bucket& bucket = terminals_[{terminal, Direction::kDown}];
    for (uint32_t epoch = bucket.linked_since + 1; epoch <= slot.linked_since[terminal]; ++epoch) {
      const Slot& then = *sky_->at(network_.epoch_start(epoch)).slot;
      if (then.linked_since[terminal] != epoch || then.satellite_of[terminal] == kNoNode) continue;
      if (bucket.cut_at.value_or(kNever) <= then.start) bucket.busy_until = then.start;
      bucket.busy_until = std::max(then.start, from_ticks(bucket.busy_until));
      if (bucket.busy_until == then.start) bucket.cut_at.reset();
    }
    bucket.linked_since = slot.linked_since[terminal];
    return bucket;
  }

  void arrive(const Event& event, Bucket& bucket, NodeId next, RunTime time) {
    reach(event, next, bucket.in_order(time));
  }

  void reach(Event event, NodeId next, RunTime time) {
    const NodeId to = event.packet.to;
    const bool is_relayed = network_.is_router(event.node) && !network_.is_satellite(next);
    const RunTime left = event.time;
    const bool is_from_router = network_.is_router(event.node);
    const auto takes_fibre = [&] {
      const Slot& slot = *sky_->at(event.time).slot;
      if (const auto rows = router_for(event, slot).rows(next); !rows.empty())
        return rows[0].next == to && router_for(event, slot).port(next);
      const GroundRoutes& routes = slot.ground_routes[slot.ground_routes_of[network_.terminal_of(to)]];
      return routes.last_gateway[index_of(next)] == next;
    };
    const bool is_last = network_.pop_of(to) != nullptr
                             ? is_relayed && next != to && takes_fibre()
                             : network_.is_server(to) && network_.gateway_of_server(to) == next;
    event.takes_fibre = is_last && network_.pop_of(to) != nullptr;
    event.kind = Event::Kind::kReach;
    event.time = time;
    event.node = next;
    ++event.hops;
    if (next == to && event.traced_arrival > time) {
      event.jitter += event.traced_arrival - time;
      event.time = event.traced_arrival;
    }
    event.time = std::max(event.time, event.delivered_from);
    if (next == to) return deliver(event);
    // A gateway takes as long to answer as to relay.
    const RunTime handled = is_relayed ? time + network_.scenario().gateway.delay : time;
    if (!is_last) event.time = handled;
    event.propagation += event.time - time;
    if (event.entry == nullptr || event.hops < event.entry->ttl)
      return is_last && network_.is_ground_link(to) ? take_fibre_to_link(event) : events_.push(event);
    const bool loops = is_from_router && router_for(event, *sky_->at(left).slot).returns_to(next);
    end(event, Fate::kNoLink, loops ? Detail::kLoop : Detail::kTtl);
    if (event.hops == 255) return;
    send(answers_.emplace_back(stand_in_answer(*event.entry, next, handled)));
  }

  const Network& network_;
  Nanos longest_traced_ = longest_traced_delay(network_.scenario());
  Nanos handoff_time_ = handoff_time(network_);
  Demand demand_;
  const Connections& connections_ = demand_.connections();
  ConnectionEnds ends_{connections_};
  Users users_{network_, demand_, ends_};
  Nanos least_user_delay_ = least_user_delay(network_);
  reference::Skies skies_;
  std::map<std::pair<const reference::Links*, RunTime>, std::shared_ptr<const WholeFlows>> whole_flows_;
  reference::Links* known_ = &skies_.known_at(RunTime{});
  reference::Links* sky_ = known_;
  Nanos least_cell_delay_ = least_cell_delay(network_);
  std::map<std::pair<uint32_t, Direction>, reference::Beam<Event>> beams_;
  std::set<std::tuple<RunTime, uint32_t, Direction>> cell_alarms_;
  std::map<Ends, reference::RouterQueue<Event>> routers_;
  std::set<std::pair<RunTime, Ends>> router_alarms_;
  bool has_managed_routers_ = false;
  std::priority_queue<Event> events_;
  std::map<NodeId, Bucket> nodes_;
  std::map<NodeId, uint64_t> last_used_;  // The epoch of a satellite's last packet.
  std::map<Ends, RouterLink> links_;
  std::map<std::pair<uint32_t, Direction>, Bucket> terminals_;
  std::map<std::pair<uint32_t, Direction>, EndpointQueue> endpoints_;
  std::deque<Entry> answers_;
  std::vector<Ending> endings_;
  std::vector<Passage> by_downlinks_, by_antennas_;
  Totals totals_;
  std::vector<FlowEnd> flow_ends_;
  PeriodTallies tallies_;
};

}  // namespace

ReferenceRun run_reference_model(const Network& network, std::span<const Entry> entries) {
  return Model{network}.run(entries);
}

}  // namespace skein
