#pragma once

#include <toml++/toml.h>

#include <map>
#include <string>
#include <string_view>

#include "model/scenario/scenario.hh"

// Applications' variables: those of [variables] and apps[].env, and skein's own.
namespace skein {

// Throws InputError unless a shell can have a variable of that name and value.
void check_variable(std::string_view name, const toml::node& value);
// Of a value that has been checked.
std::string variable_text(const toml::node& value);
// A shell command that gives a variable that value, with a semicolon after it.
std::string export_command(std::string_view name, std::string_view value);

// What skein sets for an endpoint's programs, as far as that follows from the scenario.
std::map<std::string, std::string> scenario_variables(const Scenario& scenario, size_t endpoint);

}  // namespace skein
