#include "dataplane/access/endpoint_links.hh"

#include <algorithm>

#include "dataplane/access/packet_entry.hh"
#include "dataplane/scheduler/uplink_trail.hh"
#include "model/routing/ground_routes.hh"
#include "model/timeline/longest_wait.hh"
#include "model/topology/cells.hh"
#include "model/topology/fleets.hh"

namespace skein {
namespace {

bool reached_later(const RealHandle& a, const RealHandle& b) {
  return std::tie(a->reached, a->entry.id) > std::tie(b->reached, b->entry.id);
}

}  // namespace

EndpointLinks::EndpointLinks(Setup setup)
    : setup_(std::move(setup)),
      longest_traced_(longest_traced_delay(setup_.network.scenario())),
      cursor_(setup_.timeline, EpochCursor::Needs::kLinks),
      up_turns_(setup_.endpoints.size()),
      arrivals_(setup_.pool),
      downlinks_(setup_.endpoints.size()),
      progress_(setup_.placement.hosts) {
  const AccessContext context{setup_.network, cursor_, setup_.accounts, setup_.recorder};
  for (const EndpointId endpoint : setup_.endpoints) {
    if (const auto cell = cell_of(setup_.network, setup_.network.endpoint_node(endpoint))) {
      const auto& host_of = setup_.placement.host_of_endpoint;
      if (host_of[setup_.network.scenario().cells[*cell].endpoints.front()] != host_of[index_of(endpoint)])
        far_members_.push_back(endpoint);
      has_members_of_cells_ = true;
      continue;
    }
    places_.emplace(setup_.network.endpoint_node(endpoint), attachments_.size());
    attachments_.emplace_back(context, endpoint, at_routers_, at_endpoints_);
  }
}

// To wait for an epoch would stop a worker, and have every epoch up to that one built and kept.
void EndpointLinks::enter(RealHandle packet) {
  packet->node = packet->entry.from;
  packet->reached = packet->time = packet->entry.sent;
  const bool has_epoch =
      !is_abandoned_ && before_their_epochs_.empty() && measure_until(packet->time + Nanos{1});
  if (is_fleet(packet->entry.to))
    setup_.accounts.enter_for_fleet(packet->entry, has_epoch ? receiver_of(packet->entry) : packet->entry.to);
  if (is_abandoned_) return setup_.accounts.drop(*packet, Fate::kHostLost);
  if (has_epoch) return offer_up(std::move(packet));
  before_their_epochs_.push_back(std::move(packet));
}

NodeId EndpointLinks::receiver_of(const Entry& entry) {
  if (!is_fleet(entry.to)) return entry.to;
  const NodeId member = member_for(setup_.network, *cursor_.at(entry.sent).slot, entry.to, entry.from);
  return member == kNoNode ? entry.to : member;
}

void EndpointLinks::offer_up(RealHandle packet) {
  const Entry& entry = packet->entry;
  packet->entry.to = receiver_of(entry);
  if (const Detail refusal = refusal_at_entry(entry); refusal != Detail::kNone)
    return setup_.accounts.drop(*packet, Fate::kNoLink, refusal);
  if (entry.too_big && setup_.network.meet_on_ground(entry.from, entry.to) &&
      (setup_.network.is_ground_link(entry.from) ||
       is_up_without_gateway(cursor_.at(entry.sent), entry.from)))
    return answer_without_router(std::move(packet));
  packet->bound_for = cursor_.at(entry.sent).slot->satellite_of[setup_.network.terminal_of(entry.to)];

  if (cell_of(setup_.network, entry.from)) {
    packet->for_cell = ForCell::kUp;
    packet->node = NodeId{};
    return setup_.engine.inject(std::move(packet));
  }

  const size_t place = place_of(entry.from);
  attachments_[place].up.offer(std::move(packet));
  up_turns_.set(place, attachments_[place].up.next_turn());
  inject_crossed();
}

bool EndpointLinks::is_up_without_gateway(const Epoch& epoch, NodeId server) const {
  const uint64_t now = index_of(epoch.id);
  return epoch.endpoints[setup_.network.terminal_of(server)].down &&
         !epoch.slot->version.calendar->is_down(server, now, now);
}

// For a packet that is too big for its way over the ground, and whose sender has no gateway. The answer goes
// from the sender to itself, so it enters on this host and at this time, as it will in a replay.
void EndpointLinks::answer_without_router(RealHandle packet) {
  const RunTime sent = packet->entry.sent;
  RealHandle answer = setup_.edge.expire(std::move(packet), sent);
  if (!answer) return;
  answer->reached = sent;
  offer_up(std::move(answer));
}

void EndpointLinks::inject_crossed() {
  for (RealHandle& packet : at_routers_) {
    if (packet->hops > 0 && packet->hops >= packet->entry.hop_limit()) {
      const RunTime time = packet->time;
      packet = setup_.edge.expire(std::move(packet), time);
    }
    if (packet) setup_.engine.inject(std::move(packet));
  }
  at_routers_.clear();
}

void EndpointLinks::arrive(RealHandle packet) noexcept {
  if (const RealHandle refused = arrivals_.post(std::move(packet)))
    setup_.accounts.drop(*refused, Fate::kHostLost);
}

std::span<RealHandle> EndpointLinks::advance(RunTime entered) {
  // A thread that was held up after it read the clock brings an earlier time than the last one did.
  entered_ = std::max(entered_, entered);
  at_endpoints_.clear();
  for (; !before_their_epochs_.empty() && measure_until(before_their_epochs_.front()->time + Nanos{1});
       before_their_epochs_.pop_front()) {
    if (Entry entry = before_their_epochs_.front()->entry; is_fleet(entry.to)) {
      entry.to = receiver_of(entry);
      setup_.recorder.note_receiver(entry);
    }
    offer_up(std::move(before_their_epochs_.front()));
  }
  // The links' time stands still where the epochs end.
  if (before_their_epochs_.empty()) measure_until(entered_);
  entered = std::min(entered_, measured_until_);
  serve_uplinks(entered);
  inject_crossed();
  setup_.engine.advance(marks_after(entered));

  // Progress is read before the queue of arrivals, so every packet that it covers is in the queue.
  setup_.engine.read_progress(progress_);
  const RunTime everywhere = std::ranges::min(progress_);
  arrivals_.drain([this](RealHandle packet) { take_arrival(std::move(packet)); });
  std::erase_if(busy_downlinks_, [&](size_t place) {
    return !(downlinks_[place].is_busy = serve_downlink(place, everywhere));
  });
  sample_until(std::min(entered, everywhere));
  return at_endpoints_;
}

void EndpointLinks::serve_uplinks(RunTime entered) {
  while (up_turns_.first().time < entered) {
    const size_t place = up_turns_.first().place;
    attachments_[place].up.advance(entered - Nanos{1});
    up_turns_.set(place, attachments_[place].up.next_turn());
  }
}

void EndpointLinks::take_arrival(RealHandle packet) {
  if (packet->for_cell == ForCell::kLanded) {
    packet->node = packet->entry.to;
    return at_endpoints_.push_back(std::move(packet));
  }
  const size_t place = place_of(packet->entry.to);
  const Network& network = setup_.network;
  if (const NodeId to = packet->entry.to;
      network.is_ground_link(to) && !network.meet_on_ground(packet->entry.from, to)) {
    const Nanos fibre = fibre_between(network, packet->node, to);
    packet->propagation += fibre;
    packet->reached = packet->time += fibre;
  }

  Downlink& downlink = downlinks_[place];
  downlink.waiting.push_back(std::move(packet));
  std::ranges::push_heap(downlink.waiting, reached_later);
  if (!std::exchange(downlink.is_busy, true)) busy_downlinks_.push_back(place);
}

// It waits only for the hosts of the endpoint's own satellites. Within a slot there is one satellite, whose
// packets come in order. Returns whether any is left waiting.
bool EndpointLinks::serve_downlink(size_t place, RunTime everywhere) {
  Downlink& downlink = downlinks_[place];
  Access& access = attachments_[place].down;
  if (setup_.network.is_wired(setup_.network.endpoint_node(attachments_[place].endpoint)))
    return serve_wired(place, everywhere);
  downlink.complete_until = std::max(downlink.complete_until, everywhere);
  RunTime in_order_until = downlink.complete_until;
  // A lost host's progress is kNever, so the search needs a limit of its own.
  const RunTime limit = measured_until_;
  while (const Epoch* const epoch =
             downlink.complete_until < limit ? cursor_.try_at(downlink.complete_until) : nullptr) {
    const NodeId satellite = epoch->slot->satellite_of[index_of(attachments_[place].endpoint)];
    const RunTime progress =
        satellite == kNoNode ? kNever : progress_[index_of(epoch->slot->host_of[index_of(satellite)])];
    in_order_until = cursor_.sure_until(*epoch->slot);
    downlink.complete_until = std::max(downlink.complete_until, std::min({progress, in_order_until, limit}));
    if (downlink.complete_until < in_order_until) break;
  }

  offer_down_before(place, in_order_until);
  access.advance(downlink.complete_until - Nanos{1});
  return !downlink.waiting.empty() || access.next_turn() != kNever;
}

// Any host may send to a ground link, so its queue waits for them all. A server's packets come a whole link
// early, and wait until others have settled their epoch. They need order only just after its delay has
// fallen.
bool EndpointLinks::serve_wired(size_t place, RunTime everywhere) {
  const Network& network = setup_.network;
  Access& access = attachments_[place].down;
  const bool has_queue = network.is_ground_link(network.endpoint_node(attachments_[place].endpoint));
  if (!has_queue) measure_until(cursor_.settled_until());
  const RunTime complete = trailing(network, std::min(everywhere, measured_until_));
  const RunTime until = has_queue ? complete : std::min(measured_until_, access.needs_order_from(complete));
  offer_down_before(place, until);
  access.advance(until - Nanos{1});
  return !downlinks_[place].waiting.empty() || access.next_turn() != kNever;
}

void EndpointLinks::offer_down_before(size_t place, RunTime time) {
  std::vector<RealHandle>& waiting = downlinks_[place].waiting;
  while (!waiting.empty() && waiting.front()->reached < time) {
    std::ranges::pop_heap(waiting, reached_later);
    attachments_[place].down.offer(std::move(waiting.back()));
    waiting.pop_back();
  }
}

void EndpointLinks::sample_until(RunTime time) {
  while (const Epoch* const epoch = next_epoch_ <= time ? cursor_.try_at(next_epoch_) : nullptr)
    begin_epoch(*epoch);
}

// Samples the links, and gives up the epochs that no packet needs any more.
void EndpointLinks::begin_epoch(const Epoch& epoch) {
  const bool samples = epoch.start < RunTime{setup_.network.scenario().duration} && !is_abandoned_;
  RunTime needed = std::min(epoch.start, measured_until_);
  for (Attachment& attachment : attachments_) {
    // A link on board never varies and holds nothing, and there may be thousands.
    if (setup_.network.scenario().endpoints[index_of(attachment.endpoint)].satellite) continue;
    if (samples) setup_.recorder.write(attachment.sample(setup_.network, epoch));
    needed = std::min(
        {needed, attachment.up.forget_before(epoch.start), attachment.down.forget_before(epoch.start)});
  }
  for (const EndpointId member : samples ? far_members_ : std::span<EndpointId>{}) {
    LinkSample sample = sample_link(setup_.network, epoch, index_of(member));
    sample.is_stand_in = true;
    setup_.recorder.write(sample);
  }
  next_epoch_ = epoch.end;
  cursor_.move_to(needed);
}

EdgeMarks EndpointLinks::marks_after(RunTime entered) {
  measure_until(entered + std::min(to_satellites_, to_gateways_ + trail_));
  const RunTime unmeasured = std::max(entered, measured_until_) + kMinLinkDelay;
  EdgeMarks marks{std::min(entered + to_satellites_, unmeasured)};
  if (const RunTime at_gateways = std::max(entered + to_gateways_, RunTime{});
      at_gateways < marks.watermark) {
    const Nanos trail = at_gateways < measured_until_ ? trail_ : Nanos{0};
    marks = {std::clamp(past_uplinks(setup_.network, at_gateways, trail), at_gateways, marks.watermark),
             at_gateways};
  }
  if (setup_.placement.hosts > 1) narrow(marks, entered);
  if (has_members_of_cells_) marks.into_cells = entered;
  return marks;
}

// False if the epochs before `time` are not all built.
bool EndpointLinks::measure_until(RunTime time) {
  while (measured_until_ < time) {
    const Epoch* const epoch = cursor_.try_at(measured_until_);
    if (epoch == nullptr) return false;
    measure(*epoch);
  }
  return true;
}

void EndpointLinks::measure(const Epoch& epoch) {
  std::optional<RunTime> traced_until;
  if (longest_traced_ > Nanos{0} && !epoch.added_delays.empty())
    traced_until = epoch.end + std::ranges::max(epoch.added_delays) + longest_traced_;
  for (Attachment& attachment : attachments_) {
    if (epoch.endpoints[index_of(attachment.endpoint)].propagation == Nanos{0}) continue;
    attachment.down.foresee(epoch, traced_until);
    const bool has_gateway = setup_.network.is_wired(setup_.network.endpoint_node(attachment.endpoint));
    Nanos& least = has_gateway ? to_gateways_ : to_satellites_;
    least = std::min(least, attachment.up.fixed_delay(epoch));
    if (has_gateway) trail_ = std::min(trail_, trail_in(setup_.network, epoch));
  }
  measured_until_ = epoch.end;
}

// Until the slot ends, only the hosts of these endpoints' satellites need wait for them.
void EndpointLinks::narrow(EdgeMarks& marks, RunTime entered) {
  const Epoch* const epoch =
      entered >= RunTime{} && entered < measured_until_ ? cursor_.try_at(entered) : nullptr;
  if (epoch == nullptr) return;
  const Slot& slot = *epoch->slot;
  if (first_hosts_slot_ != slot.number) {
    const auto has_untimed = [](const Attachment& attachment) { return attachment.up.has_untimed(); };
    if (up_turns_.first().time != kNever && std::ranges::any_of(attachments_, has_untimed)) return;
    first_hosts_slot_ = slot.number;
    first_hosts_ = 0;
    const auto add = [&](NodeId satellite) { first_hosts_ |= only(slot.host_of[index_of(satellite)]); };
    for (const Attachment& attachment : attachments_) {
      std::ranges::for_each(attachment.up.satellites_of_timed(), add);
      const uint32_t endpoint = index_of(attachment.endpoint);
      const NodeId node = setup_.network.terminal_node(endpoint);
      if (const NodeId carrier = setup_.network.carrier_of(node); carrier != kNoNode) {
        add(carrier);
      } else if (setup_.network.is_wired(node)) {
        for (const NodeId gateway : setup_.network.gateways_of(node)) {
          for (uint32_t link = slot.first_link[index_of(gateway)];
               link < slot.first_link[index_of(gateway) + 1]; ++link)
            add(slot.links[link].to);
        }
      } else if (slot.satellite_of[endpoint] != kNoNode) {
        add(slot.satellite_of[endpoint]);
      }
    }
  }
  marks.hosts = first_hosts_;
  marks.elsewhere = cursor_.sure_until(slot);
}

void EndpointLinks::abandon() {
  if (std::exchange(is_abandoned_, true)) return;
  const auto drop = [this](RealHandle packet) { setup_.accounts.drop(*packet, Fate::kHostLost); };
  arrivals_.close(drop);
  for (RealHandle& packet : std::exchange(before_their_epochs_, {})) drop(std::move(packet));
  for (size_t place = 0; place < attachments_.size(); ++place) {
    for (RealHandle& packet : std::exchange(downlinks_[place].waiting, {})) drop(std::move(packet));
    attachments_[place].up.abandon();
    attachments_[place].down.abandon();
    up_turns_.set(place, kNever);
  }
}

}  // namespace skein
