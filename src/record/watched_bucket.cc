#include "record/watched_bucket.hh"

namespace skein {

void WatchedBucket::note(const Arrival& arrival) {
  if (arrival.real != nullptr) {
    if (users_.empty()) sample_ = {.time = arrival.time, .rate_bps = arrival.rate_bps};
    User& user = users_[{arrival.real->from, arrival.real->to}];
    user = {arrival.time, user.packets + 1, arrival.node, arrival.bucket_to};
  }
  ++sample_.packets;
  sample_.bytes += arrival.bytes;
  sample_.backlog = std::max(sample_.backlog, arrival.backlog);
}

void WatchedBucket::record(Recorder& recorder, RunTime end) const {
  BucketSample row = sample_;
  row.span = end - row.time;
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

}  // namespace skein
