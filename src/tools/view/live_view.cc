#include "tools/view/live_view.hh"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/remark.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/private_cluster.hh"
#include "tools/view/background.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kGlance = 50ms, kBetweenSurveys = 500ms, kResultWithin = 3s;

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
  std::optional<Unsettled> unsettled;
  // A host that was cut off may still be in one of these.
  std::set<std::string> settled;
  for (bool first = true; !was_interrupted(); first = false) {
    try {
      std::optional<Watcher> watcher = client.watch(run);
      const std::optional<Status> status = watcher ? watcher->poll() : std::nullopt;
      if (status && status->is_running() && !settled.contains(status->run)) {
        unsettled = Unsettled{status->run};
        show_run(client, watcher->directory(), status->run);
      }
    } catch (const Unreachable&) {
      if (first && client.has_cluster()) throw;
    } catch (const InputError&) {
      // Several runs are under way. Once only one is left, it is shown.
      if (first) throw;
    }
    if (unsettled && !was_interrupted() && show_end_of(client, *unsettled)) {
      settled.insert(unsettled->run);
      unsettled.reset();
    }
    std::this_thread::sleep_for(kBetweenSurveys);
  }
}

// A cluster's hosts may have more to tell after the end, so their follower stays until the next run.
void LiveView::show_run(const Client& client, const HostDirectory& directory, const std::string& run) {
  for (follower_.emplace(board_, directory, run); !follower_->has_ended() && !was_interrupted();
       std::this_thread::sleep_for(kGlance)) {
    // Without a cluster, the hosts come and go with their run.
    if (!client.has_cluster() && follower_->is_out_of_reach() && !has_private_hosts(run)) break;
  }
  if (!client.has_cluster()) follower_.reset();
}

// The last summary that was heard may be from long before the end.
bool LiveView::show_end_of(const Client& client, Unsettled& shown) {
  using enum Board::Stage;
  const StoredEnd end = client.end_of(shown.run);
  if (!end.summary.empty()) {
    board_.post(kEnded, end.summary);
    return true;
  }
  if (!shown.result_due) {
    board_.post(end.is_recorded ? kSaving : kCutShort, "");
    if (end.is_recorded && end.is_certain) shown.result_due = after(kResultWithin);
  } else if (!end.is_recorded) {
    // The hosts have gone, or the run has been removed.
    board_.post(kEnded, "");
    return end.is_certain;
  } else if (!client.has_cluster() && after(0s) >= *shown.result_due &&
             !std::exchange(shown.is_shown_from_parts, true)) {
    // Without a cluster, a run whose client has died gets no result until it is fetched.
    board_.post(kEnded, summary_of_parts(local_store_folder(), shown.run));
  }
  return false;
}

}  // namespace skein
