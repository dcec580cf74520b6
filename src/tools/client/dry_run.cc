#include "tools/client/dry_run.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/cgroup.hh"
#include "base/core_times.hh"
#include "base/remark.hh"
#include "base/temporary_folder.hh"
#include "model/placement/pace.hh"
#include "model/scenario/load.hh"
#include "model/traffic/least_sample.hh"
#include "tools/client/private_cluster.hh"
#include "tools/client/rehearser.hh"
#include "tools/client/rooms.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

struct DryRun {
  std::vector<Rehearsed> reports;
  std::optional<double> busy;  // The busiest host's seconds for one of the run, unless it was disturbed.
};

// Other work on the cores stretches a thread's turns, but not the processor time that it takes.
std::optional<double> busiest_of(const Pace& pace, std::span<const Rehearsed> reports) {
  constexpr double kMostStalled = 0.1;
  double most = 0;
  for (size_t host = 0; host < reports.size(); ++host) {
    const Rehearsed& report = reports[host];
    const Pace::Host& own = pace.hosts[host];
    if (own.work == 0) continue;
    if (report.workers > 1 && own.stalled > kMostStalled && own.working < 1) return std::nullopt;
    most = std::max(
        most, std::min(own.working, own.work * to_seconds(report.cpu) / report.effort.work / report.workers));
  }
  return most > 0 ? std::optional{most} : std::nullopt;
}

// Each has hosts of its own, whose memory no other has touched. The traffic lasts for `least`, or the
// scenario's duration if that is longer.
DryRun dry_run(const ScenarioBundle& bundle, size_t hosts, const RunOptions& options, Nanos least) {
  constexpr Nanos kFilling = 150ms, kSpell = 150ms, kLongest = 6s;
  const TemporaryFolder home(std::filesystem::temp_directory_path());
  const PrivateCluster cluster(new_run_id(), static_cast<unsigned>(hosts), home.path());
  Rehearser rehearser(cluster.directory(), cluster.directory().cluster().hosts, bundle, options, least);
  PaceMeter meter(static_cast<unsigned>(hosts), kSpell / 2);
  meter.start_afresh(RunTime{kFilling});
  for (const Deadline limit = after(kLongest);;) {
    std::this_thread::sleep_for(kSpell);
    const std::vector<Rehearsed> reports = rehearser.reports();
    for (const HostId host : hosts_in(first_hosts(hosts))) meter.note(host, reports[index_of(host)].effort);
    if (const std::optional<Pace> pace = meter.take(first_hosts(hosts), first_hosts(hosts)))
      return {reports, busiest_of(*pace, reports)};
    if (after(0s) > limit) return {reports};
  }
}

bool has_a_run_here() {
  try {
    return !private_runs().empty();
  } catch (const InputError&) {
    return false;  // A check needs no home folder.
  }
}

// How many of these are without work just now.
double free_cores(const Cores& cores) {
  const auto start = std::chrono::steady_clock::now();
  const Nanos before = working_time(cores);
  std::this_thread::sleep_for(100ms);
  const Nanos worked = working_time(cores) - before;
  return static_cast<double>(cores.size()) -
         to_seconds(worked) / to_seconds(std::chrono::steady_clock::now() - start);
}

// Of all hosts, with --scale multiplied by `factor`.
double bytes_at(const Preview& preview, double factor) {
  double bytes = 0;
  for (const HostNeeds& needs : preview.needs)
    bytes += needs.memory_bytes.fixed + factor * needs.memory_bytes.scaled;
  return bytes;
}

bool has_memory_for(const Preview& preview, double factor) {
  return bytes_at(preview, factor) < free_memory_bytes() / 2;
}

// With the workers that were asked for, or else one on every free core.
double headroom_of(const Preview& preview) {
  double least = INFINITY;
  for (size_t host = 0; host < preview.needs.size(); ++host) {
    const HostNeeds& needs = preview.needs[host];
    least =
        std::min(least, preview.rooms[host].workers > 0 ? needs.most_busy / needs.busy : needs.work_headroom);
  }
  return least;
}

bool is_worth_timing(const Preview& preview, const RunOptions& options) {
  constexpr double kPlainHeadroom = 20, kSlightWork = 0.5;
  if (options.offline || headroom_of(preview) > kPlainHeadroom) return false;
  const Cores cores = options.cores.empty() ? allowed_cores() : options.cores;
  size_t workers = 0;
  for (const HostNeeds& needs : preview.needs)
    workers += options.workers > 0 ? options.workers : needs.plan.most_workers;
  return free_cores(cores) + kSlightWork >= static_cast<double>(std::min(workers, cores.size()));
}

// With so many times its work: as a sample where one would do that, and else on other links.
ScenarioBundle with_load(Preview& preview, const ScenarioBundle& bundle, double factor) {
  const Background& background = preview.network.scenario().background;
  if (background.sample == 1 && (factor >= 1 || background.has_lead()))
    return resolve_bundle(bundle, {.scale = factor}).bundle;
  const SampleWork& work = preview.sample_work();
  const double share = work.at(background.sample) * factor;
  const bool is_sample = share < 1 && share_for_sample(preview.network, preview.demand) > 0.99 &&
                         work.sample_for(share) >= least_sample(preview.network, preview.demand).rounded();
  Overrides overrides{.scale = is_sample ? 1 : share};
  if (is_sample || background.sample < 1)
    overrides.background["sample"] = fmt::to_string(is_sample ? work.sample_for(share) : 1);
  return resolve_bundle(bundle, overrides).bundle;
}

// A light load costs more for each hop, so the limit is timed where it lies.
void time_the_limit(Preview& preview, const ScenarioBundle& bundle, RunOptions options) {
  constexpr int kMostTries = 3;
  constexpr double kNear = 0.12;
  if (options.workers == 0) options.workers = preview.needs.front().plan.most_workers;
  std::optional<double> found;
  for (int tries = 0; tries < kMostTries; ++tries) {
    const double factor = found.value_or(headroom_of(preview));
    if (!has_memory_for(preview, factor)) break;
    const std::optional<double> busy =
        dry_run(with_load(preview, bundle, factor), preview.needs.size(), options, 3s).busy;
    if (!busy) continue;
    found = factor * preview.needs.front().most_busy / *busy;
    if (std::abs(std::log(*found / factor)) < kNear) break;
  }
  if (!found) return;
  const double hop_ns = preview.rooms.front().hop_ns * headroom_of(preview) / *found;
  preview.go_by(note_speed(preview.network.scenario(), hop_ns));
}

void weigh_the_hosts(Preview& preview, const ScenarioBundle& bundle, RunOptions options, bool are_here) {
  if (!are_here) {
    options.cores.clear();
    options.workers = preview.needs.front().plan.workers;
  }
  const DryRun run = dry_run(bundle, preview.needs.size(), options, 0s);
  for (size_t host = 0; host < run.reports.size(); ++host) {
    const Rehearsed& report = run.reports[host];
    preview.rooms[host].weighed = {
        static_cast<double>(report.peak_rss_bytes),
        std::min(report.effort.progress.time_since_epoch(), preview.network.scenario().duration)};
  }
  preview.judge_again();
}

}  // namespace

void go_by_dry_runs(Preview& preview, const ScenarioBundle& bundle, const RunOptions& options,
                    bool are_here) {
  constexpr double kSlightBytes = 180e6;  // A host.
  try {
    // They would make that run late.
    if (has_a_run_here()) return;
    if (are_here && is_worth_timing(preview, options)) time_the_limit(preview, bundle, options);
    if (bytes_at(preview, 1) > kSlightBytes * static_cast<double>(preview.needs.size()) &&
        has_memory_for(preview, 1))
      weigh_the_hosts(preview, bundle, options, are_here);
  } catch (const std::runtime_error& error) {
    remark("skein: a rehearsal failed, so some needs are only estimated: {}\n", error.what());
  }
}

}  // namespace skein
