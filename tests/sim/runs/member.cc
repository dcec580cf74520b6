#include "sim/runs/member.hh"

#include <utility>

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kHeartbeatPeriod = 20ms;
constexpr Nanos kProbePatience = 500ms;
// TCP's handshake, TLS's and the greeting, each there and back.
constexpr int kProbeTrips = 6;
// A host that is still in the run by then is stuck, and the checker says so.
constexpr Nanos kEndOfTime = 60s;

}  // namespace

Member::Member(Wires& wires, All& all, const RunRules& rules, Kernel kernel)
    : simulation_(wires.simulation()),
      wires_(wires),
      all_(all),
      self_(rules.self),
      kernel_(kernel),
      membership_(self_, rules.hosts.size(), rules.timeout),
      sync_(self_, rules.hosts.size(), kernel.id),
      work_(simulation_, *this, rules),
      life_(rules, work_, *this) {
  for (size_t stream = 0; stream < rules.hosts.size() * kStreams; ++stream)
    streams_.emplace_back(wires, self_, static_cast<HostId>(stream / kStreams));
  simulation_.after(simulation_.between(0ms, kHeartbeatPeriod), [this] { beat(); });
  simulation_.after(simulation_.between(300ms, 700ms), [this] { step(); });
}

bool Member::is_out_of_time() const {
  return awake_between(0s, simulation_.now()) >
         kEndOfTime + 10 * (membership_.timeout().length - kHostSilence);
}

Nanos Member::own_time() const {
  return kernel_.uptime + simulation_.now() + simulation_.now() * kernel_.drift_ppm / 1'000'000;
}

void Member::kill(bool silently) {
  if (!std::exchange(alive_, false)) return;
  wires_.hold_relay(self_, simulation_.now() + 1h);
  if (silently) {
    for (TcpStream& stream : streams_) stream.lose_power();
    return;
  }
  for (const HostId peer : hosts_in(open_peers())) close_connections(peer);
}

void Member::kill_with_unread_bytes() {
  if (!std::exchange(alive_, false)) return;
  wires_.hold_relay(self_, simulation_.now() + 1h);
  for (const HostId peer : hosts_in(open_peers())) {
    send(kMessages, peer, [from = self_](Member& other) { other.reset_by_ |= only(from); });
    send(kPackets, peer, [from = self_](Member& other) { other.hear_mute_line_close(from); });
  }
}

void Member::pause(Nanos length) {
  if (is_awake()) look_at_fence();
  paused_until_ = std::max(paused_until_, simulation_.now() + length);
  pauses_.emplace_back(simulation_.now(), paused_until_);
  work_.note_pause(length);
  wires_.hold_relay(self_, paused_until_);
  simulation_.after(length, [this] {
    if (is_awake()) look_at_fence();
    for (std::function<void()>& work : std::exchange(held_, {})) when_awake(std::move(work));
  });
}

Nanos Member::awake_between(Nanos from, Nanos until) const {
  Nanos awake = until - from;
  for (const auto& [start, end] : pauses_)
    awake -= std::max(0ns, std::min(end, until) - std::max(start, from));
  return awake;
}

void Member::when_awake(std::function<void()> work) {
  if (!alive_) return;
  is_awake() && held_.empty() ? work() : held_.push_back(std::move(work));
}

void Member::when_sure(std::function<void()> work) {
  when_awake([this, then = std::move(work)] { is_in_doubt() ? held_in_doubt_.push_back(then) : then(); });
}

bool Member::is_held_up() const {
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    if (alive_ && contains(open_peers(), static_cast<HostId>(stream / kStreams)) &&
        streams_[stream].is_held_up())
      return true;
  }
  return false;
}

RunSnapshot Member::snapshot(const std::shared_ptr<const RunHeader>& header) const {
  RunSnapshot snapshot{
      .run = header->run, .header = header, .self = self_, .hosts = life_.hosts(), .now = work_.now()};
  snapshot.hosts[index_of(self_)].failing |= lost_;
  return snapshot;
}

void Member::send(Stream stream, HostId to, std::function<void(Member&)> arrival) {
  Member& peer = *all_[index_of(to)];
  streams_[size_t{index_of(to)} * kStreams + stream].send([&peer, from = self_, take = std::move(arrival)] {
    peer.when_awake([&peer, from, take] {
      if (!contains(peer.lost_, from)) take(peer);
    });
  });
}

bool Member::send_packet(HostId to, std::function<void(Member&)> arrival) {
  if (!contains(open_peers(), to)) return false;
  send(kPackets, to, std::move(arrival));
  return true;
}

void Member::broadcast(const PeerMessage& message) {
  const auto bytes = std::make_shared<const std::string>(encode_peer_message(message));
  for (const HostId to : hosts_in(open_peers())) {
    send(kMessages, to, [from = self_, bytes](Member& peer) {
      peer.news_.messages.push_back({from, decode_peer_message(*bytes)});
    });
  }
}

void Member::cut(HostId peer, std::string_view why) {
  if (contains(lost_, peer)) return;
  simulation_.note("h{} cuts h{}: {}", index_of(self_), index_of(peer), why);
  if (!was_paused()) unreported_.push_back({peer, std::string{why}});
  lost_ |= only(peer);
  // A host that cannot hear of it takes that for a partition.
  Member& other = *all_[index_of(peer)];
  if (why == "silent" && other.alive_ && !other.is_awake() &&
      !streams_[size_t{index_of(peer)} * kStreams].is_held_up()) {
    const auto [from, until] = other.pauses_.back();
    other.overslept_ |= until - from > membership_.timeout().length + kLongestHeartbeatPeriod + 1ms;
  }
  close_connections(peer);
}

void Member::close_connections(HostId peer) {
  send(kMessages, peer, [from = self_](Member& other) { other.cut(from, "the connection was closed"); });
}

void Member::leave(Nanos /*patience*/) {
  for (const HostId peer : hosts_in(open_peers())) say_goodbye(peer);
}

void Member::say_goodbye(HostId peer) {
  if (!contains(open_peers(), peer)) return;
  farewelled_ |= only(peer);
  send(kMessages, peer, [from = self_](Member& other) {
    other.membership_.hear_goodbye(from);
    other.say_goodbye(from);
  });
}

void Member::beat() {
  if (life_.is_over() && membership_.present() == 0) return lease_.end();
  if (!alive_ || is_out_of_time()) return;
  simulation_.after(kHeartbeatPeriod, [this] { beat(); });
  if (!is_awake() || !held_.empty()) return;
  look_at_fence();
  const Nanos now = own_time();
  membership_.remove(lost_);
  for (const HostId peer : hosts_in(reset_by_)) membership_.hear_of_reset(peer, now);
  const Membership::Actions actions = membership_.tick(now);
  for (const HostId peer : hosts_in(actions.dead)) cut(peer, "the connection was reset");
  for (const HostId peer : hosts_in(actions.silent)) cut(peer, "silent");
  for (const HostId peer : hosts_in(actions.blocked)) cut(peer, "blocked");
  for (const PeerCall call : actions.probes) dial(call, 0, simulation_.now() + kProbePatience, false);
  for (const PeerCall call : actions.renewals) dial(call, 0, simulation_.now() + kProbePatience, true);
  suspected_ = membership_.suspected(now);
  if (is_in_doubt()) in_doubt_until_ = simulation_.now();
  membership_.keep(lease_);
  if (was_paused()) {
    unreported_.clear();
    for (const HostId peer : hosts_in(membership_.present())) cut(peer, "this host was paused");
    membership_.remove(lost_);
  }
  if (!is_in_doubt()) {
    for (News::Loss& loss : std::exchange(unreported_, {})) news_.losses.push_back(std::move(loss));
    for (const std::function<void()>& work : std::exchange(held_in_doubt_, {})) work();
  }

  const HostSet present = membership_.present();
  if (const auto steering = sync_.steer(now, course_, present)) course_ = steering->applied_to(course_, now);
  sync_.bound_errors(now, course_, present);
  for (const HostId to : hosts_in(present)) {
    Heartbeat beat = sync_.heartbeat_for(to, now, course_, present);
    membership_.fill_in(beat, to);
    send(kHeartbeats, to, [from = self_, beat](Member& peer) {
      peer.membership_.hear_heartbeat(from, beat, peer.own_time());
      peer.sync_.hear(from, beat, peer.own_time());
    });
  }
}

// Makes the next trip of a probe, or of a renewal. One that meets a cut is not repeated in time to matter.
// A relayed one first makes as many again, to its relay.
void Member::dial(PeerCall call, int trips, Nanos deadline, bool renews) {
  const HostId peer = call.peer;
  Member& other = *all_[index_of(peer)];
  const int left = (call.is_relayed() ? 2 : 1) * kProbeTrips - trips;
  if (simulation_.now() > deadline) return;
  if (left == 0 && renews) {
    if (call.is_relayed()) simulation_.count("moves of a broken link's streams to a relay");
    wires_.route(self_, peer, call.way);
    for (size_t stream = 0; stream < kStreams; ++stream) {
      streams_[size_t{index_of(peer)} * kStreams + stream].renew();
      other.streams_[size_t{index_of(self_)} * kStreams + stream].renew();
    }
    return membership_.hear_renewal(call, own_time());
  }
  if (left == 0) return membership_.hear_probe(call, own_time());
  if (left == 1) {
    if (contains(other.lost_, self_) || other.was_paused()) return;
    other.membership_.hear_probe({self_, call.is_relayed() ? call.way : self_}, other.own_time());
  }
  Member& far = left > kProbeTrips ? *all_[index_of(call.way)] : other;
  Member& from = trips % 2 == 0 ? *this : far;
  Member& to = trips % 2 == 0 ? far : *this;
  if (!wires_.carries(from.self_, to.self_, call.way)) return;
  simulation_.after(wires_.draw_delay(from.self_, to.self_, call.way), [=, this, &to] {
    to.when_awake([=, this] { dial(call, trips + 1, deadline, renews); });
  });
}

void Member::step() {
  if (!alive_ || life_.is_over() || is_out_of_time()) return;
  simulation_.after(simulation_.between(5ms, 20ms), [this] { step(); });
  if (!is_awake() || is_in_doubt() || !sync_.is_settled()) return;
  const RunState before = life_.state();
  try {
    life_.hear(std::exchange(news_, {}));
    life_.step(own_time());
  } catch (const std::runtime_error& error) {
    simulation_.note("h{} does not start: {}", index_of(self_), error.what());
    failed_to_start_ = true;
    kill(false);
  }
  if (life_.state() != before)
    simulation_.note("h{} is in state {}", index_of(self_), static_cast<int>(life_.state()));
}

}  // namespace skein::sim
