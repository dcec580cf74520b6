#include "results/merge/change_log.hh"

#include <algorithm>
#include <map>

namespace skein {

size_t most_agreed_log(std::span<const std::span<const AppliedChange>> logs) {
  HostSet agreeing = first_hosts(logs.size());
  for (size_t at = 0;; ++at) {
    std::map<std::pair<EpochId, std::string_view>, HostSet> ways;
    for (const HostId host : hosts_in(agreeing)) {
      const std::span<const AppliedChange> log = logs[index_of(host)];
      if (at < log.size()) ways[{log[at].epoch, log[at].text}] |= only(host);
    }
    if (ways.empty()) return index_of(lowest_of(agreeing));
    agreeing = 0;
    for (const auto& [change, hosts] : ways) agreeing = outnumbers(hosts, agreeing) ? hosts : agreeing;
  }
}

std::string merge_changes(std::span<const Part> parts, const Summary& summary) {
  const auto is_up = [&](const Part& part) {
    const size_t host = index_of(part.facts.host);
    return host < summary.hosts.size() && !summary.hosts[host].down;
  };
  const bool is_any_up = std::ranges::any_of(parts, is_up);
  std::vector<std::span<const AppliedChange>> logs;
  for (const Part& part : parts) {
    if (is_up(part) == is_any_up) logs.emplace_back(part.changes);
  }
  if (logs.empty()) return {};
  const std::span<const AppliedChange> log = logs[most_agreed_log(logs)];
  if (log.empty()) return {};
  std::string text = "\n# The changes that were made during the run. Without them, this is how it began.\n";
  for (const AppliedChange& change : log) text += change.text;
  return text;
}

bool have_parted(const Part& a, const Part& b, EpochId epoch) {
  const auto has_lost = [](const Part& witness, const Part& peer) {
    return std::ranges::count(witness.facts.losses, peer.facts.host, &PeerLoss::peer) > 0;
  };
  const auto had_changed = [&](const Part& part) {
    return !part.changes.empty() && part.changes.front().epoch <= epoch;
  };
  return (has_lost(a, b) || has_lost(b, a)) && (had_changed(a) || had_changed(b));
}

}  // namespace skein
