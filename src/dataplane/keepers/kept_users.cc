#include "dataplane/keepers/kept_users.hh"

#include <algorithm>

namespace skein {

KeptUsers::KeptUsers(const EngineSetup& setup, const Exchange& exchange, UserStore& store, unsigned worker)
    : setup_(setup),
      connections_(setup.demand.connections()),
      exchange_(exchange),
      store_(store),
      worker_(worker),
      users_(setup.network, setup.demand, store.ends),
      starts_(connections_.keepers()),
      alarms_(kAlarms) {
  for (uint32_t keeper = 0; keeper < connections_.keepers(); ++keeper)
    hosts_.push_back(exchange.cells.host_of(keeper, 0));
  start_ends(RunTime{});
}

bool KeptUsers::keeps(uint32_t keeper) const {
  return hosts_[keeper] == setup_.host && exchange_.cells.worker_of(keeper) == worker_;
}

RunTime KeptUsers::start_of(const UserConnection& connection) const {
  return std::max(starts_[connection.senders_keeper], starts_[connection.receivers_keeper]);
}

void KeptUsers::start_ends(RunTime time) {
  for (uint32_t number = 0; number < connections_.all().size(); ++number) {
    const UserConnection& connection = connections_.all()[number];
    if (start_of(connection) != time) continue;
    if (keeps(connection.receivers_keeper)) users_.start_receiver(number);
    if (!keeps(connection.senders_keeper)) continue;
    const bool is_new_here = starts_[connection.senders_keeper] == time;
    is_new_here ? users_.start_sender(number, time) : users_.reconnect_sender(number, time);
    set_alarm(number);
  }
}

// All hosts have a loss at one time in their logs, so both ends start anew together: once the last packet
// that the old ones made has been born.
void KeptUsers::follow_keepers(RunTime now) {
  const RunTime start = now + 2 * Users::kLongestReaction;
  for (uint32_t keeper = 0; keeper < hosts_.size(); ++keeper) {
    const HostId host = exchange_.keeper_of(keeper, now);
    if (std::exchange(hosts_[keeper], host) != host) starts_[keeper] = latest_start_ = start;
  }
  if (latest_start_ == start) start_ends(start);
}

// Of the entries that have stopped by `until`, and had not at the last call.
void KeptUsers::close_videos(RunTime until) {
  const RunTime since = std::exchange(next_stop_, kNever);
  const std::vector<Traffic>& entries = setup_.network.scenario().traffic;
  for (uint32_t entry = 0; entry < entries.size(); ++entry) {
    if (!entries[entry].users || entries[entry].users->model != UserSettings::Model::kVideo) continue;
    const RunTime stop = std::min(entries[entry].stop, stop_);
    if (stop > until) next_stop_ = std::min(next_stop_, stop);
    if (stop < since || stop > until) continue;
    const std::span<const UserConnection> all = connections_.all();
    for (uint32_t at = connections_.first_of_entry(entry); at < all.size() && all[at].entry == entry; ++at) {
      if (keeps(all[at].senders_keeper)) users_.close_sender(at);
    }
  }
}

inline void KeptUsers::set_alarm(uint32_t connection) {
  ConnectionEnds::Sending& end = store_.ends.sending[connection];
  if (end.deadline >= end.alarm) return;
  end.alarm = end.deadline;
  alarms_[end.alarm % kAlarms].push_back({connection, end.alarm});
}

void KeptUsers::ring(Millis now, const Epoch& epoch) {
  std::vector<Alarm>& later = alarms_[now % kAlarms];
  ringing_.swap(later);
  for (const Alarm& alarm : ringing_) __builtin_prefetch(&store_.ends.sending[alarm.connection].alarm, 1);
  for (const Alarm& alarm : ringing_) {
    ConnectionEnds::Sending& end = store_.ends.sending[alarm.connection];
    if (end.alarm != alarm.time || !keeps(end.connection.senders_keeper)) continue;
    if (alarm.time > now) {
      later.push_back(alarm);
      continue;
    }
    end.alarm = kNoDeadline;
    if (end.deadline == now) users_.wake(alarm.connection, epoch);
    set_alarm(alarm.connection);
  }
  ringing_.clear();
}

// Data goes before acknowledgements, since no end gets both.
void KeptUsers::sort_arrivals() {
  sorter_(order_.begin(), order_.size(), hwy::SortAscending{});
  const auto is_tied = [](uint64_t a, uint64_t b) { return a >> 32 == b >> 32; };
  for (uint64_t* first = order_.begin();
       (first = std::adjacent_find(first, order_.end(), is_tied)) != order_.end();) {
    uint64_t* const end =
        std::find_if_not(first, order_.end(), [&](uint64_t key) { return is_tied(key, *first); });
    std::ranges::sort(std::exchange(first, end), end, {}, [&](uint64_t key) {
      const Identity& packet = arrivals_[key & UINT32_MAX];
      return std::pair{packet.flow, packet.born};
    });
  }
}

[[gnu::always_inline]] inline void KeptUsers::fetch_end(uint64_t key) const {
  const uint32_t connection = connections_.part_of(arrivals_[key & UINT32_MAX].flow).connection;
  if (key < kAck) return __builtin_prefetch(&store_.ends.receiving[connection], 1);
  __builtin_prefetch(&store_.ends.sending[connection].tcp, 1);
  __builtin_prefetch(&store_.ends.sending[connection].alarm, 1);
}

// What the worker will read to send an end's packets on.
[[gnu::always_inline]] inline void KeptUsers::fetch_for_sending(const UserConnection& ends, bool is_ack,
                                                                const Slot& slot) const {
  const NodeId from = is_ack ? ends.to : ends.from, to = is_ack ? ends.from : ends.to;
  __builtin_prefetch(&slot.column_of[index_of(to)]);
  if (setup_.network.is_router(from)) return;
  store_.uplinks.prefetch(setup_.network.terminal_of(from));
  __builtin_prefetch(&slot.satellite_of[setup_.network.terminal_of(from)]);
}

// Fetches in a row would soon wait for each other, so they are spread among the ends' work.
void KeptUsers::hand_over_arrivals(RunTime start, const Epoch& epoch) {
  constexpr size_t kAhead = 10;
  if (order_.size() > 1) sort_arrivals();
  for (size_t at = 0; at < order_.size() + kAhead; ++at) {
    if (at < order_.size()) fetch_end(order_[at]);
    if (at < kAhead) continue;
    const uint64_t key = order_[at - kAhead];
    const Identity& packet = arrivals_[key & UINT32_MAX];
    const uint32_t connection = connections_.part_of(packet.flow).connection;
    if (packet.born < latest_start_ && packet.born < start_of(connections_.all()[connection])) [[unlikely]]
      continue;
    const RunTime now = start + Nanos{(key & ~kAck) >> 32};
    if (key < kAck) {
      const size_t before = users_.newborn.size();
      users_.take_data(connection, packet.word, now, epoch);
      if (users_.newborn.size() != before)
        fetch_for_sending(store_.ends.receiving[connection].connection, true, *epoch.slot);
    } else {
      fetch_for_sending(store_.ends.sending[connection].connection, false, *epoch.slot);
      users_.take_acknowledgement(connection, packet.word, now, epoch);
      set_alarm(connection);
    }
  }
  order_.clear();
  arrivals_.clear();
}

// All that comes after the stop counts in the last second before it.
std::span<const Newborn> KeptUsers::run(RunTime start, const Epoch& epoch, RunTime stop) {
  users_.newborn.clear();
  if (std::exchange(stop_, stop) != stop) {
    users_.stop_at(stop);
    next_stop_ = std::min(next_stop_, stop);
  }
  if (start == epoch.start && setup_.placement.hosts > 1) follow_keepers(start);
  if (const Millis now = millis_from(start); time_at(now) == start && start < stop) {
    if (now / 1000 != second_) store_.hand_in(std::exchange(second_, now / 1000), users_);
    ring(now, epoch);
  }
  hand_over_arrivals(start, epoch);
  if (start + kWindow >= next_stop_) close_videos(start + kWindow);
  return users_.newborn;
}

}  // namespace skein
