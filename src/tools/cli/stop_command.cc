#include <fmt/format.h>

#include "base/remark.hh"
#include "cluster/transport/errors.hh"
#include "tools/cli/command.hh"
#include "tools/cli/running.hh"
#include "tools/client/cluster_control.hh"

namespace skein {
namespace {

class StopCommand final : public Command {
 public:
  explicit StopCommand(CLI::App& app) : running_(app) {}

  ExitStatus run() override {
    // It may be waiting for the wall clock.
    if (const std::optional<Status> early = running_.poll(); early && !early->is_running())
      ask_to_stop(running_.watcher().directory(), early->run);
    const Status status = running_.require_started();
    try {
      stop_and_wait(running_.watcher());
    } catch (const Unreachable&) {
      if (running_.is_on_cluster()) throw;
    } catch (const Refused&) {
      // Without a cluster the hosts end with their run, and another run's may have their ports by now.
      if (running_.is_on_cluster()) throw;
    }
    if (running_.is_on_cluster()) name_unseen_hosts(running_.watcher(), status);
    fmt::print("run {} has stopped\n", status.run);
    return ExitStatus::kOk;
  }

 private:
  // Throws if the run may be theirs.
  static void name_unseen_hosts(const Watcher& watcher, const Status& status) {
    const HostDirectory& directory = watcher.directory();
    const UnseenSide unseen =
        unseen_side_of(status.run, status.summary, directory.cluster(), watcher.replies());
    if (unseen.hosts.empty()) return;
    const std::string names = directory.names_of(unseen.hosts);
    if (unseen.may_be_up) {
      throw std::runtime_error(
          fmt::format("run {} may be going on: {} did not answer, and it has ended only on the other hosts",
                      status.run, names));
    }
    remark("skein: {} did not answer, and may go on apart from the run until stopped again\n", names);
  }

  RunningRun running_;
};

const Registration<StopCommand> kStop{"stop", "End the running scenario, and keep what it has recorded"};

}  // namespace
}  // namespace skein
