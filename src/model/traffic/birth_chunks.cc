#include "model/traffic/birth_chunks.hh"

#include "model/scenario/peak_load.hh"
#include "model/traffic/birth_filer.hh"

namespace skein {
namespace {

// A task takes about 0.1 ms, so a worker that starts one is never late because of it.
constexpr double kTaskNs = 100'000;
// What a task spends on a birth, on a flow that wakes, and on any flow. Scratch space limits the flows too.
constexpr double kBirthNs = 13, kWakingNs = 45, kFlowNs = 0.2;
static_assert(BirthChunk::kMostFlows < BirthTag::kMostSenders);

}  // namespace

std::vector<BirthChunk> cut_chunks(const Network& network, const Demand& demand, const Sources& sources,
                                   const Blocks& blocks, unsigned hosts) {
  const std::span<const Flow> flows = sources.flows();
  const double usual_share = demand.whole_flows().empty() ? 1 : Demand::kUsuallyWhole;
  const double block_s = to_seconds(blocks.longest());
  std::vector<BirthChunk> chunks;
  for (uint32_t end = 0; end < flows.size();) {
    BirthChunk& chunk = chunks.emplace_back();
    chunk.first_flow = end;
    PeakLoad mean;
    double largest = 0;
    double cost_ns = 0;
    const auto splits_terminal = [&] {
      return !network.is_router(flows[end].from) && flows[end].from == flows[end - 1].from;
    };
    // A chunk's terminals are neighbours, so one host may have them all: a task cannot be made `hosts` times
    // as long.
    const double most_ns = kTaskNs * std::min(hosts, 2U);
    do {
      const double births = flows[end].packets_per_s * block_s;
      const double while_on = sources.peak_packets_per_s(flows[end]) * block_s;
      mean.add(network.scenario().traffic[flows[end].entry], births);
      largest = std::max(largest, while_on);
      cost_ns += kFlowNs + births * (kBirthNs + kWakingNs / (1 + while_on));
    } while (++end < flows.size() &&
             network.is_router(flows[end].from) == network.is_router(flows[end - 1].from) &&
             ((cost_ns < most_ns && end - chunk.first_flow < BirthChunk::kUsualFlows) || splits_terminal()));
    chunk.end_flow = end;
    chunk.room = static_cast<size_t>(1.5 * usual_share * mean.peak() + 1.2 * largest) + 64;
  }
  return chunks;
}

}  // namespace skein
