#include "sim/changes/log_checker.hh"
#include "sim/runs/checker.hh"

// One run on 2 to 6 hosts, from their first heartbeats to their goodbyes, under crashes, pauses and cuts.
namespace skein::sim {
namespace {

using namespace std::chrono_literals;

// Outages that follow each other more closely than this count as one.
constexpr Nanos kBetweenFaults = 250ms;
constexpr Nanos kNoticedWithin = 200ms;

class RunWorld {
 public:
  enum class Faults : uint8_t {
    kMixed,
    kShortPauses,
    kMixedWithAnyTimeout,
    kStallsOfAll,
    kOneBrokenLink,
    kResets
  };

  RunWorld(Simulation& simulation, Faults faults) : simulation_(simulation), wires_(simulation) {
    const size_t count = 2 + simulation.below(kMostRunHosts - 1);
    for (size_t host = 0; host < count; ++host) header_->hosts.push_back(fmt::format("h{}", host));
    header_->run = "run";
    header_->duration = simulation.between(1s, 9s);
    if (faults > Faults::kShortPauses && faults != Faults::kResets)
      header_->host_timeout = std::array<Nanos, 5>{200ms, 500ms, 2s, 7s, 20s}[simulation.below(5)];
    add_hosts();
    plan(faults);
    if (simulation.chance(0.1))
      simulation.after(simulation.between(0s, header_->duration),
                       [this] { any_host().life().ask_to_stop(); });
    for (uint32_t requests = simulation.below(4); requests > 0; --requests)
      simulation.after(simulation.between(0s, header_->duration + 2s),
                       [this] { ask_for_change(any_host()); });
    simulation.watch([this] { checker_.check_step(); });
    poll();
  }

  void check_result() {
    checker_.check_result();
    log_checker_.check_end();
    has_ended_ = true;
  }

 private:
  // Faults between these lengths may or may not lose a host.
  Nanos timeout() const { return header_->host_timeout; }
  Nanos longest_harmless_cut() const { return timeout() - 1us; }
  Nanos longest_harmless_pause() const { return timeout() - 1ms; }
  Nanos surely_fatal() const { return timeout() + 800ms; }

  void plan(Faults faults) {
    if (faults == Faults::kShortPauses) return plan_short_pauses();
    if (faults == Faults::kResets) return plan_resets();
    if (faults == Faults::kStallsOfAll) return plan_stalls_of_all();
    faults == Faults::kOneBrokenLink ? plan_broken_link() : plan_faults();
  }

  void add_hosts() {
    RunRules rules{
        .hosts = header_->hosts, .duration = header_->duration, .stop_on_host_loss = simulation_.chance(0.1)};
    rules.timeout = {timeout()};
    const bool one_machine = simulation_.chance(0.2);
    Member::Kernel kernel{.uptime = 1h};
    for (size_t host = 0; host < header_->hosts.size(); ++host) {
      if (!one_machine && simulation_.chance(0.9))
        kernel = {host + 1, simulation_.between(1min, 1000h), int64_t{simulation_.below(99)} - 49};
      rules.self = static_cast<HostId>(host);
      hosts_.push_back(std::make_unique<Member>(wires_, hosts_, rules, kernel));
    }
  }

  void ask_for_change(Member& host) {
    if (!host.is_awake() || host.life().state() < RunState::kRunning || host.life().is_over()) return;
    const auto [request, answer] = log_checker_.make_request(host.self());
    const auto tell = [this, to = answer](const ChangeOutcome& outcome) {
      if (!has_ended_) to(outcome);
    };
    host.life().hear({.requests = {{request, tell}}});
  }

  std::vector<LogChecker::Host> look_at_logs() const {
    std::vector<LogChecker::Host> seen;
    seen.reserve(hosts_.size());
    for (const auto& host : hosts_) {
      const bool is_in_run = host->is_alive() && host->life().state() != RunState::kLeft;
      seen.push_back({&host->work().sky(), is_in_run, host->lost()});
    }
    return seen;
  }

  void plan_faults() {
    // Uneven delay sets the clocks wrong, so that they are being steered when it has gone.
    if (simulation_.chance(0.5)) {
      const HostId slow = any_host().self();
      const Nanos by = simulation_.between(1ms, 20ms), length = simulation_.between(500ms, 3s);
      for (const auto& host : hosts_) wires_.slow_down(slow, host->self(), by, length);
    }
    Nanos time = 400ms;
    for (uint32_t faults = simulation_.below(3); faults > 0; --faults) {
      const bool is_pause = simulation_.chance(0.3);
      const Nanos longest = is_pause ? longest_harmless_pause() : longest_harmless_cut();
      const Nanos length = simulation_.between(simulation_.chance(0.5) ? timeout() * 3 / 4 : 1ms, longest);
      time += simulation_.between(0s, header_->duration / 2);
      simulation_.after(time, [=, this] { is_pause ? pause(length) : cut(length); });
      time += length + kBetweenFaults;
    }
    for (uint32_t faults = std::array{0U, 0U, 1U, 1U, 1U, 2U, 3U}[simulation_.below(7)]; faults > 0;
         --faults) {
      const Nanos at = simulation_.chance(0.2) ? header_->duration + simulation_.between(800ms, 1300ms)
                                               : simulation_.between(400ms, 1s + header_->duration / 2);
      simulation_.after(at, [this] { strike(); });
    }
  }

  // Each host has its own, so they overlap in every way. Sometimes a host dies among them.
  void plan_short_pauses() {
    for (const auto& host : hosts_) {
      Nanos time = 400ms;
      for (uint32_t pauses = simulation_.below(3); pauses > 0; --pauses) {
        const Nanos length =
            simulation_.between(simulation_.chance(0.7) ? 1s : 1ms, longest_harmless_pause());
        time += simulation_.between(0s, 3s);
        simulation_.after(time, [length, &victim = *host, this] { pause(victim, length); });
        time += length + kBetweenFaults;
      }
    }
    if (simulation_.chance(0.3)) simulation_.after(simulation_.between(400ms, 5s), [this] { crash(); });
  }

  // Hosts stop and wake at different times, but none runs by itself for as long as the timeout. Sometimes one
  // dies while all stand still.
  void plan_stalls_of_all() {
    Nanos time = 1500ms;
    for (uint32_t stalls = 1 + simulation_.below(2); stalls > 0; --stalls) {
      const Nanos spread = simulation_.chance(0.5) ? 5ms : std::min<Nanos>(timeout() / 2, 2s);
      const Nanos length = simulation_.between(timeout(), timeout() + 30s);
      time += simulation_.between(0s, header_->duration);
      for (const auto& host : hosts_) {
        const Nanos early = simulation_.between(0s, spread), late = simulation_.between(0s, spread);
        simulation_.after(time + spread - early, [=, &victim = *host, this] {
          simulation_.note("h{} stalls with the rest", index_of(victim.self()));
          checker_.note_short_fault(early + length + late);
          if (victim.is_awake()) victim.pause(early + length + late);
        });
      }
      if (stalls == 1 && simulation_.chance(0.2))
        simulation_.after(time + spread + length / 2, [this] { crash(); });
      time += length + 2 * spread + 2 * kBetweenFaults;
    }
  }

  // For good or for a while, both ways or one. Sometimes a host then dies, which may be the relay.
  void plan_broken_link() {
    const HostId a = any_host().self();
    const auto b =
        static_cast<HostId>((index_of(a) + 1 + simulation_.below(hosts_.size() - 1)) % hosts_.size());
    const Nanos time = simulation_.between(1s, 1s + header_->duration / 2);
    const Nanos length = simulation_.chance(0.5) ? 1h : simulation_.between(1ms, 2 * surely_fatal());
    simulation_.after(time, [=, this] {
      if (hosts_.size() == 2) return cut(length);
      simulation_.note("h{} is cut from h{} for {:.3f} s", index_of(a), index_of(b), to_seconds(length));
      checker_.note_short_fault(std::min(length, timeout()));
      wires_.cut(a, b, length);
      if (simulation_.chance(0.6)) wires_.cut(b, a, length);
    });
    if (hosts_.size() > 3 && simulation_.chance(0.4))
      simulation_.after(time + simulation_.between(1s, 3s), [this] { crash(); });
  }

  // A mute line was given up as it was dialled, and a firewall later resets that link. Then a host is killed.
  void plan_resets() {
    Member &victim = any_host(), &witness = *hosts_[(index_of(victim.self()) + 1) % hosts_.size()];
    simulation_.after(simulation_.between(0ms, 300ms), [&] { witness.hear_mute_line_close(victim.self()); });
    const Nanos time = simulation_.between(1s, 1s + header_->duration / 4);
    simulation_.after(time, [&] { witness.hear_of_reset(victim.self()); });
    simulation_.after(time + simulation_.between(0s, header_->duration / 2), [&, this] {
      if (victim.life().state() != RunState::kRunning) return;
      simulation_.note("h{} dies with unread bytes", index_of(victim.self()));
      checker_.note_long_fault(true);
      isolate(victim, true);
      victim.kill_with_unread_bytes();
      simulation_.after(kNoticedWithin, [&, this] {
        simulation_.require(contains(witness.lost(), victim.self()),
                            "a killed process was not noticed at once");
        simulation_.count("deaths that only a mute line told of");
      });
    });
  }

  void strike() {
    const Nanos length = simulation_.chance(0.2) ? simulation_.between(timeout(), surely_fatal())
                                                 : simulation_.between(surely_fatal(), timeout() + 10s);
    const uint32_t kind = simulation_.below(5);
    if (kind == 0) return crash();
    kind == 1 ? pause(length) : cut(length);
  }

  void crash() {
    // The leader of the clock, and of the start, is the likeliest to matter.
    Member& victim = simulation_.chance(0.3) ? *hosts_.front() : any_host();
    const uint32_t how = simulation_.below(5);
    simulation_.note("h{} {}", index_of(victim.self()), how == 0 ? "is told to shut down" : "dies");
    checker_.note_long_fault(true);
    // It may not get the word until it wakes, or has finished.
    const bool is_certain = how != 0;
    isolate(victim, is_certain);
    how == 0 ? victim.life().abandon() : victim.kill(how % 2 == 0);
  }

  void pause(Nanos length) { pause(any_host(), length); }
  void pause(Member& victim, Nanos length) {
    if (!victim.is_awake()) return;
    simulation_.note("h{} is paused for {:.3f} s", index_of(victim.self()), to_seconds(length));
    if (note_fault(length, longest_harmless_pause()))
      isolate(victim, length >= surely_fatal() && victim.lost() == 0, length);
    victim.pause(length);
  }

  void isolate(Member& victim, bool is_certain, Nanos length = 1h) {
    for (const auto& host : hosts_) {
      checker_.excuse(host->self(), victim.self());
      if (is_certain && host.get() != &victim) checker_.expect_loss(host->self(), victim.self(), length);
    }
    if (is_certain) checker_.expect_down(victim.self(), length);
  }

  // A partition, or a cut between only some of the hosts; both ways, or one.
  void cut(Nanos length) {
    const HostSet all = first_hosts(hosts_.size());
    const HostSet near = 1 + simulation_.below(all - 1);
    const HostSet some = all & ~near & simulation_.below(all + 1);
    const HostSet far = some != 0 && simulation_.chance(0.4) ? some : all & ~near;
    const bool both_ways = simulation_.chance(0.6);
    simulation_.note("{:06b} is cut {} {:06b} for {:.3f} s", near, both_ways ? "from" : "toward", far,
                     to_seconds(length));
    // Other hosts would pass their streams on, so most such cuts bar that too.
    const bool has_relay = (near | far) != all;
    const bool is_barred = has_relay && length >= surely_fatal() && simulation_.chance(0.7);
    const bool is_long =
        note_fault(has_relay && !is_barred ? std::min(length, timeout()) : length, longest_harmless_cut());
    for (const HostId a : hosts_in(near)) {
      for (const HostId b : hosts_in(far)) {
        wires_.cut(a, b, length);
        if (both_ways) wires_.cut(b, a, length);
        if (is_long) checker_.excuse(a, b);
        if (length < surely_fatal() || (has_relay && !is_barred)) continue;
        if (is_barred) wires_.bar_relays(a, b, length);
        checker_.expect_loss(a, b, length);
        checker_.expect_loss(b, a, length);
      }
    }
  }

  // Returns whether it may lose a host.
  bool note_fault(Nanos length, Nanos longest_harmless) {
    const bool is_long = length > longest_harmless;
    is_long ? checker_.note_long_fault(length >= surely_fatal()) : checker_.note_short_fault(length);
    return is_long;
  }

  void poll() {
    checker_.poll_status();
    const auto is_done = [](const auto& host) {
      return !host->is_alive() || host->life().is_over() || host->is_out_of_time();
    };
    if (!std::all_of(hosts_.begin(), hosts_.end(), is_done))
      simulation_.after(simulation_.between(10ms, 200ms), [this] { poll(); });
  }

  Member& any_host() { return *hosts_[simulation_.below(hosts_.size())]; }

  Simulation& simulation_;
  Wires wires_;
  const std::shared_ptr<RunHeader> header_ = std::make_shared<RunHeader>();
  bool has_ended_ = false;
  LogChecker log_checker_{simulation_, [this] { return look_at_logs(); }};
  Member::All hosts_;
  LossChecker checker_{simulation_, hosts_, header_};
};

template <RunWorld::Faults kFaults>
void play_run(Simulation& simulation) {
  RunWorld world(simulation, kFaults);
  simulation.run();
  world.check_result();
}

const World kRuns{"runs", play_run<RunWorld::Faults::kMixed>};
const World kPauses{"pauses", play_run<RunWorld::Faults::kShortPauses>};
const World kTimeouts{"timeouts", play_run<RunWorld::Faults::kMixedWithAnyTimeout>};
const World kStalls{"stalls", play_run<RunWorld::Faults::kStallsOfAll>};
const World kLinks{"links", play_run<RunWorld::Faults::kOneBrokenLink>};
const World kResets{"resets", play_run<RunWorld::Faults::kResets>};

}  // namespace
}  // namespace skein::sim
