#include <fmt/format.h>

#include "base/process.hh"
#include "base/remark.hh"
#include "cluster/capacity/apparmor.hh"
#include "cluster/capacity/checkup.hh"
#include "cluster/capacity/engine_probe.hh"
#include "cluster/host/own_checkup.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "tools/cli/command.hh"
#include "tools/cli/engine_options.hh"
#include "tools/cli/host_rooms.hh"
#include "tools/cli/options.hh"
#include "tools/client/audition.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

// The worst host's figures.
Json showing_json(const Showing& showing) {
  Json hosts = Json::array();
  double over_1ms = 0, over_7ms = 0;
  Nanos longest{0}, lookahead = PeerLookahead::kLongest;
  for (const Rehearsed& report : showing.reports) {
    const auto share = [&](Nanos part) { return to_seconds(part) / to_seconds(report.effort.span); };
    hosts.push_back({{"name", showing.hosts[hosts.size()].name}, {"stolen_cores", share(report.stolen)}});
    over_1ms = std::max(over_1ms, share(report.effort.behind));
    over_7ms = std::max(over_7ms, share(report.effort.far_behind));
    longest = std::max(longest, report.effort.longest_lag);
  }
  for (const Pace::Pair& pair : showing.pace.pairs) {
    if (pair.lookahead > Nanos{0}) lookahead = std::min(lookahead, pair.lookahead);
  }
  return {{"hosts", hosts},
          {"lookahead_ns", lookahead.count()},
          {"over_1ms", over_1ms},
          {"over_7ms", over_7ms},
          {"longest_ns", longest.count()},
          {"drift", showing.pace.drift},
          {"keeps_pace", showing.pace.is_kept()}};
}

Json order_json(const Lineup& lineup) {
  Json tests = Json::array();
  for (const Showing& showing : lineup.showings) tests.push_back(showing_json(showing));
  return {{"sync", "exact"}, {"left_out", lineup.left_out}, {"notes", lineup.notes}, {"tests", tests}};
}

// Has a cluster's hosts measure their machines, and then the network between them.
class ClusterCheckup {
 public:
  ClusterCheckup(const std::filesystem::path& file, Json& report)
      : directory_(load_cluster(file)), report_(report) {
    const std::vector<Reply> replies = directory_.survey();
    directory_.require_answer(replies);
    for (size_t host = 0; host < replies.size(); ++host) {
      if (!replies[host].status) {
        report_["trouble"].push_back(replies[host].trouble);
      } else if (!replies[host].status->is_idle()) {
        throw std::runtime_error(fmt::format("the cluster is busy with run {}, which measuring would disturb",
                                             replies[host].status->run));
      } else {
        hosts_.push_back(directory_.cluster().hosts[host]);
      }
    }
  }

  // Only one host on each machine is asked.
  void check_machines(const AskCheckup& request) {
    std::vector<HostSpec> speakers;
    for (const HostSpec& host : hosts_) {
      if (std::ranges::count(speakers, machine_of(host), machine_of) == 0) speakers.push_back(host);
    }
    std::vector<Json> machines = ask_each(speakers, [&](const HostSpec& /*host*/) { return request; });
    for (size_t at = 0; at < speakers.size(); ++at) {
      if (machines[at].is_null()) continue;
      machines[at]["address"] = machine_of(speakers[at]);
      for (const HostSpec& host : hosts_) {
        if (machine_of(host) == machine_of(speakers[at])) machines[at]["hosts"].push_back(host.name);
      }
      report_["machines"].push_back(machines[at]);
    }
  }

  // All hosts send at once, as in a run, because they may share a switch's capacity.
  void check_network(Nanos duration) {
    if (hosts_.size() < 2) return;
    const auto ask_all = [&](bool flood) {
      return ask_each(hosts_, [&](const HostSpec& host) {
        AskPeerCheckup request{.flood = flood, .duration = duration};
        for (const HostSpec& peer : hosts_) {
          if (peer.name != host.name) request.peers.push_back(peer.name);
        }
        return request;
      });
    };
    const std::vector<Json> trips = ask_all(false), rates = ask_all(true);
    for (size_t at = 0; at < hosts_.size(); ++at) {
      if (trips[at].is_null() || rates[at].is_null()) continue;
      report_["network"].push_back({{"name", hosts_[at].name},
                                    {"address", machine_of(hosts_[at])},
                                    {"send_bps", rates[at]},
                                    {"peers", trips[at]}});
    }
  }

  void check_order(const ScenarioBundle& bundle, const RunOptions& options, Nanos duration) {
    if (hosts_.size() < 2) return;
    try {
      report_["order"] = order_json(audition(directory_, hosts_, bundle, options, duration));
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      report_["trouble"].push_back(fmt::format("the rehearsal failed: {}", error.what()));
    }
  }

 private:
  // A host that fails gives null, and a line of trouble.
  template <typename MakeRequest>
  std::vector<Json> ask_each(const std::vector<HostSpec>& hosts, const MakeRequest& request_for) {
    std::mutex mutex;
    return in_parallel(hosts.size(), [&](size_t at) -> Json {
      try {
        const auto channel = directory_.connect(index_of(directory_.cluster().find(hosts[at].name)));
        return Json::parse(directory_.ask_patiently<CheckupReport>(*channel, request_for(hosts[at])).json);
      } catch (const InputError&) {
        throw;
      } catch (const std::runtime_error& error) {
        const std::lock_guard lock(mutex);
        report_["trouble"].push_back(fmt::format("{}: {}", hosts[at].name, error.what()));
        return {};
      }
    });
  }

  HostDirectory directory_;
  Json& report_;
  std::vector<HostSpec> hosts_;  // Those that answer.
};

HardwareNotes notes_of(const Json& report) {
  HardwareNotes notes;
  for (const Json& machine : report["machines"]) {
    notes[machine["address"]] = {machine["processor"], machine["cores"], machine["memory_bytes"],
                                 machine["disturbed"] ? 0 : machine["hop_ns"].get<double>()};
  }
  for (const Json& host : report["network"]) {
    const auto noted = notes.find(host["address"]);
    if (noted != notes.end()) noted->second.network_bytes_per_s += host["send_bps"].get<double>() / 8;
  }
  return notes;
}

void keep_notes_of(const Json& report) {
  const HardwareNotes notes = notes_of(report);
  try {
    add_hardware_notes(hardware_notes_file(), notes);
  } catch (const std::runtime_error& error) {
    remark("skein: `check` will not know these figures, since they could not be kept: {}\n", error.what());
  }
}

class DoctorCommand final : public Command {
 public:
  explicit DoctorCommand(CLI::App& app) {
    CLI::Option* const cluster = add_cluster_option(app, cluster_);
    add_scenario_options(app, scenario_);
    CLI::Option* const scenario = app.get_option("SCENARIO")->required(false)->needs(cluster);
    scenario->description("Test exact order at this scenario's lookahead and load");
    for (const char* name : {"--set", "--scale"}) app.get_option(name)->needs(scenario);
    app.add_flag("--order", order_only_, "Test only whether the hosts can keep exact order")->needs(cluster);
    add_core_options(app, options_);
    app.add_option("--seconds", seconds_,
                   "How long each measurement lasts; rare stalls need longer than the default of 2")
        ->type_name("S")
        ->check(CLI::Range(0.1, to_seconds(kLongestCheckup)));
    app.add_flag("--json", json_, "Print every measurement as JSON");
    app.add_flag("--apparmor-profile", profile_only_,
                 "Print only the AppArmor profile that this program needs on Ubuntu 24.04");
  }

  ExitStatus run() override {
    if (profile_only_) {
      fmt::print("{}", apparmor_profile(own_program()));
      return ExitStatus::kOk;
    }
    const AskCheckup request{options_.cores, Nanos{std::llround(seconds_ * 1e9)}};
    Json report{{"format", 1},
                {"machines", Json::array()},
                {"network", Json::array()},
                {"order", nullptr},
                {"trouble", Json::array()}};
    if (cluster_.empty()) {
      Json& machine = report["machines"].emplace_back(check_own_machine(request));
      machine["address"] = machine_of(hosts_of({}, 1).front());
      machine["hosts"].push_back(machine["address"].get<std::string>());
      keep_notes_of(report);
    } else {
      const ScenarioBundle bundle =
          scenario_.file.empty() ? probe_bundle() : scenario_.load_and_warn().bundle;
      ClusterCheckup cluster{cluster_, report};
      if (!order_only_) {
        cluster.check_machines(request);
        cluster.check_network(request.duration);
        keep_notes_of(report);
      }
      cluster.check_order(bundle, options_, request.duration);
    }
    fmt::print("{}", json_ ? report.dump(2) + "\n" : checkup_text(report));

    const auto can_run = [](const Json& machine) { return machine["sandbox_trouble"].is_null(); };
    const bool is_well = report["trouble"].empty() && std::ranges::all_of(report["machines"], can_run);
    return is_well ? ExitStatus::kOk : ExitStatus::kOther;
  }

 private:
  std::filesystem::path cluster_;
  ScenarioOptions scenario_;
  RunOptions options_;
  double seconds_ = 2;
  bool json_ = false, profile_only_ = false, order_only_ = false;
};

const Registration<DoctorCommand> kDoctor{"doctor",
                                          "Measure privileges, timers, the network and the load that fits"};

}  // namespace
}  // namespace skein
