#pragma once

#include <hwy/contrib/sort/vqsort.h>

#include <functional>
#include <span>
#include <vector>

#include "model/traffic/access_links.hh"
#include "model/traffic/alarms.hh"
#include "model/traffic/birth_bins.hh"
#include "model/traffic/blocks.hh"
#include "model/traffic/piece_skips.hh"
#include "model/traffic/rounds.hh"

namespace skein {

class BusyUplinks;

// Which packets are born on this host: those whose first satellite is here.
struct LocalShare {
  unsigned hosts = 1;
  HostId host{};
  unsigned workers = 1;
  // Before the births of a slot with Moves are drawn, trades the uplinks' state with other hosts. It is
  // called until it returns true.
  std::function<bool(const Slot&, AccessLinks& uplinks)> move_uplinks;
};

// A thread's working space for the generator.
struct GeneratorScratch {
  // What a flow's packets in this block have in common.
  struct Sender {
    NodeId from{}, to{};
    NodeId first_router{};  // kNoNode for a terminal with no satellite.
    uint32_t column = 0;
    uint32_t flow = 0;
    uint16_t bytes = 0;  // 0 if they differ.
    uint8_t worker = 0;
    bool is_here = false;        // If not, its packets are only booked, to keep its uplink's queue.
    bool shares_uplink = false;  // With another flow that is ringing.
  };

  std::vector<uint32_t> ringing;
  std::vector<Sender> senders;  // One for each ringing flow. Rounds know a flow by its position here.
  // The flows whose births this host draws, and those whose births are or were another's.
  Rounds here, elsewhere;
  PieceSkips skips;
  std::vector<uint32_t> terminals;  // Those that send from this host, in order.
  std::vector<uint64_t> drawn;
  hwy::Sorter sorter;
};

// Draws packets, and queues them on their terminals' uplinks. Only a terminal's own packets use its uplink,
// so that can be done ahead of time, among neighbours, instead of at random through memory. A flow sleeps
// until its next birth. Every host follows every flow, so any can take one over at a new slot.
class Generator {
 public:
  Generator(const Network& network, const Demand& demand, const Sources& sources,
            const LocalShare& local_share);

  // Whether a block has what it needs from other hosts. Ask once the one before is drawn.
  bool is_ready_for(const Slot& slot, const Block& block) {
    return slot.moves.gainers == 0 || block.start != slot.start || local_share_.move_uplinks(slot, uplinks_);
  }
  // Draws one block for flows [first, end), which must not split a terminal's flows. Each flow's blocks must
  // be drawn in order; threads may draw different flows at once.
  void generate(EpochCursor& cursor, const Epoch& epoch, const Block& block, uint32_t first, uint32_t end,
                GeneratorScratch& scratch, BirthBins& bins);

 private:
  struct Job {
    EpochCursor& cursor;
    const Epoch& epoch;
    const Block& block;
    std::span<const uint32_t> flows;  // Those that are ringing.
    GeneratorScratch& scratch;
  };

  void share_busy_uplinks(const BusyUplinks& busy, uint32_t first, uint32_t end);
  void retime_uplinks(EpochCursor& cursor, RunTime now, const Calendar& before, uint32_t first, uint32_t end);
  void step_back(const Epoch& epoch, uint32_t first, uint32_t end);
  void wake(const Job& job);
  // Fills in a sender's first router and worker. False if its packets are another host's in this slot.
  bool locate(const Epoch& epoch, const Flow& flow, GeneratorScratch::Sender& sender) const;
  bool is_booked(const GeneratorScratch::Sender& sender) const;
  // For the ringing flow at this position: one whose packets this host books, and one whose packets it does
  // not.
  void add_here(const Job& job, uint32_t at);
  void add_elsewhere(const Job& job, uint32_t at);
  void add_skip(const Job& job, uint32_t at, RunTime time);
  std::span<uint64_t> draw(const Job& job);
  void order_for_uplinks(const Job& job, std::span<uint64_t> drawn);
  void put_to_sleep(const Job& job, uint32_t flow, const FlowState& state);
  void refresh_uplinks(const Job& job);
  void book(const Job& job, std::span<const uint64_t> drawn, BirthBins& bins);

  const Network& network_;
  const Demand& demand_;
  const Sources& sources_;
  LocalShare local_share_;
  AccessLinks uplinks_;
  HugeArray<FlowState> states_;
  Alarms alarms_;
};

}  // namespace skein
