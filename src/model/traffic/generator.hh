#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/traffic/alarms.hh"
#include "model/traffic/birth_filer.hh"
#include "model/traffic/birth_gaps.hh"
#include "model/traffic/blocks.hh"
#include "model/traffic/first_hops.hh"
#include "model/traffic/rounds.hh"

namespace skein {

// A thread's working space for the generator.
struct GeneratorScratch {
  // It will not have to grow for a task with so many flows and births.
  GeneratorScratch(const Demand& demand, size_t flows, size_t births)
      : ringing(flows + Alarms::kPadding),
        senders(std::min(flows, births)),
        terminals(senders.size()),
        drawn(births),
        filer(demand, births) {}

  std::vector<uint32_t> ringing;
  std::vector<Sender> senders;      // One for each ringing flow that is booked here.
  std::vector<uint32_t> terminals;  // Those of them that have an uplink, in order.
  // The flows whose births this host draws, those whose births are or were another's, and those that have
  // pieces to leave. Rounds know a flow by its number, and below that its BirthTag.
  Rounds here, elsewhere, skips;
  std::vector<uint64_t> at_piece_end = std::vector<uint64_t>(Rounds::kMostFlows);
  std::vector<uint64_t> drawn;
  BirthFiler filer;
};

// Draws packets, and queues them on their terminals' uplinks. Only a terminal's own packets use its uplink,
// so that can be done ahead of time, among neighbours, instead of at random through memory. A flow sleeps
// until its next birth. Only the host of a flow's first satellite draws it. The others follow it cheaply, so
// any can take it over at a new slot. A flow that a sample may run whole is followed both ways, and in each
// slot one of them is drawn. So its whole packets are the very ones that it has with no sample.
class Generator {
 public:
  Generator(const Network& network, const Demand& demand, const LocalShare& local_share);

  BirthGaps& gaps() { return gaps_; }
  const BirthGaps& gaps() const { return gaps_; }
  LongQueues& long_queues() { return uplinks_.long_queues(); }
  bool trades_uplinks() const { return busy_.has_value(); }
  // Whether a block has what it needs from other hosts. Ask once the one before is drawn.
  bool is_ready_for(const Epoch& epoch, const Block& block) {
    return (!busy_ || local_share_.move_uplinks(epoch, block, *busy_)) && gaps_.settle(block.end);
  }
  // Draws one block for flows [first, end), which must all be from terminals or all from gateways, and not
  // split a terminal's. Each flow's blocks must be drawn in order; threads may draw different flows at once.
  void generate(EpochCursor& cursor, const Epoch& epoch, const Block& block, uint32_t first, uint32_t end,
                GeneratorScratch& scratch, BirthBins& bins);

 private:
  // Every flow's births, by one law.
  struct Stream {
    Stream(Sources given, bool whole);

    Rounds::Pace pace_of(const Flow& flow) const { return {sources.drawn_peak(flow), sources.periods(flow)}; }

    Sources sources;
    bool is_whole;  // It has the flows of Slot::whole_flows, and the other has the rest.
    HugeArray<FlowRecord> records;
    Alarms alarms;
  };
  struct Job {
    const Epoch& epoch;
    Block block;
    double start_ns = 0, end_ns = 0;  // The same.
    GeneratorScratch& scratch;
    const BirthBins& bins;
    HostSet lost = 0;                               // BirthGaps::lost_at().
    size_t senders = 0, terminals = 0, births = 0;  // So far.
    Stream* stream = nullptr;
  };

  void step_back(const Job& job, uint32_t first, uint32_t end);
  void draw_stream(Job& job, uint32_t first, uint32_t end);
  template <bool kFromGateways>
  void wake(Job& job, std::span<const uint32_t> flows, NodeId sender_before);
  // For a ringing flow, by its name in Rounds: one whose packets this host books, and one whose packets it
  // does not.
  void add_here(const Job& job, uint64_t name);
  void add_elsewhere(const Job& job, uint64_t name);
  void add_skip(const Job& job, uint64_t name, double until_ns);
  void put_to_sleep(const Job& job, uint32_t flow, double until_ns);
  void draw(Job& job);
  void keep_steps(const Job& job, const Rounds::Lanes& results);

  const Network& network_;
  const Demand& demand_;
  LocalShare local_share_;
  AccessLinks uplinks_;
  std::optional<BusyUplinks> busy_;  // If there are uplinks, and other hosts to trade them with.
  std::vector<Stream> streams_;
  BirthGaps gaps_{network_.scenario()};
  std::vector<double> stops_ns_;  // For each entry.
};

}  // namespace skein
