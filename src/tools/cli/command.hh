#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace skein {

enum class ExitStatus : int {
  kOk = 0,
  kOther = 1,
  kBadInput = 2,
  kDegraded = 3,
  kLate = 4,
  kIncomplete = 5,  // Or not saved.
  kAppFailed = 6,
  kDiffers = 7,  // From its replay.
  kCheckFailed = 8,
};

// A subcommand. Its constructor declares its options on the CLI::App it is given, and keeps their values.
// A file registers one at namespace scope:
//
//   const Registration<PathCommand> kPath{"path", "Print the delay and path between two nodes"};
class Command {
 public:
  virtual ~Command() = default;

  // An InputError becomes kBadInput, a NotSaved kIncomplete, and any other exception kOther.
  virtual ExitStatus run() = 0;
  // Offers the words after `--`, which CLI11 would not leave as they are: it reads "[a,b]" as a list.
  virtual bool take_verbatim(const std::vector<std::string>& /*words*/) { return false; }
};

struct CommandEntry {
  std::string name, description;
  std::function<std::unique_ptr<Command>(CLI::App&)> make;
};

inline std::vector<CommandEntry>& registered_commands() {
  static std::vector<CommandEntry> commands;
  return commands;
}

template <typename Kind>
struct Registration {
  Registration(const char* name, const char* description) {
    registered_commands().push_back(
        {name, description, [](CLI::App& app) { return std::make_unique<Kind>(app); }});
  }
};

}  // namespace skein
