#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "model/scenario/scenario.hh"

namespace skein {

// The runs of characters that a host name may have.
std::vector<std::string_view> words_of(std::string_view command);

// On an endpoint of a `count`, with its number in place of $SKEIN_INDEX.
std::string command_with_index(const Scenario& scenario, const App& app);

// Each application's endpoint with each other that its command names, as positions in Scenario::endpoints.
// They are likely to talk. An `env` is left out, since a result may not keep it.
std::vector<std::pair<uint32_t, uint32_t>> pairs_named_by_apps(const Scenario& scenario);

}  // namespace skein
