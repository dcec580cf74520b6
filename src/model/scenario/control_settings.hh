#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/time.hh"

namespace skein {

// Among the applications. One that another host starts after a loss has "@HOST" after it.
inline constexpr std::string_view kControllerName = "controller";

// The measuring of links' loads, and the controller that is shown them.
struct ControlSettings {
  // Gives every link's load. It is off because it slows forwarding by a third. Turn it on to study routes or
  // hot spots: journal/a-controller.md.
  bool records_loads = false;
  std::string command;              // Empty unless the controller is the user's program.
  std::vector<std::string> inputs;  // As an App's.
  // The controller is skein's own, which carries six times as much from the example's hot spot. It is off
  // because it changes the routes, and makes hops over twice as dear. Turn it on as a baseline for a routing
  // scheme: journal/balancing-by-load.md.
  bool balances = false;
  // A view has the synthetic terminals too. It is off because there may be a million in each. Turn it on for
  // a controller that chooses their satellites: journal/a-controller.md.
  bool shows_terminals = false;
  Nanos period{0}, lag{0};  // Whole epochs.
  Nanos timeout{0};

  bool has_controller() const { return balances || !command.empty(); }
  bool measures() const { return records_loads || has_controller(); }
};

}  // namespace skein
