#include "tools/cli/command.hh"
#include "tools/cli/running.hh"
#include "tools/client/exec.hh"

namespace skein {
namespace {

class ExecCommand final : public Command {
 public:
  explicit ExecCommand(CLI::App& app) : running_(app) {
    app.add_option("ENDPOINT", endpoint_, "Where to run it")->required();
    app.add_option("COMMAND", command_, "The command, after --; by default, a shell");
    app.footer("Example: skein exec london -- ping -c 3 new-york");
  }

  bool take_verbatim(const std::vector<std::string>& words) override {
    verbatim_ = words;
    return true;
  }

  ExitStatus run() override {
    command_.insert(command_.end(), verbatim_.begin(), verbatim_.end());
    const std::string run = running_.require_started(ControlChannel::kPatience).run;
    const Watcher& watcher = running_.watcher();
    return static_cast<ExitStatus>(
        exec_on_endpoint(watcher.directory(), watcher.host(), run, endpoint_, command_));
  }

 private:
  RunningRun running_;
  std::string endpoint_;
  std::vector<std::string> command_, verbatim_;
};

const Registration<ExecCommand> kExec{"exec",
                                      "Run a command, or a shell, on an endpoint of the running scenario"};

}  // namespace
}  // namespace skein
