#pragma once

#include <deque>
#include <map>

#include "dataplane/engine/reference_backlog.hh"
#include "dataplane/engine/reference_links.hh"
#include "model/topology/cells.hh"

namespace skein::reference {

// What a cell expects of a traced link.
struct Pace {
  TracedRates rates;
  double dead_bps, last_mean_bps = 0;
  RunTime mean_expires = RunTime::min();

  double bps_at(RunTime time) const {
    return LinkTrace::is_dead(rates.at(time)) ? dead_bps : rates.at(time).value;
  }
  double sending_bps(RunTime time) const {
    while (bps_at(time) == 0) time = rates.at(time).end;
    return bps_at(time);
  }
  double mean_bps(RunTime now, Nanos span) {
    if (now < mean_expires) return last_mean_bps;
    if (span == Nanos{0}) return bps_at(now);
    double bits = 0;
    for (RunTime time = now; time < now + span; time = rates.at(time).end)
      bits += bps_at(time) * to_seconds(std::min(rates.at(time).end, now + span) - time);
    mean_expires = now + span / 16;
    return last_mean_bps = bits / to_seconds(span);
  }
};

// One direction of a cell, as src/model/README.md words it. It keeps no sums and no lines: at each step it
// looks at every member. A Packet has its `header`, and the `time` at which
// it joined.
template <typename Packet>
class Beam {
 public:
  struct Rules {
    std::function<Links&()> sky;
    // Ends the packet if its link has gone by then.
    std::function<bool(const Packet&, RunTime)> loses_link;
    std::function<void(const Packet&, RunTime, Detail)> overflow;
    std::function<void(const Packet&, RunTime)> leave;
  };

  Beam(const Network& network, uint32_t cell, Direction direction, Rules rules)
      : network_(network), cell_(cell), direction_(direction), rules_(std::move(rules)) {
    for (const uint32_t terminal : members_of(network, cell)) members_.emplace_back().terminal = terminal;
  }

  // Call step() before and after it.
  void join(const Packet& packet, uint32_t terminal) {
    const Item item{packet, packet.header.bytes, terminal};
    const Member& member = member_of(item);
    if (is_hopeless(member, now_)) return rules_.overflow(packet, now_, Detail::kNone);
    if (!has_shared_queue() || now_ < outage_end(member)) return admit(item);
    shared_.push(item, now_);
    const Limiter cell = limiter(now_);
    for (uint32_t freed = 0;
         freed<item.bytes&& static_cast<double>(shared_.bytes() - item.bytes)> cell.bytes_in(cell.queue);) {
      const Item evicted = shared_.evict();
      freed += evicted.bytes;
      rules_.overflow(evicted, now_, Detail::kCell);
    }
  }

  // Does all that happens then. Returns when there is next something to do, or kNever.
  RunTime step(RunTime now) {
    for (Member& member : members_) member.waited += member.was_ready ? now - now_ : Nanos{0};
    if (limiter(now).rate_bps() < limiter(now_).rate_bps()) slowed_at_ = now;
    const bool is_new = std::exchange(now_, now) != now;
    if (is_new && epoch().slot->start == now) begin_slot();
    manage();
    RunTime next = kNever;
    do {
      next = kNever;
      for (Member& member : members_) next = std::min(next, send(member));
    } while (give_turn());
    for (Member& member : members_) member.was_ready = is_ready(member);
    if (shared_.packets() > 0 || std::ranges::any_of(members_, &Member::was_ready))
      next = std::min(next, from_ticks(free_at_));
    return next == kNever ? next : std::min(next, epoch().end);
  }

 private:
  struct Item : Packet {
    uint32_t bytes = 0, terminal = 0;
    Nanos waited_before{0};
    std::optional<Nanos> longest_wait;
    TickTime turn{}, turn_ends{};
    double bytes_left = 0;
  };
  struct Member {
    uint32_t terminal = 0;
    Backlog<Item> waiting;
    std::deque<RunTime> places;
    std::deque<Item> sending;
    TickTime link_free_at = Limiter::kIdle;
    std::map<int, int64_t> served;  // By priority.
    int64_t excused = 0;
    int64_t reach = INT32_MAX;
    uint32_t largest = 0;
    double lead_bytes = 0;
    bool was_ready = false, was_out = false;
    Nanos waited{0};
    RunTime spared_until = RunTime::min();
    std::optional<Pace> pace;
  };

  const Epoch& epoch() const { return rules_.sky().at(now_); }
  bool is_fair() const { return network_.scenario().cells[cell_].is_fair; }
  Limiter limiter(TickTime time) const {
    return cell_limiter(network_, cell_, direction_, std::chrono::floor<Nanos>(time));
  }
  RunTime outage_end(const Member& member) const { return epoch().slot->outage_end(member.terminal); }
  bool is_ready(const Member& member) const {
    return !member.places.empty() && now_ >= outage_end(member) &&
           (member.sending.size() < 2 || sending_after(member, 1) < member.lead_bytes);
  }
  static double sending_after(const Member& member, size_t packets) {
    double bytes = 0;
    for (size_t at = packets; at < member.sending.size(); ++at) bytes += member.sending[at].bytes;
    return bytes;
  }
  double lead_bytes(const Member& member) const {
    uint32_t largest = 0;
    for (const Member& other : members_) largest = std::max(largest, &other == &member ? 0 : other.largest);
    const double turns = static_cast<double>(members_.size() - 1) * limiter(now_).ticks_per_byte;
    if (member.pace)
      return largest * std::min(turns * member.pace->sending_bps(now_) / Limiter::kTicksPerByteAtOneBps, 1.0);
    return largest * std::min(turns / own_limiter(member).ticks_per_byte, 1.0);
  }
  std::optional<TracedRates> traced_at(const Member& member, RunTime time) const {
    return traced_rates(network_, member.terminal, direction_,
                        rules_.sky().changes(member.terminal, direction_, time));
  }
  bool is_in_gap(const Member& member, RunTime time) const {
    const std::optional<TracedRates> rates = traced_at(member, time);
    return rates && rates->at(time).value == 0;
  }
  // What its link can send within the cell's queue.
  double reach_of(Member& member) const {
    const std::optional<TracedRates> rates = traced_at(member, now_);
    if (!rates || !rates->is_measured(epoch().start)) {
      member.pace.reset();
      return own_limiter(member).bytes_in(limiter(now_).queue);
    }
    if (!member.pace || member.pace->rates != *rates)
      member.pace = Pace{*rates, own_limiter(member).rate_bps()};
    const auto span = std::chrono::duration_cast<Nanos>(limiter(now_).queue);
    return member.pace->mean_bps(now_, span) / 8 * to_seconds(span);
  }
  Limiter own_limiter(const Member& member) const {
    return terminal_limiter({network_, *epoch().slot->version.calendar}, index_of(epoch().id), &epoch(),
                            member.terminal, direction_);
  }
  Management management_of(const Member& member) const {
    const bool has_own = management_.is_tail_drop() && member.terminal < network_.endpoints();
    return has_own ? rules_.sky().changes(member.terminal, direction_, now_).bucket.management : management_;
  }
  Discipline discipline_of(const Member& member) const { return management_of(member).discipline; }
  bool has_priorities() const { return management_.discipline == Discipline::kPriority; }
  bool has_shared_queue() const { return !is_fair() && !management_.is_tail_drop() && !has_priorities(); }
  Member& member_of(const Item& item) {
    return *std::ranges::find(members_, item.terminal, &Member::terminal);
  }
  QueueLimit limit_of(const Member& member) const {
    return rules_.sky().changes(member.terminal, direction_, now_).bucket.queue;
  }
  Stage own_link(const Member& member, TickTime time) const {
    const NodeId node = network_.terminal_node(member.terminal), any_satellite{0};
    const Rates rates = direction_ == Direction::kUp ? rules_.sky().rates_of(node, any_satellite)
                                                     : rules_.sky().rates_of(any_satellite, node);
    return rates(std::max<TickTime>(time, now_));
  }

  static int64_t bytes_of(const Member& member, bool with_excused) {
    return member.waiting.bytes() - (with_excused ? 0 : member.excused);
  }

  double bytes_before_turn(const Member& member, bool with_excused, bool within_reach) const {
    const bool is_held_up = !is_ready(member) && (!member.places.empty() || now_ < outage_end(member));
    int64_t sum = 0, reached = 0;
    for (const Member& other : members_) {
      if (other.places.empty() || !(is_held_up || is_ready(other))) continue;
      const int64_t bytes = bytes_of(is_fair() ? member : other, with_excused);
      sum += bytes;
      reached += &other == &member ? bytes : is_fair() ? other.reach : std::min(bytes, other.reach);
    }
    return static_cast<double>(within_reach ? std::min(sum, reached) : sum);
  }

  bool fits_in_a_turn(const Member& member, uint32_t bytes) const {
    const auto has_sent_as_much = [&](const Member& any) {
      return bytes_of(member, true) + bytes <= any.largest;
    };
    return std::ranges::any_of(members_, has_sent_as_much);
  }

  std::optional<Detail> refusal(const Member& member, uint32_t bytes) const {
    const QueueLimit own = limit_of(member);
    if (own.unit == QueueLimit::Unit::kPackets
            ? std::ssize(member.places) + std::max<int64_t>(std::ssize(member.sending) - 2, 0) >= own.amount
            : Bucket{.busy_until = now_}.overflows(
                  [&](TickTime time) { return own_link(member, time); }, now_,
                  static_cast<double>(bytes_of(member, true)) + sending_after(member, 2)))
      return Detail::kNone;
    if (has_shared_queue() || has_priorities() || (is_fair() && fits_in_a_turn(member, bytes)))
      return std::nullopt;
    const Limiter cell = limiter(now_);
    const auto waits_at_most = [&](Nanos most, bool with_excused) {
      return std::chrono::floor<Nanos>(cell.time_for(bytes_before_turn(member, with_excused, false))) <= most;
    };
    const bool is_time = own.unit == QueueLimit::Unit::kNanoseconds, is_out = now_ < outage_end(member);
    if (direction_ == Direction::kUp ? is_out || !is_time || waits_at_most(Nanos{own.amount}, false)
                                     : is_out && (!is_time || waits_at_most(Nanos{own.amount}, true)))
      return std::nullopt;
    if (bytes_before_turn(member, is_out, true) <= cell.bytes_in(cell.queue)) return std::nullopt;
    return Detail::kCell;
  }

  std::optional<Nanos> longest_wait(const Member& member, uint32_t bytes) const {
    if (fits_in_a_turn(member, bytes)) return std::nullopt;
    const QueueLimit own = limit_of(member);
    const bool is_up = direction_ == Direction::kUp;
    if ((!is_fair() && !has_priorities()) || member.places.empty() ||
        (is_up && own.unit != QueueLimit::Unit::kNanoseconds))
      return std::nullopt;
    return std::max(std::chrono::floor<Nanos>(limiter(now_).queue), Nanos{is_up ? own.amount : 0});
  }

  bool is_hopeless(const Member& member, RunTime joined) const {
    RunTime time = now_;
    while (outage_end(member) >= epoch().slot->end && time - joined <= kLongestQueueWait) {
      const Slot& slot = *rules_.sky().at(time).slot;
      if (slot.outage_end(member.terminal) <= time) break;
      time = std::min(slot.outage_end(member.terminal), slot.end);
    }
    return time - joined > kLongestQueueWait;
  }

  void admit(Item item) {
    Member& member = member_of(item);
    const uint32_t bytes = item.bytes;
    item.waited_before = member.waited;
    item.longest_wait = longest_wait(member, bytes);
    const std::optional<Detail> why = refusal(member, bytes);
    const Discipline discipline = discipline_of(member);
    if (why && (discipline == Discipline::kTailDrop || member.places.empty()))
      return rules_.overflow(item, now_, *why);
    if (now_ < outage_end(member) || member.excused > 0) member.spared_until = now_;
    member.waiting.push(item, now_);
    member.places.push_back(item.time);
    member.excused += !why && now_ < outage_end(member) ? bytes : 0;
    const bool counts_packets = why == Detail::kNone && limit_of(member).unit == QueueLimit::Unit::kPackets;
    for (uint32_t freed = 0; why && freed < (counts_packets ? 1 : bytes) && member.places.size() > 1;) {
      const Item evicted = member.waiting.evict();
      member.places.pop_back();
      freed += evicted.bytes;
      rules_.overflow(evicted, now_, *why);
    }
  }

  void deal_if(const std::function<bool(const Item&)>& goes) {
    const std::vector<Item> all = shared_.all();
    shared_.erase_if(goes);
    for (const Item& item : all) {
      if (goes(item)) admit(item);
    }
  }

  void manage() {
    if (std::exchange(managed_in_, epoch().end) == epoch().end) return;
    management_ = cell_management(network_, epoch(), cell_);
    for (Member& member : members_) {
      if (member.waiting.manage(management_of(member)))
        std::ranges::transform(member.waiting.all(), member.places.begin(), &Item::time);
    }
    if (!has_shared_queue()) deal_if([](const Item&) { return true; });
    shared_.manage(has_shared_queue() ? management_ : Management{});
  }

  void begin_slot() {
    for (Member& member : members_) {
      sift(member);
      send(member);
    }
    shared_.erase_if([this](const Item& item) { return is_lost(item); });
    deal_if([this](const Item& item) { return now_ < outage_end(member_of(item)); });
  }

  bool is_lost(const Item& item) {
    if (rules_.loses_link(item, now_)) return true;
    if (!is_hopeless(member_of(item), item.time)) return false;
    return rules_.overflow(item, now_, Detail::kNone), true;
  }

  void sift(Member& member) {
    if (now_ < outage_end(member) && !(member.places.empty() && member.sending.empty()))
      member.spared_until = now_;
    const auto goes = [this](const Item& item) { return is_lost(item); };
    std::erase_if(member.sending, goes);
    member.waiting.erase_if(goes);
    while (std::ssize(member.places) > member.waiting.packets()) member.places.pop_front();
    if (discipline_of(member) == Discipline::kTailDrop)
      std::ranges::transform(member.waiting.all(), member.places.begin(), &Item::time);
  }

  int priority_of(const Item& item) const { return has_priorities() ? item.header.dscp : 0; }

  std::pair<int, int64_t> rank(Member& member) const {
    if (!has_priorities()) return {0, is_fair() ? member.served[0] : to_ns(member.places.front())};
    const Item next =
        std::ranges::max(member.waiting.all(), {}, [](const Item& one) { return one.header.dscp; });
    return {-next.header.dscp, is_fair() ? member.served[next.header.dscp] : to_ns(next.time)};
  }

  bool deal_next() {
    if (shared_.packets() == 0) return false;
    const auto item =
        shared_.pop(now_, [&](const Item& dropped) { rules_.overflow(dropped, now_, Detail::kCell); });
    shared_.rest_if_empty();
    if (item) admit(*item);
    return true;
  }

  bool give_turn() {
    if (from_ticks(free_at_) > now_) return false;
    Member* first = nullptr;
    for (Member& member : members_) {
      if (is_ready(member) && (first == nullptr || rank(member) < rank(*first))) first = &member;
    }
    if (first == nullptr) return deal_next();
    const std::optional<Item> next = first->waiting.pop(now_, [&](const Item& dropped) {
      first->places.pop_back();
      rules_.overflow(dropped, now_, management_.is_tail_drop() ? Detail::kNone : Detail::kCell);
    });
    if (!next) return true;
    Item item = *next;
    first->places.pop_front();
    const bool is_late = item.longest_wait && first->waited - item.waited_before > *item.longest_wait &&
                         item.time > first->spared_until && item.time >= slowed_at_;
    if (is_late || now_ - item.time > kLongestQueueWait)
      return rules_.overflow(item, now_, Detail::kCell), true;

    item.turn = from_ticks(free_at_) == now_ ? free_at_ : TickTime{now_};
    Bucket cell{.busy_until = item.turn};
    const auto rates = [&](TickTime time) { return Stage{{limiter(std::max<TickTime>(time, now_))}}; };
    item.turn_ends = free_at_ = cell.charge(rates, item.turn, item.bytes);
    item.bytes_left = item.bytes;
    int64_t &round = rounds_[priority_of(item)], &served = first->served[priority_of(item)];
    round = std::max(round, served);
    served = round + item.bytes;
    first->largest = std::max(first->largest, item.bytes);

    first->reach = static_cast<int64_t>(std::min<double>(reach_of(*first) + 2.0 * item.bytes, INT32_MAX));
    first->lead_bytes = lead_bytes(*first);
    first->excused -= item.bytes / 4;
    first->sending.push_back(item);
    return true;
  }

  RunTime send(Member& member) {
    member.excused = std::clamp<int64_t>(member.excused, 0, bytes_of(member, true));
    if (now_ < outage_end(member) && !(member.places.empty() && member.sending.empty())) {
      member.was_out = true;
      return from_ticks(member.link_free_at = std::min(outage_end(member), epoch().end));
    }
    if (std::exchange(member.was_out, false) && has_shared_queue()) {
      for (const Item& item : member.waiting.all()) shared_.push(item, now_);
      member.waiting.erase_if([](const Item&) { return true; });
      member.places.clear();
      member.excused = 0;
    }
    for (; !member.sending.empty(); member.sending.pop_front()) {
      Item& item = member.sending.front();
      if (item.bytes_left > 0) put_on_link(member, item);
      if (item.bytes_left > 0) return epoch().end;
      const RunTime leaves = from_ticks(std::max(member.link_free_at, item.turn_ends));
      if (leaves > now_) return leaves;
      // A trace's gap holds a packet that was not done as the gap began.
      if (const Stage gap = own_link(member, now_); gap.is_paused && is_in_gap(member, now_ - Nanos{1}))
        return from_ticks(member.link_free_at = std::min<TickTime>(gap.until, epoch().end));
      rules_.leave(item, now_);
    }
    return kNever;
  }

  // As far as the epoch's end.
  void put_on_link(Member& member, Item& item) const {
    const TickTime end = epoch().end;
    double left = item.bytes_left, sent = 0;
    TickTime& time = member.link_free_at;
    time = own_link(member, now_).start_for(time, item.turn);
    while (time < end) {
      const RateSchedule::Stage stage = own_link(member, time).or_earlier(time);
      const TickTime until = std::min(stage.until, end);
      const double room = stage.is_paused ? 0 : stage.bytes_in(until - time);
      if (left <= room && time + stage.time_for(left) < end) {
        time += stage.time_for(left);
        item.bytes_left = 0;
        return;
      }
      left -= room;
      sent += room;
      time = until;
    }
    item.bytes_left -= sent;
  }

  const Network& network_;
  uint32_t cell_;
  Direction direction_;
  Rules rules_;
  std::deque<Member> members_;
  RunTime now_{}, slowed_at_{};
  TickTime free_at_ = Limiter::kIdle;
  std::map<int, int64_t> rounds_;  // By priority.
  Management management_;
  RunTime managed_in_{};  // The end of that epoch.
  Backlog<Item> shared_;
};

}  // namespace skein::reference
