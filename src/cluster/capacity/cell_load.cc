#include "cluster/capacity/cell_load.hh"

#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

// Going up, packets wait in the member's own queue. This is their wait once that is full.
double full_wait_s(KnownNetwork known, const Epoch& epoch, uint32_t member, double served_bps,
                   const Limiter& cell) {
  const uint64_t now = index_of(epoch.id);
  const QueueLimit limit = terminal_changes(known, now, member, kNoNode, Direction::kUp).bucket.queue;
  const Limiter own = terminal_limiter(known, now, &epoch, member, Direction::kUp);
  const Ticks longest =
      limit.unit == QueueLimit::Unit::kNanoseconds ? std::max(own.queue, cell.queue) : kLongestQueueWait;
  return std::min(8 * own.bytes_in(own.queue) / served_bps, std::chrono::duration<double>{longest}.count());
}

// A deep queue takes much of a run to fill, and loses nothing until then.
CellPassage fill_through_run(const CellPassage& once_full, double full_wait_s, double run_s) {
  const double served = once_full.share;
  const double held_s = std::min(served * full_wait_s, (1 - served) * run_s);
  const double filling_s = held_s / (1 - served), full_s = served * (run_s - filling_s);
  return {{(filling_s + full_s) / run_s, held_s / served * (filling_s / 2 + full_s) / (filling_s + full_s)},
          held_s,
          1 - served,
          once_full.turn_s_per_bit};
}

}  // namespace

std::unordered_map<uint32_t, CellPassage> pass_through_cells(const Network& network, Direction direction,
                                                             const Epoch& epoch,
                                                             std::span<const BucketLoad> loads) {
  const KnownNetwork known{network, *epoch.slot->version.calendar};
  std::unordered_map<uint32_t, CellPassage> passages;
  for (uint32_t cell = 0; cell < network.scenario().cells.size(); ++cell) {
    // A member's own link limits what it puts in its cell's uplink.
    const auto load_of = [&](uint32_t member) {
      if (epoch.slot->satellite_of[member] == kNoNode) return BucketLoad{};
      if (direction == Direction::kDown) return loads[member];
      const Limiter uplink = terminal_limiter(known, index_of(epoch.id), &epoch, member, direction);
      return loads[member].times(pass_through(uplink, loads[member]).share);
    };
    std::vector<uint32_t> members = members_of(network, cell);
    std::ranges::sort(members, {}, [&](uint32_t member) { return load_of(member).mean_bps; });
    BucketLoad total;
    for (const uint32_t member : members) total += load_of(member);
    const Limiter limiter = cell_limiter(network, cell, direction, epoch.start);
    const Passage together = pass_through(limiter, total);
    const bool is_fair = network.scenario().cells[cell].is_fair;

    // Fair shares divide what a FIFO would carry: the lightest are served first, and leave the rest theirs.
    double spare_bps = total.mean_bps * together.share;
    auto unserved = static_cast<double>(members.size());
    for (const uint32_t member : members) {
      const double offered_bps = load_of(member).mean_bps;
      const double served_bps = std::min(offered_bps, spare_bps / unserved--);
      spare_bps -= served_bps;
      const Passage fair =
          served_bps < offered_bps ? Passage{served_bps / offered_bps, together.wait_s} : Passage{};
      const Passage& passage = is_fair ? fair : together;
      passages[member] = {passage, passage.share * passage.wait_s};
      if (is_fair && passage.wait_s > 0) passages[member].turn_s_per_bit = 1 / served_bps;
    }
    if (direction == Direction::kDown) continue;

    // The heaviest come first. Under `fifo` all wait as long as the first whose queue is full.
    std::ranges::reverse(members);
    const double share_full = pass_through({limiter.ticks_per_byte, std::chrono::seconds{1}}, total).wait_s;
    double wait_s = to_seconds(kLongestQueueWait);
    for (const uint32_t member : members) {
      CellPassage& passage = passages[member];
      const double served_bps = load_of(member).mean_bps * passage.share;
      if (passage.share >= 1 || served_bps <= 0) continue;
      const double own_wait_s = full_wait_s(known, epoch, member, served_bps, limiter);
      wait_s = is_fair ? own_wait_s : std::min(wait_s, own_wait_s);
      passage = fill_through_run(passage, wait_s, to_seconds(network.scenario().duration));
      passage.wait_s *= share_full;
    }
  }
  return passages;
}

}  // namespace skein
