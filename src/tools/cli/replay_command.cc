#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/remark.hh"
#include "base/text.hh"
#include "model/scenario/replayed.hh"
#include "results/replay/comparison.hh"
#include "results/replay/exact_comparison.hh"
#include "tools/cli/command.hh"
#include "tools/cli/engine_options.hh"
#include "tools/cli/host_choice.hh"
#include "tools/client/client.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/private_cluster.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

static_assert(Comparison::kDiffersStatus == static_cast<int>(ExitStatus::kDiffers));

// Writes as much of a stored run's result as a Recording needs.
void write_packets(Client& client, const StoredRun& run, const fs::path& folder) {
  const TemporaryFolder parts(folder.parent_path());
  const Selection packets = Selection::all_packets();
  merge_result(gather(client.results(), run.run, run.usual(), parts, packets), folder, packets);
}

void require_sound(const nlohmann::json& summary) {
  const auto fail = [](const std::string& why) {
    throw NotSaved("the replay proves nothing, because " + why);
  };
  if (was_interrupted()) fail("it was stopped");
  // Offline, only rough packets and lumps make a run late, and its replay has the same ones.
  if (verdict_named(summary.at("verdict").get<std::string>()) > Verdict::kLate)
    fail(summary.at("reasons").at(0));
  if (summary.at("releases").at("out_of_order") != 0) fail("it ran hops out of order");
}

// Anyone who has the run can make its replay again, so the store keeps none.
void discard(Client& client, const std::string& run) {
  try {
    client.remove(run);
  } catch (const std::runtime_error& error) {
    remark("skein: the replay is still stored; `skein rm {}` removes it: {}\n", run, error.what());
  }
}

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
    Recording recording(folder_of_run(scratch.path() / "run"), sets_);
    if (exact_) recording.bundle = with_exact_background(std::move(recording.bundle));
    if (!exact_ && hosts_.count == 0 && hosts_.cluster.empty())
      hosts_.count = hosts_for(recording.header.background.cuts);
    const fs::path replayed = out_.empty() ? scratch.path() / "replay" : out_;
    replay(recording, scratch.path() / "entries", replayed);
    return exact_ ? show(ExactComparison(recording, replayed, strict_))
                  : show(Comparison(recording, replayed, strict_));
  }

 private:
  ExitStatus show(const auto& comparison) const {
    fmt::print("{}", without_controls(json_ ? comparison.json() : comparison.text(), "\n"));
    if (!json_ && !out_.empty()) fmt::print("written to {}\n", out_.string());
    return static_cast<ExitStatus>(comparison.exit_status());
  }

  fs::path folder_of_run(const fs::path& spare) const {
    if (fs::is_directory(run_)) return run_;
    Client client(hosts_.cluster);
    write_packets(client, client.settle(run_), spare);
    return spare;
  }

  // Writes the replay's result to `folder`: the whole for --out, or else only what a comparison needs.
  void replay(const Recording& recording, const fs::path& entries, const fs::path& folder) const {
    catch_interrupts(static_cast<int>(ExitStatus::kIncomplete));
    RunOptions options = options_;
    options.offline = true;
    options.replay = {recording.facts.run, recording.facts.stop, entries, recording.facts.real_packets};
    recording.write_entries(entries);
    if (!out_.empty()) make_result_folder(folder);

    const std::string id = new_run_id() + kReplaySuffix;
    Client client(hosts_.cluster);
    ProgressLine progress;
    const std::unique_ptr<HostHold> hold =
        hosts_.carry_out(client, id, recording.bundle, options, json_ ? nullptr : &progress);
    const StoredRun stored = client.conclude(id);
    try {
      require_sound(nlohmann::json::parse(stored.usual().summary));
      out_.empty() ? write_packets(client, stored, folder) : client.fetch(stored, stored.usual(), folder);
    } catch (const std::exception&) {
      discard(client, id);
      throw;
    }
    discard(client, id);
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
