#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/remark.hh"
#include "base/temporary_folder.hh"
#include "model/topology/sky_check.hh"
#include "results/replay/packet_list.hh"
#include "tools/cli/command.hh"
#include "tools/cli/host_rooms.hh"
#include "tools/cli/outcome.hh"
#include "tools/cli/run_arguments.hh"
#include "tools/client/client.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/launch.hh"
#include "tools/client/private_cluster.hh"
#include "tools/client/progress.hh"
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
  explicit RunCommand(CLI::App& app) : given_(app) {}

  ExitStatus run() override {
    auto [scenario, bundle] = given_.scenario.load_and_warn();
    if (!scenario.events.empty()) check_against_sky(scenario);
    given_.options.working_folder = working_folder_of(given_.scenario.file);
    if (!given_.packets.empty()) read_packets(scenario);
    if (!given_.out.empty()) make_result_folder(given_.out);

    Client client(given_.hosts.cluster);
    view_ = given_.view.open();
    catch_interrupts(static_cast<int>(ExitStatus::kIncomplete));
    const std::future<void> warning =
        warn_if_unfit(std::move(scenario), given_.scenario.overrides.scale,
                      hosts_of(given_.hosts.cluster, given_.hosts.count), given_.options);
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
    return conclude(client);
  }

 private:
  // They enter as a replay's do, but the run is the replay of none.
  void read_packets(const Scenario& scenario) {
    std::filesystem::create_directories(data_home());
    const std::filesystem::path entries = scratch_.emplace(data_home()).path() / "entries";
    write_listed_entries(Network{scenario}, given_.packets, entries);
    given_.options.replay = ReplayPlan{.entries = entries};
  }

  ExitStatus conclude(Client& client) {
    StoredRun stored;
    try {
      stored = client.conclude(id_, /*shows_progress=*/true);
    } catch (const std::exception& error) {
      fmt::print("not saved: run {}; once its hosts are back, `skein fetch` gives what they kept\n", id_);
      if (const std::string unseen = client.unseen_hosts(); !unseen.empty())
        remark("skein: the run may be going on: {} did not answer\n", unseen);
      throw NotSaved(error.what());
    }
    shown_.reset();
    if (view_) view_->show_end(stored.usual().summary);
    const ExitStatus status = present(client, stored, stored.usual(), given_.out, given_.strict);
    advise(nlohmann::json::parse(stored.usual().summary));
    return status;
  }

  RunArguments given_;
  std::optional<TemporaryFolder> scratch_;
  std::unique_ptr<LiveView> view_;
  std::shared_ptr<void> shown_;  // A cluster's run may come back into sight until it is saved.
  const std::string id_ = new_run_id();
};

const Registration<RunCommand> kRun{"run", "Run a scenario, save its result and print the verdict"};

}  // namespace
}  // namespace skein
