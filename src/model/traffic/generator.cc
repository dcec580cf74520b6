#include "model/traffic/generator.hh"

#include <algorithm>

#include "base/thread_pool.hh"
#include "model/topology/cells.hh"
#include "model/traffic/whole_flows.hh"

namespace skein {
namespace {

constexpr uint32_t kNotBooked = UINT32_MAX;  // As a tag.

uint64_t name_of(uint32_t flow, uint32_t tag) { return uint64_t{flow} << 32 | tag; }
uint32_t flow_of(uint64_t name) { return static_cast<uint32_t>(name >> 32); }
bool is_booked(uint64_t name) { return Rounds::tag_of(name) != kNotBooked; }
const uint8_t* whole_flows_in(const Slot& slot) {
  return slot.whole_flows ? slot.whole_flows->is_whole.data() : nullptr;
}

}  // namespace

Generator::Stream::Stream(Sources given, bool whole)
    : sources(std::move(given)),
      is_whole(whole),
      records(sources.flows().size()),
      alarms(sources.flows().size()) {
  const auto start = [&](uint32_t number) {
    const FlowState state = sources.start(number);
    records[number].set_state(state);
    alarms.set(number, state.next_birth, RunTime{});
  };
  ThreadPool{1, setup_threads(records.size() / ThreadPool::kRange)}.run_ranges(
      records.size(), [&](size_t first, size_t end) {
        for (size_t number = first; number < end; ++number) start(static_cast<uint32_t>(number));
      });
}

Generator::Generator(const Network& network, const Demand& demand, const LocalShare& local_share)
    : network_(network),
      demand_(demand),
      local_share_(local_share),
      uplinks_(network, Direction::kUp, local_share.hosts),
      stops_ns_(network.scenario().traffic.size()) {
  static_assert(kMaxTrafficEntries <= UINT16_MAX);
  streams_.emplace_back(Sources{network.scenario(), demand}, false);
  if (!demand.whole_flows().empty()) streams_.emplace_back(Sources::whole(network.scenario(), demand), true);
  for (const Flow& flow : demand.flows()) {
    stops_ns_[flow.entry] = FlowRecord::ns_of(streams_.front().sources.stop(flow));
    if (keeps_its_queue(network, flow.from)) uplinks_.keep_queue(network.terminal_of(flow.from));
    if (!busy_ && local_share.move_uplinks && !network.is_router(flow.from))
      busy_.emplace(network, uplinks_, local_share.host);
  }
}

void Generator::generate(EpochCursor& cursor, const Epoch& epoch, const Block& block, uint32_t first,
                         uint32_t end, GeneratorScratch& scratch, BirthBins& bins) {
  cursor.stand_at(epoch);
  const Slot& slot = *epoch.slot;
  const HostSet lost = gaps_.lost_at(epoch.start);
  const bool flows_change_host = (block.start == slot.start && slot.start < slot.earlier_plans_end) ||
                                 lost != gaps_.lost_at(block.start - Nanos{1});
  Job job{epoch, block, FlowRecord::ns_of(block.start), FlowRecord::ns_of(block.end), scratch, bins, lost};
  uplinks_.forget_some(slot, local_share_.host, epoch.start);
  size_t earlier_terminals = 0;
  for (Stream& stream : streams_) {
    job.stream = &stream;
    earlier_terminals = job.terminals;
    if ((local_share_.hosts > 1 || streams_.size() > 1) && flows_change_host) step_back(job, first, end);
    draw_stream(job, first, end);
  }
  uint32_t* const noted = scratch.terminals.data();
  if (earlier_terminals > 0) std::inplace_merge(noted, noted + earlier_terminals, noted + job.terminals);
  if (gaps_.cover(epoch.start)) {
    gaps_.count_skipped(job.births);
    job.births = job.terminals = 0;
  }
  const BirthFiler::Task task{{scratch.drawn.data(), job.births}, scratch.senders.data(), block.start};
  if (network_.is_router(demand_.flows()[first].from)) return scratch.filer.file_from_gateways(task, bins);
  const std::span<uint32_t> terminals = std::span{scratch.terminals}.first(job.terminals);
  uplinks_.refresh_all(epoch, terminals);
  scratch.filer.file_from_terminals(task, bins, uplinks_, cursor, epoch);
  if (busy_) busy_->note(epoch, terminals);
}

void Generator::draw_stream(Job& job, uint32_t first, uint32_t end) {
  GeneratorScratch& scratch = job.scratch;
  const std::span<const uint32_t> ringing =
      job.stream->alarms.ringing(first, end, job.block.end, scratch.ringing);
  if (const size_t most = job.senders + ringing.size(); scratch.senders.size() < most) {
    scratch.senders.resize(most);
    scratch.terminals.resize(most);
  }
  const bool from_gateways = network_.is_router(demand_.flows()[first].from);
  for (size_t at = 0; at < ringing.size(); at += Rounds::kMostFlows) {
    const std::span<const uint32_t> flows =
        ringing.subspan(at, std::min(Rounds::kMostFlows, ringing.size() - at));
    const NodeId sender_before = at == 0 ? kNoNode : demand_.flows()[ringing[at - 1]].from;
    from_gateways ? wake<true>(job, flows, sender_before) : wake<false>(job, flows, sender_before);
    draw(job);
  }
}

// A flow that was another host's, or the other stream's, may have been passed over to the planned end of a
// slot, which a change has since cut short.
void Generator::step_back(const Job& job, uint32_t first, uint32_t end) {
  const Epoch& epoch = job.epoch;
  Stream& stream = *job.stream;
  const FirstHops hops{network_, *epoch.slot, epoch.start, local_share_, job.lost};
  const uint8_t* const is_whole = whole_flows_in(*epoch.slot);
  for (uint32_t number = first; number < end; ++number) {
    if (is_whole != nullptr && (is_whole[number] != 0) != stream.is_whole) continue;
    FlowRecord& flow = stream.records[number];
    const Flow& ends = demand_.flows()[number];
    const bool is_booked_here =
        (network_.is_router(ends.from) ? hops.from_gateway(ends, number) : hops.from_terminal(ends)).is_here;
    if (!is_booked_here || !flow.is_passed_over() || flow.has_ended()) continue;
    FlowState state = flow.state();
    stream.sources.step_back(number, state, epoch.start);
    flow.set_state(state);
    stream.alarms.set(number, std::max(state.next_birth, epoch.start), epoch.start);
  }
}

// `flows` is followed by Alarms::kPadding more.
template <bool kFromGateways>
void Generator::wake(Job& job, std::span<const uint32_t> flows, NodeId sender_before) {
  const FirstHops hops{network_, *job.epoch.slot, job.epoch.start, local_share_, job.lost};
  const Stream& stream = *job.stream;
  FlowRecord* const records = job.stream->records.data();
  const Flow* const all = stream.sources.flows().data();
  const uint8_t* const is_whole = whole_flows_in(*job.epoch.slot);
  const double* const stops_ns = stops_ns_.data();
  const double start_ns = job.start_ns, end_ns = job.end_ns;
  const uint32_t worker_bins = job.bins.first_bin(1);
  const bool are_links_stale = job.block.start == job.epoch.start;  // Later, most are fresh.
  Sender* const senders = job.scratch.senders.data();
  uint32_t* terminals = job.scratch.terminals.data() + job.terminals;
  auto booked = static_cast<uint32_t>(job.senders);
  Rounds& here = job.scratch.here;
  // Most flows are asleep, so the processor cannot foresee these reads. They are asked for in two stages.
  constexpr size_t kRecordsAhead = Alarms::kPadding, kTablesAhead = kRecordsAhead / 2;
  const auto fetch = [=](uint32_t number) {
    __builtin_prefetch(&all[number]);
    __builtin_prefetch(&records[number], 1);
    __builtin_prefetch(reinterpret_cast<const char*>(&records[number] + 1) - 1, 1);
  };
  for (const uint32_t number : flows.first(std::min(flows.size(), kRecordsAhead))) fetch(number);
  for (const uint32_t number : flows.first(std::min(flows.size(), kTablesAhead)))
    hops.prefetch<kFromGateways>(all[number]);
  for (const uint32_t& ringing : flows) {
    const uint32_t* const ahead = &ringing;
    fetch(ahead[kRecordsAhead]);
    hops.prefetch<kFromGateways>(all[ahead[kTablesAhead]]);
    if constexpr (!kFromGateways) uplinks_.prefetch_place(hops.terminal(all[ahead[kTablesAhead]]));

    const uint32_t number = ringing;
    const Flow& flow = all[number];
    FlowRecord& record = records[number];
    const bool is_others = is_whole != nullptr && (is_whole[number] != 0) != stream.is_whole;
    const FirstHops::Start start = is_others       ? FirstHops::Start{}
                                   : kFromGateways ? hops.from_gateway(flow, number)
                                                   : hops.from_terminal(flow);
    record.set_passed_over(!start.is_here);
    if (!start.is_here) {
      add_elsewhere(job, name_of(number, kNotBooked));
      continue;
    }

    const uint32_t terminal = kFromGateways ? 0 : hops.terminal(flow);
    const uint16_t bytes = demand_.only_size(flow);
    Sender& sender = senders[booked];
    sender = {{number, flow.to, {start.router, hops.column(flow), kFromGateways ? 0U : 1U}, bytes},
              terminal,
              static_cast<uint16_t>(flow.entry)};
    if (kFromGateways && network_.is_satellite(flow.from) && network_.is_router(flow.to)) [[unlikely]] {
      Flow aimed = flow;
      aimed.to = destination_in(network_, *job.epoch.slot, flow);
      sender.pattern = {
          demand_.number_towards(number, aimed.to), aimed.to, {flow.from, hops.column(aimed), 0}, bytes};
    }
    bool shares_uplink = false;
    if constexpr (!kFromGateways) {
      shares_uplink =
          (std::exchange(sender_before, flow.from) == flow.from) | (all[ahead[1]].from == flow.from);
      // The other stream may have one of its sender's flows.
      if (is_whole != nullptr) [[unlikely]] {
        shares_uplink |= (number > 0 && all[number - 1].from == flow.from) ||
                         (number + 1 < stream.records.size() && all[number + 1].from == flow.from);
      }
      if (start.kind == Birth::Kind::kForRouter) [[likely]] {
        *terminals++ = terminal;
        uplinks_.prefetch(terminal);
        if (are_links_stale) uplinks_.prefetch_geometry(job.epoch, terminal);
      } else {
        sender.pattern = {number, flow.to, {NodeId{}, 0, 0}, bytes};
        start.kind == Birth::Kind::kForCell ? sender.pattern.leave_to_cell()
                                            : sender.pattern.drop(Fate::kNoLink);
        shares_uplink = true;
      }
    }
    if (demand_.has_whole_beside_sample() && (stream.is_whole || demand_.weights()[flow.entry] == 1))
        [[unlikely]]
      sender.pattern.mark_whole();
    const uint64_t name = name_of(number, BirthTag::of(booked++, shares_uplink, start.worker * worker_bins));
    // This is add_here()'s usual case.
    const double until_ns = std::min(std::min(end_ns, stops_ns[flow.entry]), record.piece_end_ns());
    if (record.next_ns >= start_ns && record.next_ns < until_ns) [[likely]] {
      here.add(name, record, stream.pace_of(flow), until_ns);
    } else {
      add_here(job, name);
    }
  }
  job.senders = booked;
  job.terminals = static_cast<size_t>(terminals - job.scratch.terminals.data());
}

void Generator::add_here(const Job& job, uint64_t name) {
  FlowRecord& flow = job.stream->records[flow_of(name)];
  const Flow& source = job.stream->sources.flows()[flow_of(name)];
  if (flow.piece_end_ns() <= job.start_ns) return add_skip(job, name, job.start_ns);
  const double stop_ns = stops_ns_[source.entry], until_ns = std::min(job.end_ns, stop_ns);
  if (flow.next_ns >= until_ns) {
    if (job.start_ns >= stop_ns) flow.end();
    put_to_sleep(job, flow_of(name), flow.next_ns);
  } else if (flow.next_ns < job.start_ns) {
    job.scratch.elsewhere.add(name, flow, job.stream->pace_of(source), job.start_ns);
  } else {
    job.scratch.here.add(name, flow, job.stream->pace_of(source), std::min(until_ns, flow.piece_end_ns()));
  }
}

// Another host's flow must only be easy to take over at the next slot. One with long bursts skips to the
// piece in which this slot ends. Any other is stepped: a few dozen packets pay for the waking, and keep a
// task short.
void Generator::add_elsewhere(const Job& job, uint64_t name) {
  constexpr double kPackets = 64, kFurthestNs = 10e9;
  const uint32_t number = flow_of(name);
  FlowRecord& flow = job.stream->records[number];
  const Slot& slot = *job.epoch.slot;
  const Flow& source = job.stream->sources.flows()[number];
  const Rounds::Pace pace = job.stream->pace_of(source);
  const double stop_ns = stops_ns_[source.entry], slot_end_ns = FlowRecord::ns_of(slot.end);
  const double gap_ns = 1e9 / pace.peak, many_gaps_ns = kPackets * gap_ns;
  if (job.start_ns >= stop_ns) {
    flow.end();
    return put_to_sleep(job, number, flow.next_ns);
  }
  if (!flow.has_pieces()) {
    const double until_ns =
        std::min({job.end_ns + std::min(many_gaps_ns, kFurthestNs), slot_end_ns, stop_ns});
    if (flow.next_ns >= until_ns) return put_to_sleep(job, number, flow.next_ns);
    return job.scratch.elsewhere.add(name, flow, pace, until_ns);
  }
  // Every flow that is on rings as a slot starts. They take turns through the slot, neighbours together.
  if (job.block.start == slot.start && job.block.end < slot.end) {
    constexpr uint32_t kTogether = 256, kTurns = 64;
    const Nanos wait = (slot.end - job.block.end) / kTurns * (number / kTogether * 25 % kTurns);
    return job.stream->alarms.set(number, job.block.end + wait, job.block.start);
  }
  const double until_ns = std::min(slot_end_ns, job.end_ns + kFurthestNs);
  if (flow.piece_end_ns() <= until_ns) return add_skip(job, name, until_ns);
  // The piece's births are left to the flow's next host, unless that would crowd the next slot's first block:
  // with many births, or with a slow flow that would not otherwise ring then.
  constexpr double kSlowGapNs = 25e6;
  if (until_ns - flow.next_ns > (gap_ns > kSlowGapNs ? 0 : many_gaps_ns))
    return job.scratch.elsewhere.add(name, flow, pace, until_ns);
  put_to_sleep(job, number, std::max(flow.next_ns, until_ns));
}

[[gnu::always_inline]] inline void Generator::add_skip(const Job& job, uint64_t name, double until_ns) {
  const FlowRecord& flow = job.stream->records[flow_of(name)];
  job.scratch.skips.add_piece(name, flow, job.stream->pace_of(job.stream->sources.flows()[flow_of(name)]),
                              job.stream->sources.piece_counter(flow_of(name), flow.counter), until_ns);
}

[[gnu::always_inline]] inline void Generator::put_to_sleep(const Job& job, uint32_t flow, double until_ns) {
  job.stream->alarms.set(flow, FlowRecord::time_of(until_ns), job.block.start);
}

// A flow goes round for as long as it has pieces to leave, or births to catch up on or draw.
void Generator::draw(Job& job) {
  GeneratorScratch& scratch = job.scratch;
  do {
    scratch.skips.skip_pieces();
    const Rounds::Lanes& skipped = scratch.skips.results();
    for (size_t at = 0; at < skipped.done; ++at) {
      const uint64_t name = skipped.last_name[at];
      FlowRecord& flow = job.stream->records[flow_of(name)];
      flow.next_ns = skipped.next_ns[at];
      flow.counter = skipped.last_counter[at];
      flow.set_piece_end(skipped.piece_end_ns[at]);
      is_booked(name) ? add_here(job, name) : add_elsewhere(job, name);
    }

    scratch.elsewhere.pass_over();
    const Rounds::Lanes& passed = scratch.elsewhere.results();
    keep_steps(job, passed);
    for (const uint64_t name : std::span{passed.last_name}.first(passed.done)) {
      const FlowRecord& flow = job.stream->records[flow_of(name)];
      if (is_booked(name) && flow.next_ns < flow.piece_end_ns()) add_here(job, name);
    }

    job.births = scratch.here.draw(job.start_ns, scratch.drawn, job.births);
    keep_steps(job, scratch.here.results());
  } while (!scratch.skips.is_empty());
}

// Which flows have left their piece cannot be foreseen, so they are listed without a branch.
void Generator::keep_steps(const Job& job, const Rounds::Lanes& results) {
  FlowRecord* const records = job.stream->records.data();
  uint64_t* const at_piece_end = job.scratch.at_piece_end.data();
  const RunTime now = job.block.start;
  size_t ended = 0;
  for (size_t at = 0, count = results.done; at < count; ++at) {
    const uint64_t name = results.last_name[at];
    const double next_ns = results.next_ns[at];
    FlowRecord& flow = records[flow_of(name)];
    flow.next_ns = next_ns;
    flow.counter = results.last_counter[at];
    job.stream->alarms.set(flow_of(name), FlowRecord::time_of(next_ns), now);
    at_piece_end[ended] = name;
    ended += next_ns >= flow.piece_end_ns() ? 1 : 0;
  }
  for (const uint64_t name : std::span{at_piece_end, ended}) add_skip(job, name, job.start_ns);
}

}  // namespace skein
