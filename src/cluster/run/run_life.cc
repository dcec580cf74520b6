#include "cluster/run/run_life.hh"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/thread_failures.hh"
#include "cluster/protocol/protocol.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Time for the AgreedStart to reach every host, and for each to start its threads.
constexpr Nanos kLeadAlone = 50ms, kLeadTogether = 300ms;
// Hosts wait out any longer time before they agree, and so can still be stopped at once.
constexpr Nanos kLongestWaitForStart = 1s;
constexpr Nanos kLongestWaitForController = 10s;
constexpr Nanos kReportInterval = 100ms;

// This host stood still for so long that it may release nothing more.
class Fenced : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace

RunLife::RunLife(RunRules rules, RunWork& work, RunTransport& transport)
    : rules_(std::move(rules)),
      work_(work),
      transport_(transport),
      end_(rules_.duration),
      last_in_reach_(rules_.hosts.size()),
      hosts_(rules_.hosts.size()),
      changes_(
          rules_.self, rules_.hosts.size(), !rules_.stop_on_host_loss, work.sky(),
          [this](const AgreementMessage& message) { transport_.broadcast(to_peer_message(message)); },
          rules_.timeout) {
  for (size_t host = 0; host < hosts_.size(); ++host) hosts_[host].facts.host = static_cast<HostId>(host);
}

void RunLife::hear(const News& news) {
  for (const News::Message& message : news.messages) {
    const auto take = [this, from = message.from](const auto& body) {
      if constexpr (requires { hear(from, body); }) hear(from, body);
    };
    std::visit(take, message.body);
  }
  losses_.insert(losses_.end(), news.losses.begin(), news.losses.end());
  for (const News::Request& request : news.requests) changes_.request(request.change, request.answer);
}

void RunLife::hear(HostId from, const Progress& progress) {
  for (const HostId host : hosts_in(progress.lost & ~hosts_[index_of(from)].lost))
    lost_elsewhere_[host] = now_;
  hosts_[index_of(from)] = progress;
  peer_waits_ |= progress.waits;
}

// This host may have to join a decision before it has noticed the loss that it is about.
void RunLife::hear(HostId from, const Round& round) {
  for (const Proposal& proposal : round.proposals) work_.expect_loss(proposal.cut_off);
  changes_.hear(from, round);
}

void RunLife::step(Nanos now) {
  if (state_ >= RunState::kRunning && state_ <= RunState::kDrained) note_stalls();
  now_ = std::max(now_, now - stalled_);
  cut_dead_peers();
  if (watch_peers()) next_report_ = now_;
  if (state_ < RunState::kRunning) return wait_for_start();
  if (state_ <= RunState::kDrained) {
    try {
      look_after_run();
      move_toward_end();
    } catch (const Fenced& error) {
      give_up(Stop::Reason::kFenced, error.what());
    } catch (const std::exception& error) {
      give_up(Stop::Reason::kFailed, cause_of(error));
    }
  }
  wind_up();
}

void RunLife::wait_for_start() {
  Progress& own = hosts_[index_of(rules_.self)];
  if (state_ == RunState::kPreparing) {
    state_ = own.state = RunState::kReady;
    waiting_since_ = now_;
    transport_.broadcast(own);
  }
  if (!start_) {
    if (asked_ == Stop::Reason::kFailed || transport_.was_paused())
      throw std::runtime_error("it stopped before the start");
    if (!losses_.empty())
      throw KnockOn(
          fmt::format("{} was lost before the start: {}", name_of(losses_[0].peer), losses_[0].why));
    const auto is_ready = [](const Progress& host) { return host.state == RunState::kReady; };
    if (rules_.self != HostId{0} || !std::all_of(hosts_.begin(), hosts_.end(), is_ready)) return;
    if (!asked_ && now_ - waiting_since_ < kLongestWaitForController && work_.awaits_controller()) return;
    const AgreedStart soonest = work_.start_after(rules_.offline       ? 0ms
                                                  : hosts_.size() == 1 ? kLeadAlone
                                                                       : kLeadTogether);
    const Nanos period = asked_ || rules_.offline ? 1ns : rules_.start_period;
    const Nanos wait = ((rules_.start_offset - Nanos{soonest.unix_ns}) % period + period) % period;
    if (wait > kLongestWaitForStart) return;
    if (rules_.before_start) {
      std::exchange(rules_.before_start, nullptr)();
      return wait_for_start();  // Time has passed.
    }
    start_ = soonest;
    start_->zero += wait;
    start_->unix_ns += wait.count();
    transport_.broadcast(*start_);
  }
  work_.begin(*start_);
  enter(RunState::kRunning);
}

void RunLife::look_after_run() {
  check_own_health();
  for (const News::Loss& loss : losses_) work_.lose(loss.peer);
  agree_on_changes();
  bool has_news = !losses_.empty();
  record_losses();
  check_digests();
  for (const Stop& stop : std::exchange(stops_, {})) {
    // One for falling behind is dated long before it was made.
    if (stop.reason != Stop::Reason::kBehind) first_stop_ = std::min(first_stop_, stop.time);
    if (stop.time >= end_ || (is_stopped() && stop.reason != Stop::Reason::kBehind)) continue;
    // A peer may have no link left to the host that it came from.
    transport_.broadcast(stop);
    end_early(stop);
    work_.record(stop);
  }
  has_news |= work_.keep_records(end_);
  if (has_news || now_ >= next_report_) report();
}

void RunLife::agree_on_changes() {
  for (const News::Loss& loss : losses_) changes_.lose(loss.peer, now_);
  Openness openness = Openness::kToNothing;
  if (state_ < RunState::kDraining && !rules_.is_replay)
    openness = state_ == RunState::kRunning && !is_stopped() ? Openness::kToAll : Openness::kToLosses;
  // The first host that is left moves planes, while all agree on who is lost.
  const auto agrees = [this](const Progress& host) {
    return contains(lost_, host.facts.host) || host.failing == lost_;
  };
  if (openness == Openness::kToAll && rules_.self == lowest_of(~lost_) &&
      std::ranges::all_of(hosts_, agrees)) {
    if (std::optional<MoveRequest> move = work_.better_placement(hosts_))
      changes_.ask_to_move(std::move(*move));
  }
  if (openness == Openness::kToAll) {
    if (std::optional<LoggedAnswer> answer = work_.next_answer(changes_.up(), lost_))
      changes_.ask_to_steer(std::move(*answer));
  }
  changes_.step(now_, openness);
  if (openness != Openness::kToAll && !rules_.is_replay && !changes_.is_holding()) work_.await_no_answers();
}

void RunLife::check_own_health() {
  const RunTime awake = work_.now();
  if (transport_.was_paused() || work_.is_fenced()) throw Fenced(stood_still());
  note_stalls();
  // A host that waits for a silent peer holds up the others, though they may hear that peer or have lost it.
  if (std::exchange(peer_waits_, false) || waits_)
    lag_limit_.excuse(last_awake_ - rules_.timeout.suspect_after(), awake);
  last_awake_ = awake;
  if (asked_ == Stop::Reason::kFailed) throw std::runtime_error("it was told to shut down");

  // The limit holds after a stop too, until the packets have got that far.
  const RunTime progress = work_.progress();
  const RunTime peers_progress = rules_.offline ? kNever : transport_.peers_progress();
  lag_limit_.note_progress(awake, std::min(progress, peers_progress));
  const Nanos limit = lag_limit_.limit();
  if (progress < end_ && awake - progress > limit) {
    stops_.push_back(
        {Stop::Reason::kBehind, progress, fmt::format("{} fell 5 s behind", name_of(rules_.self))});
  } else if (progress < end_ && awake - limit > peers_progress) {
    stops_.push_back(
        {Stop::Reason::kBehind, progress,
         fmt::format("packets from other hosts reached {} over 5 s late", name_of(rules_.self))});
  } else if (is_stopped()) {
    return;
  } else if (std::exchange(asked_, std::nullopt)) {
    stops_.push_back({Stop::Reason::kAsked, awake});
  } else if (have_ending_apps_ended()) {
    stops_.push_back({Stop::Reason::kAppEnded, awake});
  }
}

// Each host's Progress has the exits that it has recorded, so whichever host first hears of the last one
// acts.
bool RunLife::have_ending_apps_ended() const {
  if (rules_.ending_apps.empty()) return false;
  size_t ended = 0;
  for (const Progress& host : hosts_) {
    for (const AppExit& app : host.facts.apps) ended += rules_.ending_apps.count(app.name);
  }
  return ended == rules_.ending_apps.size();
}

void RunLife::note_stalls() {
  for (const HostStall& stall : work_.record_stalls()) {
    if (stall.is_brief()) continue;
    stalled_ += stall.length;
    lag_limit_.excuse(stall.time, stall.end());
  }
}

std::string RunLife::stood_still() const {
  return fmt::format("it stood still for {:g} s or more", to_seconds(rules_.timeout.length));
}

// A killed process closes some connections, and resets those with unread bytes. A reset alone may be a
// firewall's, but not if another host loses that peer at the same moment.
void RunLife::cut_dead_peers() {
  std::erase_if(lost_elsewhere_, [this](const auto& loss) {
    const auto [peer, heard_at] = loss;
    if (contains(transport_.reset_peers(), peer)) transport_.cut(peer, "the connection was reset");
    return now_ - heard_at > rules_.timeout.suspect_after();
  });
}

// True if others should hear of a change.
bool RunLife::watch_peers() {
  const HostSet out_of_reach = transport_.out_of_reach();
  waits_ = (out_of_reach & ~lost_) != 0;
  HostSet failing = lost_;
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const auto host = static_cast<HostId>(index);
    if (state_ == RunState::kPreparing || !contains(out_of_reach, host)) last_in_reach_[index] = now_;
    const Nanos silent_since = last_in_reach_[index] - rules_.timeout.suspect_after();
    if (now_ - silent_since >= rules_.timeout.failing_after()) failing |= only(host);
  }
  return std::exchange(failing_, failing) != failing;
}

void RunLife::record_losses() {
  for (const News::Loss& loss : std::exchange(losses_, {})) {
    lost_ |= only(loss.peer);
    work_.record(loss);
    if (rules_.stop_on_host_loss)
      stops_.push_back(
          {Stop::Reason::kHostLoss, work_.now(), fmt::format("{} was lost", name_of(loss.peer))});
  }
}

void RunLife::check_digests() {
  for (const EpochDigest& digest : work_.take_digests()) {
    transport_.broadcast(digest);
    digests_.add_own(digest);
  }
  const std::optional<DigestCheck::Mismatch> mismatch = digests_.take_mismatch(lost_);
  if (!mismatch) return;
  const Stop stop{Stop::Reason::kMismatch, work_.now(),
                  fmt::format("{} and {} built different epochs in second {}", name_of(rules_.self),
                              name_of(mismatch->peer), mismatch->second)};
  // It spoils the result even if the run is over already.
  work_.record(stop);
  transport_.broadcast(stop);
  if (!is_stopped() && stop.time < end_) end_early(stop);
}

void RunLife::end_early(const Stop& stop) {
  end_ = stop.time;
  work_.stop_traffic(stop.time);
}

void RunLife::enter(RunState state) {
  state_ = state;
  waiting_since_ = now_;
  report();
}

void RunLife::report() {
  next_report_ = now_ + kReportInterval;
  Progress& own = hosts_[index_of(rules_.self)];
  // An idle host reports the totals that drain() read, since those are what it found idle.
  own = {.state = state_,
         .lost = lost_,
         .failing = failing_ | lost_,
         .totals = state_ == RunState::kIdle ? look_.totals : work_.totals(),
         .facts = work_.facts(),
         .still = still_,
         .effort = work_.take_effort(),
         .waits = waits_};
  // Every host has these already, and a long run can make many.
  std::vector<Move> moves = std::exchange(own.facts.moves, {});
  transport_.broadcast(own);
  own.facts.moves = std::move(moves);
}

}  // namespace skein
