#pragma once

#include <toml++/toml.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

// Both throw InputError.
namespace skein {

// Where a variable went.
struct VariableUses {
  std::string typed_at;                     // The --set that gave it, if one did.
  std::vector<const toml::node*> settings;  // The values that name it.
  bool goes_elsewhere = false;              // To a program, or into the name of a preset.
};
using UsesOfVariables = std::map<std::string, VariableUses, std::less<>>;

// Removes [variables] from the scenario, if it has that, and checks them.
std::optional<toml::table> take_variables(toml::table& scenario);
// Puts each wherever a text names it as ${NAME}. A shell's command gets them in its environment instead, so
// that no value is run as code.
UsesOfVariables apply_variables(const toml::table& variables, toml::table& scenario);

}  // namespace skein
