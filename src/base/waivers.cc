#include "base/waivers.hh"

#include <fmt/format.h>

namespace skein {

std::string Waivers::warning(Rule waived, std::string_view particulars) const {
  return fmt::format(fmt::runtime(rules.at(waived)), particulars);
}

}  // namespace skein
