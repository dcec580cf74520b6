#pragma once

#include <map>
#include <optional>
#include <string>

#include "model/scenario/scenario.hh"

namespace skein {

// With slack the answer depends on the cut, which must not pass for an arm's effect. So the runs of one seed
// all get that of the first, and no planes move. Only a sky of another size gets its own. A run that had a
// cut in an earlier command goes first, so that its result is kept. Runs are named as they are without one.
class SharedCuts {
 public:
  // `earlier` came from notes().
  SharedCuts(std::optional<unsigned> hosts, std::string_view earlier);

  void begin_seed() { by_satellites_.clear(); }
  // For each of the seed's runs, before the first value_for().
  void recall(const std::string& run);
  // background.cuts, as TOML. Throws InputError if the number of hosts is not known.
  const std::string& value_for(const Scenario& scenario, const std::string& run);
  std::string notes() const;

 private:
  struct Given {
    uint32_t satellites = 0;
    std::string value;
  };

  std::optional<unsigned> hosts_;
  std::map<uint32_t, std::string> by_satellites_;
  std::map<std::pair<std::string, unsigned>, Given> given_;  // By run and number of hosts.
};

}  // namespace skein
