#include "dataplane/io/ring_reader.hh"

namespace skein {
namespace {

// Two clocks read further apart than this had an interruption between them.
constexpr Nanos kCleanReading = std::chrono::microseconds{2};
constexpr int kReadingTries = 4;
constexpr uint32_t kFramesPerReading = 16;

}  // namespace

RingReader::RingReader(PacketRing& ring, const Sandbox& sandbox, StationShare share, const RunClock& clock)
    : ring_(ring), share_(share), clock_(clock), accounted_(sandbox.frames_sent().size()) {}

// One comparison of the clocks serves all the frames that were seen before it.
std::optional<RingReader::TimedFrame> RingReader::next(RunTime since) {
  if (seen_ == 0) {
    seen_ = ring_.count_waiting(kFramesPerReading);
    compared_ = compare_clocks();
  }
  const std::optional<PacketRing::Frame> frame = seen_ > 0 ? ring_.peek() : std::nullopt;
  if (!frame) {
    stamps_.start_afresh();
    watermark_ = std::max(watermark_, since);
    return std::nullopt;
  }
  --seen_;
  const RunTime stamp = std::max(std::min(stamps_.to_run_time(frame->stamp), compared_), RunTime{});
  watermark_ = std::max(watermark_, stamp);
  ++accounted_[frame->station];
  return TimedFrame{*frame, watermark_, watermark_ - stamp};
}

RunTime RingReader::compare_clocks() {
  RunTime after = clock_.now();
  for (int tries = 1;; ++tries) {
    const RunTime before = after;
    const auto system = std::chrono::system_clock::now();
    after = clock_.now();
    if (after - before > kCleanReading && tries < kReadingTries) continue;
    stamps_.compare(system, after);
    return after;
  }
}

bool RingReader::has_overflowed() {
  unblamed_ += ring_.take_overflows();
  return unblamed_ > 0;
}

std::vector<RingReader::Loss> RingReader::overflows(const std::vector<uint64_t>& sent) {
  std::vector<Loss> losses;
  for (uint32_t station = share_.remainder; station < sent.size(); station += share_.divisor) {
    if (sent[station] <= accounted_[station]) continue;
    const uint64_t frames = std::min(sent[station] - accounted_[station], unblamed_);
    accounted_[station] += frames;
    unblamed_ -= frames;
    losses.push_back({station, frames});
  }
  return losses;
}

}  // namespace skein
