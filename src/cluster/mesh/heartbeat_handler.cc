#include "cluster/mesh/heartbeat_handler.hh"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/files.hh"
#include "cluster/transport/socket.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// A peer gets a heartbeat each period. Between machines the period is short, because the clock's bound is the
// quickest recent trip; but each one delays the frames behind it.
constexpr Nanos kPeriodOnOneKernel = 25ms;
constexpr Nanos kPeriodWhileSettling = 5ms, kPeriodBetweenMachines = 20ms;
constexpr Nanos kBetweenBeats = 700us;
static_assert(kBetweenBeats * kMaxHosts <= kLongestHeartbeatPeriod);

uint64_t kernel_identity() { return std::hash<std::string>{}(read_file("/proc/sys/kernel/random/boot_id")); }

}  // namespace

HeartbeatHandler::HeartbeatHandler(PeerRoster& roster, SharedClock& clock, Prober& prober, Prober& renewer,
                                   HostTimeout timeout, HostSet on_loopback)
    : roster_(roster),
      clock_(clock),
      prober_(prober),
      renewer_(renewer),
      membership_(roster.self(), roster.size(), timeout),
      sync_(roster.self(), roster.size(), kernel_identity()),
      peers_(roster.size()),
      lossless_(on_loopback) {}

Nanos HeartbeatHandler::period() const {
  const Nanos apart = sync_.is_settled() ? kPeriodBetweenMachines : kPeriodWhileSettling;
  return std::max<Nanos>(sync_.error_bound() == Nanos{0} ? kPeriodOnOneKernel : apart,
                         kBetweenBeats * static_cast<int64_t>(peers_.size()));
}

// Between machines the peers take turns, so that no heartbeat waits in the network behind the others.
Nanos HeartbeatHandler::interval() const {
  return sync_.error_bound() == Nanos{0} ? period() : period() / static_cast<int64_t>(peers_.size());
}

bool HeartbeatHandler::fill(HostId to, Connection& connection, Occasion occasion) {
  if (occasion == Occasion::kSpare || roster_.was_paused()) return false;
  Peer& peer = peers_[index_of(to)];
  if (occasion == Occasion::kTick && own_time() < peer.next_beat) return false;
  serve_spare_line(to);
  const Nanos now = own_time();
  const Nanos phase = interval() * index_of(to);
  peer.next_beat = ((now - phase) / period() + 1) * period() + phase;
  note_slew();
  Heartbeat beat = sync_.heartbeat_for(to, now, clock_.course(), membership_.present());
  membership_.fill_in(beat, to);
  beat.has_stuck_stream = peer.has_stuck_stream;
  connection.queue(encode(beat));
  return false;
}

// Also while all is well, or an old question would be answered into the next cut.
void HeartbeatHandler::serve_spare_line(HostId peer) {
  if (const std::optional<Nanos> began = spare_lines_.serve(peer, own_time()))
    membership_.note_life(peer, *began, own_time());
}

void HeartbeatHandler::handle(HostId from, std::string_view message) {
  const Nanos now = own_time();
  const Heartbeat beat = decode_heartbeat(message);
  membership_.hear_heartbeat(from, beat, now);
  if (beat.has_stuck_stream) note_stuck_stream(from, now);
  note_slew();
  sync_.hear(from, beat, now);
  heard_ |= only(from);
}

void HeartbeatHandler::tick(Nanos now) {
  pass_on_news();
  watch_streams(now);
  watch_peers(now);
  keep_time(now);
  membership_.keep(roster_.lease());
}

void HeartbeatHandler::note(Answer answer) {
  const std::lock_guard lock{mutex_};
  answers_.push_back(answer);
}

void HeartbeatHandler::pass_on_news() {
  membership_.remove(roster_.lost());
  std::unique_lock lock{mutex_};
  const std::vector<Answer> answers = std::exchange(answers_, {});
  lock.unlock();
  for (const auto& [call, time, is_renewal] : answers)
    is_renewal ? membership_.hear_renewal(call, time) : membership_.hear_probe(call, time);
}

void HeartbeatHandler::watch_streams(Nanos now) {
  for (const HostId peer : hosts_in(membership_.present())) {
    if (spare_lines_.take_closing(peer)) membership_.hear_mute_line_close(peer, now);
    const bool is_stuck = peers_[index_of(peer)].has_stuck_stream = roster_.has_stuck_stream(peer);
    if (!is_stuck) continue;
    note_stuck_stream(peer, now);
    LinkMender& link = membership_.link_to(peer);
    if (link.is_relayed() && roster_.has_stranded_stream(peer)) link.hear_of_stranded_stream();
    if (roster_.has_reset_stream(peer)) membership_.hear_of_reset(peer, now);
  }
}

void HeartbeatHandler::note_stuck_stream(HostId peer, Nanos now) {
  membership_.link_to(peer).hear_of_stuck_stream(now);
  lossless_ &= ~only(peer);
}

void HeartbeatHandler::watch_peers(Nanos now) {
  const Membership::Actions actions = membership_.tick(now);
  const HostTimeout timeout = membership_.timeout();
  // A client takes a silent peer for one that may have gone on, and any other for dead once it is off.
  for (const HostId peer : hosts_in(actions.silent | actions.dead))
    if (contains(actions.dead, peer) || roster_.has_reset_stream(peer))
      roster_.cut(peer, "the connection was reset");
  if (actions.silent != 0)
    roster_.cut(actions.silent, fmt::format("silent for {:g} s", to_seconds(timeout.length)));
  if (actions.blocked != 0) {
    roster_.cut(actions.blocked, fmt::format("its connection passed nothing for {:g} s",
                                             to_seconds(timeout.longest_blockage())));
  }
  beating_ = membership_.beating();
  for (const PeerCall call : actions.probes) {
    if (is_worth_calling(call.peer)) prober_.probe(call);
    if (!membership_.link_to(call.peer).is_relayed()) ask_if_way_is_open(call.peer, now);
  }
  for (const PeerCall call : actions.renewals)
    if (is_worth_calling(call.peer)) renewer_.probe(call);
  suspected_ = membership_.suspected(now);
}

// A new connection only gets round TCP's waits after a loss. With no loss, a peer on this machine is silent
// for want of a core, and handshakes would take more of them from it.
bool HeartbeatHandler::is_worth_calling(HostId peer) {
  if (sync_.is_apart() || !contains(lossless_, peer)) return true;
  if (unanswered_tries(roster_.connection(peer, Stream::kHeartbeats)->descriptor()) == 0) return false;
  lossless_ &= ~only(peer);
  return true;
}

// A link that is full loses heartbeats, and is too slow for a probe. But the peer's kernel still takes what
// other streams send. Only its process can answer on the spare line.
void HeartbeatHandler::ask_if_way_is_open(HostId peer, Nanos now) {
  uint32_t delivered = 0;
  for (uint8_t stream = 0; stream < kStreamCount; ++stream) {
    if (const Connection* const connection = roster_.connection(peer, Stream{stream}))
      delivered += segments_delivered(connection->descriptor());
  }
  Peer& known = peers_[index_of(peer)];
  const bool has_moved = std::exchange(known.delivered, delivered) != delivered;
  if (now - std::exchange(known.counted_at, now) < 2 * HostTimeout::kProbeInterval && has_moved)
    spare_lines_.ask(peer, now);
}

// Hosts on one kernel are slewed alike.
void HeartbeatHandler::note_slew() {
  if (sync_.is_apart() || !sync_.is_settled()) sync_.note_slew(slew_meter_.read());
}

void HeartbeatHandler::keep_time(Nanos now) {
  const HostSet present = membership_.present();
  note_slew();
  if (const auto steering = sync_.steer(now, clock_.course(), present)) clock_.steer(*steering);
  sync_.bound_errors(now, clock_.course(), present);
  for (const HostId peer : roster_.peers()) clock_.set_lead_over(peer, sync_.lead_over(peer));
  clock_.set_error_bound(sync_.error_bound());
  apart_ = sync_.is_apart();
  settled_ = sync_.is_settled();
}

}  // namespace skein
