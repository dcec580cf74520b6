#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.hh"
#include "dataplane/io/ring_keeper.hh"

namespace skein {

// The stations whose number leaves `remainder` when divided by `divisor`. Their places count from 0.
struct StationShare {
  size_t place_of(uint32_t station) const { return station / divisor; }
  uint32_t station_at(size_t place) const { return static_cast<uint32_t>(place) * divisor + remainder; }
  size_t size_among(size_t stations) const { return (stations + divisor - 1 - remainder) / divisor; }

  uint32_t remainder = 0, divisor = 1;
};

// A packet socket in the sandbox's hub. What a share of the stations sends arrives in a TPACKET_V2 ring, with
// no system call; V3 would hold frames back until a block fills or times out. Frames that are not read in
// time wait in memory that a RingKeeper takes as they come.
class PacketRing {
 public:
  struct Frame {
    uint32_t station = 0;
    std::chrono::system_clock::time_point stamp;  // When the kernel took it from the station.
    std::string_view packet;                      // With its checksums finished. Empty if it is not IP.
    size_t bytes = 0;                             // As sent. Past kMtu, `packet` is only its start.
    std::string_view ethernet;                    // From that header on, whatever it holds.
  };

  struct Keeping {
    Cores cores;
    uint64_t most_bytes = 0;  // Of frames that wait outside the ring.
  };

  PacketRing(FileDescriptor socket, StationShare share, uint32_t stations, const Keeping& keeping,
             int epilogues_file);
  // For the keeper: goes on from where a reader that has died left off.
  PacketRing(FileDescriptor socket, FileDescriptor spill_file);

  // All of these are for one thread at a time.
  bool has_frame() const noexcept;
  // How many frames are waiting now, or `most`.
  uint32_t count_waiting(uint32_t most) noexcept;
  // No more frames than this are waiting.
  uint64_t most_waiting() const noexcept;
  // The oldest frame, valid until pop().
  std::optional<Frame> peek();
  uint64_t oldest_number() const noexcept { return next_; }
  void pop() noexcept;
  // How many frames have found the ring full since the last call.
  uint32_t take_overflows() const;

 private:
  bool has_come(uint64_t number) const noexcept;
  bool fetch();
  void fetch_spilled();
  std::string_view take_spilled(size_t count);

  FileDescriptor socket_, spill_file_;
  SharedRing ring_;
  SharedRing::Tally& tally_;
  std::optional<RingKeeper> keeper_;
  uint64_t next_ = 0;  // The oldest frame's number.
  SharedRing::Slot oldest_{};
  bool has_oldest_ = false;
  std::string spilled_;  // Read from the file, and used up to `spilled_at_`.
  size_t spilled_at_ = 0;
  uint64_t spilled_end_ = SharedRing::kFirstSpilled;  // In the file.
};

}  // namespace skein
