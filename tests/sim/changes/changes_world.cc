#include "cluster/protocol/peer_protocol.hh"
#include "sim/changes/log_checker.hh"

// The log of changes alone, on 1 to 8 hosts. Faults strike as messages are sent, so they fall on every step
// of a decision, and between the copies of one broadcast.
namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kChangesRun = 20s, kLastFault = 5s;

class ChangesWorld {
 public:
  explicit ChangesWorld(Simulation& simulation)
      : simulation_(simulation), count_(1 + simulation.below(8)), faults_left_(simulation.below(2 * count_)) {
    for (size_t host = 0; host < count_; ++host) add_host(static_cast<HostId>(host));
    for (uint32_t requests = 1 + simulation.below(12); requests > 0; --requests) {
      const Nanos at = simulation.chance(0.1) ? kChangesRun - simulation.between(0ms, 300ms)
                                              : 1s * simulation.below(4) + simulation.between(0ms, 5ms);
      simulation.after(at, [this] { ask(any_host()); });
    }
    for (uint32_t moves = simulation.below(4); moves > 0; --moves) {
      simulation.after(1s * simulation.below(4) + simulation.between(0ms, 5ms), [this] {
        hosts_.front().log->ask_to_move({{any_host().self}});
        step(hosts_.front());
      });
    }
    if (simulation.chance(0.3)) simulation.after(simulation.between(0s, 3s), [this] { kill(any_host()); });
    if (simulation.chance(0.3)) plan_full_disks();
    for (Host& host : hosts_) {
      simulation.after(1s * (index_of(host.self) % 4) + 2ms, [this, &host] {
        host.log->ask_to_steer({.rows = fmt::format("an answer from h{}", index_of(host.self))});
        step(host);
      });
    }
    tick();
  }

  void check_result() {
    checker_.check_end();
    for (const Host& host : hosts_) {
      if (!host.is_alive) continue;
      const HostSet down = host.sky->down();
      simulation_.require((host.lost & ~down) == 0 || contains(down, host.self), "routes cross a lost link");
      simulation_.require((down & ~harmed_) == 0, "a host was taken down with no fault");
      simulation_.require(has_cut_ || (down & ~host.lost) == 0, "a death took a live host down");
      simulation_.require(!host.sky->has_given_up() || !outnumbers(first_hosts(count_) & ~down, down),
                          "a majority left satellites down for good");
      if (down != 0) simulation_.count("hosts that routed round a loss");
    }
    for (Host& host : hosts_) host.is_alive = false;
  }

 private:
  struct Host {
    HostId self{};
    bool is_alive = true;
    HostSet lost = 0;   // It has been told.
    HostSet muted = 0;  // Nothing more reaches it from these.
    std::vector<Nanos> last_arrival;
    std::unique_ptr<ToySky> sky;
    std::unique_ptr<ChangeLog> log;
  };

  void add_host(HostId self) {
    Host& host = hosts_.emplace_back(Host{.self = self, .last_arrival = std::vector<Nanos>(count_)});
    const Nanos behind = simulation_.between(0ms, 300ms);
    host.sky = std::make_unique<ToySky>(
        simulation_, [this, behind] { return RunTime{std::max(simulation_.now() - behind, Nanos{0})}; },
        RunTime{kChangesRun});
    host.log = std::make_unique<ChangeLog>(
        self, count_, true, *host.sky,
        [this, &host](const AgreementMessage& message) { broadcast(host, message); });
  }

  // Each fills just before some requests or while they are decided, for a moment or for good.
  void plan_full_disks() {
    for (uint32_t disks = 1 + simulation_.below(2 * count_); disks > 0; --disks) {
      simulation_.after(1s * simulation_.below(4) + simulation_.between(0ms, 10ms), [this] {
        Host& host = any_host();
        simulation_.note("h{}'s disk fills", index_of(host.self));
        host.sky->fill_disk(simulation_.chance(0.5) ? 1h : simulation_.between(1ms, 2s));
      });
    }
  }

  void ask(Host& host) {
    if (!host.is_alive) return;
    auto [request, answer] = checker_.make_request(host.self);
    host.log->request(std::move(request), [&host, tell = std::move(answer)](const ChangeOutcome& outcome) {
      if (host.is_alive) tell(outcome);
    });
    step(host);
  }

  void step(Host& host) {
    const Nanos now = simulation_.now();
    const Openness openness = now < kChangesRun                    ? Openness::kToAll
                              : now < kChangesRun + ToySky::kGrace ? Openness::kToLosses
                                                                   : Openness::kToNothing;
    if (host.is_alive) host.log->step(now, openness);
  }

  void tick() {
    for (Host& host : hosts_) step(host);
    if (simulation_.now() <= kChangesRun + 3s) simulation_.after(250ms, [this] { tick(); });
  }

  // In order after all that `from` has sent to `to`.
  void deliver(Host& from, Host& to, Nanos delay, std::function<void()> arrival) {
    Nanos& last = to.last_arrival[index_of(from.self)];
    last = std::max(last, simulation_.now() + delay);
    simulation_.after(last - simulation_.now(), [this, &to, then = std::move(arrival)] {
      then();
      step(to);
    });
  }

  static void hear(ChangeLog& log, HostId from, std::string_view bytes) {
    const auto take = [&](const auto& body) {
      if constexpr (requires { log.hear(from, body); }) log.hear(from, body);
    };
    std::visit(take, decode_peer_message(bytes));
  }

  void broadcast(Host& from, const AgreementMessage& message) {
    const std::string bytes = encode_peer_message(to_peer_message(message));
    const size_t first = simulation_.below(count_);
    for (size_t turn = 0; turn < count_; ++turn) {
      Host& to = hosts_[(first + turn) % count_];
      if (&to == &from || contains(to.muted, from.self)) continue;
      if (faults_left_ > 0 && simulation_.now() < kLastFault && simulation_.chance(fault_odds_))
        strike(from, to, message);
      if (contains(to.muted, from.self)) continue;
      deliver(from, to, simulation_.between(10us, simulation_.chance(0.05) ? 100ms : 2ms),
              [&from, &to, bytes] { hear(*to.log, from.self, bytes); });
    }
  }

  static std::string moment_of(const AgreementMessage& message) {
    const auto* const round = std::get_if<Round>(&message);
    if (round == nullptr || round->has_decided) return "as a decision was announced or confirmed";
    return fmt::format("in round {}", round->number);
  }

  void strike(Host& from, Host& to, const AgreementMessage& message) {
    --faults_left_;
    simulation_.count("faults " + moment_of(message));
    const uint32_t kind = simulation_.below(4);
    if (kind < 2) return kill(kind == 0 ? from : to);
    has_cut_ = true;
    if (kind == 2) return cut(from, to);
    const HostSet side = only(from.self) | simulation_.below(first_hosts(count_) + 1);
    for (const HostId near : hosts_in(side)) {
      for (const HostId far : hosts_in(first_hosts(count_) & ~side))
        cut(hosts_[index_of(near)], hosts_[index_of(far)]);
    }
  }

  // Each end learns of it in its own time: at once, or after a silence.
  void mute(Host& from, Host& to) {
    if (contains(to.muted, from.self)) return;
    to.muted |= only(from.self);
    deliver(from, to, simulation_.between(0ms, simulation_.chance(0.7) ? 3ms : 2300ms), [this, &from, &to] {
      to.lost |= only(from.self);
      to.sky->stand_still_until_now();
      to.log->lose(from.self, simulation_.now());
    });
  }

  void cut(Host& a, Host& b) {
    simulation_.note("h{} is cut from h{}", index_of(a.self), index_of(b.self));
    harmed_ |= only(a.self) | only(b.self);
    mute(a, b);
    mute(b, a);
  }

  void kill(Host& victim) {
    simulation_.note("h{} dies", index_of(victim.self));
    victim.is_alive = false;
    harmed_ |= only(victim.self);
    for (Host& peer : hosts_) {
      if (&peer != &victim) mute(victim, peer);
    }
  }

  std::vector<LogChecker::Host> look() const {
    std::vector<LogChecker::Host> seen;
    seen.reserve(count_);
    for (const Host& host : hosts_) seen.push_back({host.sky.get(), host.is_alive, host.muted});
    return seen;
  }

  Host& any_host() { return hosts_[simulation_.below(count_)]; }

  Simulation& simulation_;
  const size_t count_;
  uint32_t faults_left_;
  const double fault_odds_ = std::array{0.003, 0.02, 0.1, 0.4}[simulation_.below(4)];
  HostSet harmed_ = 0;
  bool has_cut_ = false;
  LogChecker checker_{simulation_, [this] { return look(); }};
  std::deque<Host> hosts_;
};

void play_changes(Simulation& simulation) {
  ChangesWorld world(simulation);
  simulation.run();
  world.check_result();
}

const World kChanges{"changes", play_changes};

}  // namespace
}  // namespace skein::sim
