#pragma once

#include <optional>
#include <string>

#include "cluster/transport/greeting.hh"

// Every version has the same words for refusing another.
namespace skein {

// Nothing if the refusal has another cause.
std::optional<Greeting> greeting_wanted_by(const std::string& refusal);

inline bool is_of_other_version(const std::string& refusal) {
  return greeting_wanted_by(refusal).has_value();
}

}  // namespace skein
