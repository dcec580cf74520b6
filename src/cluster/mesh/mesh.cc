#include "cluster/mesh/mesh.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>
#include <future>
#include <mutex>

#include "cluster/mesh/control_handler.hh"
#include "cluster/mesh/frame_lane.hh"
#include "cluster/mesh/heartbeat_handler.hh"
#include "cluster/mesh/record_handler.hh"
#include "cluster/transport/handshake_turns.hh"
#include "cluster/transport/lookout.hh"
#include "cluster/transport/name_book.hh"
#include "cluster/transport/socket.hh"
#include "dataplane/peers/frame_pace.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kRedialAfter = 20ms;
constexpr Nanos kHandshakeWithin = 250ms;
// A relay is in touch with both ends, so one that is slow is busy. Calls that were given up and made again
// would then take all its time, and none would be answered.
constexpr Nanos kRelayedWithin = 2s;
// In a greeting, in place of a stream. The run goes on without one that is slow to come.
constexpr uint8_t kSpareLine = kStreamCount, kMuteLine = kSpareLine + 1;
constexpr Nanos kSpareLineWithin = 1s;

// Until `done` or the deadline; returns `done`'s last answer.
template <typename Done>
bool poll_until(Deadline deadline, Done done) {
  while (!done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

}  // namespace

class Mesh::State {
 public:
  State(Credentials own, MeshSettings given, MeshEvents& events)
      : credentials(std::move(own)),
        settings(std::move(given)),
        messages(roster, events, {roster, settings.timeout, settings.offline},
                 [this](HostId peer) { look_out_for(peer); }),
        records(roster, events) {
    ensure(settings.hosts.size() <= kMaxHosts && index_of(settings.self) < settings.hosts.size(),
           "a mesh has this host among at most kMaxHosts");
    std::vector<std::vector<HostId>> shares(std::min<size_t>(peers.size(), kFrameLanes));
    for (size_t at = 0; at < peers.size(); ++at) shares[at % shares.size()].push_back(peers[at]);
    for (const std::vector<HostId>& share : shares) lanes.emplace_back(roster, frames, share);
  }

  const HostSpec& spec_of(HostId host) const { return settings.hosts[index_of(host)]; }
  const std::string& name_of(HostId host) const { return spec_of(host).name; }
  bool is_open(HostId peer) const { return peer != settings.self && !roster.is_lost(peer); }

  HostSet on_loopback() const {
    HostSet found = 0;
    for (const HostId peer : peers) found |= spec_of(peer).is_loopback() ? only(peer) : 0;
    return found;
  }

  // Many hosts on few cores take long to connect, so the patience starts afresh with each connection.
  Deadline patience_ends() const { return last_attached.load() + join_patience; }

  void attach(HostId peer, Stream stream, std::shared_ptr<Connection> connection) {
    last_attached = after(0s);
    roster.attach(peer, stream, std::move(connection));
  }

  void attach_spare_line(HostId peer, uint8_t line, std::shared_ptr<Connection> connection) {
    last_attached = after(0s);
    SpareLines& lines = heartbeats.spare_lines();
    line == kMuteLine ? lines.attach_mute(peer, std::move(connection))
                      : lines.attach(peer, std::move(connection));
  }

  // Each host dials those before it in the list, and may have to probe the rest.
  void attach_all() {
    std::vector<std::future<void>> attached;
    attached.reserve(peers.size());
    for (const HostId peer : peers) {
      look_up_ahead(spec_of(peer).address, spec_of(peer).port);
      if (peer < settings.self)
        attached.push_back(std::async(std::launch::async, &State::dial_streams, this, peer));
    }
    for (std::future<void>& each : attached) each.get();
    for (const HostId peer : peers) {
      while (!poll_until(patience_ends(), [&] { return has_all(peer); })) {
        if (after(0s) >= patience_ends())
          throw WireError(fmt::format("host {} did not join the run in time", name_of(peer)));
      }
    }
  }

  bool has_all(HostId peer) const {
    for (uint8_t stream = 0; stream < kStreamCount; ++stream) {
      if (roster.connection(peer, Stream{stream}) == nullptr) return false;
    }
    return true;
  }

  void dial_streams(HostId peer) {
    for (uint8_t stream = 0; stream < kStreamCount;) {
      try {
        const Greeting greeting{.service = Service::kMesh, .run = settings.run, .stream = stream};
        const HandshakeTurns::Turn turn{turns, spec_of(peer)};
        attach(peer, Stream{stream}, dial(credentials, spec_of(peer), greeting, patience_ends()));
        ++stream;
      } catch (const WireError&) {
        if (after(2 * kRedialAfter) >= patience_ends()) throw;
        std::this_thread::sleep_for(kRedialAfter);
      }
    }
    if (spec_of(peer).is_loopback()) return;
    for (const uint8_t line : {kSpareLine, kMuteLine}) dial_spare_line(peer, line);
  }

  void dial_spare_line(HostId peer, uint8_t line) try {
    const Greeting greeting{.service = Service::kMesh, .run = settings.run, .stream = line};
    const HandshakeTurns::Turn turn{turns, spec_of(peer)};
    attach_spare_line(peer, line, dial(credentials, spec_of(peer), greeting, after(kSpareLineWithin)));
  } catch (const WireError& error) {
    spdlog::debug("run {}: no spare line: {}", settings.run, error.what());
  }

  std::shared_ptr<Connection> make(PeerCall call, MeshCall purpose, Deadline deadline, Stream stream = {},
                                   const std::function<void()>& on_open = {}) const {
    Greeting greeting{Service::kMesh, settings.run, index_of(stream), purpose};
    // While heartbeats pass, no sign of life is needed, and the call is to find a way for the other streams.
    greeting.is_padded = contains(heartbeats.beating(), call.peer);
    return call.is_relayed()
               ? dial_through(credentials, spec_of(call.way), spec_of(call.peer), greeting, deadline)
               : dial(credentials, spec_of(call.peer), greeting, deadline, on_open);
  }

  // A firewall's reset looks like a killed process's, and so does its answer to a new call. So a peer whose
  // stream was reset has the whole timeout, unless that stream is sure never to move. Loopback has no
  // firewall.
  void probe(PeerCall call, Deadline deadline) {
    if (call.is_relayed()) return probe_by_relay(call);
    const bool is_reset = roster.has_reset_stream(call.peer);
    try {
      if (!is_reset || may_renew(call.peer)) return probe_directly(call, deadline);
    } catch (const Refused&) {
      if (!is_reset) return;
    } catch (const NobodyListens&) {
      if (!is_reset || !spec_of(call.peer).is_loopback()) return;
    }
    roster.cut(call.peer, "the connection was reset");
  }

  // As a host's cable comes back, several probes connect at once at each end of all its links. There may be
  // time for only one handshake a link, so the end that moves the streams goes first, and the rest give way.
  void probe_directly(PeerCall call, Deadline deadline) {
    make(call, MeshCall::kProbe, deadline, {}, [&] {
      heartbeats.spare_lines().ask(call.peer, own_time());
      if (call.peer > settings.self) std::this_thread::sleep_for(kHandshakeWithin / 2);
      std::atomic<Deadline>& latest = probed_at[index_of(call.peer)];
      if (Deadline last = latest;
          last > after(-kHandshakeWithin) || !latest.compare_exchange_strong(last, after(0s)))
        throw WireError("another probe has just connected");
    });
    heartbeats.hear_probe(call);
  }

  void probe_by_relay(PeerCall call) {
    const std::unique_lock turn{turn_for(call), std::try_to_lock};
    if (!turn || !may_renew(call.peer)) return;
    make(call, MeshCall::kProbe, after(kRelayedWithin));
    heartbeats.hear_probe(call);
  }

  std::mutex& turn_for(PeerCall call) {
    return calling[index_of(call.peer) * roster.size() + index_of(call.way)];
  }

  // The answering end need not know which host passed the call on.
  void answer_probe(HostId peer, Caller& caller) {
    const bool is_relayed = caller.greeting().is_relayed;
    if (roster.is_lost(peer) || roster.was_paused() || (is_relayed && !may_renew(peer)))
      return caller.refuse("the two hosts have parted");
    if (!is_relayed) probed_at[index_of(peer)] = after(0s);
    heartbeats.hear_probe({peer, is_relayed ? settings.self : peer});
    caller.accept();
  }

  // A stream that is saying goodbye may have stopped reading, so it keeps its socket.
  bool may_renew(HostId peer) const {
    return !roster.is_lost(peer) && !roster.is_parting(peer) && !roster.was_paused();
  }

  void renew(PeerCall call, Deadline deadline) {
    const HostId peer = call.peer;
    const std::unique_lock lock{renewing[index_of(peer)], std::try_to_lock};
    if (!lock) return;
    const std::lock_guard turn{turn_for(call)};
    const Nanos patience = call.is_relayed() ? kRelayedWithin : deadline - std::chrono::steady_clock::now();
    for (const Stream stream : {Stream::kFrames, Stream::kMessages, Stream::kHeartbeats, Stream::kRecords}) {
      if (!may_renew(peer)) return;
      const auto fresh = make(call, MeshCall::kRenewal, after(patience), stream);
      heartbeats.hear_probe(call);
      move(peer, stream, *fresh, {ByteStream::Role::kDialer, call.is_relayed()});
    }
    heartbeats.hear_renewal(call);
    if (std::exchange(ways[index_of(peer)], call.way).value_or(peer) == call.way) return;
    spdlog::warn("run {}: {} is now reached {}", settings.run, name_of(peer),
                 call.is_relayed() ? "by way of " + name_of(call.way) : "directly");
  }

  // The lock keeps the sockets in the order of their answers.
  void answer_renewal(HostId peer, Stream stream, Caller& caller) {
    const std::lock_guard lock{renewing[index_of(peer)]};
    if (peer < settings.self || !has_all(peer) || !may_renew(peer))
      return caller.refuse("that stream cannot move");
    heartbeats.hear_probe({peer, caller.greeting().is_relayed ? settings.self : peer});
    move(peer, stream, *caller.accept(), {ByteStream::Role::kAnswerer, caller.greeting().is_relayed});
  }

  void move(HostId peer, Stream stream, Connection& fresh, ByteStream::Move how) const {
    tune(stream, fresh.descriptor());
    roster.connection(peer, stream)->move_to(fresh, how);
  }

  static void tune(Stream stream, int socket) {
    if (stream == Stream::kFrames) widen_window(socket);
    end_keepalive(socket);
  }

  // So that saving the run does not wait for a lost peer all over again.
  void look_out_for(HostId peer) {
    const Nanos left = std::max<Nanos>(kHostSilence - settings.timeout.length, 500ms);
    heeds.push_back(post_lookout(credentials, spec_of(peer), after(left)));
  }

  void settle(Deadline deadline) {
    heartbeat_thread.start("mesh-heartbeat", settings.cores);
    const bool in_time =
        poll_until(deadline, [this] { return heartbeats.is_settled() || roster.lost() != 0; });
    for (const HostId peer : peers) {
      if (roster.is_lost(peer) || (!in_time && !contains(heartbeats.heard(), peer))) {
        const std::string why = roster.is_lost(peer) ? roster.why_lost(peer) : "it cannot reach every host";
        throw WireError(fmt::format("host {} did not join the run: {}", name_of(peer), why));
      }
    }
    if (!in_time) throw WireError("the hosts' clocks did not settle in time");
  }

  void start_threads() {
    for (const HostId peer : peers) {
      for (const Stream stream :
           {Stream::kHeartbeats, Stream::kMessages, Stream::kFrames, Stream::kRecords}) {
        tune(stream, roster.connection(peer, stream)->descriptor());
        roster.connection(peer, stream)->outlive_resets();
      }
    }
    if (settings.detours.value_or(heartbeats.is_apart() && peers.size() > 1 && !settings.offline))
      frames.enable_detours();
    for (FrameLane& lane : lanes) lane.thread.start("mesh-frames", settings.cores);
    running = true;
    message_thread.start("mesh-events", settings.cores);
    record_thread.start("mesh-records", settings.cores);
  }

  template <typename Act>
  void for_each_thread(Act act) {
    act(message_thread);
    act(record_thread);
    for (FrameLane& lane : lanes) act(lane.thread);
    act(heartbeat_thread);
  }

  const Credentials credentials;
  const MeshSettings settings;
  PeerRoster roster{settings.self, settings.hosts.size()};
  const std::vector<HostId> peers = roster.peers();
  HandshakeTurns turns;
  std::atomic<Deadline> last_attached;
  Nanos join_patience{};
  SharedClock clock;
  HeartbeatHandler heartbeats{roster, clock, prober, renewer, settings.timeout, on_loopback()};
  std::array<std::atomic<Deadline>, kMaxHosts> probed_at{};        // When a direct probe last connected.
  std::vector<std::mutex> calling{roster.size() * roster.size()};  // For each peer and way.
  Prober prober{[this](PeerCall call, Deadline deadline) {
    probe(call, deadline);
  }};  // Stops before `heartbeats` goes.
  std::array<std::mutex, kMaxHosts> renewing;
  std::array<std::optional<HostId>, kMaxHosts> ways;  // Of each peer's last renewal, under its mutex.
  Prober renewer{[this](PeerCall call, Deadline deadline) { renew(call, deadline); }};
  std::vector<Heed> heeds;  // The thread for messages has them.
  ControlHandler messages;
  RecordHandler records;
  FrameHandler frames{roster};
  StreamThread heartbeat_thread{roster, Stream::kHeartbeats, heartbeats, peers};
  StreamThread message_thread{roster, Stream::kMessages, messages, peers};
  StreamThread record_thread{roster, Stream::kRecords, records, peers};
  std::deque<FrameLane> lanes;
  std::mutex lifecycle;  // Held through connect and leave.
  bool running = false;
};

Mesh::Mesh(Credentials self, MeshSettings settings, MeshEvents& events)
    : state_(std::make_unique<State>(std::move(self), std::move(settings), events)) {}

Mesh::~Mesh() {
  state_->for_each_thread([](StreamThread& thread) { thread.stop(); });
}

void Mesh::adopt(Caller& caller) {
  const Greeting& greeting = caller.greeting();
  for (const HostId peer : state_->peers) {
    if (state_->name_of(peer) != caller.name() || greeting.run != state_->settings.run) continue;
    if (greeting.call == MeshCall::kProbe) return state_->answer_probe(peer, caller);
    if (greeting.stream == kSpareLine || greeting.stream == kMuteLine)
      return state_->attach_spare_line(peer, greeting.stream, caller.accept());
    const Stream stream{greeting.stream};
    if (greeting.call == MeshCall::kRenewal && greeting.stream < kStreamCount)
      return state_->answer_renewal(peer, stream, caller);
    if (peer < state_->settings.self || greeting.stream >= kStreamCount ||
        state_->roster.connection(peer, stream)) {
      return caller.refuse(fmt::format("another host named {} is in this run already", caller.name()));
    }
    state_->attach(peer, stream, caller.accept());
    return;
  }
  caller.refuse(fmt::format("{} has no part in run {}", caller.name(), state_->settings.run));
}

void Mesh::connect(Deadline deadline) {
  if (state_->peers.empty()) return;
  const std::lock_guard lock{state_->lifecycle};
  state_->last_attached = after(0s);
  state_->join_patience = deadline - after(0s);
  try {
    state_->attach_all();
    state_->settle(state_->patience_ends());
  } catch (const WireError& error) {
    for (const HostId peer : state_->peers) cut(peer, error.what());
    throw;
  }
  state_->start_threads();
}

Nanos Mesh::shared_time() const noexcept { return state_->clock.shared_time(); }
void Mesh::set_zero(Nanos shared_time) noexcept { state_->clock.set_zero(shared_time); }
void Mesh::skip_to(RunTime time) noexcept { state_->clock.skip_to(time); }
const RunClock& Mesh::clock() const noexcept { return state_->clock; }

bool Mesh::is_one_machine() const noexcept { return !state_->heartbeats.is_apart(); }

void Mesh::start(PeerPort& port) {
  state_->frames.set_port(port);
  state_->for_each_thread([](StreamThread& thread) { thread.wake(); });
}

std::vector<Task*> Mesh::frame_tasks() {
  std::vector<Task*> tasks;
  for (FrameLane& lane : state_->lanes) tasks.push_back(&lane);
  return tasks;
}

RunTime Mesh::peers_progress() const noexcept {
  const PeerPort* const port = state_->frames.port();
  return port != nullptr ? port->peers_progress() : kNever;
}

bool Mesh::send(HostId to, std::string_view message) {
  if (!state_->is_open(to) || !state_->messages.post(to, message)) return false;
  state_->message_thread.wake();
  return true;
}

void Mesh::broadcast(std::string_view message) {
  for (const HostId peer : state_->peers) send(peer, message);
}

void Mesh::send_records(HostId to, std::string message) {
  if (!state_->is_open(to)) return;
  state_->records.post(to, std::move(message));
  state_->record_thread.wake();
}

size_t Mesh::records_waiting(HostId to) const { return state_->records.backlog(to); }
void Mesh::drop_records(HostId to) { state_->records.drop_backlog(to); }

void Mesh::cut(HostId peer, std::string_view why) { state_->roster.cut(peer, why); }
bool Mesh::is_lost(HostId peer) const noexcept { return state_->roster.is_lost(peer); }
HostSet Mesh::lost() const noexcept { return state_->roster.lost(); }
HostSet Mesh::suspected() const noexcept { return state_->heartbeats.suspected(); }
Tenure Mesh::tenure() const noexcept { return state_->roster.tenure(); }
bool Mesh::was_paused() const noexcept {
  return wait_out_doubt([this] { return tenure(); }) == Tenure::kLost;
}

HostSet Mesh::reset_peers() const {
  HostSet found = 0;
  for (const HostId peer : state_->peers) found |= state_->roster.has_reset_stream(peer) ? only(peer) : 0;
  return found;
}

void Mesh::leave(Deadline deadline) {
  const std::lock_guard lock{state_->lifecycle};
  if (!std::exchange(state_->running, false)) return;
  for (const HostId peer : state_->peers) state_->roster.begin_parting(peer);
  state_->for_each_thread([](StreamThread& thread) { thread.wake(); });
  for (const HostId peer : state_->messages.wait_for_ends(deadline)) cut(peer, "it did not answer a goodbye");
  state_->messages.wait_for_ends(Deadline::max());
  // What a lost peer sent may be all that is left of its records.
  for (const HostId peer : state_->peers)
    poll_until(Deadline::max(), [&] { return state_->roster.is_closed(peer, Stream::kRecords); });
  state_->for_each_thread([](StreamThread& thread) { thread.stop(); });
  state_->roster.lease().end();
}

}  // namespace skein
