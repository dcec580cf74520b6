#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/huge_array.hh"
#include "dataplane/packet/free_stack.hh"
#include "dataplane/packet/handle_audit.hh"
#include "record/records.hh"

namespace skein {

inline constexpr size_t kMtu = 1500;

// On its way to its sender's or its destination's cell, or from the second to its endpoint's host.
enum class ForCell : uint8_t { kNo, kUp, kDown, kLanded };

// An application's packet, and what has happened to it so far. Each thread on its way has to fetch it from
// another's cache, so all that a hop needs is in the first line.
struct alignas(64) RealPacket {
  Entry entry;
  Nanos propagation{0};
  HostId entered_on{};  // Whose clock its times come from.
  uint8_t hops = 0;     // Links crossed or booked.
  ForCell for_cell = ForCell::kNo;
  uint8_t is_marked = 0;       // With ECN, by a queue that may not have had its payload.
  Nanos jitter{0};             // What access_jitter has added so far.
  RunTime traced_arrival{};    // If a trace gives its delay: it reaches its destination no sooner.
  NodeId bucket_to = kNoNode;  // As in Ending: set when a bucket drops it,
  DropRule drop_rule = DropRule::kNoRoom;  // and only then does this count.
  bool is_in_loop = false;                 // Set as its TTL runs out.
  bool is_rough = false;                   // With a lead: it has met more than a cold bucket can tell.
  bool is_metered = false;                 // With a lead: it has been counted for its pair.
  bool has_routers_delay = false;          // An event between routers has added to `traced_arrival`.

  // Where and when it next enters a queue: at a router, or, from the engine to the edge, at its last router.
  NodeId node = kNoNode;
  RunTime time{};
  // Only from the engine to the edge: when it reached `node`, which fixes the epoch of its last hop.
  RunTime reached{};
  // Only on its way down to a cell: when it has passed its satellite's own bucket.
  RunTime joins_cell{};
  // The satellite that served entry.to at the packet's last look-up, to tell whether it has moved.
  NodeId bound_for = kNoNode;
  // If its payload is not here: the host that sent that to its destination's.
  std::optional<HostId> detached_by;

  uint32_t next_in_queue = 0, further_in_queue = 0;  // For RealQueue.

  std::array<char, kMtu> payload;  // From the IP header on.

  // Starts to fetch all but the payload, to be written.
  [[gnu::always_inline]] void prefetch_fields() const {
    for (const auto* at = reinterpret_cast<const char*>(this); at < payload.data(); at += 64)
      __builtin_prefetch(at, 1);
  }
  std::string_view bytes() const { return {payload.data(), entry.bytes}; }
};

static_assert(offsetof(RealPacket, propagation) + sizeof(Nanos) <= 64);

// The record of a packet that ends at packet.node at packet.time.
Ending ending_of(const RealPacket& packet, Fate fate, Detail detail);

// A host's buffers for real packets. Any thread may take and return them, and none waits for another.
class RealPool {
 public:
  struct Return {
    RealPool* pool = nullptr;
    void operator()(RealPacket* packet) const noexcept;
  };
  using Handle = std::unique_ptr<RealPacket, Return>;

  static constexpr uint32_t kNoPacket = UINT32_MAX;

  explicit RealPool(uint32_t capacity);

  // Faults in the buffers that the first `count` packets in flight will use. Call before any is taken.
  void prepare_for(uint32_t count);

  // Null when all are in use. All fields but the payload are reset.
  Handle take() noexcept;
  // The same for many, at the price of one. It fills these null handles from the first, and returns how many.
  size_t take(std::span<Handle> packets) noexcept;
  // Leaves them null. None may be so already.
  void give_back(std::span<Handle> packets) noexcept;
  uint32_t in_use() const noexcept { return free_.count_taken(); }
  size_t capacity() const noexcept { return packets_.size(); }

  // The engine keeps a packet as a number. Each to_number needs one from_number.
  uint32_t to_number(Handle packet) noexcept {
    return static_cast<uint32_t>(packet.release() - packets_.data());
  }
  Handle from_number(uint32_t number) noexcept { return Handle{&packets_[number], Return{this}}; }
  RealPacket& operator[](uint32_t number) noexcept { return packets_[number]; }

  [[no_unique_address]] PoolAudit audit;  // Of those that are held as a Packet. A Handle frees itself.

 private:
  HugeArray<RealPacket> packets_;
  FreeStack free_;
};

using RealHandle = RealPool::Handle;

}  // namespace skein
