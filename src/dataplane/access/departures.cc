#include "dataplane/access/departures.hh"

#include <algorithm>

namespace skein {
namespace {

Nanos wait_until(TickTime turn, const Waiting& waiting) {
  return std::max(from_ticks(turn) - waiting.packet->time, Nanos{0});
}

}  // namespace

Departures::Departures(EpochCursor& cursor, uint32_t endpoint, Direction direction, AccessQueue& queue,
                       Depart depart)
    : cursor_(cursor),
      endpoint_(endpoint),
      direction_(direction),
      queue_(queue),
      depart_(std::move(depart)) {}

void Departures::make_way(const Waiting& waiting, RunTime now) {
  if (!queue_.cut.empty()) {
    AccessLink link{cursor_, endpoint_, direction_, waiting.route, now, {}};
    queue_.cut.make_way(link, queue_.link, now);
  }
  queue_.taken = queue_.cut.room_at(now);
}

void Departures::add(Waiting waiting, AccessLink& link, RunTime leaves) {
  Held& held = held_.emplace_back();
  held.left = waiting.packet->entry.bytes;
  held.waiting = std::move(waiting);
  held.from = link.began();
  held.wait = wait_until(held.from, held.waiting);
  held.deadline = link.deadline();
  held.was_timed_ahead = queue_.times_ahead();
  book(held, link, leaves);
}

bool Departures::let_wait(Waiting& waiting, AccessLink& link) {
  const std::optional<VainWait> end = link.end_of_wait(waiting.packet->time, queue_.link.busy_until);
  if (!end) return false;
  Held held;
  held.left = waiting.packet->entry.bytes;
  held.waiting = std::move(waiting);
  held.deadline = link.deadline();
  held.was_timed_ahead = true;
  wait_in_vain(std::move(held), *end);
  return true;
}

// It takes no turn, and is let go no sooner than those ahead of it.
void Departures::wait_in_vain(Held held, const VainWait& end) {
  const RunTime until = end.until;
  held.from = held.sent = queue_.link.busy_until;
  held.arrival_before = queue_.link.last_arrival;
  held.cut_before = queue_.cut.from;
  held.waits_in_vain = true;
  held.booking = end.booking;
  held.wait = wait_until(held.from, held.waiting);
  held.time = until;
  held.takes_link_until = held_.empty() ? until : std::max(until, held_.back().takes_link_until);
  queue_.cut.add_waiting(cursor_.network(), until, held.left);
  held_.push_back(std::move(held));
}

// A packet that is lost but not cut still takes its turn.
void Departures::book(Held& held, AccessLink& link, RunTime leaves) {
  held.waits_in_vain = false;
  held.sent = queue_.link.busy_until;
  held.arrival_before = queue_.link.last_arrival;
  held.cut_before = queue_.cut.from;
  held.booking = link.cross(queue_.link, leaves, held.waiting.key);
  held.time = held.booking.fate == Fate::kDelivered ? leaves : link.lost_at();
  held.takes_link_until = link.was_cut() ? link.cut_time() : leaves;
  held.jitter = link.jitter();
  if (held.was_timed_ahead) queue_.cut.add_unsent(link, leaves);
  if (!link.was_cut()) return;
  if (held.was_timed_ahead) {
    queue_.cut.add(link, held.from, held.sent, held.left);
  } else {
    // The other packets have not had their turns yet.
    queue_.link.busy_until = link.cut_time();
  }
}

// The settled epochs are counted before the versions, so a change to any of them shows.
void Departures::release() {
  if (!held_.empty() && held_.back().takes_link_until >= sure_until_) {
    const RunTime settled = cursor_.settled_until();
    if (cursor_.newest_version() == version_) sure_until_ = std::max(sure_until_, settled);
    while (const Epoch* const epoch = sure_until_ < settled ? cursor_.try_at(sure_until_) : nullptr) {
      if (epoch->slot->version.number != version_) break;
      sure_until_ = epoch->end;
    }
  }
  release_before(sure_until_);
}

void Departures::release_before(RunTime time) {
  for (; !held_.empty() && held_.front().takes_link_until < time; held_.pop_front())
    depart_(std::move(held_.front()));
}

void Departures::begin_epoch() {
  const RunTime now = epoch_end_;
  release_before(now);
  send_until(now);
  const Epoch& epoch = cursor_.at(now);
  epoch_end_ = epoch.end;
  sure_until_ = std::max(sure_until_, epoch.end);
  if (std::exchange(version_, epoch.slot->version.number) == epoch.slot->version.number) return;
  note_slot(*epoch.slot);
  cursor_.stand_at(epoch);
  if (!held_.empty()) time_again(now);
}

// What is left of a packet is counted as each epoch ends, so a change needs no earlier one.
void Departures::send_until(RunTime time) {
  for (Held& held : held_) {
    if (held.from >= time) return;
    if (held.waits_in_vain) continue;
    held.has_begun = true;
    if (held.sent <= time && held.booking.fate != Fate::kQueueFull) {
      held.from = held.sent;
      held.left = 0;
      continue;
    }
    cursor_.stand_at(cursor_.at(time - Nanos{1}));
    const RunTime since = std::max(std::chrono::floor<Nanos>(held.from), held.waiting.packet->time);
    held.left -= link_at(held.waiting, since).capacity(held.from, time);
    held.from = time;
  }
}

void Departures::time_again(RunTime now) {
  LinkQueue& queue = queue_.link;
  queue = {held_.front().from, held_.front().arrival_before};
  queue_.cut = {.from = held_.front().cut_before};
  std::deque<TickTime> turns;
  for (Held& held : std::exchange(held_, {})) {
    shorten_slot(held.waiting);
    make_way(held.waiting, now);
    if (held.from <= now) {
      queue.busy_until = held.from;
    } else {
      held.wait = wait_until(queue.busy_until, held.waiting);
    }
    const TickTime turn = held.from = queue.busy_until;
    const RunTime joined = held.waiting.packet->time;
    AccessLink link = link_at(held.waiting, now);
    if (held.was_timed_ahead) link.set_joined(joined);
    link.keep_deadline(held.deadline);
    const bool is_over = held.waits_in_vain && held.time < now;
    const bool has_had_turn = held.has_begun && link.sends_what_it_begins();
    if (is_over || (!has_had_turn && link.times_out(turn, joined)) ||
        (held.left > 0 && !link.charge(queue.busy_until, turn, held.left))) {
      queue.busy_until = turn;
      std::optional<VainWait> wait{{held.time, held.booking}};
      if (!is_over) wait = held.was_timed_ahead ? link.end_of_wait(joined, turn) : std::nullopt;
      // An outage begins now, and the link gives it up.
      if (has_had_turn && (!wait || wait->until < now)) wait = {now, {Fate::kQueueFull}};
      wait ? wait_in_vain(std::move(held), *wait) : end(held, Fate::kQueueFull);
      continue;
    }
    while (!turns.empty() && turns.back() >= turn) turns.pop_back();
    turns.push_back(turn);
    const RunTime earlier = held.time;
    const Booking booking = held.booking;
    book(held_.emplace_back(std::move(held)), link, from_ticks(queue.busy_until));
    if (earlier >= now) continue;
    // It was lost before the change.
    held_.back().time = earlier;
    held_.back().booking = booking;
  }
  queue_.replace_times(std::move(turns), held_.empty() ? queue.busy_until : held_.back().sent);
}

AccessLink Departures::link_at(const Waiting& waiting, RunTime now) const {
  const Limiter present = AccessLink{cursor_, endpoint_, direction_, now}.at(now);
  return {cursor_, endpoint_, direction_, waiting.route, now, present};
}

// A packet waits at its satellite, for its turn, and then to be sent.
void Departures::note_slot(const Slot& slot) {
  std::set<RunTime>& ends = unforeseen_slot_ends_;
  ends.erase(ends.begin(), ends.lower_bound(slot.start - 3 * kLongestQueueWait));
  if (slot.is_planned) ends.insert(slot.start);
  ends.insert(slot.end);
}

void Departures::shorten_slot(Waiting& waiting) const {
  if (unforeseen_slot_ends_.empty()) return;
  const auto end = unforeseen_slot_ends_.upper_bound(cursor_.network().epoch_start(index_of(waiting.epoch)));
  if (end != unforeseen_slot_ends_.end()) waiting.route.slot_end = std::min(waiting.route.slot_end, *end);
}

std::set<NodeId> Departures::satellites() const {
  std::set<NodeId> satellites;
  for (const Held& held : held_) satellites.insert(held.waiting.route.satellite);
  return satellites;
}

void Departures::end(Held& held, Fate fate) {
  const RunTime joined = held.waiting.packet->time;
  held.time = joined;
  held.booking = {fate};
  depart_(std::move(held));
}

void Departures::end_all(Fate fate) {
  for (Held& held : std::exchange(held_, {})) end(held, fate);
}

}  // namespace skein
