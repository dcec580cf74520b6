#include "results/verdict/summary.hh"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/text.hh"
#include "results/verdict/evidence.hh"
#include "results/verdict/largest_partition.hh"
#include "results/verdict/names.hh"
#include "results/verdict/owners.hh"

namespace skein {
namespace {

Summary from_header(const RunHeader& header) {
  Summary summary{.run = header.run,
                  .name = header.name,
                  .version = header.version,
                  .part_format = header.format,
                  .seed = header.seed,
                  .offline = header.offline,
                  .sync = header.sync,
                  .replay_of = header.replay_of,
                  .start_unix_ns = header.start_unix_ns,
                  .duration = header.duration,
                  .satellites = header.satellites,
                  .terminals = header.terminals,
                  .gateways = header.gateways,
                  .endpoints = header.endpoints};
  summary.warnings = header.warnings;
  summary.host_timeout = header.host_timeout;
  summary.has_controller = header.has_controller;
  for (const std::string& name : header.hosts) summary.hosts.push_back({.name = name});
  return summary;
}

void add_host(Summary& summary, const HostFacts& host) {
  summary.totals += host.latest.totals;
  summary.time = std::max({summary.time, host.latest.time, host.end});
  summary.startup = std::max(summary.startup, host.usage.startup);
  summary.wall = std::max(summary.wall, host.usage.wall);
  summary.lost_records += host.lost_records;
  // Every host sees every epoch and counts the whole constellation's handovers.
  summary.epochs_applied = std::max(summary.epochs_applied, host.epochs_applied);
  summary.epochs_late = std::max(summary.epochs_late, host.epochs_late);
  summary.answers = std::max(summary.answers, host.answers);
  summary.answers_late = std::max(summary.answers_late, host.answers_late);
  summary.handovers = std::max(summary.handovers, host.handovers);
  summary.most_unplaced = std::max(summary.most_unplaced, host.most_unplaced);
  summary.cross_host_handovers = std::max(summary.cross_host_handovers, host.cross_host_handovers);
  if (host.ended && own_failure(host) == nullptr) summary.leaked += host.latest.totals.in_flight;
  if (index_of(host.host) >= summary.hosts.size()) return;
  summary.hosts[index_of(host.host)].usage = host.usage;
  summary.hosts[index_of(host.host)].platform = host.platform;
  summary.hosts[index_of(host.host)].waits = host.waits;
  summary.hosts[index_of(host.host)].stalls = host.stalls;
}

void note_readers(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts) {
  std::set<EndpointId> read, awaited;
  for (const HostFacts& host : hosts) {
    read.insert(host.notices_read.begin(), host.notices_read.end());
    awaited.insert(host.notices_awaited.begin(), host.notices_awaited.end());
  }
  const auto name = [&](EndpointId endpoint) {
    return node_name(header, NodeId{header.satellites + header.gateways + index_of(endpoint)});
  };
  std::vector<std::string> unread;
  for (const EndpointId endpoint : read) summary.notices_read.emplace_back(name(endpoint));
  for (const EndpointId endpoint : awaited) {
    if (!read.contains(endpoint)) unread.emplace_back(name(endpoint));
  }
  if (unread.empty() || summary.running) return;
  summary.warnings.push_back(
      fmt::format("no program read the notices of {}; one gets them from $SKEIN_API/notices there, or on an "
                  "endpoint with notices_of",
                  first_few(unread)));
}

void mark_down(Summary& summary, HostId host, RunTime time) {
  if (index_of(host) >= summary.hosts.size()) return;
  HostSummary& lost = summary.hosts[index_of(host)];
  lost.down = true;
  lost.down_at = std::min(time, lost.down_at.value_or(kNever));
}

// A host that was itself paused finds all the others silent, so the losses that it reports are ignored.
void mark_losses(Summary& summary, const RunHeader& header, const HostFacts& witness, const Sides& sides) {
  if (const Stop* failure = own_failure(witness)) return mark_down(summary, witness.host, failure->time);
  // A host that has lost the largest partition is itself the one that is cut off, and cannot tell when others
  // failed.
  const bool is_cut_off =
      (sides.largest_partition.any() && witness.is_down_in_own_log()) ||
      std::any_of(witness.losses.begin(), witness.losses.end(),
                  [&](const PeerLoss& loss) { return sides.largest_partition[index_of(loss.peer)]; });
  for (const PeerLoss& loss : witness.losses) {
    if (index_of(loss.peer) >= summary.hosts.size()) continue;
    // Nor does the word of a host that has died since count against one that has not.
    const bool is_outlived = !sides.members[index_of(witness.host)] && sides.members[index_of(loss.peer)];
    // The log held any loss from before it took the witness down against the witness.
    const bool is_its_own = std::ranges::any_of(witness.taken_down, [&](const TakenDown& taken) {
      return taken.host == witness.host && loss.time < taken.time;
    });
    if (!is_cut_off && !is_outlived && !is_its_own) mark_down(summary, loss.peer, loss.time);
    if (sides.largest_partition[index_of(loss.peer)]) mark_down(summary, witness.host, loss.time);
    HostSummary& lost = summary.hosts[index_of(loss.peer)];
    lost.lost_by.emplace_back(host_name(header, witness.host));
    if (!sides.largest_partition[index_of(loss.peer)])
      lost.terminals_down = std::max(lost.terminals_down, loss.terminals_served);
  }
}

// A host whose satellites the log has taken down stays down, even if those that had lost it have died since.
// It is down from the first break between it and a host that the log still had up.
void mark_taken_down(Summary& summary, std::span<const HostFacts> hosts, const HostFacts& witness) {
  for (const TakenDown& taken : witness.taken_down) {
    if (index_of(taken.host) >= summary.hosts.size() || summary.hosts[index_of(taken.host)].down) continue;
    HostSet up_then = first_hosts(summary.hosts.size());
    for (const TakenDown& other : witness.taken_down) {
      if (other.time <= taken.time) up_then &= ~only(other.host);
    }
    mark_down(summary, taken.host, taken.time);
    for (const HostFacts& host : hosts) {
      for (const PeerLoss& loss : host.losses) {
        if (host.host == taken.host ? contains(up_then, loss.peer)
                                    : loss.peer == taken.host && contains(up_then, host.host))
          mark_down(summary, taken.host, loss.time);
      }
    }
  }
}

// A paused host can only guess when it was given up. A pause after its work is no fault, unless a peer that
// it had kept was still waiting, and gave it up.
void settle_pause(HostFacts& paused, std::span<const HostFacts> hosts) {
  RunTime given_up = kNever;
  for (const HostFacts& peer : hosts) {
    const auto loss = std::ranges::find(peer.losses, paused.host, &PeerLoss::peer);
    if (loss != peer.losses.end() && std::ranges::count(paused.losses, peer.host, &PeerLoss::peer) == 0)
      given_up = std::min(given_up, loss->time);
  }
  const auto pause = std::ranges::find_if(
      paused.stops, [](const Stop& stop) { return stop.reason == Stop::Reason::kFenced; });
  if (pause == paused.stops.end()) return;
  if (given_up != kNever) pause->time = given_up;
  if (given_up == kNever && pause->is_after_work) paused.stops.erase(pause);
}

const HostFacts* facts_of(std::span<const HostFacts> hosts, HostId host) {
  const auto found =
      std::find_if(hosts.begin(), hosts.end(), [&](const auto& each) { return each.host == host; });
  return found == hosts.end() ? nullptr : &*found;
}

// A host that nobody lost, but whose part has no end, was last known at its latest checkpoint.
void mark_unended(Summary& summary, std::span<const HostFacts> hosts) {
  for (size_t index = 0; index < summary.hosts.size(); ++index) {
    const auto host = static_cast<HostId>(index);
    const HostFacts* facts = facts_of(hosts, host);
    if (!summary.hosts[index].down && (facts == nullptr || !facts->ended))
      mark_down(summary, host, facts == nullptr ? RunTime{} : facts->latest.time);
  }
}

void list_endpoints_down(HostSummary& lost, HostId host, const RunHeader& header, const HostFacts* facts,
                         const Evidence* evidence) {
  const bool recorded_all = facts != nullptr && facts->ended && own_failure(*facts) == nullptr;
  for (uint32_t index = 0; index < std::min<size_t>(header.endpoints, header.host_of_endpoint.size());
       ++index) {
    if (header.host_of_endpoint[index] != host) continue;
    const std::string name(node_name(header, endpoint_node(header, EndpointId{index})));
    lost.nodes_down.push_back(name);
    if (evidence != nullptr)
      lost.endpoints_down.push_back({name, evidence->packets.last_packet[index],
                                     recorded_all ? facts->end : evidence->last_entry[index]});
  }
}

// A host started the controller if it outlasted all those before it.
std::vector<std::string> names_on_lost_first_hosts(const Summary& summary, const std::string& name) {
  std::vector<std::string> names;
  std::optional<RunTime> handed_on;
  for (const HostSummary& host : summary.hosts) {
    if (!host.down) break;
    if (!names.empty() && host.down_at <= handed_on) continue;
    names.push_back(names.empty() ? name : fmt::format("{}@{}", name, host.name));
    handed_on = host.down_at;
  }
  return names;
}

void list_apps(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts) {
  std::set<std::string_view> ended;
  for (const HostFacts& host : hosts) {
    summary.apps.insert(summary.apps.end(), host.apps.begin(), host.apps.end());
    for (const AppExit& app : host.apps) ended.insert(app.name);
  }
  const auto lose = [&](const std::string& name) {
    if (!summary.running && !ended.contains(name)) summary.apps.push_back({.name = name, .is_lost = true});
  };
  for (const auto& [name, endpoint] : header.apps) {
    if (endpoint == AppPlace::kOnFirstHost) {
      std::ranges::for_each(names_on_lost_first_hosts(summary, name), lose);
    } else if (summary.hosts.at(index_of(header.host_of_endpoint.at(index_of(endpoint)))).down) {
      lose(name);
    }
  }
  std::ranges::stable_sort(summary.apps, {}, &AppExit::name);
}

// Summed over hosts, packets offered minus packets ended gives those that a lost host held or had been sent.
// The difference is negative if that host offered more after its last checkpoint.
void settle_counts(Totals& totals, const Evidence* evidence) {
  if (evidence != nullptr) {
    FateCounts& synthetic = totals.synthetic;
    synthetic.host_lost += synthetic.offered - std::min(synthetic.offered, synthetic.ended());
    const PacketTally& packets = evidence->packets;
    totals.real = packets.fates;
    // Hosts count every packet that slipped as late, for want of a proof.
    if (packets.proof) totals.real_late = totals.real_late_drops = 0;
    totals.real_late = std::max(totals.real_late, packets.late);
    totals.real_late_drops = std::max(totals.real_late_drops, packets.late_drops);
    totals.real_slipped = std::max(totals.real_slipped, packets.slipped);
    totals.releases.early = std::max(totals.releases.early, packets.early);
    totals.emulator_drops = std::max(totals.emulator_drops, packets.emulator_drops);
  }
  totals.synthetic.offered = totals.synthetic.ended();
  totals.real.offered = totals.real.ended();
}

// What a host that is down did last is not known, so it counts even if no packet is known to be lost.
bool may_have_other_fates(const Summary& summary, std::span<const HostFacts> hosts) {
  const Totals& totals = summary.totals;
  const auto built_other_epochs = [](const HostFacts& host) {
    return std::ranges::count(host.stops, Stop::Reason::kMismatch, &Stop::reason) > 0;
  };
  return totals.real.host_lost + totals.synthetic.host_lost + totals.emulator_drops > 0 ||
         std::ranges::any_of(summary.hosts, &HostSummary::down) ||
         std::ranges::any_of(hosts, built_other_epochs);
}

void warn_of_platforms(Summary& summary, bool has_tcp) {
  std::map<std::string, std::vector<std::string>> hosts_of_stand_in;
  std::vector<std::string> forcing;
  for (const HostSummary& host : summary.hosts) {
    const Platform& platform = host.platform;
    if (has_tcp && !platform.stand_in_control.empty())
      hosts_of_stand_in[platform.stand_in_control].push_back(host.name);
    if (platform.forces_blocking) forcing.push_back(host.name);
  }
  for (const auto& [control, names] : hosts_of_stand_in) {
    summary.warnings.push_back(
        fmt::format("TCP was {} by default on {}, because net.ipv4.tcp_allowed_congestion_control lacks "
                    "cubic there; add it, "
                    "or name a `congestion_control`",
                    control, fmt::join(names, ", ")));
  }
  if (forcing.empty()) return;
  summary.warnings.push_back(
      fmt::format("the kernel refused a seccomp notifier on {}, so applications there could not make "
                  "descriptor 1 or 2 non-blocking, even if it was a pipe or a socket of their own",
                  fmt::join(forcing, ", ")));
}

void take_exact_figures(Summary& summary, const RunHeader& header, const Evidence& evidence) {
  ExactCheck& check = summary.exact_check.emplace(header, evidence.packets.checks);
  check.wall = evidence.exact->wall;
  check.as_run = summary.totals;
  summary.totals.synthetic = evidence.exact->totals.synthetic;
  for (const auto figure :
       {&Totals::synthetic_hops, &Totals::synthetic_delay_ns, &Totals::synthetic_delay_ns_high,
        &Totals::synthetic_digest, &Totals::synthetic_skipped, &Totals::synthetic_looped,
        &Totals::synthetic_dead_next_hop})
    summary.totals.*figure = evidence.exact->totals.*figure;
}

Summary summarize(const RunHeader& header, std::span<const HostFacts> hosts, const Sides& sides,
                  const Evidence* evidence) {
  Summary summary = from_header(header);
  summary.running = evidence == nullptr;
  for (const HostFacts& host : hosts) {
    add_host(summary, host);
    mark_losses(summary, header, host, sides);
  }
  for (const HostFacts& host : hosts) {
    if ((sides.largest_partition.any() ? sides.largest_partition : sides.members)[index_of(host.host)])
      mark_taken_down(summary, hosts, host);
  }
  if (summary.most_unplaced > 0) {
    summary.warnings.push_back(
        fmt::format("up to {} terminals at once had no satellite, because none in their reach had room",
                    summary.most_unplaced));
  }
  if (evidence != nullptr) {
    mark_unended(summary, hosts);
    summary.error_p99 = evidence->packets.error_p99;
    summary.packet_notes = evidence->packets.notes.summarise(header);
    if (const auto warning = evidence->packets.notes.trace_warning(header))
      summary.warnings.push_back(*warning);
    warn_of_platforms(summary, evidence->packets.notes.has_tcp());
  }
  for (const HostFacts& host : hosts) {
    for (const Stop& stop : host.stops) {
      if (ends_the_run(summary, host, stop) && (!summary.stop || stop.time < summary.stop->time))
        summary.stop = stop;
    }
  }
  note_readers(summary, header, hosts);
  list_owners(summary, header, hosts);
  for (size_t index = 0; index < summary.hosts.size(); ++index) {
    const auto host = static_cast<HostId>(index);
    if (summary.hosts[index].down)
      list_endpoints_down(summary.hosts[index], host, header, facts_of(hosts, host), evidence);
  }
  list_apps(summary, header, hosts);
  settle_counts(summary.totals, evidence);
  // Format 1 did not record all that it did out of order in real time.
  summary.in_order = is_in_order(summary.totals) && (header.format > 1 || header.offline);
  summary.repeatable = summary.in_order && (header.format < 4 || !may_have_other_fates(summary, hosts));
  summary.background = header.background;
  if (evidence != nullptr && evidence->exact != nullptr) take_exact_figures(summary, header, *evidence);
  if (header.background.has_lead() && header.hosts.size() > 1 && !header.host_of_endpoint.empty())
    summary.front_host = host_name(header, header.host_of_endpoint.front());
  summary.exact = summary.repeatable && header.background.is_exact();
  judge(summary, header, hosts, evidence);
  if (header.format > 2 && !summary.blame &&
      (summary.verdict == Verdict::kUsable || summary.verdict == Verdict::kLate))
    summary.blame = find_blame(header, hosts, evidence);
  if (summary.verdict == Verdict::kLate && summary.answers_late > 0 && summary.reasons.size() == 1)
    summary.blame = {Blame::Cause::kApplications, "",
                     "The engine kept time, but the controller did not. Lengthen `routing.lag` and "
                     "`routing.period`, or run offline."};
  return summary;
}

}  // namespace

uint64_t mean_delay_ns(const Totals& totals) {
  __extension__ using Wide = unsigned __int128;
  const Wide sum = Wide{totals.synthetic_delay_ns_high} << 64 | totals.synthetic_delay_ns;
  return totals.synthetic.delivered == 0 ? 0 : static_cast<uint64_t>(sum / totals.synthetic.delivered);
}

// What stopped only hosts that are down did not stop the run. Before format 4 that held only of falling
// behind.
bool ends_the_run(const Summary& summary, const HostFacts& host, const Stop& stop) {
  const bool is_cut_off = index_of(host.host) < summary.hosts.size() &&
                          summary.hosts[index_of(host.host)].down &&
                          !std::ranges::all_of(summary.hosts, &HostSummary::down);
  return &stop != own_failure(host) &&
         !(is_cut_off && (summary.part_format >= 4 || stop.reason == Stop::Reason::kBehind));
}

const Stop* own_failure(const HostFacts& host) {
  for (const Stop& stop : host.stops)
    if (stop.reason == Stop::Reason::kFenced || stop.reason == Stop::Reason::kFailed) return &stop;
  return nullptr;
}

Summary summary_so_far(const RunHeader& header, std::span<const HostFacts> hosts, RunTime now,
                       const Sides& sides) {
  Summary summary = summarize(header, hosts, sides, nullptr);
  summary.time = now;
  return summary;
}

Summary final_summary(const RunHeader& header, std::span<const HostFacts> hosts, const Evidence& evidence) {
  std::vector<HostFacts> facts(hosts.begin(), hosts.end());
  for (HostFacts& host : facts) settle_pause(host, hosts);
  return summarize(header, facts, find_sides(facts, evidence.absent), &evidence);
}

}  // namespace skein
