#include "tools/view/live_view.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/remark.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/private_cluster.hh"
#include "tools/view/background.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kGlance = 50ms, kBetweenSurveys = 500ms;

bool has_private_hosts(const std::string& run) {
  const std::vector<std::string> runs = private_runs();
  return std::find(runs.begin(), runs.end(), run) != runs.end();
}

}  // namespace

LiveView::LiveView(const std::string& address) : server_(board_, address) {
  remark("skein: the live view is at {}\n", server_.url());
}

LiveView::~LiveView() {
  while (board_.is_end_awaited()) std::this_thread::sleep_for(kGlance);
}

std::unique_ptr<RunFollower> LiveView::follow(const HostDirectory& directory, const std::string& run) {
  return std::make_unique<RunFollower>(board_, directory, run);
}

void LiveView::show_runs(const std::filesystem::path& cluster_file, const std::string& run) {
  step_into_background("skein");
  const Client client(cluster_file);
  std::string unsettled;  // The run on show, until it is certain how that ended.
  for (bool first = true; !was_interrupted(); first = false) {
    try {
      std::optional<Watcher> watcher = client.watch(run);
      const std::optional<Status> status = watcher ? watcher->poll() : std::nullopt;
      if (status && status->is_running()) {
        unsettled = status->run;
        show_run(client, watcher->directory(), status->run);
      }
      if (!unsettled.empty() && !was_interrupted() && show_end_of(client, unsettled)) unsettled.clear();
    } catch (const Unreachable&) {
      if (first && client.has_cluster()) throw;
    } catch (const InputError&) {
      // Several runs are under way. Once only one is left, it is shown.
      if (first) throw;
    }
    std::this_thread::sleep_for(kBetweenSurveys);
  }
}

void LiveView::show_run(const Client& client, const HostDirectory& directory, const std::string& run) {
  for (const RunFollower follower(board_, directory, run); !follower.has_ended();
       std::this_thread::sleep_for(kGlance)) {
    if (was_interrupted()) return;
    // Without a cluster, the hosts come and go with their run.
    if (!client.has_cluster() && follower.is_out_of_reach() && !has_private_hosts(run)) break;
  }
}

// Asking for the saved summary could add a revision to the store, and the view changes nothing.
bool LiveView::show_end_of(const Client& client, const std::string& run) {
  using enum Board::Stage;
  const Client::RunEnd end = client.end_of(run);
  board_.post(!end.is_recorded ? kCutShort : end.is_certain ? kEnded : kSaving, "");
  return end.is_certain;
}

}  // namespace skein
