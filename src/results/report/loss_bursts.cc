#include "results/report/loss_bursts.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "results/report/wording.hh"

namespace skein {
namespace {

constexpr int64_t kLongestLullNs = 250'000'000;
constexpr size_t kBurstsKept = 8, kBatchBytes = 1 << 20;

// Parsing every row would take longer than the merge that wrote them, and few are losses.
template <typename Visit>
void visit_rows_of_fate(const std::filesystem::path& path, std::string_view fate, const Visit& visit) {
  const MappedFile file(path);
  const std::string_view text = file.bytes();
  const std::string cell = fmt::format(",{},", fate);
  const auto end_of_line = [&](size_t at) { return std::min(text.find('\n', at), text.size()); };
  const std::string_view heading = text.substr(0, end_of_line(0));
  for (size_t at = heading.size(); at < text.size();) {
    std::string batch(heading);
    while (at < text.size() && batch.size() < kBatchBytes) {
      const auto* found =
          static_cast<const char*>(::memmem(&text[at], text.size() - at, cell.data(), cell.size()));
      if (found == nullptr) {
        at = text.size();
        break;
      }
      const size_t start = text.rfind('\n', static_cast<size_t>(found - text.data()));
      at = end_of_line(start + 1);
      batch += text.substr(start, at - start);
    }
    for (ResultTable packet(std::move(batch), path, {"id", "from", "to", "sent_ns", "fate", "detail", "node"},
                            {"bucket", "bucket_to", "drop_rule"});
         packet.next();) {
      if (packet.text("fate") == fate) visit(packet);
    }
  }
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
  const auto add = [&](const ResultTable& packet) {
    const Pair pair(packet.text("from"), packet.text("to"));
    const std::string cause = place_and_cause_of_loss(packet);
    const int64_t sent = packet.integer("sent_ns");
    LossBurst& burst = latest[pair][cause];
    if (burst.packets > 0 && sent - burst.last_ns > kLongestLullNs)
      rank_burst(bursts[pair], std::exchange(burst, {}));
    if (burst.packets == 0) burst = {cause, 0, static_cast<uint64_t>(packet.integer("id")), sent};
    ++burst.packets;
    burst.last_ns = sent;
  };
  for (const std::string_view fate : fates) visit_rows_of_fate(folder / "packets.csv", fate, add);
  for (const auto& [pair, by_cause] : latest)
    for (const auto& [cause, burst] : by_cause) rank_burst(bursts[pair], burst);
  return bursts;
}

}  // namespace skein
