#include "tools/sweep/sweep.hh"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/remark.hh"
#include "base/text.hh"
#include "cluster/capacity/amounts.hh"
#include "results/report/report_data.hh"
#include "tools/client/client.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/progress.hh"
#include "tools/client/stored_replay.hh"
#include "tools/client/working_folder.hh"
#include "tools/sweep/measure_notes.hh"
#include "tools/sweep/sweep_report.hh"
#include "tools/sweep/sweep_table.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr std::array kStatusesWorstFirst{2, 1, 5, 3, 4, 6, 0};
// For the thread that writes a result's files, since this machine may have a host that is keeping time.
constexpr int kWritingNice = 10;

// False if an interrupt came first.
bool wait_while(const std::function<bool()>& holds, const std::string& notice) {
  for (bool told = false; !was_interrupted() && holds(); std::this_thread::sleep_for(250ms)) {
    if (!std::exchange(told, true)) remark("{}\n", notice);
  }
  return !was_interrupted();
}

bool is_running(Client client, const std::string& id) {
  const std::vector<Status> running = client.running();
  return std::any_of(running.begin(), running.end(), [&](const Status& status) { return status.run == id; });
}

// A noted id is only a name, which release 0.3.0 could give to two runs.
bool is_run_of(Client& client, const StoredRun& stored, const PlannedRun& planned) {
  const nlohmann::json summary = nlohmann::json::parse(stored.usual().summary);
  ScenarioBundle bundle = read_bundle(client.results(), stored.run);
  bundle.erase(kWorkingFolderFile);
  const auto name_of_bundle = [offline = summary.at("offline").get<bool>()](const ScenarioBundle& each) {
    return run_name(resolve_bundle(each), offline);
  };
  const bool was_replaced = summary.at("offline") == true && !planned.has_exact_background;
  return release_of(summary) == SKEIN_VERSION &&
         name_of_bundle(bundle) ==
             (was_replaced ? name_of_bundle(planned.bundle_to_run(true)) : planned.name);
}

// A run that stopped by itself, because it fell behind, is finished: its verdict says so.
std::optional<RunFigures> unfinished(const StoredRun& stored) {
  const nlohmann::json summary = nlohmann::json::parse(stored.usual().summary);
  const nlohmann::json& stop = summary.at("stopped");
  RunFigures figures{.cells = {{"run", stored.run}}};
  if (!stop.is_null() && stop.at("reason") == "asked") {
    figures.verdict = "stopped";
  } else if (was_cut_short(summary)) {
    figures.verdict = "incomplete";
    figures.cells["reasons"] =
        fmt::format("{}", fmt::join(summary.at("reasons").get<std::vector<std::string>>(), "; "));
  } else if (!stored.saved) {
    figures.verdict = "not_saved";
  } else {
    return std::nullopt;
  }
  return figures;
}

void print_first_notes(std::span<const std::string> notes) {
  constexpr size_t kMostNotes = 5;
  for (size_t at = 0; at < std::min(notes.size(), kMostNotes); ++at) remark("{}\n", printable(notes[at]));
  if (notes.size() > kMostNotes) remark("sweep.html has {} more such notes\n", notes.size() - kMostNotes);
}

void print_first_line_to_add(std::span<const UnsureNumber* const> unsure) {
  if (unsure.empty()) return;
  remark("sweep.html lists {} with no mean, and the line that gives each one\n",
         counted(unsure.size(), "number"));
  const auto first =
      std::ranges::find_if(unsure, [](const UnsureNumber* each) { return !each->line.empty(); });
  if (first == unsure.end()) return;
  remark("in {}, {}; if each row is a sample, add {}\n", printable((*first)->file),
         printable((*first)->doubt), printable((*first)->line));
}

RunFigures failure(const std::exception& error, int exit_status) {
  return {.verdict = "failed", .exit_status = exit_status, .cells = {{"reasons", error.what()}}};
}

// A change of model must not pass for an arm's effect.
void set_aside_other_releases(const SweepFolder& folder) {
  size_t count = 0;
  for (const std::string& name : folder.finished()) {
    if (release_of(read_summary(folder.result(name))) == SKEIN_VERSION) continue;
    folder.note_attempts(name, "");
    folder.set_aside(name, false);
    ++count;
  }
  if (count > 0)
    remark("another release made {} of the runs: they move to runs/attempts/, and count no more\n", count);
}

}  // namespace

Sweep::Sweep(const SweepPlan& plan, const SweepFolder& folder, const SweepOptions& options)
    : plan_(plan),
      folder_(folder),
      options_(options),
      most_results_(plan.runs().size(), options.until_counted),
      watch_(plan, folder, options.ignored),
      figures_(plan.runs().size()),
      attempts_(plan.runs().size()) {
  set_aside_other_releases(folder);
  std::vector<InputWatch::Result> whole;
  size_t finished = 0;
  for (size_t at = 0; at < figures_.size(); ++at) {
    const PlannedRun& run = plan.runs()[at];
    if (!folder.is_finished(run.name)) continue;
    ++finished;
    figures_[at] = figures_in(run);
    if (figures_[at].is_whole()) whole.push_back({&run, figures_[at].has_failed_app});
  }
  const std::set<std::string> spoiled = watch_.outdated(whole, options.redo);
  for (size_t at = 0; at < figures_.size(); ++at) {
    recall_attempts(at);
    RunFigures& figures = figures_[at];
    const bool is_spoiled = spoiled.contains(plan.runs()[at].name);
    if (options.redo || is_spoiled) most_results_[at] += attempts_[at].results();
    if (is_spoiled) figures = {};
    if (!figures.has_result() || !figures.is_whole() || wants_another_attempt(at, figures) ||
        (options.redo && !figures.counts()))
      to_do_.push_back(at);
  }
  if (!to_do_.empty()) watch_.check_size();
  for (const size_t run : to_do_) folder.check_replaceable(plan.runs()[run].name);
  for (const size_t run : to_do_) {
    if (!attempts_[run].all().empty()) folder.note_attempts(plan.runs()[run].name, attempts_[run].stored());
  }
  ended_ = figures_.size() - to_do_.size();
  if (const size_t strangers = folder.finished().size() - finished; strangers > 0) {
    remark("the scenario, grid or release has changed: {} of the folder's runs stay out of the table\n",
           strangers);
  }
}

// The record may lack an earlier release's result, and the try during which the sweep was killed.
void Sweep::recall_attempts(size_t run) {
  const std::string& name = plan_.runs()[run].name;
  const std::string stored = folder_.attempts_at(name);
  try {
    attempts_[run] = Attempts(stored);
  } catch (const InputError&) {
    remark("skein: the record of earlier attempts at {} is damaged, so it begins anew\n", name);
  }
  if (figures_[run].has_result()) attempts_[run].note(figures_[run]);
  if (const std::optional<std::string> id = folder_.started_as(name); id && !attempts_[run].has(*id))
    attempts_[run].note(
        {.verdict = "failed", .cells = {{"run", *id}, {"reasons", "it gave the sweep no result"}}});
  place_attempts(run);
}

void Sweep::place_attempts(size_t run) {
  Attempts& attempts = attempts_[run];
  for (const std::string& name : folder_.results_of(plan_.runs()[run].name, attempts.all().size()))
    attempts.place(read_summary(folder_.result(name)).at("run"), SweepFolder::relative_result(name));
}

void Sweep::note_attempt(size_t run, const RunFigures& figures) try {
  attempts_[run].note(figures);
  place_attempts(run);
  folder_.note_attempts(plan_.runs()[run].name, attempts_[run].stored());
} catch (const std::exception& error) {
  remark("skein: cannot note an attempt: {}\n", error.what());
}

bool Sweep::wants_another_attempt(size_t run, const RunFigures& latest) const {
  return latest.cells.contains("folder") && !latest.counts() && attempts_[run].results() < most_results_[run];
}

void Sweep::run(const Jobs& jobs) {
  const size_t hosts = jobs.first.front().hosts;
  remark("{} of {} runs to do, {} at a time{}\n", to_do_.size(), figures_.size(), jobs.first.size(),
         hosts > 0 ? fmt::format(", on {} each", counted(hosts, "host")) : "");
  write_tables();
  work_at_all(jobs);
  write_tables();
  print_first_notes(notes_on_runs(figures_, plan_.warnings()));
  const std::vector<RunFigures> figures = comparable_figures();
  print_first_notes(notes_on_measures(figures));
  print_first_line_to_add(unsure_numbers(figures));
}

int Sweep::exit_status() const {
  const int worst = *std::find_first_of(
      kStatusesWorstFirst.begin(), kStatusesWorstFirst.end(), figures_.begin(), figures_.end(),
      [](int status, const RunFigures& run) { return run.exit_status == status; });
  return worst == 0 && !std::ranges::all_of(checks_, &CheckOutcome::passed) ? kCheckFailedStatus : worst;
}

void Sweep::work_at_all(const Jobs& jobs) {
  constexpr Nanos kLookForHosts = 500ms;
  std::vector<std::future<void>> lines;
  const auto begin = [&](const Job& means) {
    lines.push_back(
        std::async(std::launch::async, [this, job = lines.size(), means] { work_at(job, means); }));
  };
  queue_.emplace(to_do_, jobs.first.size(), jobs.regroupings);
  for (const Job& means : jobs.first) begin(means);
  for (size_t ended = 0; ended < lines.size();) {
    if (lines[ended].wait_for(kLookForHosts) == std::future_status::ready) {
      lines[ended++].get();
      continue;
    }
    for (const Job& means : jobs.further()) {
      const std::lock_guard lock(mutex_);
      queue_->add_allocation();
      begin(means);
    }
  }
}

// A cluster's hosts start their next run while this machine writes the last one's files. Hosts on this
// machine would share their cores with that work, so they wait for it.
void Sweep::work_at(size_t job, const Job& means) {
  name_and_pin_thread("sweep", means.cores);
  std::future<void> writing;
  while (const std::optional<size_t> run = take(job)) {
    std::promise<void> promise;
    const std::future<void> hosts_free = promise.get_future();
    std::future<void> work = std::async(std::launch::async, [&, run, promise = std::move(promise)]() mutable {
      std::promise<void> hosts_freed = std::move(promise);  // An exception breaks it, which ends the wait.
      bool is_released = false;
      see_through(job, *run, means, [&] {
        if (means.hosts > 0 && !std::exchange(is_released, true)) hosts_freed.set_value();
      });
      if (!is_released) hosts_freed.set_value();
    });
    hosts_free.wait();
    if (writing.valid()) writing.get();  // The files of the run before.
    writing = std::move(work);
  }
  if (writing.valid()) writing.get();
}

std::optional<size_t> Sweep::take(size_t job) {
  for (std::unique_lock lock(mutex_);; run_ended_.wait_for(lock, 100ms)) {
    const auto now = std::chrono::steady_clock::now();
    if (was_interrupted() || queue_->is_over(now)) return std::nullopt;
    if (const std::optional<size_t> run = queue_->take(job, now)) return run;
  }
}

void Sweep::see_through(size_t job, size_t run, const Job& means, const Release& release) {
  bool has_answered = false, lacked_hosts = false;
  std::string started_as;
  RunFigures figures;
  try {
    const Allocation allocation = means.allocate(plan_.runs()[run]);
    count_hosts(job, allocation.count_answering());
    has_answered = true;
    const Release step_back = [&] {
      release();
      if (allocation.group && !allocation.options.offline) ::setpriority(PRIO_PROCESS, 0, kWritingNice);
    };
    figures = attempt(plan_.runs()[run], allocation, step_back, started_as);
  } catch (const TooFewHosts& error) {
    return give_back(job, run, error);
  } catch (const Unreachable& error) {
    if (!has_answered) return give_back(job, run, error);
    figures = failure(error, 5);
    lacked_hosts = true;
  } catch (const NotSaved& error) {
    figures = failure(error, 5);
    lacked_hosts = true;
  } catch (const InputError& error) {
    figures = failure(error, 2);
  } catch (const HostDeclined& error) {
    figures = failure(error, 1);
  } catch (const Refused& error) {
    figures = failure(error, 1);
  } catch (const std::exception& error) {
    figures = failure(error, 5);
  }
  using enum RunQueue::Failure;
  const RunQueue::Failure before_start = means.hosts > 0 && figures.exit_status != 2 ? kAtStart : kRefused;
  if (!started_as.empty()) figures.cells["run"] = started_as;
  lacked_hosts |= figures.has_lost_host || figures.verdict == "incomplete";
  const RunQueue::Failure after_start = means.hosts > 0 && lacked_hosts ? kHostLost : kInRun;
  record(job, run, std::move(figures), started_as.empty() ? before_start : after_start);
}

RunFigures Sweep::attempt(const PlannedRun& run, const Allocation& allocation, const Release& release,
                          std::string& started_as) const {
  if (std::optional<RunFigures> recovered = recover(run, allocation)) return std::move(*recovered);
  if (was_interrupted()) return {};
  const FolderRules rules = watch_.note_start(run);
  const std::string id = new_run_id();
  folder_.note_start(run.name, id);
  std::optional<HostHold> hold;
  if (allocation.group) hold.emplace(HostDirectory(*allocation.group), Hold{.run = id});
  try {
    allocation.run(id, run.bundle_to_run(allocation.options.offline), rules);
  } catch (const WireError&) {  // The run may have started.
    throw;
  } catch (const std::exception&) {
    folder_.forget_start(run.name);
    throw;
  }
  started_as = id;
  // Throws if the hosts are out of reach. The run may be going on, so the next try looks for it first.
  allocation.count_answering();
  Client client = allocation.client();
  StoredRun stored;
  try {
    stored = client.conclude(id);
  } catch (const InputError& error) {  // The id is not the user's input. The run has gone with a disk.
    throw NotSaved(error.what());
  }
  return collect(run, allocation, client, stored, release);
}

// A run that was started before may have ended without its sweep, and on a cluster may still be going.
std::optional<RunFigures> Sweep::recover(const PlannedRun& run, const Allocation& allocation) const {
  const std::optional<std::string> id = folder_.started_as(run.name);
  if (!id || !wait_while([&] { return is_running(allocation.client(), *id); },
                         fmt::format("waiting for run {}", *id)))
    return std::nullopt;
  try {
    Client client = allocation.client();
    const StoredRun stored = client.settle(*id);
    if (!is_run_of(client, stored, run) || unfinished(stored) || !watch_.is_current(run)) return std::nullopt;
    return collect(run, allocation, client, stored, [] {});
  } catch (const InputError&) {  // It never started, or is in another store.
    return std::nullopt;
  } catch (const NotSaved&) {  // Its hosts are gone.
    return std::nullopt;
  }
}

RunFigures Sweep::collect(const PlannedRun& run, const Allocation& allocation, Client& client,
                          StoredRun stored, const Release& release) const {
  if (std::optional<RunFigures> if_unfinished = unfinished(stored)) return std::move(*if_unfinished);
  const ChangedFiles changed = watch_.note_end(run);
  if (awaits_check(stored)) stored = allocation.check(client, stored);
  // The next try finds the run again, and checks it.
  if (awaits_check(stored))
    return {.verdict = "unchecked",
            .exit_status = 4,
            .cells = {{"run", stored.run}, {"reasons", "its check was cut short"}}};
  client.fetch(stored, stored.usual(), folder_.new_draft(run.name), release);
  if (folder_.is_finished(run.name)) {
    const bool is_degraded = has_lost_host(read_summary(folder_.result(run.name)));
    if (is_degraded || options_.until_counted > 0) folder_.set_aside(run.name, is_degraded);
  }
  folder_.keep(run.name);
  if (changed.empty()) return figures_in(run);
  return {.verdict = "failed",
          .cells = {{"run", stored.run}, {"reasons", why_left_out(changed)}},
          .had_other_files = true};
}

RunFigures Sweep::figures_in(const PlannedRun& run) const {
  RunFigures figures = read_figures(folder_.result(run.name), run.apps ? run.apps->measures : NamedMeasures{},
                                    {options_.strict, run.study->tolerance}, measures_);
  figures.cells["folder"] = SweepFolder::relative_result(run.name);
  return figures;
}

void Sweep::count_hosts(size_t job, size_t answering) {
  const std::lock_guard lock(mutex_);
  queue_->count_hosts(job, answering);
}

void Sweep::give_back(size_t job, size_t run, const Unreachable& why) {
  const std::lock_guard lock(mutex_);
  const bool are_coming = dynamic_cast<const HostsAreComing*>(&why) != nullptr;
  if (queue_->find_absent(job, run, std::chrono::steady_clock::now(), are_coming))
    remark("skein: {}\n", why.what());
  run_ended_.notify_all();
}

void Sweep::record(size_t job, size_t run, RunFigures figures, RunQueue::Failure if_failed) {
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  bool will_retry = false;
  const bool has_result = figures.has_result();
  if (figures.cells.contains("run")) note_attempt(run, figures);
  if ((has_result && !figures.has_lost_host) || figures.verdict == "stopped" || was_interrupted()) {
    queue_->finish(job);
  } else {
    will_retry = queue_->fail(job, run, if_failed, now);
  }
  if (!will_retry && !was_interrupted() && wants_another_attempt(run, figures)) {
    queue_->repeat(run);
    will_retry = true;
  }
  run_ended_.notify_all();
  const std::string& reasons = figures.cells["reasons"];
  remark("[{}] {}: {}{}{}\n", will_retry ? "will try again" : fmt::format("{}/{}", ++ended_, figures_.size()),
         printable(plan_.describe(plan_.runs()[run])), figures.verdict, reasons.empty() ? "" : "; ",
         printable(reasons));
  // A second try that came to nothing leaves the first in place.
  if (has_result || !figures_[run].cells.contains("folder")) figures_[run] = std::move(figures);
  // The larger the tables, the less often they are rewritten, so that they cost each run the same.
  if (now < next_tables_) return;
  next_tables_ = now;
  for (const RunFigures& each : figures_) next_tables_ += 1ms + 20us * each.values.size();
  try {
    write_tables();
  } catch (const std::exception&) {
    // The user has edited the table, or the disk is full. The runs go on, and the last write says so.
  }
}

std::vector<RunFigures> Sweep::comparable_figures() const {
  return doubting_lacks(in_common_units(figures_, measures_), plan_.arms(), measures_);
}

void Sweep::write_tables() {
  const std::vector<RunFigures> figures = comparable_figures();
  const std::vector<RunFigures> compared = without_unsure(figures);
  const std::vector<Arm> arms = arms_of(plan_, compared);
  const std::vector<ComparedSubject> subjects = compare_arms(arms);
  checks_ = judge_checks(arms);
  folder_.write_tables({.runs = table_as_csv(plan_, figures),
                        .values = values_as_csv(plan_, figures),
                        .means = means_as_csv(plan_, arms, subjects),
                        .attempts = attempts_as_csv(plan_, attempts_),
                        .checks = checks_as_csv(plan_, arms, checks_),
                        .page = sweep_report(plan_, figures, arms, subjects, attempts_, checks_)});
}

}  // namespace skein
