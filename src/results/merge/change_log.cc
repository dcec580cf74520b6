#include "results/merge/change_log.hh"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/text.hh"
#include "model/scenario/changes.hh"
#include "results/verdict/evidence.hh"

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

HostSet hosts_up(const Summary& summary) {
  HostSet up = 0;
  for (const HostId host : hosts_in(first_hosts(summary.hosts.size()))) {
    if (!summary.hosts[index_of(host)].down) up |= only(host);
  }
  return up;
}

namespace {

// `parts` may not be empty.
const Part& part_with_log(std::span<const Part> parts, const Summary& summary) {
  const auto is_up = [up = hosts_up(summary)](const Part& part) { return contains(up, part.facts.host); };
  if (parts.front().format < 3) {
    const auto standing = [&](const Part& part) {
      return std::tuple{is_up(part), part.facts.ended, part.changes.size()};
    };
    return *std::ranges::max_element(parts, {}, standing);
  }
  const bool is_any_up = std::ranges::any_of(parts, is_up);
  std::vector<std::span<const AppliedChange>> logs;
  std::vector<const Part*> keepers;
  for (const Part& part : parts) {
    if (is_up(part) == is_any_up) logs.emplace_back(keepers.emplace_back(&part)->changes);
  }
  return *keepers[most_agreed_log(logs)];
}

std::span<const AppliedChange> log_of_result(std::span<const Part> parts, const Summary& summary) {
  if (parts.empty()) return {};
  return part_with_log(parts, summary).changes;
}

// That each side has the loss of the other is no news.
std::vector<std::string_view> requests_of_other_sides(std::span<const Part> parts, const Summary& summary) {
  if (!parts.empty() && parts.front().format < 3) return {};
  std::set<std::string_view> seen;
  for (const AppliedChange& change : log_of_result(parts, summary)) seen.insert(change.text);
  std::vector<std::string_view> requests;
  for (const Part& part : parts) {
    for (const AppliedChange& change : part.changes) {
      if (!is_loss_of_host(change.text) && seen.insert(change.text).second) requests.push_back(change.text);
    }
  }
  return requests;
}

// The lost hosts whose records break off, if they are enough to have confirmed a change by themselves.
std::vector<std::string_view> unheard_side(std::span<const Part> parts, const Summary& summary) {
  if (parts.empty() || parts.front().format < 3) return {};
  const HostSet all = first_hosts(summary.hosts.size());
  HostSet unheard = all;
  bool one_has_left = false;  // Such a host parts from all the others, and records no loss.
  for (const Part& part : parts) {
    if (part.facts.ended) unheard &= ~only(part.facts.host);
    one_has_left |= own_failure(part.facts) != nullptr;
  }
  std::vector<std::string_view> names;
  for (const HostId host : hosts_in(unheard)) {
    if (const HostSummary& each = summary.hosts[index_of(host)];
        each.down && (one_has_left || !each.lost_by.empty())) {
      names.push_back(each.name);
    } else {
      unheard &= ~only(host);
    }
  }
  if (!outnumbers(unheard, all & ~unheard)) return {};
  return names;
}

}  // namespace

HostSet side_of_result(std::span<const Part> parts, const Summary& summary) {
  if (const HostSet up = hosts_up(summary); up != 0 || parts.empty() || summary.part_format < 7) return up;
  HostSet side = first_hosts(summary.hosts.size());
  for (const TakenDown& taken : part_with_log(parts, summary).facts.taken_down) side &= ~only(taken.host);
  return side;
}

std::string merge_changes(std::span<const Part> parts, const Summary& summary) {
  std::string text;
  for (const AppliedChange& change : log_of_result(parts, summary)) text += change.text;
  if (!text.empty()) text.insert(0, kChangesHeading);
  for (std::string_view request : requests_of_other_sides(parts, summary)) {
    text += "\n# This one held only on hosts that are down.\n";
    for (request = trimmed(request); !request.empty();) text += fmt::format("# {}\n", take_line(request));
  }
  return text;
}

std::vector<std::string> warn_of_other_sides(std::span<const Part> parts, const Summary& summary) {
  std::vector<std::string> warnings;
  if (const size_t count = requests_of_other_sides(parts, summary).size(); count > 0) {
    warnings.push_back(fmt::format(
        "{} of the changes asked for held only on hosts that are down: see the end of scenario.toml", count));
  }
  if (const std::vector<std::string_view> names = unheard_side(parts, summary); !names.empty()) {
    warnings.push_back(
        fmt::format("{} may have gone on after being lost, and any event confirmed there since is missing "
                    "from this result",
                    fmt::join(names, ", ")));
  }
  return warnings;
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
