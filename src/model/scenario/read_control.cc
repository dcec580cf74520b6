#include "model/scenario/read_control.hh"

#include <fmt/format.h>

#include "base/text.hh"
#include "model/scenario/read_inputs.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// A shorter lag would reach into epochs that the workers have settled by the period's end.
constexpr Range kControlTimes{Dimension::kTime, "100 ms", "1 h"};

Nanos read_whole_epochs(Section& section, std::string_view key, Nanos usual, Nanos epoch) {
  const Nanos time = section.time(key, kControlTimes, fmt::format("{} ms", usual / 1ms));
  if (time % epoch != 0ns) {
    section.refuse(
        key, fmt::format("it must be whole epochs of {} ms; write a multiple of that, or set time.epoch",
                         epoch / 1ms));
  }
  return time;
}

void read_controller(Scenario& scenario, Section& section) {
  ControlSettings& control = scenario.control;
  if (section.has("controller")) control.command = trimmed(section.text("controller"));
  control.inputs = read_program_inputs(section);
  control.balances = section.has("balance") && section.flag("balance", false);
  if (control.balances && (!control.command.empty() || section.has("next_hops")))
    section.refuse("balance", "it gives all next hops itself; leave out controller and next_hops");
  const auto has_its_name = [](const App& app) {
    return app.name.substr(0, app.name.find_first_of("@.")) == kControllerName;
  };
  if (!control.command.empty() && std::ranges::any_of(scenario.apps, has_its_name))
    section.refuse("controller", "its files go to apps/controller; give that application another name");
}

}  // namespace

void read_control(Reading& reading, Section* routing) {
  ControlSettings& control = reading.scenario.control;
  const Nanos epoch = reading.scenario.time.epoch;
  if (routing != nullptr) read_controller(reading.scenario, *routing);
  control.period = ((control.balances ? 500ms : 1000ms) + epoch - 1ns) / epoch * epoch;
  if (routing == nullptr) return;
  if (routing->has("period") || control.has_controller())
    control.period = read_whole_epochs(*routing, "period", control.period, epoch);
  control.lag =
      routing->has("lag") ? read_whole_epochs(*routing, "lag", control.period, epoch) : control.period;
  if (control.command.empty() && !routing->has("timeout") && !routing->has("show_terminals")) return;
  control.timeout = routing->time("timeout", {Dimension::kTime, "100 ms", "24 h"}, "60 s");
  control.shows_terminals = routing->flag("show_terminals", false);
}

}  // namespace skein
