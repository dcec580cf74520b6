#include <mutex>

#include "model/traffic/access_links.hh"

// How a terminal's queue passes to its next link, or to its satellite's next host.
namespace skein {

std::string AccessLinks::hand_on_long_queue(uint32_t terminal) {
  if ((state(terminal).cares & kLongQueue) == 0) return {};
  own(terminal).cares &= ~kLongQueue;
  return long_queues_.hand_on(terminal);
}

void AccessLinks::take_on_long_queue(uint32_t terminal, std::string_view bytes) {
  if (bytes.empty()) return;
  own(terminal).cares |= kLongQueue;
  long_queues_.take_on(terminal, bytes);
}

bool AccessLinks::starts_to_outlast(const Slot& slot, uint32_t terminal, Nanos least_delay) {
  State& link = own(terminal);
  return (busy_until(terminal) > slot.end || link.queue.last_arrival >= slot.end + least_delay ||
          (link.cares & kLongQueue) != 0) &&
         !std::exchange(link.outlasts_slot, true);
}

AccessLinks::Remains AccessLinks::end_link(const Slot& slot, uint32_t terminal) {
  QueueMemory left = take_memory(terminal);
  left.end_link(slot.start);
  own(terminal).outlasts_slot = false;
  own(terminal).queue = {};
  return {from_ticks(left.queue.busy_until), left.queue.last_arrival, std::move(left.cut),
          hand_on_long_queue(terminal)};
}

void AccessLinks::inherit(const Epoch& epoch, uint32_t terminal, const Remains& remains) {
  if (!is_fresh(epoch, terminal)) refresh_all(epoch, {&terminal, 1});
  State& link = own(terminal);
  link.queue.busy_until = std::max<TickTime>(link.queue.busy_until, remains.busy_until);
  link.queue.last_arrival = std::max(link.queue.last_arrival, remains.last_arrival);
  add_cut(terminal, remains.cut);
  take_on_long_queue(terminal, remains.long_queue);
}

std::optional<AccessLinks::Memory> AccessLinks::release(const Slot& slot, uint32_t terminal) {
  CutPackets cut = take_cut(terminal);
  std::string long_queue = hand_on_long_queue(terminal);
  const State link = std::exchange(own(terminal), {});
  if (const uint32_t since = slot.linked_since[terminal];
      keeps_queue_[terminal] == 0 && link.epoch_after <= since && long_queue.empty()) {
    QueueMemory left{link.queue, cut};
    left.end_link(network_.epoch_start(since));
    if (left.queue.busy_until <= network_.epoch_start(since)) return std::nullopt;
  }
  return Memory{link.queue, std::move(cut), false, std::move(long_queue)};
}

void AccessLinks::merge(const Slot& slot, uint32_t terminal, uint32_t since, const Memory& memory) {
  State& link = own(terminal);
  const uint32_t linked_since = slot.linked_since[terminal];
  if (keeps_queue_[terminal] == 0 && since < linked_since) return;
  if (linked_since >= link.epoch_after) start_link(terminal, linked_since);
  link.epoch_after = std::max(link.epoch_after, since);
  link.queue.busy_until = std::max(link.queue.busy_until, memory.queue.busy_until);
  link.queue.last_arrival = std::max(link.queue.last_arrival, memory.queue.last_arrival);
  add_cut(terminal, memory.cut);
  take_on_long_queue(terminal, memory.long_queue);
}

std::optional<AccessLinks::Memory> AccessLinks::give_up(const Slot& slot, uint32_t terminal) {
  if (const uint32_t since = slot.linked_since[terminal]; own(terminal).epoch_after <= since) {
    if (!has_remains(terminal, network_.epoch_start(since))) return std::nullopt;
    start_link(terminal, since);
  }
  CutPackets cut = take_cut(terminal);
  std::string long_queue = hand_on_long_queue(terminal);
  const State link = std::exchange(own(terminal), {});
  return Memory{link.queue, std::move(cut), link.outlasts_slot, std::move(long_queue)};
}

void AccessLinks::take_over(const Slot& slot, uint32_t terminal, const Memory& memory) {
  own(terminal) = {.queue = memory.queue,
                   .epoch_after = static_cast<uint32_t>(network_.epoch_at(slot.start)),
                   .outlasts_slot = memory.outlasts_slot};
  add_cut(terminal, memory.cut);
  take_on_long_queue(terminal, memory.long_queue);
}

}  // namespace skein
