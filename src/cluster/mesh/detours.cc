#include "cluster/mesh/detours.hh"

#include <algorithm>
#include <utility>

#include "cluster/transport/codec.hh"

// A frame is its Kind, the host that made it, the host that it is for, and a number. A message follows its
// own number. A receipt's number is how many were taken, and is followed by how many came directly.
namespace skein {
namespace {

// More than a second of a busy pair's traffic. Past it, messages wait for the direct way.
constexpr size_t kMostUnconfirmed = 32 << 20;
// On links that are short of bandwidth, copies cause the stalls that cause more copies. So past kMostDebt
// they are limited to a share of what is posted, which is enough for one peer in four. A detour starts only
// with half of that in hand.
constexpr size_t kMostDebt = 32 << 20;
constexpr size_t kPostedPerCopied = 4;
// The usual wait is a moving average over about this many receipts.
constexpr int64_t kReceiptsAveraged = 32;
// Hosts that wait for each other have far fewer messages on their way.
constexpr uint64_t kMostUntaken = 64;
// With no detours, receipts are needed only to count those.
constexpr uint64_t kMessagesPerReceipt = kMostUntaken / 4;

}  // namespace

Detours::Detours(HostId self, size_t hosts, Send send, Take take)
    : self_(self), send_(std::move(send)), take_(std::move(take)), peers_(hosts) {
  close(self);
}

void Detours::enable(Nanos interval) { interval_ = interval; }

void Detours::disable() {
  const std::lock_guard lock{mutex_};
  interval_.reset();
}

void Detours::start_frame(Kind kind, HostId to, uint64_t number, std::string& frame) const {
  frame.clear();
  frame.append(bytes_of(kind)).append(bytes_of(self_)).append(bytes_of(to)).append(bytes_of(number));
}

void Detours::post(HostId to, std::string_view message, Nanos now) {
  Peer& peer = peers_[index_of(to)];
  std::string& frame = peer.posting;
  const bool wants_receipt = interval_ || (peer.posted + 1) % kMessagesPerReceipt == 0;
  start_frame(wants_receipt ? Kind::kMessageForReceipt : Kind::kMessage, to, peer.posted, frame);
  frame.append(message);
  Sent kept{now, interval_ ? frame : std::string{}};
  {
    const std::lock_guard lock{mutex_};
    if (peer.closed) return;
    send_receipts(to);
    ++peer.posted;
    debt_ -= std::min(debt_, frame.size() / kPostedPerCopied);
    if (debt_ > kMostDebt) peer.relay.reset();
    if (peer.relay && has_room(peer)) copy(*peer.relay, frame);
    peer.unconfirmed_bytes += kept.frame.size();
    if (interval_) peer.unconfirmed.push_back(std::move(kept));
  }
  send_(to, frame);
}

void Detours::copy(HostId relay, std::string_view frame) {
  debt_ += frame.size();
  send_(relay, frame);
}

void Detours::receive(HostId neighbour, std::string_view frame, Nanos now) {
  FieldReader fields{frame};
  const auto kind = fields.number<Kind>();
  const auto from = fields.number<HostId>();
  const auto to = fields.number<HostId>();
  const auto number = fields.number<uint64_t>();
  const bool direct = from == neighbour;
  if (kind > Kind::kReceipt || index_of(std::max(from, to)) >= peers_.size() || from == self_ || from == to ||
      (!direct && to != self_)) {
    throw WireError("it sent a malformed frame");
  }

  Peer& peer = peers_[index_of(from)];
  const std::lock_guard taking{peer.taking};
  std::unique_lock lock{mutex_};
  if (to != self_) {
    const Peer& onward = peers_[index_of(to)];
    if (!onward.closed && !is_stalled(onward, now)) send_(to, frame);
    return;
  }
  if (kind == Kind::kReceipt) return note_receipt(peer, number, fields.number<uint64_t>(), now);
  if (direct && number != peer.came_directly++) throw WireError("it sent a message out of turn");
  if (kind == Kind::kMessageForReceipt) {
    if (peer.receipt_by_way_of == 0) peer.receipt_owed_since = now;
    peer.receipt_by_way_of |= only(neighbour);
  }
  if (number != peer.taken) return;
  lock.unlock();
  if (!take_(from, fields.rest())) return;
  lock.lock();
  ++peer.taken;
}

void Detours::note_receipt(Peer& peer, uint64_t taken, uint64_t came_directly, Nanos now) {
  if (std::max(taken, came_directly) > peer.posted) throw WireError("it confirmed what was never sent");
  peer.known_taken = std::max({peer.known_taken, taken, came_directly});
  if (came_directly <= peer.confirmed()) return;
  peer.moved_at = now;
  // The moving average must follow a lasting change in the wait, but not a single stall.
  const Nanos wait = now - peer.unconfirmed.front().time;
  peer.usual_wait += peer.usual_wait == Nanos{0}
                         ? wait
                         : (std::min(wait, 2 * patience(peer)) - peer.usual_wait) / kReceiptsAveraged;
  for (; peer.confirmed() < came_directly; peer.unconfirmed.pop_front())
    peer.unconfirmed_bytes -= peer.unconfirmed.front().frame.size();
}

void Detours::tick(Nanos now) {
  const std::lock_guard lock{mutex_};
  for (size_t host = 0; host < peers_.size(); ++host) {
    // Unless a relay is being tried, a receipt waits so that it can share a write with a message.
    Peer& peer = peers_[host];
    const bool only_direct = peer.receipt_by_way_of == only(static_cast<HostId>(host));
    if (!only_direct || now >= peer.receipt_owed_since + interval_.value_or(kReceiptWait))
      send_receipts(static_cast<HostId>(host));
    steer(static_cast<HostId>(host), now);
  }
}

// A receipt goes back each way that a message came.
void Detours::send_receipts(HostId to) {
  Peer& peer = peers_[index_of(to)];
  const HostSet ways = std::exchange(peer.receipt_by_way_of, 0);
  if (ways == 0) return;
  start_frame(Kind::kReceipt, to, peer.taken, receipt_);
  receipt_.append(bytes_of(peer.came_directly));
  for (size_t host = 0; host < peers_.size(); ++host) {
    const auto way = static_cast<HostId>(host);
    if ((ways & only(way)) != 0 && !peers_[host].closed) send_(way, receipt_);
  }
}

// A relay that brings no receipt is replaced, ever more slowly. So if it is the peer itself that has stopped,
// the copies add up to no more than five times the messages.
void Detours::steer(HostId to, Nanos now) {
  Peer& peer = peers_[index_of(to)];
  if (!is_stalled(peer, now)) {
    // A relay that is still ahead stays until the direct way has caught up.
    if (peer.known_taken == peer.confirmed()) peer.relay.reset();
    return;
  }
  const auto untaken = peer.unconfirmed.begin() + static_cast<ptrdiff_t>(peer.known_taken - peer.confirmed());
  if (untaken == peer.unconfirmed.end() || !has_room(peer) || debt_ > kMostDebt / 2) return;
  const Nanos allowed = std::max(patience(peer), (peer.tried_at - untaken->time) / 3);
  if (peer.relay && now - std::max(untaken->time, peer.tried_at) < allowed) return;

  const std::optional<HostId> relay = next_relay(to, now);
  if (!relay) return;
  peer.relay = relay;
  peer.tried_at = now;
  for (auto sent = untaken; sent != peer.unconfirmed.end() && debt_ <= kMostDebt; ++sent)
    copy(*relay, sent->frame);
}

std::optional<HostId> Detours::next_relay(HostId to, Nanos now) const {
  const size_t last = index_of(peers_[index_of(to)].relay.value_or(self_));
  for (size_t step = 1; step <= peers_.size(); ++step) {
    const size_t host = (last + step) % peers_.size();
    if (!peers_[host].closed && !is_stalled(peers_[host], now)) return static_cast<HostId>(host);
  }
  return std::nullopt;
}

Nanos Detours::patience(const Peer& peer) const {
  return std::max(peer.usual_wait, *interval_) + 2 * *interval_;
}

// A connection that is only slow does not count: copies would slow it further.
bool Detours::is_stalled(const Peer& peer, Nanos now) const {
  if (peer.unconfirmed.empty()) return false;
  const Nanos oldest = peer.unconfirmed.front().time;
  return now - std::max(oldest, peer.moved_at) > patience(peer);
}

bool Detours::has_way_round(HostId peer) const {
  const std::lock_guard lock{mutex_};
  return peers_[index_of(peer)].relay && has_room(peers_[index_of(peer)]);
}

bool Detours::has_room_for(HostId peer) const {
  const std::lock_guard lock{mutex_};
  return has_room(peers_[index_of(peer)]);
}

bool Detours::is_backed_up(HostId peer) const {
  const std::lock_guard lock{mutex_};
  return peers_[index_of(peer)].posted - peers_[index_of(peer)].known_taken >= kMostUntaken;
}

bool Detours::has_room(const Peer& peer) const {
  return interval_ && peer.unconfirmed_bytes < kMostUnconfirmed;
}

void Detours::close(HostId peer) {
  const std::lock_guard lock{mutex_};
  Peer& gone = peers_[index_of(peer)];
  if (std::exchange(gone.closed, true)) return;
  gone.unconfirmed.clear();
  gone.relay.reset();
  for (Peer& other : peers_) {
    if (other.relay == peer) other.relay.reset();
  }
}

}  // namespace skein
