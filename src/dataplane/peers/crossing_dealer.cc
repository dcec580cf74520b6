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

void CrossingDealer::deal(PackedCrossings packets, const Slot& slot) {
  const uint8_t* const share_of = table_for(slot).share_of.data();
  const std::span<const Run> runs = packets.runs();
  std::array<uint32_t, kMostShares> all_places{};
  const std::span places = std::span{all_places}.first(2 * to_worker_.size());
  for (const Run& run : runs) ++places[share_of[run.entry_point]];
  uint32_t before = 0;
  for (uint32_t& place : places) before += std::exchange(place, before);
  const auto deal = std::make_shared<CrossingShare::Deal>();
  deal->runs.resize(runs.size());
  for (const Run& run : runs) deal->runs[places[share_of[run.entry_point]]++] = run;
  deal->packets = std::move(packets);

  for (size_t share = 0, first = 0; share < places.size(); first = places[share++]) {
    if (first == places[share]) continue;
    to_worker_[share / 2].append(deal->packets.earliest()) = {
        deal->packets.earliest(), deal, std::span{deal->runs}.subspan(first, places[share] - first),
        share % 2 != 0};
  }
  for (Outbox<CrossingShare>& outbox : to_worker_) outbox.post();
}

}  // namespace skein
