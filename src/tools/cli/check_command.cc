#include <fmt/format.h>

#include <set>

#include "apps/sandbox/congestion_control.hh"
#include "base/errors.hh"
#include "base/remark.hh"
#include "base/text.hh"
#include "cluster/capacity/preview.hh"
#include "cluster/run/core_affinity.hh"
#include "model/scenario/read_slack.hh"
#include "model/timeline/build_ahead.hh"
#include "model/timeline/timeline.hh"
#include "results/replay/packet_list.hh"
#include "tools/cli/command.hh"
#include "tools/cli/host_rooms.hh"
#include "tools/cli/run_arguments.hh"
#include "tools/client/dry_run.hh"
#include "tools/client/image_digests.hh"
#include "tools/client/result_folder.hh"
#include "tools/sweep/possible_checks.hh"

namespace skein {
namespace {

// Without --hosts or --cluster there are no names to hold an endpoint's `host` to.
void ignore_host_names(Scenario& scenario) {
  std::set<std::string> names;
  for (Endpoint& endpoint : scenario.endpoints) names.insert(std::exchange(endpoint.host, {}));
  names.erase("");
  if (names.empty()) return;
  remark(
      "skein: endpoints ask for {}; this previews one host, so add --hosts or --cluster to check "
      "those names\n",
      fmt::join(names, ", "));
}

void check_congestion_controls(const Scenario& scenario) {
  for (const Endpoint& endpoint : scenario.endpoints) {
    if (const auto refusal = foresee_refusal(endpoint.name, endpoint.stack.congestion_control))
      throw InputError(*refusal);
  }
}

class CheckCommand final : public Command {
 public:
  explicit CheckCommand(CLI::App& app) : given_(app) {
    app.add_flag("--json", json_, "Print the whole preview as JSON");
  }

  ExitStatus run() override {
    if (!given_.out.empty()) try_result_folder(given_.out);
    given_.view.check();
    given_.scenario.overrides.has_real_packets = !given_.options.offline || !given_.packets.empty();
    if (!given_.options.offline)
      given_.scenario.overrides.digest_of_image = digests_of_images(given_.scenario.file);
    const ScenarioFile file(given_.scenario.file);
    LoadedScenario loaded = file.load(given_.scenario.overrides);
    given_.leave_only_the_check(loaded);
    auto& [scenario, bundle] = loaded;
    refuse_impossible_checks(scenario);
    if (!knows_hosts()) ignore_host_names(scenario);
    const std::vector<HostSpec> hosts = hosts_of(given_.hosts.cluster, given_.hosts.count);
    if (given_.scenario.overrides.arm.empty())
      for (const std::string& arm : file.arms()) check_arm(file, arm, hosts);
    const std::optional<size_t> fewer = fewer_hosts(scenario, hosts, given_.options, hosts.size());
    std::vector<HostRoom> rooms = rooms_for(scenario, hosts, given_.options);
    Preview preview{std::move(scenario), std::move(rooms), kThoroughSurvey};
    check_for_run(preview, hosts);
    const bool are_here = std::ranges::all_of(hosts, &HostSpec::is_loopback);
    go_by_dry_runs(preview, bundle, given_.options, are_here);
    nlohmann::ordered_json json = preview_json(preview, given_.scenario.overrides.scale);
    json["fit"]["fewer_hosts"] = fewer ? nlohmann::ordered_json(*fewer) : nullptr;
    // Names from an element file need not be UTF-8.
    fmt::print("{}", json_ ? json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
                           : preview_text(json));
    return ExitStatus::kOk;
  }

 private:
  bool knows_hosts() const { return !given_.hosts.cluster.empty() || given_.hosts.count > 0; }

  void check_for_run(const Preview& preview, const std::vector<HostSpec>& hosts) const {
    const Network& network = preview.network;
    if (given_.scenario.overrides.has_real_packets)
      check_slack_with_real_packets(network.scenario().background);
    if (!given_.packets.empty()) check_listed_entries(network, given_.packets);
    if (!std::ranges::all_of(hosts, &HostSpec::is_loopback)) return;
    if (!given_.options.offline) check_congestion_controls(network.scenario());
    const CoreAffinity refuses_missing_cores{given_.options.cores};
    check_timeline_fits(network, epochs_ahead(network, TimelineOptions{}.ahead), preview.found.largest_slot);
  }

  void check_arm(const ScenarioFile& file, const std::string& arm, const std::vector<HostSpec>& hosts) const {
    Overrides overrides = given_.scenario.overrides;
    overrides.arm = arm;
    LoadedScenario loaded = file.load(overrides);
    given_.leave_only_the_check(loaded);
    Scenario& scenario = loaded.scenario;
    for (Endpoint& endpoint : scenario.endpoints) {
      if (!knows_hosts()) endpoint.host.clear();
    }
    try {
      refuse_impossible_checks(scenario);
      std::vector<HostRoom> rooms = rooms_of(hosts, given_.options);
      check_for_run(Preview{std::move(scenario), std::move(rooms), kQuickSurvey}, hosts);
    } catch (const InputError& error) {
      throw InputError(fmt::format("arm {}: {}", excerpt(arm), error.what()));
    }
  }

  RunArguments given_;
  bool json_ = false;
};

const Registration<CheckCommand> kCheck{"check",
                                        "Validate a scenario, and preview its load and what it needs"};

}  // namespace
}  // namespace skein
