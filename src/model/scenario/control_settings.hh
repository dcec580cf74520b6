#pragma once

#include <string>
#include <string_view>

#include "base/time.hh"

namespace skein {

// Among the applications. One that another host starts after a loss has "@HOST" after it.
inline constexpr std::string_view kControllerName = "controller";

// The measuring of links' loads, and the controller that is shown them.
struct ControlSettings {
  bool records_loads = false;
  std::string command;    // Empty unless the controller is the user's program.
  bool balances = false;  // The controller is skein's own.
  bool shows_terminals = false;
  Nanos period{0}, lag{0};  // Whole epochs.
  Nanos timeout{0};

  bool has_controller() const { return balances || !command.empty(); }
  bool measures() const { return records_loads || has_controller(); }
};

}  // namespace skein
