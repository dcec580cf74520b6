#include "results/merge/delays.hh"

#include <algorithm>
#include <bit>

#include "base/csv_writer.hh"

namespace skein {
namespace {

// A bin is at most one part in 256 of its delay wide.
uint64_t end_of_bin(uint64_t delay_ns) { return delay_ns | (std::bit_ceil((delay_ns >> 9) + 1) - 1); }

}  // namespace

void Delays::add(const Ending& packet) {
  if (packet.fate != Fate::kDelivered) return;
  const Nanos delay = std::max(Nanos{0}, packet.released - packet.entry.sent + packet.entry.lag);
  ++counts_.at({packet.entry.from, packet.entry.to, end_of_bin(static_cast<uint64_t>(delay.count()))});
}

void Delays::add(const Delays& more) {
  for (const auto& [key, count] : more.counts_) counts_.at(key) += count;
}

std::string Delays::rows(const Cells& cells) const {
  std::string rows;
  for (const auto& [key, count] : counts_.sorted()) {
    const auto [from, to, bin] = key;
    append_row(rows, cells(from), cells(to), bin, count);
  }
  return rows;
}

}  // namespace skein
