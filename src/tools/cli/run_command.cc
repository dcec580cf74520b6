#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "apps/sandbox/congestion_control.hh"
#include "base/remark.hh"
#include "base/temporary_folder.hh"
#include "model/topology/sky_check.hh"
#include "results/replay/packet_list.hh"
#include "tools/cli/command.hh"
#include "tools/cli/host_rooms.hh"
#include "tools/cli/outcome.hh"
#include "tools/cli/run_arguments.hh"
#include "tools/cli/run_judgement.hh"
#include "tools/client/client.hh"
#include "tools/client/image_digests.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/launch.hh"
#include "tools/client/private_cluster.hh"
#include "tools/client/progress.hh"
#include "tools/client/stored_replay.hh"
#include "tools/client/working_folder.hh"

namespace skein {
namespace {

// Says where to look after a run that a user is unlikely to have wanted.
void advise(const nlohmann::json& summary) {
  std::fflush(stdout);
  const nlohmann::json& real = summary["real"];
  const uint64_t offered = real["offered"], no_link = real["no_link"];
  // A packet whose TTL ran out had a path, and the summary's line has said why it was lost.
  if (2 * (no_link - real.value("expired", uint64_t{0})) > offered)
    remark("skein: most real packets had no link; `skein path SCENARIO FROM TO` says why\n");
}

class RunCommand final : public Command {
 public:
  explicit RunCommand(CLI::App& app) : given_(app) {
    app.add_flag("--json", json_, "Print the summary, the checks and where the result is, as JSON");
  }

  ExitStatus run() override {
    if (!given_.options.offline) given_.scenario.overrides.congestion_control = default_congestion_control();
    given_.scenario.overrides.has_real_packets = !given_.options.offline || !given_.packets.empty();
    if (!given_.options.offline)
      given_.scenario.overrides.digest_of_image =
          digests_of_images(given_.scenario.file, /*tries_them=*/false);
    LoadedScenario loaded = given_.scenario.load_and_warn();
    given_.leave_only_the_check(loaded);
    auto& [scenario, bundle] = loaded;
    RunJudgement judgement(scenario, given_.strict);
    if (!scenario.events.empty()) check_against_sky(scenario);
    given_.options.working_folder = working_folder_of(given_.scenario.file);
    if (!given_.packets.empty()) read_packets(scenario);
    if (!given_.out.empty()) make_result_folder(given_.out);

    Client client(given_.hosts.cluster);
    view_ = given_.view.open();
    catch_interrupts(static_cast<int>(ExitStatus::kIncomplete));
    std::future<void> warning;
    given_.options.on_chosen = [&, &judged = scenario](const ChosenHosts& chosen) {
      warning = warn_if_unfit(std::move(judged), chosen, given_.options);
    };
    std::unique_ptr<HostHold> hold;
    {
      ProgressLine progress;
      hold = given_.hosts.carry_out(client, id_, bundle, given_.options, &progress,
                                    [&](const HostDirectory& directory) -> std::shared_ptr<void> {
                                      std::shared_ptr<void> shown =
                                          view_ ? view_->follow(directory, id_) : nullptr;
                                      if (client.has_cluster()) shown_ = shown;
                                      progress.say(fmt::format("run {} has started", id_));
                                      return shown;
                                    });
    }
    return conclude(client, judgement);
  }

 private:
  // They enter as a replay's do, but the run is the replay of none.
  void read_packets(const Scenario& scenario) {
    std::filesystem::create_directories(data_home());
    const std::filesystem::path entries = scratch_.emplace(data_home()).path() / "entries";
    const uint64_t packets = write_listed_entries(Network{scenario}, given_.packets, entries);
    given_.options.replay = ReplayPlan{.entries = entries, .packets = packets};
  }

  ExitStatus conclude(Client& client, RunJudgement& judgement) {
    StoredRun stored;
    try {
      stored = client.conclude(id_, /*shows_progress=*/true);
    } catch (const std::exception& error) {
      if (json_) print_json({{"run", id_}, {"saved", false}}, ExitStatus::kIncomplete);
      fmt::print(json_ ? stderr : stdout,
                 "not saved: run {}; once its hosts are back, `skein fetch` gives what they kept, and "
                 "`skein save` makes that its result\n",
                 id_);
      if (const std::string unseen = client.unseen_hosts(); !unseen.empty())
        remark("skein: the run may be going on: {} did not answer\n", unseen);
      throw NotSaved(error.what());
    }
    if (!given_.unchecked && awaits_check(stored)) stored = check(client, stored);
    shown_.reset();
    if (view_) view_->show_end(stored.usual().summary);
    const ExitStatus of_run = present(client, stored, stored.usual(), given_.out, given_.strict, json_);
    if (judgement.needs_files() && of_run != ExitStatus::kIncomplete) judge(client, stored, judgement);
    const ExitStatus status = judgement.status(of_run);
    if (json_) {
      print_json(outcome_json(stored, judgement), status);
    } else {
      fmt::print("{}", judgement.text());
    }
    advise(nlohmann::json::parse(stored.usual().summary));
    return status;
  }

  // On this machine one host is the quickest.
  StoredRun check(Client& client, const StoredRun& stored) const {
    forget_interrupts();
    ProgressLine progress;
    progress.say(
        fmt::format("checking run {} against the exact model; an interrupt leaves it unchecked", id_));
    HostChoice hosts = given_.hosts;
    if (hosts.cluster.empty()) hosts.count = 0;
    return check_against_exact_model(
        client, stored, given_.options,
        [&](const std::string& id, const ScenarioBundle& bundle, const RunOptions& options) {
          return hosts.carry_out(client, id, bundle, options, &progress);
        });
  }

  void judge(Client& client, const StoredRun& stored, RunJudgement& judgement) const {
    if (!given_.out.empty()) return judgement.judge(given_.out);
    // The tables can be gigabytes, and the temporary directory is often memory.
    std::filesystem::create_directories(data_home());
    const TemporaryFolder spare(data_home());
    client.fetch(stored, stored.usual(), spare.path() / "result");
    judgement.judge(spare.path() / "result");
  }

  nlohmann::ordered_json outcome_json(const StoredRun& stored, const RunJudgement& judgement) const {
    auto json = nlohmann::ordered_json::parse(stored.usual().summary);
    json.update({{"saved", stored.saved},
                 {"copies", stored.copies},
                 {"disks", stored.disks},
                 {"revision", stored.usual().id},
                 {"folder", nullptr}});
    if (!given_.out.empty()) json["folder"] = std::filesystem::absolute(given_.out).string();
    judgement.add_to(json);
    return json;
  }

  static void print_json(nlohmann::ordered_json json, ExitStatus status) {
    json["exit_status"] = static_cast<int>(status);
    fmt::print("{}\n", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }

  RunArguments given_;
  bool json_ = false;
  std::optional<TemporaryFolder> scratch_;
  std::unique_ptr<LiveView> view_;
  std::shared_ptr<void> shown_;  // A cluster's run may come back into sight until it is saved.
  const std::string id_ = new_run_id();
};

const Registration<RunCommand> kRun{"run", "Run a scenario, save its result and print the verdict"};

}  // namespace
}  // namespace skein
