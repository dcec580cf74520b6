#include <fmt/format.h>

#include "model/scenario/read_control.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/route_clock.hh"
#include "model/scenario/route_file.hh"

namespace skein {

void read_route_tables(Reading& reading) {
  if (!reading.top.has("routing")) return;
  Section& section = reading.top.table(
      "routing", {"weights", "next_hops", "metric", "equal_cost", "split", "convergence", "balance",
                  "controller", "inputs", "period", "lag", "timeout", "show_terminals"});
  reading.routing = &section;
  RoutingSettings& routing = reading.scenario.routing;
  const auto read = [&](std::string_view key, RouteFile (*parse)(InputFile&)) {
    return reading.read_file(section, key, [&](InputFile& file) {
      auto routes = std::make_shared<RouteFile>(parse(file));
      set_route_clock(*routes, file, reading.scenario);
      return routes;
    });
  };
  if (section.has("weights")) routing.weights = read("weights", read_weights_file);
  if (section.has("next_hops")) {
    reading.inputs.open(section, "next_hops", join_forwarding_state);
    routing.next_hops = read("next_hops", read_next_hops_file);
  }
}

void read_routing(Reading& reading) {
  read_control(reading, reading.routing);
  if (reading.routing == nullptr) return;
  Section& section = *reading.routing;
  RoutingSettings& routing = reading.scenario.routing;
  routing.metric = static_cast<RoutingSettings::Metric>(section.choice("metric", {"distance", "hops"}));
  routing.equal_cost = section.flag("equal_cost", false);
  routing.splits_by_packet = section.choice("split", {"flow", "packet"}) == 1;
  if (routing.splits_by_packet && std::ranges::any_of(reading.scenario.traffic, [](const Traffic& traffic) {
        return traffic.users && traffic.users->backs_off() && traffic.users->flows > 0;
      })) {
    reading.reject(Flaw::kSprayedUsers, section, "split",
                   "users that back off can get twice what Linux's TCP does when their packets take several "
                   R"(ways; write split = "flow", or send that traffic from applications)");
  }

  const Nanos written = section.time("convergence", {Dimension::kTime, "0 s", "120 s"}, "0 s");
  const Nanos epoch = reading.scenario.time.epoch;
  routing.convergence = (written + epoch / 2) / epoch * epoch;
  if (20 * std::chrono::abs(routing.convergence - written) > written) {
    section.refuse("convergence",
                   fmt::format("routes change only with an epoch, which lasts {:g} ms; write a multiple of "
                               "that, or change time.epoch",
                               1e3 * to_seconds(epoch)));
  }
}

}  // namespace skein
