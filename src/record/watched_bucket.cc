#include "record/watched_bucket.hh"

#include "base/bytes.hh"

namespace skein {

void WatchedBucket::note(const Arrival& arrival, RunTime stop) {
  if (arrival.time >= stop && arrival.time > last_counted_) {
    first_uncounted_ = std::min(first_uncounted_, arrival.time);
    return;
  }
  last_counted_ = std::max(last_counted_, arrival.time);
  if (arrival.real != nullptr) {
    if (users_.empty()) sample_ = {.time = arrival.time, .rate_bps = arrival.rate_bps};
    User& user = users_[{arrival.real->from, arrival.real->to}];
    user = {arrival.time, user.packets + 1, arrival.node, arrival.bucket_to};
  }
  sample_.packets += arrival.packets;
  sample_.bytes += arrival.bytes;
  sample_.backlog = std::max(sample_.backlog, arrival.backlog);
}

void WatchedBucket::record(Recorder& recorder, RunTime end) const {
  const RunTime stop = recorder.stop_time();
  if (sample_.time >= stop) return;
  BucketSample row = sample_;
  row.span = std::min(end, std::max(stop, last_counted_)) - row.time;
  row.is_own_link = is_own_link_;
  for (const auto& [ends, user] : users_) {
    std::tie(row.from, row.to) = ends;
    row.node = user.node;
    row.bucket_to = user.bucket_to;
    row.own_packets = user.packets;
    recorder.write(row);
  }
}

void WatchedBucket::begin_epoch(RunTime start, double rate_bps) {
  // Long enough that a ping each second leaves no gaps.
  constexpr Nanos kLinger = std::chrono::seconds{2};
  std::erase_if(users_, [&](const auto& user) { return user.second.last + kLinger < start; });
  for (auto& [ends, user] : users_) user.packets = 0;
  sample_ = {.time = start, .rate_bps = rate_bps};
}

void WatchedBucket::pack_users(std::string& bytes) const {
  append_values(bytes, static_cast<uint32_t>(users_.size()));
  for (const auto& [ends, user] : users_)
    append_values(bytes, ends.first, ends.second, user.last, user.node, user.bucket_to);
}

bool WatchedBucket::take_users(std::string_view& bytes) {
  uint32_t count = 0;
  if (!take_values(bytes, count)) return false;
  for (; count > 0; --count) {
    NodeId from{}, to{};
    User user;
    if (!take_values(bytes, from, to, user.last, user.node, user.bucket_to)) return false;
    users_[{from, to}] = user;
  }
  return true;
}

}  // namespace skein
