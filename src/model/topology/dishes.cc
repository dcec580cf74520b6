// The parts of a Network that its dishes' `shells` and own phases give.
#include <fmt/format.h>

#include <set>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/suggest.hh"
#include "model/topology/network.hh"

namespace skein {
namespace {

// A shell that was found in a catalogue goes by its own name, and by that of the catalogue's entry.
std::vector<const Shell*> find_shells(const Constellation& constellation, const DishRules& rules) {
  std::vector<const Shell*> found;
  for (const std::string& name : rules.shells) {
    std::set<std::string> known;
    for (const Shell& shell : constellation.shells()) {
      const std::string satellite = constellation.name(shell.first);
      const std::string entry = satellite.substr(0, satellite.find('/'));
      known.insert({shell.name, entry});
      if (name == shell.name || name == entry) found.push_back(&shell);
    }
    if (!known.contains(name)) {
      throw InputError(fmt::format("{}: no shell is called {}; {}", rules.where, excerpt(name),
                                   suggest(name, std::vector<std::string_view>(known.begin(), known.end()))));
    }
  }
  return found;
}

}  // namespace

void Network::tune_dishes() {
  std::map<Nanos, Calendar> grids;
  for (const Endpoint& endpoint : scenario_.endpoints) {
    shells_of_.push_back(find_shells(constellation_, endpoint.dish));
    if (const std::optional<Nanos> phase = endpoint.settings.phase; phase && !grids.contains(*phase))
      grids.emplace(*phase, Calendar::with_phase(*this, *phase));
  }
  own_grids_ = std::move(grids);
}

bool Network::is_tuned_to(uint32_t terminal, NodeId satellite) const {
  if (terminal >= endpoints()) return true;
  const auto has = [&](const Shell* shell) { return index_of(satellite) - shell->first < shell->count; };
  const NodeId node = terminal_node(terminal);
  return !is_server(node) && !is_ground_link(node) &&
         (shells_of_[terminal].empty() || std::ranges::any_of(shells_of_[terminal], has));
}

}  // namespace skein
