#pragma once

#include <hwy/contrib/sort/vqsort.h>

#include <vector>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/exchange.hh"
#include "dataplane/keepers/user_store.hh"

namespace skein {

// The ends of connections that one worker keeps. It gives each its deadlines and its packets in order, a
// window at a time, and starts those anew that lose an end with a host.
class KeptUsers {
 public:
  KeptUsers(const EngineSetup& setup, const Exchange& exchange, UserStore& store, unsigned worker);

  // A packet that reaches its end so long into the next window.
  void arrive(const Identity& packet, uint32_t offset_ns) {
    order_.append() =
        kAck * connections_.part_of(packet.flow).is_ack | uint64_t{offset_ns} << 32 | arrivals_.size();
    arrivals_.append() = packet;
  }

  // Runs the window that starts then, and returns the packets that it made. None is made from `stop` on.
  std::span<const Newborn> run(RunTime start, const Epoch& epoch, RunTime stop);
  void pause_until(RunTime time) { users_.pause_until(time); }
  // Hands in the tallies of the last second, once no thread runs it.
  void finish() { store_.hand_in(second_, users_); }

 private:
  static constexpr uint64_t kAck = uint64_t{1} << 63;
  static constexpr Millis kAlarms = 1 << 14;

  bool keeps(uint32_t keeper) const;
  void follow_keepers(RunTime now);
  void start_ends(RunTime time);
  void close_videos(RunTime until);
  void set_alarm(uint32_t connection);
  void ring(Millis now, const Epoch& epoch);
  void sort_arrivals();
  void fetch_end(uint64_t key) const;
  void fetch_for_sending(const UserConnection& ends, bool is_ack, const Slot& slot) const;
  void hand_over_arrivals(RunTime start, const Epoch& epoch);
  RunTime start_of(const UserConnection& connection) const;

  const EngineSetup& setup_;
  const Connections& connections_;
  const Exchange& exchange_;
  UserStore& store_;
  unsigned worker_;
  Users users_;

  // For each keeper, its host, and when its connections last started. Older packets mean nothing to them.
  std::vector<HostId> hosts_;
  std::vector<RunTime> starts_;
  RunTime latest_start_{};

  // Senders by their alarms, modulo kAlarms. An alarm only ever moves sooner, so most acknowledgements leave
  // it alone. One that rings before its deadline is set again.
  struct Alarm {
    uint32_t connection = 0;
    Millis time = 0;
  };
  std::vector<std::vector<Alarm>> alarms_;
  std::vector<Alarm> ringing_;

  Batch<Identity> arrivals_{4096};
  Batch<uint64_t> order_{4096};  // For each: kAck or 0, its offset, and its position.
  hwy::Sorter sorter_;

  RunTime stop_ = kNever;
  RunTime next_stop_{};  // No video that is still open stops sooner.
  uint32_t second_ = 0;
};

}  // namespace skein
