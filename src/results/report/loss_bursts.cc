#include "results/report/loss_bursts.hh"

#include <fmt/format.h>

#include <algorithm>

#include "results/merge/in_order.hh"
#include "results/report/large_table.hh"
#include "results/report/wording.hh"

namespace skein {
namespace {

constexpr int64_t kLongestLullNs = 250'000'000;
constexpr size_t kBurstsKept = 8;

// Where, when and why one packet was lost.
struct LostRow {
  std::pair<std::string, std::string> pair;
  LossBurst burst;
};

// Parsing every row would take longer than the merge that wrote them, and few are losses.
std::vector<LostRow> losses_in(const std::string& heading, std::string_view rows,
                               const std::filesystem::path& path, std::string_view fate) {
  std::vector<LostRow> losses;
  for (ResultTable packet(heading + lines_with(rows, fmt::format(",{},", fate)), path,
                          {"id", "from", "to", "sent_ns", "fate", "detail", "node"},
                          {"bucket", "bucket_to", "drop_rule"});
       packet.next();) {
    if (packet.text("fate") != fate) continue;
    const int64_t sent = packet.integer("sent_ns");
    losses.push_back(
        {{packet.text("from"), packet.text("to")},
         {place_and_cause_of_loss(packet), 1, static_cast<uint64_t>(packet.integer("id")), sent, sent}});
  }
  return losses;
}

void rank_burst(LossBursts& bursts, const LossBurst& burst) {
  ++bursts.total;
  std::vector<LossBurst>& largest = bursts.largest;
  largest.insert(std::ranges::upper_bound(largest, burst.packets, std::greater{}, &LossBurst::packets),
                 burst);
  if (largest.size() > kBurstsKept) largest.pop_back();
}

}  // namespace

std::string place_and_cause_of_loss(const ResultTable& packet) {
  const bool names_node =
      packet.has("node") &&
      (!packet.has("bucket") || packet.text("bucket") == "satellite" || packet.text("bucket") == "isl");
  return (names_node ? "at " + packet.text("node") + ", " : "") + cause_of_loss(packet);
}

std::map<std::pair<std::string, std::string>, LossBursts> loss_bursts(
    const std::filesystem::path& folder, const std::vector<std::string_view>& fates) {
  using Pair = std::pair<std::string, std::string>;
  std::map<Pair, LossBursts> bursts;
  std::map<Pair, std::map<std::string, LossBurst>> latest;  // By cause.
  const auto add = [&](const std::vector<LostRow>& losses) {
    for (const auto& [pair, lost] : losses) {
      LossBurst& burst = latest[pair][lost.cause];
      if (burst.packets == 0) {
        burst = lost;
      } else if (lost.first_ns - burst.last_ns > kLongestLullNs) {
        rank_burst(bursts[pair], std::exchange(burst, lost));
      } else {
        ++burst.packets;
        burst.last_ns = lost.last_ns;
      }
    }
  };
  const std::filesystem::path path = folder / "packets.csv";
  const LargeTable table(path);
  for (const std::string_view fate : fates) {
    in_order(
        in_chunks(table.rows()),
        [&](std::string_view rows) { return losses_in(table.heading(), rows, path, fate); }, add,
        "finding losses");
  }
  for (const auto& [pair, by_cause] : latest)
    for (const auto& [cause, burst] : by_cause) rank_burst(bursts[pair], burst);
  return bursts;
}

}  // namespace skein
