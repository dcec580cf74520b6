#pragma once

#include <toml++/toml.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/scenario/variables.hh"

namespace skein {

// Parses a scenario and lays it over the presets that it names, then lays each KEY=VALUE of `sets` on top,
// then the settings of the named arm, and then `varied`. Every value remembers where it came from. Throws
// InputError.
toml::table stack_layers(std::string_view text, const std::string& file_name,
                         const std::vector<std::string>& sets, const std::vector<std::string>& varied = {},
                         std::string_view arm = {}, UsesOfVariables* uses = nullptr);
std::vector<std::string> arms_in(std::string_view text, const std::string& file_name);

// Whether the table has that key, one that replaces it, or both of its directions.
bool settles(const toml::table& table, std::string_view key);

// Whether --set gave this node.
bool is_typed(const toml::node& node);
// Its VALUE as it was typed, if so. Nothing for a value within a typed list or table.
std::optional<std::string> typed_value(const toml::node& node);
// The same for a lone number, flag or date, which stays as it was typed wherever text is wanted: 3.10 is
// not 3.1.
std::optional<std::string> bare_word(const toml::node& node);
// A table whose one key, "value", holds a copy that is still that bare word. A plain copy would forget it.
toml::table copy_of_value(const toml::node& node);

}  // namespace skein
