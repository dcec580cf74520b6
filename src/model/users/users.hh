#pragma once

#include <vector>

#include "base/batch.hh"
#include "base/huge_array.hh"
#include "model/topology/epoch.hh"
#include "model/traffic/demand.hh"
#include "model/users/application.hh"
#include "model/users/tcp_receiver.hh"

namespace skein {

// The state of every connection's two ends. One thread at a time may use any one end. Each has a copy of its
// UserConnection, which saves a cache miss.
struct ConnectionEnds {
  struct alignas(128) Sending {
    tcp::TcpSender tcp;
    UserApplication application;
    UserConnection connection;
    RunTime last_birth{};
    Millis deadline = kNoDeadline;  // For Users::wake().
    Millis alarm = kNoDeadline;     // Its keeper's to use.
  };
  struct alignas(64) Receiving {
    tcp::TcpReceiver tcp;
    UserConnection connection;
    RunTime last_birth{};
  };
  static_assert(sizeof(Sending) == 128 && sizeof(Receiving) == 64);

  explicit ConnectionEnds(const Connections& connections)
      : sending(connections.all().size()), receiving(connections.all().size()) {}

  HugeArray<Sending> sending;
  HugeArray<Receiving> receiving;
};

// A packet that an end has made.
struct Newborn {
  Identity identity;
  // A synthetic terminal, whose uplink it enters at birth. Or else its first router, or kNoNode for none.
  NodeId from{};
  NodeId to{};
  uint32_t bytes = 0;
  Nanos ground_delay{0};  // From birth to that router.
};

// Runs ends of connections. An end learns of nothing but its own packets and its own deadline, so only the
// order of each end's own events matters: by time, a deadline first, and then by flow and birth.
class Users {
 public:
  // A sender takes up to this long to act, by a draw, as a real flow's two ends do together. A slower one
  // would find more room in a full queue than they do, and with no draw flows would lock each other out.
  static constexpr Nanos kLongestReaction = std::chrono::microseconds{640};

  Users(const Network& network, const Demand& demand, ConnectionEnds& ends);

  // These leave an end as new. It sends nothing before `time`.
  void start_sender(uint32_t connection, RunTime time);
  void start_receiver(uint32_t connection);
  // For a sender whose receiver is new. Its application goes on, over a new connection.
  void reconnect_sender(uint32_t connection, RunTime time);

  // At the sender's deadline. The next one is later.
  void wake(uint32_t connection, const Epoch& epoch);
  // A packet reaches its end.
  void take_data(uint32_t connection, uint32_t word, RunTime now, const Epoch& epoch);
  void take_acknowledgement(uint32_t connection, uint32_t word, RunTime now, const Epoch& epoch);

  // No sender sends, or times out, before then.
  void pause_until(RunTime time) { paused_until_ = time; }
  // No end sends from then on.
  void stop_at(RunTime time);
  // Once that time has come, counts what a sender has left open.
  void close_sender(uint32_t connection);

  // The caller takes these away. The last two are by traffic entry.
  Batch<Newborn> newborn{4096};
  std::vector<UserTally> tallies;
  std::vector<std::vector<Playback>> playbacks;

 private:
  struct EntryState {
    const UserSettings* settings = nullptr;
    uint64_t key = 0;
    RunTime stop{};
    // For open-loop load, in the epoch that ends then.
    double mean_gap_ns = 0;
    RunTime gap_until{};
  };

  uint64_t key_of_user(uint32_t connection, uint32_t entry) const;
  Newborn& address(uint32_t connection, const UserConnection& ends, bool is_ack, const Slot& slot);
  void send(uint32_t connection, RunTime now, const Slot& slot, bool must_send);
  void offer_load(uint32_t connection, const Epoch& epoch);

  const Network& network_;
  const Demand& demand_;
  const Connections& connections_;
  ConnectionEnds& ends_;
  std::vector<EntryState> entries_;
  RunTime paused_until_{};
};

}  // namespace skein
