#include "cluster/run/run_snapshot.hh"

#include "results/verdict/largest_partition.hh"

namespace skein {
namespace {

void set_counts(HostFacts& facts, const Counts& counts) {
  facts.latest.totals = counts.totals;
  facts.usage = counts.usage;
  facts.epochs_applied = counts.epochs_applied;
  facts.epochs_late = counts.epochs_late;
  facts.handovers = counts.handovers;
  facts.cross_host_handovers = counts.cross_host_handovers;
  facts.notices_late = counts.notices_late;
  facts.most_unplaced = counts.most_unplaced;
}

// Of two readings from one host.
Counts later_of(const Counts& a, const Counts& b) {
  const auto age = [](const Counts& counts) {
    const Totals& totals = counts.totals;
    return std::tuple{totals.releases.total + totals.synthetic.ended() + totals.real.ended(),
                      counts.epochs_applied, counts.usage.cpu};
  };
  return age(a) < age(b) ? b : a;
}

}  // namespace

Counts counts_of(const Progress& word) {
  const HostFacts& facts = word.facts;
  return {word.totals,        facts.usage,        facts.epochs_applied,
          facts.epochs_late,  facts.handovers,    facts.cross_host_handovers,
          facts.notices_late, facts.most_unplaced};
}

Counts RunSnapshot::counts_told_to(const HostGroup& side, size_t host) const {
  if (host != index_of(self) || side.none()) return counts_of(hosts[host]);
  Counts counts;
  for (size_t peer = 0; peer < told.size(); ++peer)
    if (side[peer]) counts = later_of(counts, told[peer]);
  return counts;
}

Summary RunSnapshot::summary(const AskStatus& request, std::vector<Counts>* counted) const {
  const HostSet failing = hosts[index_of(self)].failing & first_hosts(hosts.size());
  HostSet alive = first_hosts(hosts.size()) & ~failing;
  std::vector<const Progress*> words;
  words.reserve(hosts.size());
  for (const Progress& host : hosts) words.push_back(&host);
  for (const Progress& other : request.others) {
    const HostId host = other.facts.host;
    if (request.run != run || index_of(host) >= hosts.size() || !contains(failing, host)) continue;
    words[index_of(host)] = &other;
    alive |= only(host);
  }

  // Hosts declare each other lost some milliseconds apart, and judging by only the first of a partition's
  // losses can blame the wrong side. By then all the links that it cuts are failing, so those count as broken
  // too.
  std::vector<HostGroup> broken;
  std::vector<HostFacts> facts;
  for (const Progress* const word : words) {
    // It takes no side until it has started, which it may never do.
    if (word->state < RunState::kRunning) alive &= ~only(word->facts.host);
    broken.emplace_back(contains(alive, word->facts.host) ? word->failing : 0);
    facts.push_back(word->facts);
  }
  const Sides sides = find_sides(alive, broken, facts);
  // A word that knows nothing of the fault may be that of a host which has died since. Until a newer one
  // comes, or none does, it is not known which end of that link is down.
  for (HostFacts& witness : facts) {
    std::erase_if(witness.losses, [&](const PeerLoss& loss) {
      return sides.largest_partition[index_of(loss.peer)] &&
             !contains(words[index_of(loss.peer)]->failing, witness.host);
    });
  }
  // What a host does once it is cut off and down is not counted: no other host could tell of it if it died.
  for (size_t host = 0; host < hosts.size(); ++host) {
    const HostGroup& up = sides.largest_partition;
    Counts counts = up[host] ? counts_of(*words[host]) : counts_told_to(up, host);
    if (request.run == run && host < request.counted.size()) counts = later_of(counts, request.counted[host]);
    set_counts(facts[host], counts);
    if (counted != nullptr) counted->push_back(counts);
  }
  return summary_so_far(*header, facts, now, sides);
}

Status RunSnapshot::status(const AskStatus& request) const {
  Status status{.state = state, .run = run};
  if (!header) return status;
  status.host_timeout = header->host_timeout;
  status.word_on = header->run;
  status.word = hosts[index_of(self)];
  if (!status.is_running()) return status;
  status.summary = to_json(summary(request, &status.counted));
  for (const HostId host : hosts_in(out_of_reach))
    status.out_of_reach.push_back(header->hosts[index_of(host)]);
  return status;
}

}  // namespace skein
