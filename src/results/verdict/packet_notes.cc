#include "results/verdict/packet_notes.hh"

#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>

#include "results/verdict/names.hh"

namespace skein {

void PacketNoteTally::add(const Ending& packet) {
  const Entry& entry = packet.entry;
  if (packet.detail == Detail::kTtl) ++expired_;
  if (entry.protocol == IPPROTO_TCP) has_tcp_ = true;
  if (packet.joined > 0) ++joined_;
  if (packet.is_rough) ++rough_;
  if (packet.over_trace > kLateAfter) {
    ++over_trace_;
    worst_over_trace_ = std::max(worst_over_trace_, {packet.over_trace, entry.from, entry.to});
  }
  if (entry.to == kNoNode && packet.detail == Detail::kNoRoute)
    ++unaddressed_[{entry.from, entry.protocol, entry.dst_port}];
}

void PacketNoteTally::add(const PacketNoteTally& more) {
  expired_ += more.expired_;
  has_tcp_ = has_tcp_ || more.has_tcp_;
  joined_ += more.joined_;
  rough_ += more.rough_;
  over_trace_ += more.over_trace_;
  worst_over_trace_ = std::max(worst_over_trace_, more.worst_over_trace_);
  for (const auto& [group, packets] : more.unaddressed_) unaddressed_[group] += packets;
}

PacketNotes PacketNoteTally::summarise(const RunHeader& header) const {
  constexpr size_t kGroupsNamed = 3;
  PacketNotes notes{.expired = expired_, .joined = joined_, .rough = rough_};
  std::vector<PacketNotes::Strays>& most = notes.most_unaddressed;
  for (const auto& [group, packets] : unaddressed_) {
    const auto [from, protocol, port] = group;
    notes.unaddressed += packets;
    most.push_back({std::string{node_name(header, from)}, protocol, port, packets});
  }
  std::stable_sort(most.begin(), most.end(),
                   [](const auto& a, const auto& b) { return a.packets > b.packets; });
  most.resize(std::min(most.size(), kGroupsNamed));
  return notes;
}

std::optional<std::string> PacketNoteTally::trace_warning(const RunHeader& header) const {
  if (over_trace_ == 0) return std::nullopt;
  const auto [by, from, to] = worst_over_trace_;
  return fmt::format(
      "routes were over 1 ms slower than a trace's delay for {} of the real packets, by up to {:.1f} ms from "
      "{} "
      "to {}; put the two nearer, or ease the queues between them",
      over_trace_, 1e3 * to_seconds(by), node_name(header, from), node_name(header, to));
}

}  // namespace skein
