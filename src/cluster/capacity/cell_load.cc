#include "cluster/capacity/cell_load.hh"

#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"

namespace skein {

std::unordered_map<uint32_t, Passage> pass_through_cells(const Network& network, Direction direction,
                                                         const Epoch& epoch,
                                                         std::span<const BucketLoad> loads) {
  const KnownNetwork known{network, *epoch.slot->version.calendar};
  std::unordered_map<uint32_t, Passage> passages;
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
    const Passage together = pass_through(cell_limiter(network, cell, direction, epoch.start), total);

    // Fair shares divide what a FIFO would carry: the lightest are served first, and leave the rest theirs.
    double spare_bps = total.mean_bps * together.share;
    auto unserved = static_cast<double>(members.size());
    for (const uint32_t member : members) {
      const double offered_bps = load_of(member).mean_bps;
      const double served_bps = std::min(offered_bps, spare_bps / unserved--);
      spare_bps -= served_bps;
      const Passage fair =
          served_bps < offered_bps ? Passage{served_bps / offered_bps, together.wait_s} : Passage{};
      passages[member] = network.scenario().cells[cell].is_fair ? fair : together;
    }
  }
  return passages;
}

}  // namespace skein
