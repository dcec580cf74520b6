#include <fmt/format.h>

#include "model/scenario/read_control.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/route_file.hh"

namespace skein {

void read_routing(Reading& reading) {
  if (!reading.top.has("routing")) return read_control(reading, nullptr);
  Section& section =
      reading.top.table("routing", {"weights", "next_hops", "metric", "equal_cost", "split", "convergence",
                                    "balance", "controller", "period", "lag", "timeout", "show_terminals"});
  read_control(reading, &section);
  RoutingSettings& routing = reading.scenario.routing;
  if (section.has("weights"))
    routing.weights = std::make_shared<RouteFile>(reading.read_file(section, "weights", read_weights_file));
  if (section.has("next_hops")) {
    reading.inputs.open(section, "next_hops", join_forwarding_state);
    routing.next_hops =
        std::make_shared<RouteFile>(reading.read_file(section, "next_hops", read_next_hops_file));
  }
  routing.metric = static_cast<RoutingSettings::Metric>(section.choice("metric", {"distance", "hops"}));
  routing.equal_cost = section.flag("equal_cost", false);
  routing.splits_by_packet = section.choice("split", {"flow", "packet"}) == 1;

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
