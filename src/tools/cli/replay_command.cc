#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/remark.hh"
#include "base/text.hh"
#include "results/replay/comparison.hh"
#include "results/replay/exact_comparison.hh"
#include "results/report/report_data.hh"
#include "tools/cli/command.hh"
#include "tools/cli/engine_options.hh"
#include "tools/cli/host_choice.hh"
#include "tools/client/client.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/private_cluster.hh"
#include "tools/client/stored_replay.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

static_assert(Comparison::kDiffersStatus == static_cast<int>(ExitStatus::kDiffers));

class ReplayCommand final : public Command {
 public:
  explicit ReplayCommand(CLI::App& app) {
    app.add_option("RUN", run_, "A run's id, `last`, or a result's folder")->required();
    app.add_option("--out", out_, "Write the replay's own result there")->type_name("DIR");
    app.add_flag("--exact", exact_,
                 "Use the whole, exact background, and compare each pair's delay and loss");
    app.add_flag("--json", json_, "Print the comparison as JSON");
    app.add_option("--set", sets_,
                   "Only record.hops, record.buckets and record.loads, to explain packets afterwards")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
    hosts_.add_to(app);
    add_core_options(app, options_);
    add_strict_option(app, strict_);
  }

  ExitStatus run() override {
    std::error_code absent;
    if (fs::equivalent(run_, out_, absent))
      throw InputError("--out would replace the run's result with its replay; choose another folder");
    // The tables can be gigabytes, and the temporary directory is often memory.
    fs::create_directories(data_home());
    const TemporaryFolder scratch(data_home());
    Client client(hosts_.cluster);
    const std::optional<StoredRun> stored = find_stored(client);
    if (stored) write_packets(client, *stored, scratch.path() / "run");
    Recording recording(stored ? scratch.path() / "run" : fs::path{run_}, sets_);
    exact_ ? recording.make_exact() : refuse_other_run(recording);
    if (!exact_ && hosts_.count == 0 && hosts_.cluster.empty())
      hosts_.count = hosts_for(recording.header.background.cuts);

    catch_interrupts(static_cast<int>(ExitStatus::kIncomplete));
    if (!out_.empty()) make_result_folder(out_);
    const fs::path replayed = out_.empty() ? scratch.path() / "replay" : out_;
    {
      const StoredReplay replay(
          client, recording, scratch.path() / "entries", options_,
          [&](const std::string& id, const ScenarioBundle& bundle, const RunOptions& options) {
            ProgressLine progress;
            return hosts_.carry_out(client, id, bundle, options, json_ ? nullptr : &progress);
          });
      const StoredRun& made = replay.stored();
      if (stored && can_check() && (awaits_check(*stored) || fs::is_directory(run_)))
        take_check(client, client.add_check(stored->run, made.run), recording.facts);
      out_.empty() ? write_packets(client, made, replayed) : client.fetch(made, made.usual(), replayed);
    }
    return exact_ ? show(ExactComparison(recording, replayed, strict_))
                  : show(Comparison(recording, replayed, strict_));
  }

 private:
  ExitStatus show(const auto& comparison) const {
    fmt::print("{}", without_controls(json_ ? comparison.json() : comparison.text(), "\n"));
    if (!json_ && !out_.empty()) fmt::print("written to {}\n", out_.string());
    return static_cast<ExitStatus>(comparison.exit_status());
  }

  bool can_check() const { return exact_ && sets_.empty(); }

  // A folder is replayed from its own files, unless the replay is to be its stored run's check.
  std::optional<StoredRun> find_stored(Client& client) const {
    if (!fs::is_directory(run_)) return client.settle(run_);
    if (!can_check()) return std::nullopt;
    const RunFacts facts(run_);
    if (!awaits_exact_check(read_summary(run_).dump())) return std::nullopt;
    try {
      return client.settle(facts.run);
    } catch (const InputError&) {
      remark("skein: the run is not in this store, so its folder stays unchecked\n");
      return std::nullopt;
    }
  }

  // Under a lead, the buckets that are recorded are hot.
  void refuse_other_run(const Recording& recording) const {
    if (!recording.header.background.has_lead() || sets_.empty() ||
        recording.header.record_buckets == Recording(recording.folder, {}).header.record_buckets)
      return;
    throw InputError("under a lead, record.buckets would make it another run; add --exact");
  }

  void take_check(Client& client, const StoredRun& checked, RunFacts& facts) const {
    const auto summary = nlohmann::json::parse(checked.usual().summary);
    facts.verdict = verdict_named(summary.at("verdict").get<std::string>());
    facts.reasons = summary.at("reasons").get<std::vector<std::string>>();
    facts.is_checked = true;
    remark("skein: run {} has been checked, and is {}\n", checked.run, name_of(facts.verdict));
    if (fs::is_directory(run_)) client.fetch(checked, checked.usual(), run_);
  }

  std::string run_;
  std::vector<std::string> sets_;
  fs::path out_;
  bool exact_ = false, json_ = false, strict_ = false;
  HostChoice hosts_;
  RunOptions options_;
};

const Registration<ReplayCommand> kReplay{"replay",
                                          "Run a result's real packets again in exact order, and compare"};

}  // namespace
}  // namespace skein
