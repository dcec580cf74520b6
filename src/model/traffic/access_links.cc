#include "model/traffic/access_links.hh"

#include "base/random.hh"
#include "model/topology/link_rates.hh"

namespace skein {

AccessLinks::AccessLinks(const Network& network, Direction direction)
    : network_(network), direction_(direction), links_(network.terminals()), is_shared_(network.terminals()) {
  if (!network.scenario().traffic.empty()) links_.touch(links_.size());
}

void AccessLinks::refresh(const Epoch& epoch, uint32_t terminal) {
  State& link = links_[terminal];
  const uint32_t linked_since = epoch.slot->linked_since[terminal];
  if (linked_since >= link.epoch_after) {
    const RunTime start = network_.epoch_start(linked_since);
    if (linked_since == 0 || (link.epoch_after == 0 && is_shared(terminal))) {
      link.queue = {};
      link.was_cut = false;
    } else if (is_shared(terminal)) {
      link.was_cut =
          link.queue.hand_over(network_, terminal, start, epoch.slot->outage_end(terminal), link.was_cut);
    } else {
      // The new link's bucket starts with no tokens. Otherwise each handover would allow a burst.
      link.queue = {.busy_until = start};
      link.was_cut = false;
    }
  }
  const TerminalSettings& settings = network_.terminal_settings(terminal);
  const TerminalLink now = terminal_link(network_, epoch, terminal, direction_);
  link.limiter = now.limiter;
  link.delay = now.propagation + settings.access_delay;
  link.epoch_after = index_of(epoch.id) + 1;
  const LinkNoise& noise = settings.noise(direction_);
  link.is_plain =
      noise.loss == 0 && noise.jitter == Nanos{0} && epoch.slot->outage_end(terminal) <= epoch.start;
  const KnownNetwork known{network_, *epoch.slot->version.calendar};
  if (!settings.varies_by_slot() && known.calendar.areas().around(network_.terminal_node(terminal)).empty())
      [[likely]]
    return;
  const BucketChanges::Settings changed =
      terminal_changes(known, index_of(epoch.id), terminal, kNoNode, direction_);
  link.limiter = terminal_limiter(known, index_of(epoch.id), &epoch, terminal, direction_);
  link.delay += changed.added_delay;
  link.is_plain &= !changed.loss;
}

void AccessLinks::retime(EpochCursor& cursor, uint32_t terminal, RunTime now, const Calendar& before) {
  LinkQueue& queue = queue_of(terminal);
  if (queue.busy_until > now)
    queue.empty_by(AccessLink{cursor, terminal, direction_, now}.retimed(queue.busy_until, before));
}

bool AccessLinks::starts_to_outlast(const Slot& slot, uint32_t terminal, Nanos least_delay) {
  State& link = links_[terminal];
  return (busy_until(terminal) > slot.end || link.queue.last_arrival >= slot.end + least_delay) &&
         !std::exchange(link.outlasts_slot, true);
}

AccessLinks::Remains AccessLinks::end_link(const Slot& slot, uint32_t terminal) {
  State& link = links_[terminal];
  link.outlasts_slot = false;
  const bool was_cut =
      link.queue.hand_over(network_, terminal, slot.start, slot.outage_end(terminal), link.was_cut);
  const LinkQueue left = std::exchange(link.queue, {});
  const RunTime end = from_ticks(left.busy_until);
  return {end, left.last_arrival, was_cut && end > slot.start};
}

void AccessLinks::inherit(const Epoch& epoch, uint32_t terminal, const Remains& remains) {
  if (!is_fresh(epoch, terminal)) refresh(epoch, terminal);
  State& link = links_[terminal];
  link.queue.busy_until = std::max<TickTime>(link.queue.busy_until, remains.busy_until);
  link.queue.last_arrival = std::max(link.queue.last_arrival, remains.last_arrival);
  link.was_cut |= remains.was_cut;
}

std::optional<AccessLinks::Memory> AccessLinks::give_up(const Slot& slot, uint32_t terminal) {
  if (is_shared(terminal) || links_[terminal].epoch_after <= slot.linked_since[terminal]) return std::nullopt;
  const State link = std::exchange(links_[terminal], {});
  return Memory{link.queue, link.was_cut, link.outlasts_slot};
}

void AccessLinks::take_over(const Slot& slot, uint32_t terminal, const Memory& memory) {
  links_[terminal] = {.queue = memory.queue,
                      .epoch_after = static_cast<uint32_t>(network_.epoch_at(slot.start)),
                      .was_cut = memory.was_cut,
                      .outlasts_slot = memory.outlasts_slot};
}

Booking AccessLinks::book_with_care(EpochCursor& cursor, const Slot& slot, uint32_t terminal,
                                    const Identity& packet, uint32_t bytes, RunTime enters) {
  State& state = links_[terminal];
  const KnownNetwork known{network_, *slot.version.calendar};
  const std::optional<double> loss =
      known.calendar.areas().empty()
          ? std::nullopt
          : terminal_changes(known, state.epoch_after - 1, terminal, kNoNode, direction_).loss;
  const uint64_t key = key_of(packet.flow, to_ns(packet.born));
  AccessLink link{cursor, terminal,     direction_, AccessRoute::in(slot, terminal, state.delay, loss),
                  enters, state.limiter};
  if (link.is_out(enters, key)) return {Fate::kNoLink};
  const std::optional<TickTime> passed = link.pass(state.queue.busy_until, enters, bytes);
  if (!passed) return {Fate::kQueueFull};
  const Booking booking = link.cross(state.queue, from_ticks(*passed), key);
  state.was_cut |= link.was_cut();
  return booking;
}

}  // namespace skein
