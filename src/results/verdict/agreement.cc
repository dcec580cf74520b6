#include "results/verdict/agreement.hh"

#include <fmt/format.h>

#include <cmath>

#include "results/verdict/names.hh"

namespace skein {
namespace {

constexpr size_t kMostPairsNamed = 5;

// Adds a reason for each of the first few pairs that have a fault.
template <typename Fault>
void name_pairs(const RunHeader& header, const std::map<NodePair, Agreement>& pairs,
                std::vector<std::string>& reasons, const Fault& fault_of) {
  size_t count = 0;
  for (const auto& [ends, pair] : pairs) {
    if (const std::string fault = fault_of(pair); !fault.empty() && ++count <= kMostPairsNamed)
      reasons.push_back(
          fmt::format("{} > {} {}", node_name(header, ends.first), node_name(header, ends.second), fault));
  }
  if (count > kMostPairsNamed)
    reasons.push_back(fmt::format("and so for {} more pairs", count - kMostPairsNamed));
}

}  // namespace

bool has_arrived(const Ending& packet) {
  const bool found_no_lan =
      packet.detail == Detail::kNoRoute && packet.hops > 0 && packet.node == packet.entry.to;
  return packet.fate == Fate::kDelivered || found_no_lan || packet.detail == Detail::kEth0Down ||
         packet.detail == Detail::kEth0Mtu;
}

bool has_same_fate(const Ending& a, const Ending& b) {
  return (has_arrived(a) && has_arrived(b)) || (a.fate == b.fate && a.detail == b.detail);
}

bool is_same(const Ending& a, const Ending& b) {
  const auto way = [](const Ending& packet) {
    return std::tuple(packet.node, packet.due, packet.hops, packet.propagation, packet.wait, packet.jitter,
                      packet.bucket_to);
  };
  return way(a) == way(b) && has_same_fate(a, b);
}

bool is_loss_within_sampling_error(uint64_t packets, uint64_t lost_in_one, uint64_t lost_in_other) {
  const auto one = static_cast<double>(lost_in_one), other = static_cast<double>(lost_in_other);
  const double share = (one + other) / (2 * static_cast<double>(packets));
  return std::abs(one - other) <= 3 * std::max(1.0, std::sqrt((one + other) * (1 - share)));
}

void Agreement::add(const Ending& recorded, const Ending& replayed) {
  ++packets;
  if (is_same(recorded, replayed)) ++identical;
  if (!has_arrived(recorded)) ++lost_in_run;
  if (!has_arrived(replayed)) ++lost_in_replay;
  if (has_arrived(recorded) != has_arrived(replayed)) ++other_fate;
  if (!has_arrived(recorded) || !has_arrived(replayed)) return;
  ++delivered;
  const Nanos off_by = std::chrono::abs(recorded.due - replayed.due);
  const Nanos late_by = std::chrono::abs(recorded.due + recorded.lateness() - replayed.due);
  if (off_by > kLateAfter) ++off;
  if (late_by > kLateAfter) ++late;
  most_off = std::max(most_off, off_by);
  most_late = std::max(most_late, late_by);
}

Agreement& Agreement::operator+=(const Agreement& more) {
  for (auto count :
       {&Agreement::packets, &Agreement::identical, &Agreement::other_fate, &Agreement::lost_in_run,
        &Agreement::lost_in_replay, &Agreement::delivered, &Agreement::off, &Agreement::late})
    this->*count += more.*count;
  most_off = std::max(most_off, more.most_off);
  most_late = std::max(most_late, more.most_late);
  return *this;
}

void Agreements::add(const RunHeader& header, const Ending& recorded, const Ending& replayed) {
  all.add(recorded, replayed);
  const Entry& entry = recorded.entry;
  if (is_endpoint(header, entry.from) && is_endpoint(header, entry.to))
    pairs[{entry.from, entry.to}].add(recorded, replayed);
}

Agreements& Agreements::operator+=(const Agreements& more) {
  all += more.all;
  for (const auto& [ends, pair] : more.pairs) pairs[ends] += pair;
  return *this;
}

std::vector<std::string> Agreements::differences(const RunHeader& header) const {
  std::vector<std::string> reasons;
  if (LateShare{all.off, all.delivered}.is_too_large()) {
    reasons.push_back(fmt::format("{} of {} delivered real packets were due over 1 ms from their exact time",
                                  all.off, all.delivered));
  }
  name_pairs(header, pairs, reasons, [](const Agreement& pair) -> std::string {
    if (!is_loss_within_sampling_error(pair.packets, pair.lost_in_run, pair.lost_in_replay))
      return fmt::format("lost {} of {} packets, and {} in the replay", pair.lost_in_run, pair.packets,
                         pair.lost_in_replay);
    if (!LateShare{pair.off, pair.delivered}.is_too_large_for_a_pair()) return "";
    return fmt::format("had {} of {} packets due over 1 ms from their exact time", pair.off, pair.delivered);
  });
  return reasons;
}

std::vector<std::string> Agreements::lateness(const RunHeader& header) const {
  std::vector<std::string> reasons;
  if (LateShare{all.late, all.delivered}.is_too_large()) {
    reasons.push_back(fmt::format("{} of {} delivered real packets arrived over 1 ms from their exact time",
                                  all.late, all.delivered));
  }
  name_pairs(header, pairs, reasons, [](const Agreement& pair) -> std::string {
    if (!LateShare{pair.late, pair.delivered}.is_too_large_for_a_pair()) return "";
    return fmt::format("had {} of {} packets arrive over 1 ms from their exact time", pair.late,
                       pair.delivered);
  });
  return reasons;
}

}  // namespace skein
