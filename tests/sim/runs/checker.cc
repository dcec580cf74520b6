#include "sim/runs/checker.hh"

#include "results/verdict/evidence.hh"

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

// For a host that was paused when its time ran out.
constexpr Nanos kAfterWaking = 100ms;

HostSet hosts_down(const Summary& summary) {
  HostSet down = 0;
  for (size_t host = 0; host < summary.hosts.size(); ++host)
    down |= summary.hosts[host].down ? only(static_cast<HostId>(host)) : 0;
  return down;
}

}  // namespace

LossChecker::LossChecker(Simulation& simulation, Member::All& hosts, std::shared_ptr<const RunHeader> header)
    : simulation_(simulation), hosts_(hosts), header_(std::move(header)) {}

void LossChecker::note_long_fault(bool is_certain) {
  ++long_faults_;
  certain_faults_ += is_certain ? 1 : 0;
  last_long_fault_ = simulation_.now();
}

void LossChecker::excuse(HostId a, HostId b) {
  excused_[index_of(a)] |= only(b);
  excused_[index_of(b)] |= only(a);
}

void LossChecker::expect_loss(HostId witness, HostId victim, Nanos length) {
  expected_.push_back({simulation_.now(), simulation_.now() + length, witness, victim});
}

void LossChecker::expect_down(HostId victim, Nanos length) {
  if (hosts_[index_of(victim)]->life().state() < RunState::kRecorded)
    expected_down_.push_back({simulation_.now(), simulation_.now() + length, victim, victim});
}

bool LossChecker::has_noticed(const Member& witness, const Expected& fault) const {
  return witness.awake_between(fault.since, std::min(fault.until, simulation_.now())) >= recorded_within();
}

void LossChecker::check_step() {
  HostSet never_started = 0;
  for (const auto& host : hosts_) never_started |= host->failed_to_start() ? only(host->self()) : 0;
  for (const auto& host : hosts_) {
    simulation_.require(
        (host->work().recorded_losses() & ~excused_[index_of(host->self())] & ~never_started) == 0,
        "a host was lost for a fault under the timeout");
    simulation_.require(!host->is_alive() || !host->was_paused() || excused_[index_of(host->self())] != 0,
                        "a host fenced itself for a pause under the timeout");
  }
  int losses = 0;
  for (const auto& host : hosts_) losses += std::popcount(host->work().recorded_losses());
  if (std::exchange(losses_, losses) != losses) last_loss_ = last_change_ = simulation_.now();
  for (const Expected& loss : expected_) {
    Member& witness = *hosts_[index_of(loss.witness)];
    const RunState state = witness.life().state();
    if (!witness.is_alive() || simulation_.now() < witness.woke_at() + kAfterWaking ||
        !has_noticed(witness, loss))
      continue;
    if (state < RunState::kRunning || state > RunState::kRecorded) continue;
    simulation_.require(contains(witness.work().recorded_losses(), loss.victim),
                        "a loss was not reported in time");
  }
}

bool LossChecker::answers_as_running(Member& host) {
  const RunState state = host.life().state();
  return host.is_awake() && state >= RunState::kRunning && state != RunState::kLeft && !host.was_paused() &&
         !host.is_in_doubt();
}

// The other sides' words are one poll old, as they are for a real client. Nothing is noted while a host is
// paused, since no client can tell whether it will wake in time.
void LossChecker::poll_status() {
  bool is_blind = false;
  AskStatus request{.run = header_->run};
  for (const std::optional<Progress>& word : words_) {
    if (word) request.others.push_back(*word);
  }
  for (const auto& host : hosts_) {
    if (host->is_alive() && simulation_.now() < host->woke_at() + kAfterWaking) is_blind = true;
    if (host->is_held_up()) last_change_ = simulation_.now();
  }
  const bool counts = !std::exchange(was_blind_, is_blind) && !is_blind;
  for (const auto& host : hosts_) {
    std::optional<Progress>& word = words_[index_of(host->self())];
    word.reset();
    if (!answers_as_running(*host)) continue;
    const RunSnapshot snapshot = host->snapshot(header_);
    word = snapshot.hosts[index_of(host->self())];
    if (host->life().is_over() || !counts) continue;
    const Summary summary = snapshot.summary(request);
    simulation_.require(hosts_down(summary) == 0 || summary.verdict == Verdict::kDegraded,
                        "status has a host down, and the run not degraded");
    shown_.push_back(
        {simulation_.now(), host->self(), hosts_down(summary), simulation_.now() > last_change_ + 500ms});
  }
}

void LossChecker::check_result() {
  std::vector<HostFacts> parts;
  Evidence evidence;
  for (const auto& host : hosts_) {
    evidence.absent[index_of(host->self())] = !host->is_alive();
    simulation_.require(!host->is_alive() || host->life().is_over(), "a host never finished");
    if (host->work().has_begun()) parts.push_back(host->work().facts());
  }
  if (parts.empty()) {
    simulation_.require(long_faults_ > 0, "the run did not start");
    return simulation_.count("runs that did not start");
  }
  const Summary summary = final_summary(*header_, parts, evidence);
  const HostSet down = hosts_down(summary);
  simulation_.note("the result is {}: {}", name_of(summary.verdict), fmt::join(summary.reasons, "; "));
  simulation_.count(fmt::format("runs that were {}", name_of(summary.verdict)));
  for (const Expected& fault : expected_down_) {
    const auto is_witness = [&](const auto& host) {
      return host->is_alive() && host->life().state() == RunState::kEnded && has_noticed(*host, fault);
    };
    const bool is_certain =
        !hosts_[index_of(fault.victim)]->is_alive() || std::ranges::any_of(hosts_, is_witness);
    simulation_.require(!is_certain || contains(down, fault.victim),
                        "the result does not have a dead host down");
  }
  simulation_.require(down == 0 || summary.verdict >= Verdict::kDegraded, "a run was silently continued");
  if (long_faults_ == 0) check_sound_run(summary);
  for (const auto& host : hosts_) {
    for (const HostId peer : hosts_in(host->work().recorded_losses())) {
      simulation_.require((down & (only(peer) | only(host->self()))) != 0,
                          "the result has both ends of a lost link up");
    }
  }
  if (long_faults_ == 0 && !short_faults_.empty()) simulation_.count("runs with only harmless faults");
  check_sides(down);
  check_statuses(down);
}

// Toy packets are never late, so only a stall makes a run so.
void LossChecker::check_sound_run(const Summary& summary) {
  const RunTime end = summary.stop ? summary.stop->time : RunTime{header_->duration};
  bool has_stalled = false;
  for (const auto& host : hosts_) {
    for (const HostStall& stall : summary.hosts[index_of(host->self())].stalls)
      has_stalled |= stall.time < end;
    for (const HostStall& pause : host->work().long_pauses()) {
      const auto covers = [&](const HostStall& stall) {
        return stall.time <= pause.time + 50ms && stall.end() >= pause.end() - 50ms;
      };
      simulation_.require(
          pause.time >= end || std::ranges::any_of(summary.hosts[index_of(host->self())].stalls, covers),
          "the result does not say where a stall was");
    }
  }
  simulation_.require(summary.verdict == (has_stalled ? Verdict::kLate : Verdict::kValid),
                      "a sound run has the wrong verdict");
  simulation_.require(!summary.stop || summary.stop->reason == Stop::Reason::kAsked, "a sound run stopped");
}

void LossChecker::check_sides(HostSet down) {
  bool has_finisher = false, has_host_up = false;
  HostSet given_up = 0;
  for (const auto& host : hosts_) given_up |= host->work().recorded_losses();
  for (const auto& host : hosts_) {
    // Only a pause that its part has, and for which a peer gave it up, takes a finisher down.
    const bool dropped_out = own_failure(host->work().facts()) != nullptr && contains(given_up, host->self());
    has_finisher |= host->is_alive() && host->life().state() == RunState::kEnded && !dropped_out &&
                    !contains(host->work().sky().down(), host->self());
    if (contains(down, host->self())) continue;
    has_host_up = true;
    simulation_.require((host->work().sky().down() & ~down) == 0,
                        "routes avoid a host that the result has up");
  }
  simulation_.require(has_host_up || !has_finisher,
                      "a host saw the run through, and the result has all down");
}

// Faults that add up can lose a host, or hold back the news of that, for longer than any would alone.
bool LossChecker::had_one_clear_fault() const {
  // TCP's back-off can make a short fault last twice as long.
  const auto overlaps = [this](const std::pair<Nanos, Nanos>& fault) {
    return fault.first < last_long_fault_ + shown_within() &&
           fault.first + 2 * fault.second + 300ms > last_long_fault_;
  };
  return long_faults_ == 1 && certain_faults_ == 1 && std::ranges::none_of(short_faults_, overlaps);
}

// No status can foresee the next fault, or how one of just over 2 s will turn out.
void LossChecker::check_statuses(HostSet down) {
  const bool one_clear_fault = had_one_clear_fault();
  bool compared = false;
  for (const Shown& shown : shown_) {
    const bool is_settled = shown.time >= last_long_fault_ + shown_within() &&
                            (one_clear_fault || (shown.is_informed && shown.time > last_loss_));
    compared |= is_settled;
    if (is_settled ? shown.down == down : !one_clear_fault || (shown.down & ~down) == 0) continue;
    return simulation_.require(
        false,
        fmt::format("status named other hosts than the result: {:06b} from h{} at {:.3f} s, and then {:06b}",
                    shown.down, index_of(shown.by), to_seconds(shown.time), down));
  }
  if (down != 0 && compared) simulation_.count("losses on which status and the result were compared");
}

}  // namespace skein::sim
