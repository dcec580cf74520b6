#include "tools/view/follower.hh"

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "model/scenario/load.hh"
#include "tools/client/watcher.hh"
#include "tools/view/background.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kSummaryInterval = 100ms, kHostInterval = 250ms, kRetryInterval = 1s;
constexpr Nanos kPatience = 1s;

// Returns whether to go on.
bool pause(const std::stop_token& stop, Nanos span) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

// A host may be starting, lost, or no part of the run. The summary tells of that, so here it is only tried
// again: until the stop, and then once more if that is `worth_a_last_try`.
void until_done(const std::stop_token& stop, bool worth_a_last_try, const std::function<void()>& attempt) {
  do {
    try {
      return attempt();
    } catch (const std::exception&) {
    }
  } while (pause(stop, kRetryInterval) || std::exchange(worth_a_last_try, false));
}

std::vector<std::string> unanswering_hosts(const Watcher& watcher) {
  std::vector<std::string> names;
  for (size_t host = 0; host < watcher.replies().size(); ++host)
    if (!watcher.replies()[host].status) names.push_back(watcher.directory().cluster().hosts[host].name);
  return names;
}

}  // namespace

RunFollower::RunFollower(Board& board, HostDirectory directory, std::string run)
    : board_(board), directory_(std::move(directory)), run_(std::move(run)) {
  board_.begin();
  // A thread that started while the others were being moved could be missed.
  const std::lock_guard lock(confining_);
  const auto start = [&](bool worth_a_last_try, const std::function<void(const std::stop_token&)>& work) {
    threads_.emplace_back([worth_a_last_try, work](const std::stop_token& stop) {
      step_into_background("skein-view");
      until_done(stop, worth_a_last_try, [&] { work(stop); });
    });
  };
  start(false, [this](const std::stop_token& stop) { follow_summary(stop); });
  start(false, [this](const std::stop_token& /*stop*/) { load_sky(); });
  for (size_t host = 0; host < directory_.size(); ++host)
    start(true, [this, host, bookmark = LiveBookmark{}](const std::stop_token& stop) mutable {
      try {
        follow_host(stop, host, bookmark);
      } catch (const HostDeclined&) {
        // It had no part in the run, or has forgotten it.
        if (!ended_) throw;
      }
    });
}

RunFollower::~RunFollower() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void RunFollower::follow_summary(const std::stop_token& stop) {
  Watcher watcher(directory_, run_);
  bool running = true;
  const auto show_end = [&] {
    running = false;
    board_.await(unanswering_hosts(watcher));
    board_.post(Board::Stage::kSaving, "");
  };
  do {
    try {
      const std::optional<Status> status = watcher.poll(show_end);
      running = status && status->is_running();
      if (running) {
        board_.post(Board::Stage::kRunning, status->summary);
      } else {
        show_end();
      }
      out_of_reach_ = false;
      ended_ = !status;
    } catch (const Unreachable&) {
      // The last to answer had left the run. The board times only the silence of one that is running.
      if (!out_of_reach_.exchange(true) && !running) board_.post(Board::Stage::kCutShort, "");
    }
  } while (!ended_ && pause(stop, kSummaryInterval));
}

void RunFollower::follow_host(const std::stop_token& stop, size_t host, LiveBookmark& bookmark) {
  const std::unique_ptr<ControlChannel> channel = directory_.connect(host, kPatience);
  auto scene = channel->ask<Scene>(AskScene{run_}, kPatience);
  if (scene.machine == machine_id()) stay_off(scene.critical_cores);
  const std::vector<std::string>& names = scene.header.hosts;
  const auto id = static_cast<HostId>(std::find(names.begin(), names.end(), channel->peer()) - names.begin());
  board_.post(std::move(scene.header));
  // It asks once more as it stops, for what the run's last moments added.
  for (bool is_last = stop.stop_requested();; is_last = !pause(stop, kHostInterval)) {
    auto live = channel->ask<Live>(AskLive{run_, bookmark}, kPatience);
    bookmark = live.bookmark;
    is_last |= live.is_last;
    board_.post(id, std::move(live));
    if (is_last) return;
  }
}

void RunFollower::load_sky() {
  Watcher watcher(directory_, run_);
  if (watcher.poll()) board_.post(std::make_unique<const SkyFrames>(load_bundle(watcher.bundle())));
}

void RunFollower::stay_off(const Cores& cores) {
  const std::lock_guard lock(confining_);
  Cores rest = free_cores_;
  std::erase_if(rest,
                [&](unsigned core) { return std::find(cores.begin(), cores.end(), core) != cores.end(); });
  if (rest.empty() || rest == free_cores_) return;
  free_cores_ = rest;
  affinity_.emplace(free_cores_);
}

}  // namespace skein
