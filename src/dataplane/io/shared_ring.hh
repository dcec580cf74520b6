#pragma once

#include <linux/if_packet.h>
#include <pthread.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>

#include "dataplane/io/offloads.hh"
#include "dataplane/packet/real_packet.hh"

namespace skein {

// A packet socket's TPACKET_V2 ring, as its reader and its keeper both map it. Frames are numbered from 0.
//
// The reader may stand still at any instant, so it holds no slot. It copies a frame, and then looks whether
// the slot was given back to the kernel meanwhile. If so, the keeper has put that frame in the spill file.
class SharedRing {
 public:
  // The kernel leaves 16 bytes for the Ethernet header, and puts the Offloads just before that header.
  static constexpr uint32_t kSlotBytes =
      TPACKET_ALIGN(TPACKET_ALIGN(TPACKET2_HDRLEN + 16) + sizeof(Offloads) + kMtu);
  // A block must be whole pages, and some kernels for ARM and POWER have pages of 64 KiB.
  static constexpr uint32_t kBlockBytes = 65'536, kSlotsPerBlock = kBlockBytes / kSlotBytes, kBlocks = 819;
  static constexpr uint32_t kSlots = kBlocks * kSlotsPerBlock;

  struct alignas(TPACKET_ALIGNMENT) Slot {
    std::array<char, kSlotBytes> bytes;
  };

  // The spill file starts with this. From kFirstSpilled on it has frames: each a Spilled, and its bytes.
  struct Tally {
    Tally(pid_t readers_id, uint64_t most_bytes);

    pid_t reader = 0;
    uint64_t most_spilled_bytes = 0;  // That may be unread.

    alignas(64) std::atomic<uint64_t> taken{0};  // By the reader.
    std::atomic<uint64_t> spill_read{kFirstSpilled};

    alignas(64) std::atomic<uint64_t> spill_end{kFirstSpilled};
    // Frames before the first may have gone from the ring, and those before the second have.
    std::atomic<uint64_t> freeing{0}, freed{0};
    std::atomic<uint64_t> marked{0};  // For free_before(), as is the lock.
    pthread_mutex_t freeing_lock{};
  };
  struct Spilled {
    uint64_t number = 0, size = 0;
  };
  static constexpr uint64_t kFirstSpilled = 4096;

  SharedRing(int socket, int spill_file);

  Tally& tally() const { return *static_cast<Tally*>(tally_.get()); }

  // These two mean nothing for a frame that is before Tally::freeing afterwards.
  bool has_come(uint64_t number) const noexcept;
  // Returns how much of the slot the frame fills.
  size_t copy(uint64_t number, Slot& into) const noexcept;

  // Starts to bring a frame that has come into this core's cache.
  void prefetch(uint64_t number) const noexcept;

  // Gives the slots of earlier frames back, unless the other process is giving some back just now. If that
  // was killed in the middle, this finishes its work.
  void free_before(uint64_t number) noexcept;

 private:
  struct UnmapShared {
    size_t bytes = 0;
    void operator()(void* pages) const noexcept;
  };
  using Mapping = std::unique_ptr<void, UnmapShared>;

  static Mapping map(int file, size_t bytes);
  char* slot_of(uint64_t number) const noexcept;

  Mapping slots_, tally_;
};

}  // namespace skein
