#include <fmt/format.h>

#include "apps/api/messages.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/units.hh"
#include "model/scenario/without_terminals.hh"
#include "model/timeline/far_epoch.hh"
#include "tools/cli/command.hh"
#include "tools/cli/options.hh"

namespace skein {
namespace {

class SkyCommand final : public Command {
 public:
  explicit SkyCommand(CLI::App& app) {
    add_scenario_options(app, options_);
    app.add_option("ENDPOINT", endpoint_, "An endpoint with lat and lon")->required()->type_name("NAME");
    app.add_option("--at", at_, "The run time, such as \"90 s\". The default is the start")
        ->type_name("TIME");
    app.add_flag("--json", json_, "Print what GET /satellites would answer");
  }

  ExitStatus run() override {
    const Network network{for_endpoints_satellites(options_.load_and_warn().scenario)};
    const NodeId node = find_endpoint(network);
    const EndpointId endpoint{network.terminal_of(node)};

    const Epoch epoch = far_epoch(network, endpoint, network.epoch_at(read_time(network.scenario())));
    const std::vector<SatelliteInView> seen = satellites_in_view(network, epoch, endpoint);
    if (json_) {
      fmt::print("{}", satellites_message(network, std::nullopt, endpoint, seen, epoch.start));
    } else if (seen.empty()) {
      fmt::print("{} has no satellite in view at {:g} s\n", endpoint_,
                 to_seconds(epoch.start.time_since_epoch()));
    } else {
      print_table(network, seen);
    }
    return ExitStatus::kOk;
  }

 private:
  NodeId find_endpoint(const Network& network) const {
    const std::optional<NodeId> node = network.find(endpoint_);
    if (!node) throw InputError(network.explain_unknown(endpoint_));
    if (network.is_ground_link(*node))
      throw InputError(
          fmt::format("{} is a ground link, and chooses no satellite; name a dish", network.name(*node)));
    if (network.is_router(*node) || network.is_server(*node))
      throw InputError(fmt::format("{} chooses no satellite; name an endpoint with lat and lon", endpoint_));
    return *node;
  }

  RunTime read_time(const Scenario& scenario) const {
    const std::optional<Quantity> at = parse_quantity(at_);
    if (!at || at->dimension != Dimension::kTime || at->value < 0)
      throw InputError(fmt::format("--at {} is not a time; write one like \"90 s\"", excerpt(at_)));
    if (at->value > static_cast<double>(scenario.duration.count())) {
      throw InputError(fmt::format("--at {} is after the run's {:g} s; lengthen it with --set duration=...",
                                   excerpt(at_), to_seconds(scenario.duration)));
    }
    return run_time(std::llround(at->value));
  }

  static void print_table(const Network& network, const std::vector<SatelliteInView>& seen) {
    size_t width = std::string_view{"satellite"}.size();
    for (const SatelliteInView& one : seen) width = std::max(width, network.name(one.satellite).size());
    fmt::print("{:{}}  elevation  azimuth  delay ms  up Mbit/s  down Mbit/s  time left\n", "satellite",
               width);
    for (const SatelliteInView& one : seen) {
      fmt::print("{:{}}  {:9.1f}  {:7.1f}  {:8.3f}  {:9.4g}  {:11.4g}  {:>9}{}{}\n",
                 network.name(one.satellite), width, one.elevation_deg, one.azimuth_deg,
                 1e3 * to_seconds(one.delay), one.up_bps / 1e6, one.down_bps / 1e6,
                 one.time_left ? fmt::format("{:.1f} s", to_seconds(*one.time_left)) : "-",
                 one.is_serving      ? "  serving"
                 : one.can_be_chosen ? ""
                                     : "  sets in this slot",
                 one.is_obstructed ? "  obstructed" : "");
    }
  }

  ScenarioOptions options_;
  std::string endpoint_, at_ = "0 s";
  bool json_ = false;
};

const Registration<SkyCommand> kSky{"sky", "List the satellites that an endpoint sees, without a run"};

}  // namespace
}  // namespace skein
