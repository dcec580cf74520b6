#include "dataplane/peers/transit.hh"

#include <cstring>

#include "base/bytes.hh"
#include "dataplane/frame/frame.hh"

namespace skein {
namespace {

// Any other frame starts with its watermark, which is never this.
constexpr RunTime kTransitTag = RunTime::min();
static_assert(offsetof(FrameMarks, watermark) == 0);

struct TransitHeader {
  RunTime tag = kTransitTag;
  RunTime slot_start{};
  Transit::Cargo cargo{};
  uint32_t is_last = 0;
};
static_assert(std::has_unique_object_representations_v<TransitHeader> &&
              std::has_unique_object_representations_v<MovedQueue>);

}  // namespace

void Transit::send(HostId to, Shipment shipment, std::span<const MovedQueue> queues) {
  const std::lock_guard lock{mutex_};
  if (contains(lost_, to)) return;
  do {
    const std::span<const MovedQueue> piece =
        queues.first(std::min(queues.size(), kFullFrame / sizeof(MovedQueue)));
    queues = queues.subspan(piece.size());
    const TransitHeader header{
        .slot_start = shipment.slot_start, .cargo = shipment.cargo, .is_last = queues.empty()};
    std::string& frame = outgoing_[index_of(to)].emplace_back(bytes_of(header));
    frame.reserve(sizeof header + piece.size_bytes());
    for (const MovedQueue& queue : piece) frame.append(bytes_of(queue));
  } while (!queues.empty());
  has_outgoing_ |= only(to);
}

std::optional<std::vector<MovedQueue>> Transit::take(HostSet from, Shipment shipment) {
  const std::lock_guard lock{mutex_};
  Arrivals& arrivals = incoming_[shipment];
  if ((from & ~(arrivals.complete | lost_)) != 0) return std::nullopt;
  std::vector<MovedQueue> queues = std::move(arrivals.queues);
  incoming_.erase(shipment);
  return queues;
}

void Transit::lose(HostId peer) {
  const std::lock_guard lock{mutex_};
  lost_ |= only(peer);
  has_outgoing_ &= ~only(peer);
  outgoing_[index_of(peer)].clear();
}

bool Transit::collect(HostId to, std::string& frame) {
  if (!contains(has_outgoing_.load(std::memory_order_relaxed), to)) return false;
  const std::lock_guard lock{mutex_};
  std::deque<std::string>& frames = outgoing_[index_of(to)];
  if (frames.empty()) return false;
  frame = std::move(frames.front());
  frames.pop_front();
  if (frames.empty()) has_outgoing_ &= ~only(to);
  return true;
}

bool Transit::is_its(std::string_view frame) { return frame.starts_with(bytes_of(kTransitTag)); }

bool Transit::receive(HostId from, std::string_view frame) {
  TransitHeader header;
  if (frame.size() < sizeof header || (frame.size() - sizeof header) % sizeof(MovedQueue) != 0) return false;
  std::memcpy(&header, frame.data(), sizeof header);
  if (header.cargo > Cargo::kTheRest) return false;
  const std::lock_guard lock{mutex_};
  if (contains(lost_, from)) return true;
  Arrivals& arrivals = incoming_[{header.slot_start, header.cargo}];
  if (contains(arrivals.complete, from)) return false;
  for (size_t at = sizeof header; at < frame.size(); at += sizeof(MovedQueue))
    std::memcpy(&arrivals.queues.emplace_back(), &frame[at], sizeof(MovedQueue));
  if (header.is_last != 0) arrivals.complete |= only(from);
  return true;
}

}  // namespace skein
