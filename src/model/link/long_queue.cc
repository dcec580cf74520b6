#include "model/link/long_queue.hh"

#include <cmath>

#include "base/bytes.hh"

namespace skein {

static_assert(kSettleAhead < LongQueue::kSkip && LongQueue::kSkip < kChangeReach);

// The new link's bucket starts with no tokens. Otherwise each handover would allow a burst.
void QueueMemory::start_link(RunTime start, Direction direction, bool uplink_keeps_queue) {
  if (direction == Direction::kUp && uplink_keeps_queue) return;
  end_link(start);
  queue.busy_until = std::max<TickTime>(queue.busy_until, start);
  if (direction == Direction::kUp && queue.busy_until == start) *this = {{start, RunTime{}}};
}

void QueueMemory::end_link(RunTime start) {
  queue.busy_until = from_ticks(queue.busy_until);
  if (cut.empty()) return;
  cut.forget_until(start);
  if (cut.from >= queue.busy_until) cut.from = kNoCut;
  if (cut.from != kNoCut && cut.from <= start) queue.busy_until = std::exchange(cut.from, kNoCut);
}

// A handover that cuts it cuts every packet that comes before then, so only a `down` lets one pass it.
Booking QueueMemory::cross(AccessLink& link, TickTime turn, RunTime leaves, uint64_t key, double bytes) {
  const Booking booking = link.cross(queue, leaves, key, bytes);
  cut.add_unsent(link, leaves);
  if (link.was_severed()) {
    cut.add(link, turn, queue.busy_until, bytes);
    cut.batches.back().room.bytes = std::round(cut.batches.back().room.bytes);
  } else if (link.was_cut()) {
    cut.add(link, turn);
  }
  return booking;
}

bool LongQueue::Entry::wait_in_vain(AccessLink& link) {
  const std::optional<VainWait> end = link.end_of_wait(enters, turn);
  if (!end) return false;
  takes_link_until = end->until;
  booking = end->booking;
  return waits_in_vain = true;
}

void LongQueue::add(EpochCursor& cursor, const Entry& entry, const QueueMemory& memory) {
  entries_.push_back(entry);
  after_last_ = memory;
  linked_since_ = entry.linked_since;
  if (entries_.size() > 1) return;
  first_left_ = entry.bytes;
  send_first(cursor, entry.enters);
}

void LongQueue::advance(EpochCursor& cursor, const Epoch& epoch, std::vector<Entry>& let_go) {
  if (known_until_ >= epoch.end) return;
  for (const uint64_t known_epoch : cursor.calendar().retimings()) {
    const RunTime known = cursor.network().epoch_start(known_epoch);
    if (known > known_until_) move_on(cursor, known, let_go);
    if (known == known_until_) time_again(cursor);
  }
  move_on(cursor, epoch.end, let_go);
}

// Packets that are sure to be cut stay for as long as new ones may queue behind them. Their room is told by
// the time that they would take, which a change still alters.
void LongQueue::move_on(EpochCursor& cursor, RunTime known_until, std::vector<Entry>& let_go) {
  const RunTime before = now();
  known_until_ = known_until;
  const auto passes = [](const Entry& entry) { return entry.cut_before == kNoCut; };
  const auto last_to_pass = std::find_if(entries_.rbegin(), entries_.rend(), passes);
  for (const auto behind = last_to_pass - entries_.rbegin(); !empty(); let_first_go(let_go)) {
    const Entry& first = entries_.front();
    const bool needs_no_room = first.takes_link_until <= known_until || std::ssize(entries_) > behind + 1;
    if (!is_sure(needs_no_room ? first.takes_link_until : first.leaves)) return send_first(cursor, before);
  }
}

void LongQueue::note_passing(std::vector<Entry>& let_go) {
  while (!empty() && is_sure(entries_.front().takes_link_until)) let_first_go(let_go);
}

void LongQueue::let_first_go(std::vector<Entry>& let_go) {
  if (entries_.front().is_here) let_go.push_back(entries_.front());
  entries_.pop_front();
  if (!empty()) first_left_ = entries_.front().bytes;
}

// A slow link is in the middle of its first packet. The rates that end by now() are counted off while their
// epochs are at hand.
void LongQueue::send_first(EpochCursor& cursor, RunTime since) {
  Entry& first = entries_.front();
  if (first.turn >= now()) return;
  first.has_begun = !first.waits_in_vain;
  double left = first_left_;
  AccessLink{cursor, terminal_, direction_, since}.skip_stages(first.turn, left, now());
  if (left > 0) first_left_ = left;  // Or else a host was lost, and time_again() follows.
}

void LongQueue::time_again(EpochCursor& cursor) {
  if (empty()) return;
  const Network& network = cursor.network();
  auto& [queue, cut] = after_last_;
  queue = {entries_.front().turn, entries_.front().arrival_before};
  cut.from = entries_.front().cut_before;
  std::erase_if(cut.batches,
                [this](const auto& batch) { return batch.lost_at >= known_until_ + kChangeReach; });
  linked_since_ = entries_.front().linked_since;
  is_altered_ = true;

  for (Entry& entry : entries_) {
    const bool is_first = &entry == &entries_.front();
    entry.route.slot_end = std::min(entry.route.slot_end, known_until_);
    follow_link(network, entry.linked_since);
    AccessLink link{cursor, terminal_, direction_, entry.route, now(), {.until = Limiter::kIdle}};
    link.set_joined(entry.enters);
    const double left = is_first ? first_left_ : entry.bytes;
    if (is_sure(entry.takes_link_until)) {
      keep_room(entry, link, left);
      continue;
    }
    const bool has_room =
        entry.waits_in_vain && is_sure(network.epoch_start(network.epoch_at(entry.takes_link_until)));
    // The loss of a host changes the sky at once, and a link that it frees cannot have sent in the past.
    const auto charge = [&] {
      TickTime& busy_until = after_last_.queue.busy_until;
      const auto sent = link.charge_again(busy_until, entry.enters, left, entry.has_begun);
      if (!sent || *sent >= now()) return sent;
      busy_until = now();
      return link.charge_again(busy_until, entry.enters, left, entry.has_begun);
    };
    if (entry.time(link, after_last_, left, charge) || !entry.wait_in_vain(link)) continue;
    if (!has_room) cut.add_waiting(network, entry.takes_link_until, left);
  }
  cursor.note_departure(queue.busy_until);
}

// For a packet that is cut, or has waited too long, before any change can hold.
void LongQueue::keep_room(Entry& entry, AccessLink& link, double left) {
  auto& [queue, cut] = after_last_;
  entry.turn = queue.busy_until;
  cut.from = entry.cut_after;
  if (!entry.waits_in_vain) {
    const bool is_given_up = entry.booking.fate == Fate::kQueueFull && link.sends_what_it_begins();
    const bool is_sent = link.charge_again(queue.busy_until, entry.enters, left, entry.has_begun).has_value();
    entry.booking.fate = is_sent && !is_given_up ? Fate::kNoLink : Fate::kQueueFull;
  }
  entry.leaves = from_ticks(queue.busy_until);
}

void LongQueue::follow_link(const Network& network, uint32_t linked_since) {
  if (std::exchange(linked_since_, linked_since) != linked_since)
    after_last_.start_link(network.epoch_start(linked_since), direction_, keeps_queue_);
}

std::optional<QueueMemory> LongQueue::take_altered(const Network& network, uint32_t linked_since) {
  if (!std::exchange(is_altered_, false)) return std::nullopt;
  follow_link(network, linked_since);
  return after_last_;
}

// A run's hosts have the same version.
std::string LongQueue::save() const {
  std::string bytes;
  const auto& [queue, cut] = after_last_;
  append_values(bytes, terminal_, direction_, keeps_queue_, is_altered_, known_until_, first_left_,
                linked_since_, queue, cut.from, cut.batches.size());
  for (const CutPackets::Batch& batch : cut.batches) append_values(bytes, batch);
  for (const Entry& entry : entries_) append_values(bytes, entry);
  return bytes;
}

std::optional<LongQueue> LongQueue::restore(std::string_view bytes) {
  LongQueue it;
  size_t batches = 0;
  if (!take_values(bytes, it.terminal_, it.direction_, it.keeps_queue_, it.is_altered_, it.known_until_,
                   it.first_left_, it.linked_since_, it.after_last_.queue, it.after_last_.cut.from, batches))
    return std::nullopt;
  for (CutPackets::Batch batch; batches > 0 && take_values(bytes, batch); --batches)
    it.after_last_.cut.batches.push_back(batch);
  for (Entry entry; take_values(bytes, entry);) it.entries_.emplace_back(entry).is_here = false;
  return it;
}

}  // namespace skein
