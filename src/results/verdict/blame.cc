#include "results/verdict/blame.hh"

#include <fmt/format.h>

#include <algorithm>

#include "record/late_share.hh"
#include "results/verdict/evidence.hh"
#include "results/verdict/names.hh"

// Whenever a host waits for a peer, either some host is at that moment behind for a reason of its own, or
// watermarks are on their way. So only a host's own waits can make it the cause, however many wait for it,
// and what no host's own waits explain is the network's.
namespace skein {
namespace {

using Cause = Blame::Cause;

// The step in which the kernel reports stolen time.
constexpr Nanos kShortPiece = std::chrono::milliseconds{10};

double share_of(Nanos part, Nanos whole) {
  return whole > Nanos{0} ? to_seconds(part) / to_seconds(whole) : 0;
}

// Any guest loses up to a tenth of a core in pieces too short to make anything late, and the kernel's count
// does not tell those from the rest.
Nanos stolen_past_usual(const Waits& waits) {
  return std::max(waits.stolen_from_threads - waits.span / 10, Nanos{0});
}

// The long stretches for which threads were away with no other thread on their cores, as far as time was
// stolen, and if that is most of their absence.
Nanos stolen_in_stretches(const Waits& waits) {
  const Nanos seen = std::min(waits.stolen_from_threads, waits.absent - waits.queued);
  return 2 * seen > waits.absent ? seen : Nanos{0};
}

Nanos surely_stolen(const Waits& waits) {
  return std::max(stolen_past_usual(waits), stolen_in_stretches(waits));
}

// Threads that share cores with applications always wait for them, but mostly too briefly to matter.
Nanos surely_crowded(const Waits& waits) {
  return waits.threads > 0 ? std::min(waits.crowded, waits.queued) : waits.crowded;
}

bool accounts_for(Nanos time, Nanos lateness) { return 2 * time >= lateness; }

// Whether its busiest thread was full in at least half of the seconds in which it made anything late. Real
// packets can be late while the engine keeps time, and a mean over its waits takes in idle seconds too.
bool was_full_when_late(const HostFacts& host) {
  Seconds late = host.late_releases;
  late.add(host.late_packets);
  return late.count() > 0 && 2 * late.count_shared_with(host.full) >= late.count();
}

struct Suspect {
  Cause cause{};
  Nanos time{0};  // How much of a host's own waits it can account for.
};

// Time that was taken from the threads accounts for as much of their waits, and for none of link state's.
// The last four add up to all of the host's own waits. The first two are reasons for some of those, and so go
// first. The chief is the first that accounts for half, or else the greatest of the four.
Cause chief_cause(const HostFacts& host) {
  const Waits& waits = host.late_waits;
  const Nanos for_threads = waits.for_workers + waits.for_edge;
  // A guest's kernel may count stolen time as its thread's own work. The short pieces are spread over the
  // whole span, so few of them fall in a burst.
  const Nanos miscounted = std::min(waits.stolen_from_threads, stolen_past_usual(waits) + kShortPiece);
  const Nanos load = waits.is_full() || was_full_when_late(host)
                         ? waits.for_workers
                         : std::max(waits.self_made - miscounted, Nanos{0});
  const Nanos stolen = std::max(std::min(stolen_past_usual(waits), for_threads),
                                std::min(stolen_in_stretches(waits), for_threads - waits.self_made));
  const std::array<Suspect, 6> suspects{{{Cause::kHypervisor, stolen},
                                         {Cause::kApplications, std::min(surely_crowded(waits), for_threads)},
                                         {Cause::kLinkState, waits.for_link_state},
                                         {Cause::kEdge, waits.for_edge},
                                         {Cause::kLoad, load},
                                         {Cause::kStalls, waits.for_workers - load}}};
  for (const Suspect& suspect : suspects)
    if (accounts_for(suspect.time, waits.for_itself())) return suspect.cause;
  return std::ranges::max(std::span(suspects).last(4), {}, &Suspect::time).cause;
}

Nanos latest_start(const HostFacts& host) {
  return host.apps.empty() ? Nanos{0} : std::ranges::max(host.apps, {}, &AppExit::start_late).start_late;
}

class Inquiry {
 public:
  Inquiry(const RunHeader& header, std::span<const HostFacts> hosts, const Evidence* evidence)
      : header_(header), hosts_(hosts), evidence_(evidence) {
    for (const HostFacts& host : hosts_) {
      totals_ += host.latest.totals;
      longest_ = std::max(longest_, host.late_waits.in_all());
      own_ += host.late_waits.for_itself();
    }
  }

  Blame conclude() const {
    const HostFacts& slowest =
        host_with_most([](const HostFacts& host) { return host.late_waits.for_itself(); });
    if (slowest.late_waits.lead_left < Nanos{0}) return blame_used_lead(slowest);
    const Nanos own = slowest.late_waits.for_itself();
    const bool is_own = own > Nanos{0} && own >= longest_ - own_;
    if (is_mostly_at_the_edge() &&
        (is_own || longest_ == Nanos{0} || 2 * totals_.real_late_at_endpoints > totals_.real_late))
      return blame_edge(host_with_most([](const HostFacts& host) { return host.latest.totals.real_late; }));
    if (is_own) return blame(slowest, chief_cause(slowest), own);
    if (longest_ > Nanos{0} || !is_in_order(totals_)) return blame_network();
    if (const HostFacts& host = host_with_most(&HostFacts::epochs_late); host.epochs_late > 0) {
      return {Cause::kLinkState, name(host),
              fmt::format("{} did not build its link state in time. {}", name(host), kForLinkState)};
    }
    if (const HostFacts& host = host_with_most(was_full_when_late); was_full_when_late(host)) {
      return {Cause::kLoad, name(host),
              fmt::format("The engine kept time, but real packets on {} did not, {}", name(host),
                          explain_load(host))};
    }
    if (const HostFacts& host = host_with_most(latest_start); latest_start(host) > kStartLateAfter) {
      return {
          Cause::kApplications, name(host),
          fmt::format("The engine kept time, but applications on {} began late. Spread out their `start`, "
                      "stop other work, or add cores.",
                      name(host))};
    }
    return {Cause::kApplications, "",
            "The engine kept time, but the threads that serve applications did not. Stop other work, or give "
            "`--cores` some cores and leave the rest to the applications."};
  }

 private:
  template <typename Measure>
  const HostFacts& host_with_most(const Measure& measure) const {
    return *std::ranges::max_element(hosts_, {}, measure);
  }
  std::string name(const HostFacts& host) const { return std::string(host_name(header_, host.host)); }
  bool is_alone() const { return header_.hosts.size() == 1; }

  // Of those during which, or just after which, `front` was late.
  Nanos longest_stall(const HostFacts& host, const HostFacts& front) const {
    std::vector<HostStall> stalls = host.stalls;
    if (evidence_ != nullptr && evidence_->brief_stalls.contains(host.host))
      std::ranges::copy(evidence_->brief_stalls.at(host.host), std::back_inserter(stalls));
    Nanos longest{0};
    for (const HostStall& stall : stalls) {
      Seconds around;
      around.add(stall.end());
      around.add(stall.end() + std::chrono::seconds{1});
      if (around.count_shared_with(front.late_releases) > 0) longest = std::max(longest, stall.length);
    }
    return longest;
  }

  Blame blame_used_lead(const HostFacts& front) const {
    const Nanos behind = -front.late_waits.lead_left;
    const std::string what =
        fmt::format("The background used up its lead, and fell {:.0f} ms behind", 1e3 * to_seconds(behind));
    const auto stall_of = [&](const HostFacts& host) {
      return &host == &front ? Nanos{0} : longest_stall(host, front);
    };
    const HostFacts& stalled = host_with_most(stall_of);
    if (accounts_for(stall_of(stalled), behind + header_.background.lead)) {
      return {Cause::kStalls, name(stalled),
              fmt::format("{}, as {} stood still for {:.0f} ms. Stop other work on its machine, or lengthen "
                          "background.lead; `skein doctor` finds stalls.",
                          what, name(stalled), 1e3 * to_seconds(stall_of(stalled)))};
    }
    return {
        Cause::kLoad, is_alone() ? name(front) : "",
        what +
            ". If lead_left_ns in waits.csv falls steadily, add cores; otherwise lengthen background.lead."};
  }

  // A real packet's release is the last of its hops. An engine that is behind makes the others late too.
  bool is_mostly_at_the_edge() const {
    return header_.format >= 9 && is_in_order(totals_) && 2 * totals_.real_late > totals_.releases.late;
  }

  Blame blame_edge(const HostFacts& host) const {
    const Totals& totals = host.latest.totals;
    const auto say = [&](Cause cause, uint64_t packets, std::string_view why) {
      return Blame{cause, name(host),
                   fmt::format("{:.0f}% of the late real packets on {} {}",
                               100 * static_cast<double>(packets) / static_cast<double>(totals.real_late),
                               name(host), why)};
    };
    const uint64_t at_endpoints = totals.real_late_at_endpoints, by_skein = totals.real_late - at_endpoints;
    if (at_endpoints > by_skein) {
      // Nothing watches those cores. A packet needs two, and each is taken to have lost as much as a thread.
      const double robbed = 2 * share_of(surely_stolen(host.waits), host.waits.threads * host.waits.span);
      if (2 * robbed * static_cast<double>(totals.real.delivered) >= static_cast<double>(at_endpoints))
        return say(Cause::kHypervisor, at_endpoints,
                   "waited for their endpoints' cores, while the hypervisor kept taking cores away. Use "
                   "another machine.");
      return say(Cause::kApplications, at_endpoints,
                 "waited for the cores that run their endpoints' network stacks. Send fewer, leave the "
                 "applications more cores, or stop other work.");
    }
    if (was_full_when_late(host))
      return say(Cause::kLoad, by_skein, "waited for skein, " + explain_load(host));
    if (2 * totals.real_late_in_bursts > by_skein)
      return say(Cause::kLoad, totals.real_late_in_bursts,
                 "came in bursts that skein could not send in time. Send fewer, or add cores.");
    const uint64_t stalled = by_skein - totals.real_late_in_bursts;
    if (surely_stolen(host.waits) > Nanos{0} &&
        accounts_for(surely_stolen(host.waits), totals.releases.max_late))
      return say(Cause::kHypervisor, stalled,
                 "waited for threads whose cores the hypervisor had taken. Use another machine.");
    if (surely_crowded(host.waits) > Nanos{0} &&
        accounts_for(surely_crowded(host.waits), totals.releases.max_late))
      return say(Cause::kApplications, stalled,
                 fmt::format("waited for threads that applications kept from their cores. {}", kForCrowding));
    return say(
        Cause::kStalls, stalled,
        "waited for a thread that was not run. Stop other work on its machine; `skein doctor` finds stalls.");
  }

  Blame blame(const HostFacts& host, Cause cause, Nanos held_for) const {
    const std::string what =
        is_alone() ? "The engine fell behind"
                   : fmt::format("{} held the run up for {:.0f}% of the time that it was behind", name(host),
                                 100 * std::min(1.0, share_of(held_for, longest_)));
    return {cause, name(host),
            fmt::format("{}, {}{}", what, explain(cause, host, held_for),
                        lead_would_help(cause, host) ? kForALead : "")};
  }

  // About how many synthetic packets take a thread as long as one real one.
  static constexpr uint64_t kRealCost = 30;
  bool is_mostly_real() const { return kRealCost * totals_.real.offered > totals_.synthetic.offered; }

  // It hides the workers' bursts and stalls, but adds nothing to their mean pace. Its front and its feed take
  // about a fifth of the cores: journal/a-front-with-room.md.
  bool lead_would_help(Cause cause, const HostFacts& host) const {
    constexpr double kMostLoad = 0.8;
    return header_.allows_lead && !header_.background.has_lead() && totals_.real.offered > 0 &&
           !is_mostly_real() && host.waits.mean_load < kMostLoad &&
           (cause == Cause::kLoad || cause == Cause::kStalls || cause == Cause::kHypervisor);
  }

  std::string explain_load(const HostFacts& host) const {
    const double busy = 100 * host.late_waits.busiest_load;
    const std::string how =
        host.late_waits.is_full() ? fmt::format("with its busiest thread {:.0f}% busy.", busy)
        : was_full_when_late(host)
            ? fmt::format("with its busiest thread at least {:.0f}% busy at the time.",
                          100 * Waits::kFullLoad)
            : fmt::format("through bursts of its own work, with its busiest thread {:.0f}% busy on average.",
                          busy);
    if (is_mostly_real()) return how + " Most of the work was real packets: send fewer, or add cores.";
    // A host that is behind takes longer than the run does.
    const Waits& all = host.waits;
    const double need = std::max({host.late_waits.busiest_load, Waits::kFullLoad,
                                  all.busiest_load * share_of(all.span, all.time.time_since_epoch())});
    constexpr double kEasyLoad = 0.3, kBearableLoad = 0.7;
    const double present = header_.background.sample;
    if (header_.background.has_lead())
      return how +
             " With a lead, the front forwards the real packets and the background that they meet: add "
             "cores, raise "
             "`background.hot`, or try a sample in place of the lead.";
    if (header_.least_sample > present * kBearableLoad / need) return how + " Add cores or hosts.";
    // How much would run whole for their sake follows from the routes.
    if (totals_.real.offered > 0)
      return how + " Add cores or hosts, or ask `skein check` for a sample that fits.";
    return how + fmt::format(" Try `--sample {:.2g}`, or add cores or hosts.",
                             std::max(header_.least_sample, present * kEasyLoad / need));
  }

  std::string explain(Cause cause, const HostFacts& host, Nanos lateness) const {
    const Waits& waits = host.late_waits;
    const auto ms = [](Nanos span) { return 1e3 * to_seconds(span); };
    switch (cause) {
      case Cause::kHypervisor:
        return fmt::format(
            "and its hypervisor took {:.0f} ms from its threads, against {:.0f} ms of waiting. {}",
            ms(waits.stolen_from_threads), ms(lateness),
            is_alone() ? "Use another machine." : "Leave it out.");
      case Cause::kApplications:
        return fmt::format("and its applications kept its threads from their cores for {:.0f} ms. {}",
                           ms(surely_crowded(waits)), kForCrowding);
      case Cause::kLinkState:
        return fmt::format("waiting for link state. {}", kForLinkState);
      case Cause::kEdge:
        return "waiting for its applications' packets to be read. Send fewer, or give it more cores.";
      case Cause::kLoad:
        return explain_load(host);
      case Cause::kStalls:
        return fmt::format(
            "with its busiest thread only {:.0f}% busy, so it was stalled. Stop other work on "
            "its machine; `skein doctor` finds stalls.",
            100 * waits.busiest_load);
      case Cause::kNetwork:
      case Cause::kRough:
      case Cause::kLumps:
      case Cause::kSlack:
        break;
    }
    return "because its packets were slow to reach the others. Leave it out.";
  }

  Nanos waited_for(const HostFacts& peer) const {
    Nanos sum{0};
    for (const HostFacts& host : hosts_) sum += host.late_waits.for_peer[index_of(peer.host)];
    return sum;
  }

  Blame blame_network() const {
    const HostFacts& far = host_with_most([this](const HostFacts& host) { return waited_for(host); });
    Nanos others_waited{0};
    for (const HostFacts& host : hosts_)
      if (&host != &far) others_waited += host.late_waits.for_peers();
    // Of two hosts, each can only wait for the other.
    if (hosts_.size() < 3 || share_of(waited_for(far), others_waited) < 0.75) {
      return {Cause::kNetwork, "",
              "No host was slow, but their packets took too long to reach each other. Use fewer hosts or a "
              "quicker network; `skein doctor --cluster` measures it."};
    }
    const Nanos held_for = waited_for(far) / (std::ssize(hosts_) - 1);
    const bool is_robbed = accounts_for(surely_stolen(far.late_waits), held_for);
    return blame(far, is_robbed ? Cause::kHypervisor : Cause::kNetwork, held_for);
  }

  static constexpr std::string_view kForCrowding =
      "Give `--cores` some cores and leave the rest to the applications.";
  static constexpr std::string_view kForALead =
      " With `--set background.lead=1s`, real packets wait for no worker.";
  static constexpr std::string_view kForLinkState = "Give it more cores, or lengthen `time.epoch`.";

  const RunHeader& header_;
  std::span<const HostFacts> hosts_;
  const Evidence* evidence_;
  Totals totals_;
  Nanos longest_{0};  // That any host waited while it was behind.
  Nanos own_{0};      // Of all hosts.
};

}  // namespace

std::string_view name_of(Cause cause) {
  return std::array<std::string_view, 10>{"hypervisor", "load",         "stalls", "edge",  "link_state",
                                          "network",    "applications", "rough",  "lumps", "slack"}
      .at(index_of(cause));
}

Blame find_blame(const RunHeader& header, std::span<const HostFacts> hosts, const Evidence* evidence) {
  return Inquiry(header, hosts, evidence).conclude();
}

// Only the front's host measures the lead that is left.
bool is_hidden_by_lead(const HostFacts& host, std::span<const HostFacts> hosts) {
  return std::ranges::any_of(hosts, [&](const HostFacts& front) {
    return front.host != host.host && front.waits.has_lead() && front.waits.lead_left >= Nanos{0};
  });
}

}  // namespace skein
