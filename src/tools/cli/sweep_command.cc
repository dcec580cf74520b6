#include <fmt/format.h>

#include <algorithm>

#include "apps/sandbox/congestion_control.hh"
#include "base/remark.hh"
#include "tools/cli/command.hh"
#include "tools/cli/engine_options.hh"
#include "tools/cli/host_rooms.hh"
#include "tools/cli/options.hh"
#include "tools/cli/whole_number.hh"
#include "tools/client/image_digests.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/working_folder.hh"
#include "tools/sweep/sweep.hh"
#include "tools/sweep/sweep_table.hh"

namespace skein {
namespace {

class SweepCommand final : public Command {
 public:
  explicit SweepCommand(CLI::App& app) {
    add_scenario_options(app, scenario_, &arms_);
    app.add_option("--vary", varied_, "Try each of these values of one setting; repeatable")
        ->type_name("KEY=A,B")
        ->allow_extra_args(false);
    app.add_option("--seeds", seeds_, "Do every combination with each of these seeds")->type_name("1-5");
    app.add_option("--out", out_, "The sweep's folder. Runs that it has already are not done again")
        ->required()
        ->type_name("DIR");
    app.add_flag("--redo", options_.redo, "Also repeat finished runs that do not count, or had other files");
    app.add_option("--until-counted", options_.until_counted,
                   "Try each run up to N times, until it counts. Every attempt is kept")
        ->type_name("N")
        ->transform(whole_number(1, 1000));
    app.add_option("--ignore", options_.ignored,
                   "Neither watch nor copy this in the scenario's folder; a pattern, and repeatable")
        ->type_name("NAME")
        ->allow_extra_args(false);
    add_strict_option(app, options_.strict);
    add_cluster_option(app, request_.cluster);
    app.add_option("--hosts", request_.hosts,
                   "Hosts for each run: started here, or of the cluster; by default, as few as it fits")
        ->type_name("N")
        ->transform(whole_number(1, kMaxHosts));
    app.add_option("--jobs", request_.jobs, "Runs at a time; by default, as many as hosts or cores allow")
        ->type_name("N")
        ->transform(whole_number(1, 256));
    add_engine_options(app, request_.options);
  }

  ExitStatus run() override {
    request_.options.working_folder = working_folder_of(scenario_.file);
    if (!request_.options.offline) scenario_.overrides.congestion_control = default_congestion_control();
    scenario_.overrides.has_real_packets = !request_.options.offline;
    if (!request_.options.offline) scenario_.overrides.digest_of_image = digests_of_images(scenario_.file);
    std::optional<unsigned> hosts;
    if (request_.hosts > 0 || request_.cluster.empty()) hosts = std::max(request_.hosts, 1U);
    const SweepPlan plan(scenario_.file, scenario_.overrides, parse_axes(varied_),
                         seeds_ ? parse_seeds(*seeds_) : std::vector<uint64_t>{}, request_.options.offline,
                         arms_, hosts, SweepFolder::cuts_of(out_));
    print_warnings({plan.warnings().begin(), plan.warnings().end()});
    request_.options.keeps_hosts = request_.hosts > 0;
    request_.rooms =
        rooms_of(hosts_of(request_.cluster, request_.cluster.empty() ? request_.hosts : 0), request_.options);
    const Jobs jobs = make_jobs(plan, request_);
    const SweepFolder folder(out_);
    folder.note_cuts(plan.cuts());
    Sweep sweep(plan, folder, options_);
    catch_interrupts(static_cast<int>(ExitStatus::kIncomplete));
    sweep.run(jobs);

    fmt::print("{}{}written to {}\n", table_as_text(plan, sweep.figures()),
               checks_as_text(arms_of(plan, sweep.figures()), sweep.checks()), folder.table().string());
    const auto status = static_cast<ExitStatus>(sweep.exit_status());
    if (std::ranges::any_of(sweep.figures(), &RunFigures::had_other_files)) {
      fmt::print(
          "files changed during the sweep; undo that or add --ignore, and the same command resumes it\n");
    } else if (status == ExitStatus::kIncomplete || status == ExitStatus::kOther) {
      fmt::print("some runs are not finished; the same command resumes the sweep\n");
    } else if (std::ranges::count(sweep.figures(), "unchecked", &RunFigures::verdict) > 0) {
      fmt::print("some runs are not checked; the same command resumes the sweep\n");
    } else if (std::ranges::count(sweep.figures(), "inexact", &RunFigures::verdict) > 0) {
      remark("some runs differed from the exact model; each one's report says what to change\n");
    } else if (status == ExitStatus::kLate && options_.until_counted == 0) {
      const bool has_tolerance =
          std::ranges::any_of(sweep.figures(), [](const RunFigures& run) { return run.errors.has_value(); });
      remark("some runs were {}; --until-counted N tries them again{}\n",
             has_tolerance ? "late or stalled" : "late",
             has_tolerance ? "" : ", and a scenario's `tolerance` lets them count");
    }
    return status;
  }

 private:
  ScenarioOptions scenario_;
  std::vector<std::string> varied_, arms_;
  std::optional<std::string> seeds_;
  std::filesystem::path out_;
  SweepOptions options_;
  AllocationRequest request_;
};

const Registration<SweepCommand> kSweep{"sweep", "Run a grid of settings and seeds, and make one table"};

}  // namespace
}  // namespace skein
