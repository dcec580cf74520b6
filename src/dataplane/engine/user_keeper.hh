#pragma once

#include <functional>

#include "dataplane/engine/deliveries.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/keepers/kept_users.hh"
#include "model/traffic/birth_supply.hh"

namespace skein {

// Moves packets between one worker and the ends of connections: see src/dataplane/keepers/README.md. A worker
// has one only if the scenario has connections.
class UserKeeper {
 public:
  struct Parts {
    const EngineSetup& setup;
    Pools& pools;
    UserStore& store;
    Exchange& exchange;
    Post& post;
    Fates& fates;
    Dispatcher& dispatcher;
    Deliveries& deliveries;
    EpochCursor& cursor;
    std::function<void(Packet)> send_up_from_cell;
  };

  explicit UserKeeper(Parts parts);

  // A packet for one of its ends, which it reaches at `due`.
  void take(Packet packet, RunTime due) { arriving_.add(std::move(packet), due); }
  // An open-loop packet from a terminal whose uplink it keeps.
  void take_birth(Packet packet, RunTime born) { unborn_.add(std::move(packet), born); }
  // Of packets as Exit::kDown holds them, ends those that follow an endpoint's path. Returns the others.
  std::span<TimedPacket> end_beside_endpoints(std::span<TimedPacket> packets, const Slot& slot,
                                              RunTime window_start);

  // Once for each window, before its cells run. Senders stop and pause with the open-loop births.
  void run(const Epoch& epoch, const BirthSupply& births);
  // Once that window has booked its last links. Sends what is on them to their keepers, or to be delivered.
  void send_landings(const Slot& slot);

  void finish() { users_.finish(); }
  void add_to(Census& census);

 private:
  struct Climber {
    Packet packet;
    Identity identity;
    uint32_t terminal = 0, bytes = 0;
  };

  void deliver_arrivals();
  void bear(const Newborn& newborn, const Slot& slot, RunTime window_end);
  void book_uplinks(const Epoch& epoch);
  void send_to_keeper(Packet packet, RunTime due, uint32_t keeper, RunTime soonest);

  Parts my_;
  const Network& network_;
  const Connections& connections_;
  const Nanos handoff_time_, lookahead_;
  const bool follows_pairs_;
  KeptUsers users_;
  TimingWheel arriving_, unborn_;
  Batch<TimedPacket> landings_{4096}, at_gateways_{4096};
  Batch<Climber> climbers_{4096};  // For this window's uplinks.
  Batch<uint32_t> terminals_{4096};
};

}  // namespace skein
