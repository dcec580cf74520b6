#pragma once

#include <toml++/toml.h>

#include <optional>

// Both throw InputError.
namespace skein {

// Removes [variables] from the scenario, if it has that, and checks them.
std::optional<toml::table> take_variables(toml::table& scenario);
// Puts each wherever a text names it as ${NAME}. A shell's command gets them in its environment instead, so
// that no value is run as code.
void apply_variables(const toml::table& variables, toml::table& scenario);

}  // namespace skein
