#include "model/traffic/generator.hh"

#include <algorithm>

#include "model/routing/next_hop.hh"
#include "model/traffic/busy_uplinks.hh"

namespace skein {

Generator::Generator(const Network& network, const Demand& demand, const Sources& sources,
                     const LocalShare& local_share)
    : network_(network),
      demand_(demand),
      sources_(sources),
      local_share_(local_share),
      uplinks_(network, Direction::kUp),
      states_(demand.flows().size()),
      alarms_(demand.flows().size()) {
  for (uint32_t flow = 0; flow < states_.size(); ++flow) {
    states_[flow] = sources.start(flow);
    alarms_.set(flow, states_[flow].next_birth, RunTime{});
  }
  share_busy_uplinks(BusyUplinks{network}, 0, static_cast<uint32_t>(states_.size()));
}

// An uplink that is never offered half its rate has next to no queue, and cannot reach its rate with or
// without it. So only its satellite's host books it, and each of its links starts empty.
void Generator::share_busy_uplinks(const BusyUplinks& busy, uint32_t first, uint32_t end) {
  std::vector<double> packet_bits;
  for (const Traffic& traffic : network_.scenario().traffic)
    packet_bits.push_back(8 * mean_packet_bytes(traffic));
  NodeId sender = kNoNode;
  double peak_bps = 0;
  for (const Flow& flow : std::span{demand_.flows()}.subspan(first, end - first)) {
    if (network_.is_router(flow.from)) break;
    if (std::exchange(sender, flow.from) != flow.from) peak_bps = 0;
    peak_bps += sources_.peak_packets_per_s(flow) * packet_bits[flow.entry];
    if (busy.needs_one_queue(network_.terminal_of(sender), peak_bps))
      uplinks_.share_with_all_hosts(network_.terminal_of(sender));
  }
}

void Generator::retime_uplinks(EpochCursor& cursor, RunTime now, const Calendar& before, uint32_t first,
                               uint32_t end) {
  NodeId sender = kNoNode;
  for (const Flow& flow : std::span{demand_.flows()}.subspan(first, end - first)) {
    if (network_.is_router(flow.from)) break;
    if (std::exchange(sender, flow.from) != flow.from)
      uplinks_.retime(cursor, network_.terminal_of(sender), now, before);
  }
}

void Generator::generate(EpochCursor& cursor, const Epoch& epoch, const Block& block, uint32_t first,
                         uint32_t end, GeneratorScratch& scratch, BirthBins& bins) {
  cursor.stand_at(epoch);
  const Slot& slot = *epoch.slot;
  if (block.start == slot.start && BusyUplinks::may_change(*slot.version.calendar, index_of(epoch.id)))
    share_busy_uplinks({network_, *slot.version.calendar, index_of(epoch.id)}, first, end);
  // Only events on groups and regions change a synthetic terminal's rate.
  if (const Calendar* const before = slot.version.replaces_in(index_of(epoch.id));
      before != nullptr && block.start == epoch.start && !slot.version.calendar->areas().empty())
    retime_uplinks(cursor, epoch.start, *before, first, end);
  if (local_share_.hosts > 1 && block.start == slot.start && slot.start < slot.earlier_plans_end)
    step_back(epoch, first, end);
  const Job job{cursor, epoch, block, alarms_.ringing(first, end, block.end, scratch.ringing), scratch};
  wake(job);
  const std::span<uint64_t> drawn = draw(job);
  if (!network_.is_router(demand_.flows()[first].from)) order_for_uplinks(job, drawn);
  refresh_uplinks(job);
  book(job, drawn, bins);
}

[[gnu::always_inline]] inline bool Generator::locate(const Epoch& epoch, const Flow& flow,
                                                     GeneratorScratch::Sender& sender) const {
  const Slot& slot = *epoch.slot;
  const bool from_gateway = network_.is_router(flow.from);
  const NodeId satellite = from_gateway ? next_router(slot, flow.from, slot.column_of[index_of(flow.to)])
                                        : slot.satellite_of[network_.terminal_of(flow.from)];
  sender.first_router = from_gateway ? flow.from : satellite;
  if (satellite == kNoNode) [[unlikely]] {
    // Packets with no first satellite are dropped at birth, which any host can do.
    sender.worker = static_cast<uint8_t>(index_of(flow.from) / local_share_.hosts % local_share_.workers);
    return index_of(flow.from) % local_share_.hosts == index_of(local_share_.host);
  }
  sender.worker = slot.worker_of[index_of(satellite)];
  return slot.host_of[index_of(satellite)] == local_share_.host;
}

// A flow that was another host's may have been passed over to the planned end of a slot that a change has
// since cut short.
void Generator::step_back(const Epoch& epoch, uint32_t first, uint32_t end) {
  GeneratorScratch::Sender sender;
  for (uint32_t number = first; number < end; ++number) {
    const Flow& flow = demand_.flows()[number];
    FlowState& state = states_[number];
    sender.from = flow.from;
    sender.is_here = locate(epoch, flow, sender);
    if (state.next_birth == kNever || !is_booked(sender)) continue;
    sources_.step_back(number, state, epoch.start);
    alarms_.set(number, std::max(state.next_birth, epoch.start), epoch.start);
  }
}

void Generator::wake(const Job& job) {
  GeneratorScratch& scratch = job.scratch;
  const size_t count = job.flows.size();
  if (scratch.senders.size() < count) scratch.senders.resize(count + count / 4);
  scratch.terminals.clear();
  scratch.here.start(count);
  scratch.elsewhere.start(count);
  scratch.skips.start(count);
  const Slot& slot = *job.epoch.slot;
  const Flow* const flows = demand_.flows().data();
  // Most flows are asleep, so the processor cannot foresee these reads. They are asked for in two stages.
  constexpr size_t kAhead = 16;
  for (size_t ahead = 0; ahead < count + 2 * kAhead; ++ahead) {
    if (ahead < count) {
      __builtin_prefetch(&flows[job.flows[ahead]]);
      __builtin_prefetch(&states_[job.flows[ahead]], 1);
      __builtin_prefetch(&states_[job.flows[ahead]].piece_end, 1);
    }
    if (ahead - kAhead < count) {
      const Flow& flow = flows[job.flows[ahead - kAhead]];
      __builtin_prefetch(&slot.column_of[index_of(flow.to)]);
      if (!network_.is_router(flow.from))
        __builtin_prefetch(&slot.satellite_of[network_.terminal_of(flow.from)]);
    }
    if (ahead < 2 * kAhead) continue;

    const auto at = static_cast<uint32_t>(ahead - 2 * kAhead);
    const Flow& flow = flows[job.flows[at]];
    GeneratorScratch::Sender& sender = scratch.senders[at];
    sender = {.from = flow.from, .to = flow.to, .flow = job.flows[at], .bytes = demand_.only_size(flow)};
    if (at > 0 && scratch.senders[at - 1].from == flow.from)
      sender.shares_uplink = scratch.senders[at - 1].shares_uplink = true;
    sender.is_here = locate(job.epoch, flow, sender);
    if (!is_booked(sender)) {
      add_elsewhere(job, at);
      continue;
    }
    sender.column = slot.column_of[index_of(flow.to)];
    if (!network_.is_router(flow.from) && sender.first_router != kNoNode) {
      scratch.terminals.push_back(network_.terminal_of(flow.from));
      uplinks_.prefetch(network_.terminal_of(flow.from));
      uplinks_.prefetch_geometry(job.epoch, network_.terminal_of(flow.from));
    }
    add_here(job, at);
  }
}

bool Generator::is_booked(const GeneratorScratch::Sender& sender) const {
  return sender.is_here ||
         (!network_.is_router(sender.from) && uplinks_.is_shared(network_.terminal_of(sender.from)));
}

[[gnu::always_inline]] inline void Generator::add_here(const Job& job, uint32_t at) {
  const uint32_t number = job.flows[at];
  const Flow& flow = demand_.flows()[number];
  const FlowState& state = states_[number];
  if (state.piece_end <= job.block.start) [[unlikely]]
    return add_skip(job, at, job.block.start);
  const RunTime stop = sources_.stop(flow), until = std::min(job.block.end, stop);
  if (state.next_birth >= until) [[unlikely]] {
    put_to_sleep(job, number, job.block.start < stop ? state : FlowState{kNever});
  } else if (state.next_birth < job.block.start) [[unlikely]] {
    job.scratch.elsewhere.add(at, state, sources_.gaps(flow, state), job.block.start);
  } else {
    job.scratch.here.add(at, state, sources_.gaps(flow, state), std::min(until, state.piece_end));
  }
}

// Another host's flow must only be easy to take over at the next slot. One with long bursts skips to the
// piece in which this slot ends. Any other is stepped: a few dozen packets pay for the waking, and keep a
// task short.
[[gnu::always_inline]] inline void Generator::add_elsewhere(const Job& job, uint32_t at) {
  constexpr double kPackets = 64, kFurthestNs = 10e9;
  const uint32_t number = job.flows[at];
  const Flow& flow = demand_.flows()[number];
  const FlowState& state = states_[number];
  const Slot& slot = *job.epoch.slot;
  const RunTime stop = sources_.stop(flow);
  if (job.block.start >= stop) return put_to_sleep(job, number, {kNever});
  if (state.piece_end == kNever) {
    const Gaps gaps = sources_.gaps(flow, state);
    const Nanos further{static_cast<int64_t>(std::min(kPackets * gaps.short_ns, kFurthestNs))};
    const RunTime until = std::min({job.block.end + further, slot.end, stop});
    if (state.next_birth >= until) return put_to_sleep(job, number, state);
    return job.scratch.elsewhere.add(at, state, gaps, until);
  }
  // Every flow that is on rings as a slot starts. They take turns through the slot, neighbours together.
  if (job.block.start == slot.start && job.block.end < slot.end) {
    constexpr uint32_t kTogether = 256, kTurns = 64;
    const Nanos wait = (slot.end - job.block.end) / kTurns * (number / kTogether * 25 % kTurns);
    return alarms_.set(number, job.block.end + wait, job.block.start);
  }
  const RunTime until = std::min(slot.end, job.block.end + Nanos{static_cast<int64_t>(kFurthestNs)});
  if (state.piece_end <= until) return add_skip(job, at, until);
  // The piece's births are left to the flow's next host, unless that would crowd the next slot's first block:
  // with many births, or with a slow flow that would not otherwise ring then.
  constexpr double kSlowGapNs = 25e6;
  const Gaps gaps = sources_.gaps(flow, state);
  const auto behind_ns = static_cast<double>((until - state.next_birth).count());
  if (behind_ns > (gaps.short_ns > kSlowGapNs ? 0 : kPackets * gaps.short_ns))
    return job.scratch.elsewhere.add(at, state, gaps, until);
  alarms_.set(number, std::max(state.next_birth, until), job.block.start);
}

[[gnu::always_inline]] inline void Generator::add_skip(const Job& job, uint32_t at, RunTime time) {
  const uint32_t number = job.flows[at];
  job.scratch.skips.add(at, sources_.bursts_of(demand_.flows()[number]),
                        sources_.piece_of(number, states_[number]), time);
}

// A flow goes round for as long as it has pieces to leave, or births to catch up on or draw.
std::span<uint64_t> Generator::draw(const Job& job) {
  GeneratorScratch& scratch = job.scratch;
  // Returns whether the flow is still in its piece.
  const auto keep = [&](uint32_t at, RunTime next_birth, uint64_t counter) {
    FlowState& state = states_[job.flows[at]];
    state.next_birth = next_birth;
    state.counter = counter;
    alarms_.set(job.flows[at], next_birth, job.block.start);
    if (next_birth >= state.piece_end) add_skip(job, at, job.block.start);
    return next_birth < state.piece_end;
  };
  size_t count = 0;
  do {
    scratch.skips.skip([&](uint32_t at, const FlowState& state) {
      states_[job.flows[at]] = state;
      is_booked(scratch.senders[at]) ? add_here(job, at) : add_elsewhere(job, at);
    });
    scratch.elsewhere.pass_over();
    scratch.elsewhere.for_each_flow([&](uint32_t at, RunTime next_birth, uint64_t counter) {
      if (keep(at, next_birth, counter) && is_booked(scratch.senders[at])) add_here(job, at);
    });
    count = scratch.here.draw(job.block.start, scratch.drawn, count);
    scratch.here.for_each_flow(keep);
  } while (!scratch.skips.is_empty());
  return {scratch.drawn.data(), count};
}

// An uplink takes its terminal's packets by time, and then by flow. A flow's own are drawn in order, so only
// those that share an uplink are sorted.
void Generator::order_for_uplinks(const Job& job, std::span<uint64_t> drawn) {
  const GeneratorScratch::Sender* const senders = job.scratch.senders.data();
  size_t alone = 0;
  for (uint64_t& birth : drawn) {
    const bool shares = senders[Rounds::name_of(birth)].shares_uplink;
    std::swap(birth, drawn[alone]);
    alone += shares ? 0 : 1;
  }
  job.scratch.sorter(drawn.data() + alone, drawn.size() - alone, hwy::SortAscending{});
}

void Generator::put_to_sleep(const Job& job, uint32_t flow, const FlowState& state) {
  states_[flow] = state;
  alarms_.set(flow, state.next_birth, job.block.start);
}

// Works out uplinks' delays and rates in a loop of their own. book() would do it on demand, but there each
// chain of square roots and divisions follows a mispredicted branch, so the processor cannot overlap them.
void Generator::refresh_uplinks(const Job& job) {
  std::vector<uint32_t>& terminals = job.scratch.terminals;
  size_t stale = 0;
  uint32_t last = UINT32_MAX;
  for (const uint32_t terminal : terminals) {
    terminals[stale] = terminal;
    stale +=
        size_t{!uplinks_.is_fresh(job.epoch, terminal)} & size_t{std::exchange(last, terminal) != terminal};
  }
  for (size_t at = 0; at < stale; ++at) uplinks_.refresh(job.epoch, terminals[at]);
}

void Generator::book(const Job& job, std::span<const uint64_t> drawn, BirthBins& bins) {
  const GeneratorScratch::Sender* const senders = job.scratch.senders.data();
  bins.start(drawn.size());
  for (const uint64_t birth : drawn) {
    const GeneratorScratch::Sender& sender = senders[Rounds::name_of(birth)];
    if (sender.is_here) [[likely]]
      bins.count(sender.worker, Rounds::time_of(birth));
  }
  bins.lay_out();

  for (const uint64_t birth : drawn) {
    const GeneratorScratch::Sender& sender = senders[Rounds::name_of(birth)];
    const Nanos since_block = Rounds::time_of(birth);
    const Identity packet{job.block.start + since_block, sender.flow, sender.to};
    const uint32_t bytes = sender.bytes != 0 ? sender.bytes : demand_.packet_bytes(packet.flow, packet.born);
    Booking booking{Fate::kNoLink};
    Birth::Start start;
    if (sender.first_router == sender.from) {
      booking = {Fate::kDelivered, packet.born};
      start = {sender.from, sender.column, bytes, 0};
    } else if (sender.first_router != kNoNode) {
      booking =
          uplinks_.book(job.cursor, job.epoch, network_.terminal_of(sender.from), packet, bytes, packet.born);
      start = {sender.first_router, sender.column, bytes, 1};
    }
    if (!sender.is_here) [[unlikely]]
      continue;
    const Nanos delay = booking.fate == Fate::kDelivered ? booking.arrival - packet.born : Nanos{0};
    bins.place(sender.worker, since_block)
        .set(since_block, delay, booking.fate, packet.flow, packet.to, start);
  }
}

}  // namespace skein
