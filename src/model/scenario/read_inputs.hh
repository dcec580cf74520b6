#pragma once

#include <algorithm>

#include "model/scenario/section.hh"

namespace skein {

// The `inputs` of an application, or of the controller.
inline std::vector<std::string> read_program_inputs(Section& section) {
  if (!section.has("inputs")) return {};
  std::vector<std::string> inputs = section.texts("inputs");
  if (std::ranges::count(inputs, "") > 0)
    section.refuse("inputs", "a path is empty; name a file or a folder");
  return inputs;
}

}  // namespace skein
