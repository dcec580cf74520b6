#pragma once

#include <deque>
#include <map>

#include "dataplane/cell/beam.hh"
#include "dataplane/cell/node_pool.hh"
#include "dataplane/engine/deliveries.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/engine/user_keeper.hh"

namespace skein {

// Runs the cells that one worker keeps, and sends its other packets for cells to their keepers: see
// dataplane/exchange/cell_plan.hh. A worker has one only if the scenario has cells or connections.
class CellKeeper final : BeamObserver {
 public:
  struct Parts {
    const EngineSetup& setup;
    Timeline& timeline;
    BufferPool& buffers;
    Exchange& exchange;
    RealExits& real_exits;
    Post& post;
    Fates& fates;
    Dispatcher& dispatcher;
    Deliveries& deliveries;
    UserKeeper* users = nullptr;
  };

  explicit CellKeeper(const Parts& parts);

  // A window's synthetic packets for terminals, as Exit::kDown holds them. Returns those that are for no
  // cell.
  std::span<TimedPacket> send_down(std::span<TimedPacket> packets, EpochCursor& cursor, const Slot& slot,
                                   RunTime window_start);

  // These take packets for its own cells, and pass on those for its users.
  void take_birth(Packet packet);
  // At the time that it is due here.
  void take_down(Packet packet, RunTime due);
  void take_down(std::span<TimedPacket> packets);
  void take(RealHandle packet);

  // Once the window that ends at `end` has made its hops. The caller then runs the dispatcher.
  void run(RunTime end);
  // Whether it has yet to run all that happens up to that time.
  bool is_short_of(RunTime time) const { return done_until_ <= time; }

  void finish();
  void add_to(Census& census) const;

 private:
  struct Kept {
    Kept(const Beam::Context& context, uint32_t cell, RunTime start)
        : up(context, cell, Direction::kUp, start), down(context, cell, Direction::kDown, start) {}

    Beam up, down;
  };

  void lose(Direction direction, CellPacket packet, RunTime time, Fate fate, Detail detail) override;
  void land(Direction direction, CellPacket packet, RunTime arrival) override;
  void sample(Direction direction, const LinkSample& link, Nanos backlog) override;

  // Sends a packet on if it is for a cell, and says whether it was.
  bool send_to_cell(TimedPacket& one, EpochCursor& cursor, const Slot& slot, RunTime window_start);
  void make_own_cells(RunTime time);
  Kept& cell(uint32_t number);
  Kept& cell_with(NodeId member);

  Parts my_;
  const Network& network_;
  const CellPlan& plan_;
  EpochCursor cursor_;
  NodePool memory_;
  // For each block of nodes, whether any is in a cell. It is small enough to stay in the cache.
  static constexpr uint32_t kNodesInBlock = 64;
  std::vector<uint8_t> has_members_;
  std::vector<Kept*> by_number_;
  std::deque<Kept> cells_;
  RunTime done_until_{}, next_epoch_{};
  // Those that have the backlog of one direction.
  std::map<std::pair<EpochId, EndpointId>, LinkSample> half_samples_;
};

}  // namespace skein
