#include "dataplane/peers/crossing_dealer.hh"

#include <utility>

#include "dataplane/frame/entry_point.hh"

namespace skein {
namespace {

constexpr size_t kMostShares = size_t{2} * kMaxWorkers;
static_assert(kMostShares - 1 <= UINT8_MAX);

uint8_t share_number(size_t worker, bool is_own) {
  return static_cast<uint8_t>(2 * worker + (is_own ? 1 : 0));
}

}  // namespace

CrossingDealer::CrossingDealer(const EngineSetup& setup, Exchange& exchange)
    : setup_(setup), cells_(exchange.cells), spares_(exchange.share_parcels) {
  for (unsigned worker = 0; worker < setup.threads.slabs(); ++worker)
    to_worker_.emplace_back(exchange.queues_of(worker).from_hosts, spares_);
}

// An entry point that is not this host's yet is for a later slot. Any worker can pass its packets on.
uint8_t CrossingDealer::share_at(const Slot& slot, uint32_t entry_point) const {
  const Network& network = setup_.network;
  if (enters_cell(network, entry_point))
    return share_number(cells_.worker_of(entry_point - entry_point_count(network)), false);
  const NodeId satellite = owner_at(network, slot, entry_point);
  if (satellite == kNoNode || slot.host_of[index_of(satellite)] != setup_.host)
    return share_number(entry_point % to_worker_.size(), false);
  return share_number(slot.worker_of[index_of(satellite)], true);
}

const CrossingDealer::ShareTable& CrossingDealer::table_for(const Slot& slot) {
  for (const ShareTable& table : tables_) {
    if (table.slot_start == slot.start) return table;
  }
  std::swap(tables_[0], tables_[1]);
  ShareTable& table = tables_[0];
  table.slot_start = slot.start;
  table.share_of.resize(entry_point_of_cell(setup_.network, cells_.keepers()));
  for (uint32_t at = 0; at < table.share_of.size(); ++at) table.share_of[at] = share_at(slot, at);
  return table;
}

template <typename ShareOf>
void CrossingDealer::post(PackedCrossings& packets, std::span<const Run> runs, ShareOf&& share_of) {
  std::array<uint32_t, kMostShares> all_places{};
  const std::span places = std::span{all_places}.first(2 * to_worker_.size());
  for (const Run& run : runs) ++places[share_of(run)];
  uint32_t before = 0;
  for (uint32_t& place : places) before += std::exchange(place, before);
  const auto deal = std::make_shared<CrossingShare::Deal>();
  deal->runs.resize(runs.size());
  for (const Run& run : runs) deal->runs[places[share_of(run)]++] = run;
  deal->packets = std::move(packets);

  for (size_t share = 0, first = 0; share < places.size(); first = places[share++]) {
    if (first == places[share]) continue;
    to_worker_[share / 2].append(deal->packets.earliest()) = {
        deal->packets.earliest(), deal, std::span{deal->runs}.subspan(first, places[share] - first),
        share % 2 != 0};
  }
  for (Outbox<CrossingShare>& outbox : to_worker_) outbox.post();
}

void CrossingDealer::deal(PackedCrossings packets, const Slot& slot) {
  const uint8_t* const share_of = table_for(slot).share_of.data();
  post(packets, packets.runs(), [=](const Run& run) { return share_of[run.entry_point]; });
}

// Each packet is a run.
void CrossingDealer::deal_by_routes(PackedCrossings packets, const Slot& slot) {
  const Network& network = setup_.network;
  const PackedCrossings::Reader read = packets.reader();
  std::vector<Run> runs;
  std::vector<uint8_t> shares;
  for (const Run& run : packets.runs()) {
    for (uint16_t at = run.first; at < run.end; ++at) {
      runs.push_back({run.entry_point, at, static_cast<uint16_t>(at + 1)});
      if (enters_cell(network, run.entry_point)) {
        shares.push_back(share_at(slot, run.entry_point));
        continue;
      }
      const uint32_t column = slot.column_of[index_of(setup_.demand.flow(read.flow(at)).to)];
      const Course course{router_at(network, run.entry_point), column, read.hops(at)};
      const NodeId satellite = owner_of(network, slot, course.node(), column, [&] {
        return synthetic_split_key(setup_.demand.connections(), read.flow(at), read.time(at) - read.age(at),
                                   course, network.satellites());
      });
      shares.push_back(share_number(satellite == kNoNode ? 0 : slot.worker_of[index_of(satellite)], false));
    }
  }
  post(packets, runs, [&](const Run& run) { return shares[run.first]; });
}

}  // namespace skein
