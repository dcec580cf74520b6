#include "results/merge/windows.hh"

namespace skein {
namespace {

constexpr uint64_t kLeastWindowBytes = 1 << 20, kMostWindowBytes = 4 << 20;

}  // namespace

std::vector<KeyRange> cut_windows(std::span<const Part> parts, Kinds kinds) {
  std::vector<std::pair<int64_t, uint64_t>> first_key_and_bytes, last_key_and_bytes;
  for (const Part& part : parts) {
    for (const Segment& segment : part.segments) {
      const KeyRange keys = segment.keys(kinds);
      if (keys.empty()) continue;
      first_key_and_bytes.emplace_back(keys.first, segment.extent.end - segment.extent.begin);
      last_key_and_bytes.emplace_back(keys.last, segment.extent.end - segment.extent.begin);
    }
  }
  std::sort(first_key_and_bytes.begin(), first_key_and_bytes.end());
  std::sort(last_key_and_bytes.begin(), last_key_and_bytes.end());

  std::vector<KeyRange> windows;
  int64_t first = INT64_MIN;
  uint64_t gathered = 0;
  uint64_t across = 0;  // Of segments that a cut here would have both windows read.
  auto begun = first_key_and_bytes.begin();
  for (const auto& [last, bytes] : last_key_and_bytes) {
    for (; begun != first_key_and_bytes.end() && begun->first <= last; ++begun) across += begun->second;
    across -= bytes;
    gathered += bytes;
    if (gathered < std::clamp(2 * across, kLeastWindowBytes, kMostWindowBytes) || last < first ||
        last == INT64_MAX)
      continue;
    windows.push_back({first, last});
    first = last + 1;
    gathered = 0;
  }
  if (gathered > 0) windows.push_back({first, INT64_MAX});
  return windows;
}

void read_window(std::span<const Part> parts, Kinds kinds, KeyRange window,
                 const std::function<void(HostId, const Record&)>& visit, const BatchVisitor& visit_batch) {
  BlockDecoder decoder;
  for (const Part& part : parts) {
    const RecordVisitor sift = [&](const Record& record) {
      const std::optional<int64_t> key = sort_key(record);
      if (key && window.holds(*key)) visit(part.facts.host, record);
    };
    for (const Segment& segment : part.segments) {
      if (const Kinds found = segment.kinds_in(window, kinds); found != 0)
        part.file.read_again(segment.extent, decoder, found, sift, visit_batch);
    }
  }
}

}  // namespace skein
