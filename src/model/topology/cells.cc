#include "model/topology/cells.hh"

#include "base/random.hh"
#include "model/scenario/draw_keys.hh"

namespace skein {

std::vector<uint32_t> members_of(const Network& network, uint32_t cell) {
  const Scenario& scenario = network.scenario();
  std::vector<uint32_t> members = scenario.cells[cell].endpoints;
  for (const uint32_t group : scenario.cells[cell].groups) {
    for (uint32_t at = 0; at < scenario.terminal_groups[group].count; ++at)
      members.push_back(network.first_terminal_of_group(group) + at);
  }
  return members;
}

void leave_out_strays(const Network& network, uint64_t epoch, std::vector<uint32_t>& members) {
  const auto moves = [&](uint32_t member) { return network.moves(member); };
  const auto still = std::ranges::find_if_not(members, moves);
  const Vec3 centre =
      network.terminal_site(still == members.end() ? members.front() : *still, epoch).position;
  std::erase_if(members, [&](uint32_t member) {
    return moves(member) && Look{network.terminal_site(member, epoch), centre}.range_m() > kWidestCellM;
  });
}

Limiter cell_limiter(const Network& network, uint32_t cell, Direction direction, RunTime time) {
  const Cell& spec = network.scenario().cells[cell];
  const Cell::Rate& rate = spec.rate(direction);
  const uint64_t slot = network.calendar().regular_slot(network.epoch_at(time));
  const double share =
      Random{key_of(network.scenario().seed, Purpose::kCellRate, key_of_name(spec.name), direction, slot)}
          .uniform();
  Limiter limiter = Limiter::of({rate.least_bps + share * (rate.most_bps - rate.least_bps), spec.queue});
  const uint64_t end = network.calendar().regular_slot_end(network.epoch_at(time));
  if (end <= static_cast<uint64_t>(Ticks::max() / network.scenario().time.epoch))
    limiter.until = network.epoch_start(end);
  return limiter;
}

TickTime cell_sends_by(const Network& network, uint32_t cell, Direction direction, Limiter present,
                       TickTime from, double bytes) {
  while (from + present.time_for(bytes) > present.until) {
    bytes -= present.bytes_in(present.until - from);
    from = present.until;
    present = cell_limiter(network, cell, direction, from_ticks(from));
  }
  return from + present.time_for(bytes);
}

}  // namespace skein
