#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/brief_mutex.hh"
#include "base/time.hh"
#include "cluster/clock/heartbeat.hh"

namespace skein {

// Keeps one stream's messages moving while the connection between two hosts is stalled, by sending copies
// through a third. Every message still goes the direct way, which alone is relied on; the receiver takes
// whichever comes first, once and in order. Any thread may call it, and messages
// from different peers are taken side by side.
//
//   sender ──── 7, 8, 9 (stalled) ────► receiver
//      └── 7, 8, 9 ──► relay ── 7, 8, 9 ──┘
class Detours {
 public:
  // Queues a frame on the connection to a peer. Calls may overlap.
  using Send = std::function<void(HostId to, std::string_view frame)>;
  // Hands over the next message from a peer. One that is refused is offered again when it next arrives.
  using Take = std::function<bool(HostId from, std::string_view message)>;

  // Frames are seldom further apart than this, so receipts need no message.
  static constexpr Nanos kReceiptWait = std::chrono::milliseconds{3};

  Detours(HostId self, size_t hosts, Send send, Take take);

  // Until this is called, this host's own messages go only the direct way. A receipt waits up to
  // `interval` for a message to go with, and tick() is called at least as often.
  void enable(Nanos interval);
  // Before the first post().
  void disable();

  // Calls for one peer do not overlap. Its bytes are copied with no lock held that other peers need.
  void post(HostId to, std::string_view message, Nanos now);
  // Throws WireError if the frame is malformed.
  void receive(HostId neighbour, std::string_view frame, Nanos now);
  // Sends receipts, and starts or changes detours.
  void tick(Nanos now);
  // Nothing more is sent to this peer, or by way of it.
  void close(HostId peer);

  // Whether messages for this peer are now copied through a relay.
  bool has_way_round(HostId peer) const;
  // Whether one more could be, so that it is worth posting even if the peer's connection is full.
  bool has_room_for(HostId peer) const;
  // Whether so many messages are on their way to it that one more would only wait behind them.
  bool is_backed_up(HostId peer) const;

 private:
  enum class Kind : uint8_t { kMessage, kMessageForReceipt, kReceipt };

  struct Sent {
    Nanos time{};
    std::string frame;
  };

  struct Peer {
    bool closed = false;

    // Messages to it are numbered from 0. `unconfirmed` are the latest, which have no receipt for the direct
    // way.
    uint64_t posted = 0, known_taken = 0;
    std::string posting;  // Only post() uses it, and only post() changes `posted`.
    std::deque<Sent> unconfirmed;
    size_t unconfirmed_bytes = 0;
    Nanos usual_wait{};  // For a receipt; 0 before the first.
    Nanos moved_at{};    // When a receipt last confirmed more.
    std::optional<HostId> relay;
    Nanos tried_at{};

    // Messages from it.
    std::mutex taking;  // Locked before `mutex_`.
    uint64_t taken = 0, came_directly = 0;
    HostSet receipt_by_way_of = 0;
    Nanos receipt_owed_since{};

    uint64_t confirmed() const { return posted - unconfirmed.size(); }
  };

  void start_frame(Kind kind, HostId to, uint64_t number, std::string& frame) const;
  void copy(HostId relay, std::string_view frame);
  bool has_room(const Peer& peer) const;
  void note_receipt(Peer& peer, uint64_t taken, uint64_t came_directly, Nanos now);
  void send_receipts(HostId to);
  void steer(HostId to, Nanos now);
  std::optional<HostId> next_relay(HostId to, Nanos now) const;
  Nanos patience(const Peer& peer) const;
  bool is_stalled(const Peer& peer, Nanos now) const;

  const HostId self_;
  const Send send_;
  const Take take_;
  mutable BriefMutex mutex_;  // Guards the rest.
  std::optional<Nanos> interval_;
  size_t debt_ = 0;  // Bytes copied, less a share of those posted since.
  std::vector<Peer> peers_;
  std::string receipt_;
};

}  // namespace skein
