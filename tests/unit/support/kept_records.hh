#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "record/recorder.hh"

namespace skein {

// Keeps what is written about packets, links and epochs. Read it only while nothing writes.
class KeptRecords final : public Recorder {
 public:
  void write(const Entry& record) noexcept override { keep(entries, record); }
  void write(const Ending& record) noexcept override { keep(endings, record); }
  void write(const Hop& record) noexcept override { keep(hops, record); }
  void write(const LinkSample& record) noexcept override { keep(samples, record); }
  void write(const Handover& /*record*/) noexcept override {}
  void write(const Notice& /*record*/) noexcept override {}
  void write(const AppliedEpoch& record) noexcept override { keep(epochs, record); }
  void write(const BucketSample& record) noexcept override { keep(buckets, record); }
  void note_receiver(const Entry& entry) noexcept override { keep(late_receivers, entry.to); }
  void vouch_for_entries(RunTime time) noexcept override {
    const std::lock_guard lock{mutex_};
    entries_when_vouched.try_emplace(time, entries.size());
    vouched = time;
  }
  void capture(EndpointId /*endpoint*/, RunTime /*time*/, std::string_view /*packet*/) noexcept override {}

  // Unlike the rest, this may be read at any time.
  size_t sample_count() {
    const std::lock_guard lock{mutex_};
    return samples.size();
  }

  std::vector<Entry> entries;
  std::vector<NodeId> late_receivers;
  std::vector<Ending> endings;
  std::vector<Hop> hops;
  std::vector<LinkSample> samples;
  std::vector<BucketSample> buckets;
  std::vector<AppliedEpoch> epochs;
  std::map<RunTime, size_t> entries_when_vouched;
  std::atomic<RunTime> vouched{kNever};

 private:
  template <typename Record>
  void keep(std::vector<Record>& records, const Record& record) {
    const std::lock_guard lock{mutex_};
    records.push_back(record);
  }

  std::mutex mutex_;
};

}  // namespace skein
