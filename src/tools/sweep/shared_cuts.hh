#pragma once

#include <map>
#include <optional>
#include <string>

#include "model/scenario/scenario.hh"

namespace skein {

// With slack the answer depends on the cut, which must not pass for an arm's effect. So the runs of one seed
// all get that of the first, and no planes move. Only a sky of another size gets its own.
class SharedCuts {
 public:
  explicit SharedCuts(std::optional<unsigned> hosts) : hosts_(hosts) {}

  // background.cuts, as TOML. Throws InputError if the number of hosts is not known.
  const std::string& value_for(const Scenario& scenario);

 private:
  std::optional<unsigned> hosts_;
  std::map<uint32_t, std::string> by_satellites_;
};

}  // namespace skein
