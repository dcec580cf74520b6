#include <algorithm>
#include <utility>

#include "cluster/run/run_life.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// If no host releases anything for this much more run time than a hop can take, what is left has leaked.
constexpr Nanos kStalledAfter = 20s;
// For a peer that is alive to finish, which may mean sending large files.
constexpr Nanos kPeerPatience = 10min;
// The engine's totals lag by less than this.
constexpr Nanos kBetweenLooks = 5ms;
// A longer gap between two looks is a pause of the whole host, and no fault of its engine.
constexpr Nanos kLongestGap = 1s;

bool same_crossings(const Totals& a, const Totals& b) {
  return a.synthetic_sent == b.synthetic_sent && a.synthetic_received == b.synthetic_received &&
         a.real_sent == b.real_sent && a.real_received == b.real_received;
}

}  // namespace

void RunLife::move_toward_end() {
  if (state_ == RunState::kRunning && (is_stopped() || work_.now() >= end_)) {
    enter(RunState::kStopping);
    work_.stop_applications();
  }
  if (state_ == RunState::kStopping && work_.applications_have_ended()) enter(RunState::kListening);
  if (state_ == RunState::kListening && peers_have_reached(RunState::kListening)) {
    work_.close_entry();
    enter(RunState::kDraining);
  }
  if (state_ == RunState::kDraining || state_ == RunState::kIdle) drain();
}

void RunLife::drain() {
  if (now_ - look_.time >= kBetweenLooks) look_at_packets();
  if (is_network_empty(hosts_, lost_) ||
      shared_stillness(hosts_, lost_) >= kStalledAfter + work_.longest_hop()) {
    enter(RunState::kDrained);
  } else if (stuck_for_ > kPeerPatience) {
    throw std::runtime_error("its engine stood still for 10 min while the network drained");
  }
}

// A host calls itself idle only if it was empty at two looks, and no packet crossed in between. Its stillness
// ends at a time read before the totals, and starts at one read after them, so it is never overstated.
void RunLife::look_at_packets() {
  const RunTime reached = work_.progress();
  const bool is_closed = work_.is_entry_closed();
  const bool empty = is_closed && work_.is_empty();
  const Look before = std::exchange(look_, {now_, is_closed, empty, work_.totals()});
  if (!before.is_closed || before.totals.releases.total != look_.totals.releases.total)
    still_.since = std::max(work_.now(), work_.progress());
  const bool has_advanced = std::exchange(still_.until, reached) != reached;
  stuck_for_ = has_advanced ? 0s : stuck_for_ + std::min(now_ - before.time, kLongestGap);

  const bool idle = before.empty && empty && same_crossings(before.totals, look_.totals);
  const RunState state = idle ? RunState::kIdle : RunState::kDraining;
  if (state_.exchange(state) != state) report();
}

// Three barriers. After a one-way cut hosts see different networks, so none stops its engine until all have
// seen theirs empty. None closes its part until all have sent their last records, so that one that dies in
// between is still recorded as lost. And none says goodbye while it may hold a slower one's mirror.
void RunLife::wind_up() {
  if (state_ == RunState::kDrained && !changes_.is_holding() && peers_have_reached(RunState::kDrained)) {
    work_.finish(end_, first_stop_);
    enter(RunState::kRecorded);
  }
  if (state_ != RunState::kRecorded && state_ != RunState::kClosed) return;
  // After a pause every peer has been cut, and none of them is reported.
  if (transport_.was_paused()) lost_ = ~only(rules_.self);
  agree_on_changes();

  if (state_ == RunState::kRecorded) {
    record_losses();
    if (!peers_have_reached(RunState::kRecorded)) return;
    if (transport_.was_paused())
      work_.record(Stop{Stop::Reason::kFenced, work_.now(), stood_still(), /*is_after_work=*/true});
    if (work_.save_part()) transport_.broadcast(PartSaved{});
    enter(RunState::kClosed);
  }
  for (const News::Loss& loss : std::exchange(losses_, {})) lost_ |= only(loss.peer);
  if (!peers_have_reached(RunState::kClosed)) return;
  agree_on_changes();  // Its part is synced, so it can confirm all that is left.
  changes_.abandon();
  transport_.leave(kPeerPatience);
  state_ = RunState::kEnded;
}

bool RunLife::peers_have_reached(RunState state) {
  bool all = true;
  for (const HostId host : hosts_in(first_hosts(hosts_.size()) & ~lost_)) {
    if (hosts_[index_of(host)].state >= state) continue;
    if (now_ - waiting_since_ > kPeerPatience) transport_.cut(host, "it never finished");
    all = false;
  }
  return all;
}

// With every peer cut, there is nobody to wait for.
void RunLife::give_up(Stop::Reason reason, const std::string& why) {
  work_.fence();
  changes_.abandon();
  state_ = RunState::kLeft;
  // The others gave it up long before it woke.
  const RunTime now = work_.now();
  work_.record(
      Stop{reason, reason == Stop::Reason::kFenced ? std::min(now, last_awake_ + rules_.timeout.length) : now,
           why});
  for (const HostId peer : hosts_in(first_hosts(hosts_.size()) & ~only(rules_.self)))
    transport_.cut(peer, why);
  work_.finish(end_, first_stop_);
  work_.save_part();
  transport_.leave(kPeerPatience);
}

}  // namespace skein
