#include "model/scenario/named_pairs.hh"

#include <algorithm>
#include <cctype>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace skein {

std::vector<std::string_view> words_of(std::string_view command) {
  const auto fits = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.'; };
  std::vector<std::string_view> words;
  for (std::string_view::iterator end = command.begin(); end != command.end();) {
    const std::string_view::iterator start = std::find_if(end, command.end(), fits);
    end = std::find_if_not(start, command.end(), fits);
    words.emplace_back(start, end);
  }
  return words;
}

std::string command_with_index(const Scenario& scenario, const App& app) {
  std::string command = app.command;
  const std::optional<uint32_t> index = scenario.endpoints[app.endpoint].index;
  if (!index) return command;
  for (const std::string_view variable : {"$SKEIN_INDEX", "${SKEIN_INDEX}"}) {
    for (size_t at = 0; (at = command.find(variable, at)) != std::string::npos;)
      command.replace(at, variable.size(), std::to_string(*index));
  }
  return command;
}

// A command that several endpoints run may hold a name only by chance, as `irtt server` does. So it counts
// only for those that no endpoint's own command has paired.
std::vector<std::pair<uint32_t, uint32_t>> pairs_named_by_apps(const Scenario& scenario) {
  std::map<std::string, std::vector<uint32_t>, std::less<>> links;
  for (uint32_t link = 0; link < scenario.endpoints.size(); ++link)
    links[std::string{scenario.endpoints[link].own_name()}].push_back(link);
  std::map<std::string_view, size_t> uses;
  for (const App& app : scenario.apps) ++uses[app.command];

  std::set<std::pair<uint32_t, uint32_t>> pairs;
  std::set<uint32_t> paired;
  for (const bool is_shared : {false, true}) {
    for (const App& app : scenario.apps) {
      if ((uses[app.command] > 1) != is_shared || (is_shared && paired.contains(app.endpoint))) continue;
      const std::vector<uint32_t>& own = links.find(scenario.endpoints[app.endpoint].own_name())->second;
      const std::string command = command_with_index(scenario, app);
      for (const std::string_view word : words_of(command)) {
        const auto named = links.find(word);
        if (named == links.end() || &named->second == &own) continue;
        for (const uint32_t one : own) {
          for (const uint32_t other : named->second) {
            pairs.insert(std::minmax(one, other));
            if (!is_shared) paired.insert({one, other});
          }
        }
      }
    }
  }
  return {pairs.begin(), pairs.end()};
}

}  // namespace skein
