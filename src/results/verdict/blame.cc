#include "results/verdict/blame.hh"

#include <fmt/format.h>

#include <algorithm>

#include "record/late_share.hh"
#include "results/verdict/names.hh"

// Whenever a host waits for a peer, either some host is at that moment behind for a reason of its own, or
// watermarks are on their way. So only a host's own waits can make it the cause, however many wait for it,
// and what no host's own waits explain is the network's.
namespace skein {
namespace {

using Cause = Blame::Cause;

// A thread that is this busy on average has no slack in its worse moments.
constexpr double kFullLoad = 0.85;

double share_of(Nanos part, Nanos whole) {
  return whole > Nanos{0} ? to_seconds(part) / to_seconds(whole) : 0;
}

// Stolen time is only a cause if there was about enough of it.
bool is_robbed(const Waits& waits, Nanos to_explain) {
  return share_of(waits.stolen, waits.span) >= 0.01 && 4 * waits.stolen >= to_explain;
}

class Inquiry {
 public:
  Inquiry(const RunHeader& header, std::span<const HostFacts> hosts) : header_(header), hosts_(hosts) {
    for (const HostFacts& host : hosts_) {
      totals_ += host.latest.totals;
      longest_ = std::max(longest_, host.late_waits.in_all());
      own_ += host.late_waits.for_itself();
    }
  }

  Blame conclude() const {
    const HostFacts& slowest =
        host_with_most([](const HostFacts& host) { return host.late_waits.for_itself(); });
    const Nanos own = slowest.late_waits.for_itself();
    if (own > Nanos{0} && own >= longest_ - own_) return blame_host(slowest);
    if (longest_ > Nanos{0} || !is_in_order(totals_)) return blame_network();
    if (const HostFacts& host = host_with_most(&HostFacts::epochs_late); host.epochs_late > 0) {
      return {Cause::kLinkState, name(host),
              fmt::format("{} did not build its link state in time. {}", name(host), kForLinkState)};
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

  Blame blame(const HostFacts& host, Cause cause, Nanos held_for, const std::string& why) const {
    const std::string what =
        is_alone() ? "The engine fell behind"
                   : fmt::format("{} held the run up for {:.0f}% of the time that it was behind", name(host),
                                 100 * std::min(1.0, share_of(held_for, longest_)));
    return {cause, name(host), fmt::format("{}, {}", what, why)};
  }

  Blame blame_hypervisor(const HostFacts& host, Nanos held_for) const {
    return blame(host, Cause::kHypervisor, held_for,
                 fmt::format("and lost {:.2f} of a core to its hypervisor. {}",
                             share_of(host.late_waits.stolen, host.late_waits.span),
                             is_alone() ? "Use another machine." : "Leave it out."));
  }

  Blame blame_host(const HostFacts& host) const {
    const Waits& waits = host.late_waits;
    const Nanos own = waits.for_itself();
    if (is_robbed(waits, own)) return blame_hypervisor(host, own);
    if (2 * waits.crowded >= own) {
      return blame(host, Cause::kApplications, own,
                   fmt::format("and its applications kept its threads from their cores for {:.0f} ms. Give "
                               "`--cores` some cores and leave the rest to the applications.",
                               1e3 * to_seconds(waits.crowded)));
    }
    if (waits.for_link_state > std::max(waits.for_workers, waits.for_edge))
      return blame(host, Cause::kLinkState, own, fmt::format("waiting for link state. {}", kForLinkState));
    if (waits.for_edge > waits.for_workers) {
      return blame(host, Cause::kEdge, own,
                   "waiting for its applications' packets to be read. Send fewer, or give it more cores.");
    }
    if (waits.busiest_load >= kFullLoad) {
      return blame(
          host, Cause::kLoad, own,
          fmt::format("with its busiest thread {:.0f}% busy. Lower `--scale`, or add cores or hosts.",
                      100 * waits.busiest_load));
    }
    if (2 * waits.self_made > waits.for_workers && waits.self_made > waits.stolen) {
      return blame(host, Cause::kLoad, own,
                   fmt::format("through bursts of its own work, with its busiest thread {:.0f}% busy on "
                               "average. Lower `--scale`, or add cores or hosts.",
                               100 * waits.busiest_load));
    }
    return blame(
        host, Cause::kStalls, own,
        fmt::format("with its busiest thread only {:.0f}% busy, so it was stalled. Stop other work on "
                    "its machine; `skein doctor` finds stalls.",
                    100 * waits.busiest_load));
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
    if (is_robbed(far.late_waits, held_for)) return blame_hypervisor(far, held_for);
    return blame(far, Cause::kNetwork, held_for,
                 "because its packets were slow to reach the others. Leave it out.");
  }

  static constexpr std::string_view kForLinkState = "Give it more cores, or lengthen `time.epoch`.";

  const RunHeader& header_;
  std::span<const HostFacts> hosts_;
  Totals totals_;
  Nanos longest_{0};  // That any host waited while it was behind.
  Nanos own_{0};      // Of all hosts.
};

}  // namespace

std::string_view name_of(Cause cause) {
  return std::array<std::string_view, 7>{"hypervisor", "load",    "stalls",      "edge",
                                         "link_state", "network", "applications"}
      .at(index_of(cause));
}

Blame find_blame(const RunHeader& header, std::span<const HostFacts> hosts) {
  return Inquiry(header, hosts).conclude();
}

}  // namespace skein
