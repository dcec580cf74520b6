#pragma once

#include <toml++/toml.h>

#include <string>
#include <string_view>
#include <vector>

// A scenario's [[arms]]. Both functions check them all, and throw InputError.
namespace skein {

std::vector<std::string> names_of_arms(const toml::table& scenario);

// Removes the arms, and adds the checks of the one that is named, if any is. Returns its settings, each as
// the KEY=VALUE of a --set.
std::vector<std::string> choose_arm(toml::table& scenario, std::string_view name);

}  // namespace skein
