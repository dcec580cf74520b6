#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.hh"
#include "base/text.hh"
#include "tools/cli/command.hh"
#include "tools/cli/running.hh"

namespace skein {
namespace {

class EventCommand final : public Command {
 public:
  explicit EventCommand(CLI::App& app) : running_(app) {
    app.add_option(
           "KEYS", keys_,
           "The keys of [[events]], such as node=london down=true. Without `at` it holds as soon as it "
           "can, and for=2s may stand for `until`")
        ->required()
        ->type_name("KEY=VALUE");
    app.add_flag("--json", json_, "Print the time as JSON");
  }

  ExitStatus run() override {
    for (const std::string& key : keys_) {
      if (key.find('=') == std::string::npos)
        throw InputError(fmt::format("{}: write KEY=VALUE, like node=london down=true", excerpt(key)));
    }
    const Status status = running_.require_started();
    const Watcher& watcher = running_.watcher();
    const std::unique_ptr<ControlChannel> host = running_.watcher().take_channel();
    const ChangeMade made = ask(watcher.directory(), *host, {status.run, keys_});
    if (json_) {
      fmt::print("{}\n", nlohmann::json{{"at_ns", to_ns(made.at)}, {"at_unix_ns", made.at_unix_ns}}.dump());
    } else {
      fmt::print("holds from {:.10g} s\n", to_seconds(made.at.time_since_epoch()));
    }
    return ExitStatus::kOk;
  }

 private:
  static ChangeMade ask(const HostDirectory& directory, ControlChannel& host, const AskChange& request) {
    try {
      return directory.ask_patiently<ChangeMade>(host, request);
    } catch (const WireError& error) {
      throw std::runtime_error(fmt::format(
          "{} did not answer ({}); the result's scenario.toml will show whether the change was made",
          host.peer(), error.what()));
    }
  }

  RunningRun running_;
  std::vector<std::string> keys_;
  bool json_ = false;
};

const Registration<EventCommand> kEvent{"event", "Change a node or a link of the running scenario"};

}  // namespace
}  // namespace skein
