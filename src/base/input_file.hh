#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace skein {

// The latest. A scenario of an earlier format keeps the meaning that its files had then, mistakes included.
inline constexpr int kScenarioFormat = 7;

// A user's file while it is read, and what its reader has to say about it.
struct InputFile {
  std::string name;  // For messages.
  std::string_view bytes;
  int format = kScenarioFormat;  // Of the scenario that names it.
  std::vector<std::string> warnings;

  // Says that something was left out, or is doubtful.
  void warn(std::string_view problem);
  // Says where an earlier format gives the file another meaning than its writer is likely to have had in
  // mind.
  void warn_of_format(std::string_view problem);
  // For what cannot be read rightly. Throws InputError, but only warns before `since_format`.
  void reject(std::string_view problem, int since_format);
};

}  // namespace skein
