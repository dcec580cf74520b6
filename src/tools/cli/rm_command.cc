#include <fmt/format.h>

#include "base/remark.hh"
#include "tools/cli/command.hh"
#include "tools/cli/options.hh"
#include "tools/client/client.hh"

namespace skein {
namespace {

class RemoveCommand final : public Command {
 public:
  explicit RemoveCommand(CLI::App& app) {
    app.add_option("RUN", runs_, "The ids of the runs, or `last`")->required();
    add_cluster_option(app, cluster_);
  }

  ExitStatus run() override {
    Client client(cluster_);
    ExitStatus status = ExitStatus::kOk;
    // Otherwise `rm ID last` would take the run before, if that id is the last.
    if (std::erase(runs_, "last") > 0) runs_.insert(runs_.begin(), "last");
    for (const std::string& run : runs_) {
      try {
        fmt::print("removed run {}\n", client.remove(run));
      } catch (const Unreachable&) {
        throw;
      } catch (const NotSaved& error) {  // The hosts that do answer can still free the other runs' room.
        remark("skein: {}\n", error.what());
        status = ExitStatus::kIncomplete;
      } catch (const std::runtime_error& error) {
        remark("skein: {}\n", error.what());
        const bool is_input = dynamic_cast<const InputError*>(&error) != nullptr;
        status = std::max(status, is_input ? ExitStatus::kBadInput : ExitStatus::kOther);
      }
    }
    return status;
  }

 private:
  std::vector<std::string> runs_;
  std::filesystem::path cluster_;
};

const Registration<RemoveCommand> kRemove{"rm", "Remove saved runs for good"};

}  // namespace
}  // namespace skein
