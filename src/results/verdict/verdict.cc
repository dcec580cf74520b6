#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "results/verdict/evidence.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

constexpr std::string_view kFilesOutOfReach = "applications' files were out of reach on host";
// The reasons that a tolerance may excuse have one of these. So do those in earlier releases' results.
constexpr std::string_view kShareLate = "were over 1 ms late", kPairLate = "% of packets from",
                           kReleaseLate = "a usable run has none over 100 ms",
                           kEpochsLate = "epochs were not ready in time", kStoodStill = "stood still for",
                           kWasStalled = "had brief stalls of",
                           kNoticesLate = "handover notices were sent over 20 ms late",
                           kStartsLate = "applications began over 250 ms after their `start`";

std::string clock_text(RunTime time) { return fmt::format("{:.1f} s", to_seconds(time.time_since_epoch())); }

std::string with_cause(std::string text, const std::string& cause) {
  return cause.empty() ? std::move(text) : text + ": " + cause;
}

std::string in_seconds(const Seconds& seconds) {
  if (seconds.ranges.empty()) return "";
  std::vector<std::string> texts;
  for (const Seconds::Range range : seconds.ranges)
    texts.push_back(range.first == range.last ? fmt::format("{}", range.first)
                                              : fmt::format("{}-{}", range.first, range.last));
  const bool one = seconds.ranges.front().first == seconds.ranges.back().last;
  return fmt::format(", in second{} {}", one ? "" : "s", fmt::join(texts, ", "));
}

std::string among_pairs(ptrdiff_t count) {
  return count == 1 ? "" : fmt::format(", the worst of {} pairs over 1%", count);
}

// Each remedy takes a step towards the exact model, and `run` accepts it wherever it accepted the setting.
Blame blame_for_inexactness(const Background& background) {
  if (background.sample < 1) {
    const double larger = background.sample < 0.125 ? 4 * background.sample : 1;
    return {Blame::Cause::kLumps, "",
            fmt::format("The sample changed what real packets met. Try `--sample {:.2g}`.", larger)};
  }
  if (background.has_slack()) {
    return {Blame::Cause::kSlack, "",
            "Slack or the lead changed what real packets met. Try `--set background.slack=0s`."};
  }
  return {Blame::Cause::kRough, "",
          fmt::format("The lead changed what real packets met. Try `--set background.{}`.",
                      background.hot > 0 ? "hot=0%" : "lead=0s")};
}

// Applies the rules from worst to best, so that the reasons come in that order.
class Judge {
 public:
  Judge(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts)
      : summary_(summary), header_(header), hosts_(hosts) {
    summary_.verdict = Verdict::kValid;
  }

  // A host that dropped out by itself has not seen the run's end, unless no host was left to go on.
  void check_ended() {
    const auto ended = static_cast<size_t>(
        std::count_if(hosts_.begin(), hosts_.end(), [](const HostFacts& host) { return host.ended; }));
    const bool seen = std::any_of(hosts_.begin(), hosts_.end(), [](const HostFacts& host) {
      return host.ended && own_failure(host) == nullptr;
    });
    if (!header_.hosts.empty() && (seen || ended == header_.hosts.size())) return;
    const bool disk_failed =
        std::ranges::any_of(hosts_, [](const HostFacts& host) { return !host.not_stored.empty(); });
    add(Verdict::kIncomplete, fmt::format("{}; its records end at {}",
                                          disk_failed ? "the run's end could not be stored"
                                                      : "the run never reached its end or a recorded stop",
                                          clock_text(summary_.time)));
  }

  // Part of a replay shows nothing.
  void check_replay() {
    if (header_.replay_of.empty() || header_.format < 3) return;
    for (const HostFacts& host : hosts_)
      for (const Stop& stop : host.stops)
        if (stop.reason == Stop::Reason::kAsked && stop.time != header_.replay_stop)
          return add(Verdict::kIncomplete,
                     fmt::format("the replay was stopped at {}", clock_text(stop.time)));
  }

  void check_hosts() {
    for (const HostSummary& host : summary_.hosts) {
      if (!host.down) continue;
      const std::string when = clock_text(host.down_at.value_or(RunTime{}));
      if (!host.lost_by.empty()) {
        degrade("host {} was lost at {} (by {}), with its {} satellites and endpoints", host.name, when,
                fmt::join(host.lost_by, ", "), host.nodes_down.size());
      } else {
        degrade("host {} is down from {}", host.name, when);
      }
    }
    for (const HostFacts& host : hosts_) {
      if (const Stop* failure = own_failure(host))
        degrade("{}",
                with_cause(fmt::format("host {} {} at {}", host_name(header_, host.host),
                                       failure->reason == Stop::Reason::kFenced ? "dropped out" : "failed",
                                       clock_text(failure->time)),
                           failure->message));
    }
    check_stop(Stop::Reason::kHostLoss, Verdict::kDegraded, "on the loss of a host");
    check_stop(Stop::Reason::kMismatch, Verdict::kDegraded, "because hosts disagreed on an epoch");
  }

  void check_emulator() {
    const Totals& totals = summary_.totals;
    if (totals.emulator_drops > 0) degrade("skein had no room for {} packets", totals.emulator_drops);
    if (summary_.lost_records > 0) degrade("skein lost {} records", summary_.lost_records);
    for (const HostFacts& host : hosts_) {
      for (const Doubt& doubt : host.doubts) degrade("{}", doubt.reason);
      for (const NotStored& fault : host.not_stored) {
        const std::string what = fault.folder.empty()
                                     ? "all of its records"
                                     : "its applications' files, which it keeps in " + fault.folder;
        degrade("host {} could not store {}: {}", host_name(header_, host.host), what, fault.cause);
      }
    }
    if (totals.releases.early > 0) degrade("{} releases were early", totals.releases.early);
  }

  void check_files(const Evidence& evidence) {
    for (const HostFacts& host : hosts_) {
      if (!evidence.without_files[index_of(host.host)]) continue;
      std::vector<std::string_view> apps;
      apps.reserve(host.apps.size());
      for (const AppExit& app : host.apps) apps.push_back(app.name);
      degrade("{} {}: {}", kFilesOutOfReach, host_name(header_, host.host), fmt::join(apps, ", "));
    }
  }

  void check_counts(const Evidence& evidence) {
    if (evidence.disputed_epoch)
      degrade("hosts have different digests for epoch {}", index_of(*evidence.disputed_epoch));
    if (summary_.leaked > 0) degrade("{} packet buffers leaked", summary_.leaked);
    // With a host down the counts cannot balance, and that is already a reason.
    if (std::any_of(summary_.hosts.begin(), summary_.hosts.end(), [](const auto& host) { return host.down; }))
      return;
    Totals counted;
    for (const HostFacts& host : hosts_) counted += host.latest.totals;
    if (counted.synthetic.offered != counted.synthetic.ended())
      degrade("{} synthetic packets were offered, but {} ended", counted.synthetic.offered,
              counted.synthetic.ended());
    const uint64_t host_lost = counted.synthetic.host_lost + counted.real.host_lost;
    if (host_lost > 0) degrade("{} packets were host_lost, though no host was", host_lost);
    check_rows(counted.real, evidence.packets);
    for (const HostFacts& sender : hosts_)
      for (const HostFacts& receiver : hosts_) check_crossings(sender, receiver);
  }

  // A result keeps the verdict that it was saved with, so each format of part has its own rules.
  void check_lateness(const Evidence* evidence) {
    if (header_.offline) return;
    check_stalls();
    const Totals& totals = summary_.totals;
    const bool is_mild = header_.format == 1;
    const LateShare releases =
        is_mild ? LateShare{totals.releases.late, totals.releases.total} : late_releases(totals);
    check_share(releases, "releases", !is_mild && totals.releases.out_of_order > 0,
                &HostFacts::late_releases);
    const bool has_kept_time = summary_.verdict == Verdict::kValid && summary_.epochs_late == 0;
    check_share(is_mild ? LateShare{totals.real_late, totals.real.offered} : late_packets(totals),
                "real packets", totals.real_slipped > 0 || (evidence != nullptr && evidence->packets.proof),
                &HostFacts::late_packets);
    if (evidence != nullptr && !is_mild) check_pairs(evidence->packets.pairs);
    if (summary_.epochs_late > 0)
      add(Verdict::kLate, fmt::format("{} {}{}", summary_.epochs_late, kEpochsLate,
                                      in_seconds(on_any_host(&HostFacts::late_epochs))));
    check_stop(Stop::Reason::kBehind, Verdict::kLate, "because it had fallen 5 s behind");
    if (evidence != nullptr && header_.format == 2) check_proof(evidence->packets, has_kept_time);
    if (header_.format <= 2) return;
    check_order();
    check_notices();
    check_answers();
    check_starts();
    if (evidence != nullptr && header_.format >= 7) check_brief_stalls(*evidence);
    if (releases.is_too_large() && summary_.reasons.size() == 1) excuse_late_releases(evidence);
  }

  // No clock is to blame, so this holds offline too.
  void check_exactness() {
    constexpr size_t kMostNamed = 3;
    if (header_.background.is_exact()) return;
    const std::optional<ExactCheck>& check = summary_.exact_check;
    if (!check) {
      const bool can_be = summary_.verdict <= Verdict::kLate && header_.replay_of.empty();
      return add_in_order(
          Verdict::kUnchecked,
          fmt::format("the run has not been checked against the exact model, so its figures may be far off{}",
                      can_be ? fmt::format("; `skein replay {} --exact` checks it", header_.run) : ""));
    }
    const size_t count = check->pairs_off();
    if (count == 0) return;
    if (summary_.verdict < Verdict::kLate) summary_.blame = blame_for_inexactness(header_.background);
    std::vector<std::string> texts;
    for (const auto& [from, to, pair] : std::span{check->pairs}.first(std::min(count, kMostNamed))) {
      const bool is_episode = pair.agrees_on_the_whole();
      const PairDifference& figures = is_episode ? pair.worst_second().figures : pair.whole();
      const std::optional<Nanos> off = figures.delay_off();
      texts.push_back(fmt::format(
          "{} > {} by {}{:+.1f} points of loss{}", from, to,
          off ? fmt::format("{:+.2f} ms and ", 1e3 * to_seconds(*off)) : "", 100 * figures.loss_off(),
          is_episode ? fmt::format(" in second {}", pair.worst_second().number) : ""));
    }
    add_in_order(Verdict::kInexact, fmt::format("{} of {} pairs differed from the exact model: {}", count,
                                                check->pairs.size(), fmt::join(texts, ", ")));
  }

 private:
  // In exact order an engine that trails the clock changes no answer, and real packets that were on time show
  // that no application saw it.
  void excuse_late_releases(const Evidence* evidence) {
    const Totals& totals = summary_.totals;
    if (!summary_.in_order || totals.real.delivered == 0) return;
    if (totals.releases.max_late <= kUsableWithin) {
      summary_.verdict = Verdict::kUsable;
      std::string& reason = summary_.reasons.front();
      const LateShare real = late_packets(totals);
      if (real.late == 0 || header_.format < 4) {
        reason += ", but the real packets kept time";
      } else {
        reason += fmt::format(", but only {} of {} real packets", real.late, real.total);
        if (evidence != nullptr)
          reason += fmt::format(", the worst by {:.1f} ms", 1e3 * to_seconds(evidence->packets.worst_error));
      }
    } else {
      add(Verdict::kLate, fmt::format("a release was {:.1f} ms late, and {}",
                                      1e3 * to_seconds(totals.releases.max_late), kReleaseLate));
    }
  }

  // Once the run is over, nothing is promised of time.
  RunTime end() const { return summary_.stop ? summary_.stop->time : RunTime{header_.duration}; }

  // A machine that stalls stops its applications too, so there may be no late packet to show it.
  void check_brief_stalls(const Evidence& evidence) {
    if (summary_.apps.empty() && summary_.totals.real.offered == 0) return;
    for (const auto& [host, stalls] : evidence.brief_stalls) {
      Nanos sum{0};
      Seconds seconds;
      for (const HostStall& stall : stalls) {
        if (stall.time >= end()) continue;
        sum += std::min(stall.end(), end()) - stall.time;
        seconds.add(stall.time);
      }
      if (sum <= std::max(kUsableWithin, end().time_since_epoch() / 1000) ||
          std::ranges::count(header_.host_of_endpoint, host) == 0)
        continue;
      const std::string name{host_name(header_, host)};
      if (summary_.reasons.empty()) {
        summary_.blame = {
            Blame::Cause::kStalls, name,
            name + " was stalled. Stop other work on its machine; `skein doctor` finds stalls."};
      }
      add(Verdict::kLate, fmt::format("{} {} {:.0f} ms in all{}", name, kWasStalled, 1e3 * to_seconds(sum),
                                      in_seconds(seconds)));
    }
  }

  // Hosts that stood still together share a reason.
  void check_stalls() {
    constexpr size_t kMostReasons = 5;
    std::vector<std::pair<HostStall, HostId>> stalls;
    for (const HostFacts& host : hosts_) {
      if (is_hidden_by_lead(host, hosts_)) continue;
      for (const HostStall& stall : host.stalls)
        if (stall.time < end()) stalls.emplace_back(stall, host.host);
    }
    std::ranges::sort(stalls, {}, [](const auto& each) { return std::pair{each.first.time, each.second}; });
    auto next = stalls.begin();
    for (size_t reasons = 0; next != stalls.end() && reasons < kMostReasons; ++reasons) {
      const HostStall first = next->first;
      const auto is_alike = [&](const HostStall& stall) {
        return std::max(stall.time - first.time, abs(stall.end() - first.end())) < HostStall::kShortest / 4;
      };
      HostSet together = 0;
      for (; next != stalls.end() && is_alike(next->first); ++next) together |= only(next->second);
      std::vector<std::string_view> names;
      for (const HostId host : hosts_in(together)) names.push_back(host_name(header_, host));
      add(Verdict::kLate, fmt::format("{} {} {:.1f} s from {}", fmt::join(names, ", "), kStoodStill,
                                      to_seconds(first.length), clock_text(first.time)));
    }
  }

  void check_notices() {
    for (const HostFacts& host : hosts_) summary_.notices_late += host.notices_late;
    if (summary_.notices_late == 0) return;
    add(Verdict::kLate, fmt::format("{} {}{}", summary_.notices_late, kNoticesLate,
                                    in_seconds(on_any_host(&HostFacts::late_notices))));
  }

  void check_answers() {
    if (summary_.answers_late == 0) return;
    add(Verdict::kLate, fmt::format("{} of the controller's {} answers came too late to hold{}; a longer "
                                    "routing.lag gives it more time",
                                    summary_.answers_late, summary_.answers,
                                    in_seconds(on_any_host(&HostFacts::late_answers))));
  }

  // Before format 5 no start was timed.
  void check_starts() {
    const std::vector<AppExit>& apps = summary_.apps;
    const auto count =
        std::ranges::count_if(apps, [](const AppExit& app) { return app.start_late > kStartLateAfter; });
    if (count == 0) return;
    const AppExit& worst = *std::ranges::max_element(apps, {}, &AppExit::start_late);
    add(Verdict::kLate, fmt::format("{} of {} {}; the worst was {}, by {:.0f} ms", count, apps.size(),
                                    kStartsLate, worst.name, 1e3 * to_seconds(worst.start_late)));
  }

  // One packet out of order can change a full queue for the rest of the run, and with it packets that never
  // slipped.
  void check_order() {
    if (summary_.in_order || summary_.totals.real.offered == 0) return;
    add(Verdict::kLate,
        "hops ran out of order, which can change any real packet's fate; `skein replay` measures how far");
  }

  // In format 2 such a run could be valid, if it kept a replay that was within the limits.
  void check_proof(const PacketTally& packets, bool has_kept_time) {
    if (summary_.in_order || packets.fates.offered == 0) return;
    if (packets.proof) {
      summary_.proof = Proof::kReplayed;
      std::vector<std::string> reasons = packets.proof->differences(header_);
      if (reasons.empty() && summary_.verdict == Verdict::kValid) reasons = packets.proof->lateness(header_);
      for (std::string& reason : reasons) add(Verdict::kLate, std::move(reason));
    } else if (has_kept_time &&
               !LateShare{packets.unpunctual, packets.fates.delivered + packets.late_drops}.is_too_large()) {
      summary_.proof = Proof::kMissing;
      add(Verdict::kLate,
          "hops ran out of order, and the run was not replayed to measure its real packets' error");
    } else {
      summary_.proof = Proof::kSkipped;
    }
  }

  void check_rows(const FateCounts& counted, const PacketTally& packets) {
    if (packets.unconfirmed > 0) degrade("{} real packets have no recorded fate", packets.unconfirmed);
    if (packets.unentered > 0) degrade("{} real packets have no recorded entry", packets.unentered);
    if (packets.repeats > 0) degrade("{} real packets were recorded twice", packets.repeats);
    const auto text = [](const FateCounts& counts) {
      return fmt::format("{} offered, {} delivered, {} queue_full, {} no_link and {} host_lost",
                         counts.offered, counts.delivered, counts.queue_full, counts.no_link,
                         counts.host_lost);
    };
    if (text(counted) != text(packets.fates))
      degrade("hosts counted real packets as {}, but recorded {}", text(counted), text(packets.fates));
  }

  void check_crossings(const HostFacts& sender, const HostFacts& receiver) {
    const Totals& out = sender.latest.totals;
    const Totals& in = receiver.latest.totals;
    const auto compare = [&](std::string_view kind, uint64_t sent, uint64_t received) {
      if (sent != received)
        degrade("host {} sent {} {} packets to {}, which received {}", host_name(header_, sender.host), sent,
                kind, host_name(header_, receiver.host), received);
    };
    const size_t from = index_of(sender.host), to = index_of(receiver.host);
    compare("synthetic", out.synthetic_sent[to], in.synthetic_received[from]);
    compare("real", out.real_sent[to], in.real_received[from]);
  }

  void check_share(LateShare share, std::string_view what, bool some_out_of_order,
                   Seconds HostFacts::*seconds) {
    if (!share.is_too_large()) return;
    add(Verdict::kLate, fmt::format("{:.3g}% of {} ({} of {}) {}{}{}", share.percent(), what, share.late,
                                    share.total, kShareLate, some_out_of_order ? " or out of order" : "",
                                    in_seconds(on_any_host(seconds))));
  }

  void check_pairs(const std::map<NodePair, LateShare>& pairs) {
    const std::pair<const NodePair, LateShare>* worst = nullptr;
    ptrdiff_t count = 0;
    for (const auto& pair : pairs) {
      if (!pair.second.is_too_large_for_a_pair()) continue;
      ++count;
      if (worst == nullptr || pair.second.percent() > worst->second.percent()) worst = &pair;
    }
    if (worst == nullptr) return;
    const auto& [ends, share] = *worst;
    add(Verdict::kLate, fmt::format("{:.3g}{} {} to {} ({} of {}) were late{}", share.percent(), kPairLate,
                                    node_name(header_, ends.first), node_name(header_, ends.second),
                                    share.late, share.total, among_pairs(count)));
  }

  void check_stop(Stop::Reason reason, Verdict verdict, std::string_view why) {
    for (const HostFacts& host : hosts_)
      for (const Stop& stop : host.stops)
        if (stop.reason == reason && ends_the_run(summary_, host, stop))
          return add(verdict, with_cause(fmt::format("the run stopped at {} {}", clock_text(stop.time), why),
                                         stop.message));
  }

  Seconds on_any_host(Seconds HostFacts::*seconds) const {
    Seconds all;
    for (const HostFacts& host : hosts_) all.add(host.*seconds);
    return all;
  }

  template <typename... Values>
  void degrade(fmt::format_string<Values...> reason, Values&&... values) {
    add(Verdict::kDegraded, fmt::format(reason, std::forward<Values>(values)...));
  }

  void add(Verdict verdict, std::string reason) {
    summary_.verdict = std::max(summary_.verdict, verdict);
    summary_.reasons.push_back(std::move(reason));
  }

  // For a verdict that may be worse than those so far.
  void add_in_order(Verdict verdict, std::string reason) {
    std::vector<std::string>& reasons = summary_.reasons;
    reasons.insert(verdict > summary_.verdict ? reasons.begin() : reasons.end(), std::move(reason));
    summary_.verdict = std::max(summary_.verdict, verdict);
  }

  Summary& summary_;
  const RunHeader& header_;
  std::span<const HostFacts> hosts_;
};

}  // namespace

bool has_files_out_of_reach(std::string_view summary, std::string_view host) {
  const auto reasons = nlohmann::json::parse(summary).value("reasons", std::vector<std::string>{});
  const std::string start = fmt::format("{} {}:", kFilesOutOfReach, host);
  return std::ranges::any_of(reasons, [&](const std::string& reason) { return reason.starts_with(start); });
}

bool is_about_timing_alone(std::string_view reason) {
  return std::ranges::any_of(std::array{kShareLate, kPairLate, kReleaseLate, kEpochsLate, kStoodStill,
                                        kWasStalled, kNoticesLate, kStartsLate},
                             [&](std::string_view words) { return reason.find(words) != reason.npos; });
}

void judge(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts,
           const Evidence* evidence) {
  Judge rules(summary, header, hosts);
  if (evidence != nullptr) rules.check_ended();
  rules.check_replay();
  rules.check_hosts();
  rules.check_emulator();
  if (evidence != nullptr) rules.check_files(*evidence);
  if (evidence != nullptr) rules.check_counts(*evidence);
  rules.check_lateness(evidence);
  if (evidence != nullptr) rules.check_exactness();
}

}  // namespace skein
