#include "tools/cli/running.hh"

#include <fmt/format.h>

#include <thread>

#include "base/remark.hh"
#include "tools/cli/options.hh"
#include "tools/client/client.hh"

namespace skein {

RunningRun::RunningRun(CLI::App& app) {
  add_cluster_option(app, cluster_);
  app.add_option("--run", run_, "Which run, if several are under way")->type_name("RUN");
}

std::optional<Status> RunningRun::poll() {
  if (!watcher_) watcher_ = Client(cluster_).watch(run_);
  try {
    return watcher_ ? watcher_->poll() : std::nullopt;
  } catch (const Unreachable&) {
    // Without a cluster, the hosts come and go with their run.
    if (is_on_cluster()) throw;
    return std::nullopt;
  }
}

std::string RunningRun::doubt() {
  const std::vector<size_t> unseen = watcher_ ? unseen_among(watcher_->replies()) : std::vector<size_t>{};
  if (unseen.empty()) return {};
  return fmt::format("cannot tell whether {} is running: {} did not answer",
                     run_.empty() ? "a scenario" : "run " + run_, watcher_->directory().names_of(unseen));
}

Status RunningRun::require_started(Nanos patience) {
  auto may_answer_later = [this, end = after(patience), has_told = false]() mutable {
    const bool may =
        watcher_ && std::ranges::any_of(watcher_->replies(), &Reply::is_stalled) && after(Nanos{0}) < end;
    if (may && !std::exchange(has_told, true)) {
      remark("skein: waiting up to {:.0f} s for {}, which may be busy with a run\n",
             to_seconds(end - after(Nanos{0})),
             watcher_->directory().names_of(unseen_among(watcher_->replies())));
    }
    return may;
  };
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds{50})) {
    try {
      const std::optional<Status> status = poll();
      if (status && status->is_running()) return *status;
      if (!status && !may_answer_later()) break;
    } catch (const Unreachable&) {
      if (!may_answer_later()) throw;
    }
  }
  if (const std::string unseen = doubt(); !unseen.empty()) throw std::runtime_error(unseen);
  if (!run_.empty())
    throw std::runtime_error("run " + run_ + " is not running; `skein runs` lists those that are");
  throw std::runtime_error(is_on_cluster()
                               ? "no scenario is running"
                               : "no scenario is running; for one on a cluster, add --cluster FILE");
}

}  // namespace skein
