#include "cluster/mesh/frame_handler.hh"

#include "cluster/clock/shared_clock.hh"

namespace skein {

FrameHandler::FrameHandler(PeerRoster& roster)
    : roster_(roster),
      connections_(roster.size()),
      detours_(
          roster.self(), roster.size(),
          [this](HostId to, std::string_view frame) { connection_to(to).queue(frame); },
          [this](HostId from, std::string_view frame) { return take(from, frame); }),
      frames_(roster.size()),
      waiting_(roster.size()) {}

// The engine's threads poll the stream thread, so this only paces receipts and detours.
Nanos FrameHandler::interval() const {
  return port_ != nullptr ? std::chrono::milliseconds{1} : idle_interval(roster_);
}

Connection& FrameHandler::connection_to(HostId peer) {
  std::atomic<Connection*>& connection = connections_[index_of(peer)];
  if (connection == nullptr) connection = roster_.connection(peer, Stream::kFrames);
  return *connection.load();
}

// A host that does not wait for its peer can make frames faster than a thin link carries them. Marks alone
// then wait here, where the next frame's replace them, and not in the connection.
bool FrameHandler::fill(HostId to, Connection&, Occasion occasion) {
  // After a frame this long, more may be waiting.
  constexpr size_t kLongFrame = 64 << 10;
  std::string &frame = frames_[index_of(to)], &waiting = waiting_[index_of(to)];
  frame.clear();
  if (PeerPort* const port = port_for(to)) {
    port->collect(to, frame);
    if (frame.empty()) frame = waiting;
    waiting.clear();
    if (occasion != Occasion::kLast && port->has_only_marks(frame) && detours_.is_backed_up(to)) {
      waiting = frame;
      return false;
    }
  }
  if (!frame.empty()) detours_.post(to, frame, own_time());
  if (occasion == Occasion::kLast) detours_.close(to);
  // The relay's connection may have had its turn already.
  return frame.size() > kLongFrame || (!frame.empty() && detours_.has_way_round(to));
}

void FrameHandler::handle(HostId from, std::string_view frame) { detours_.receive(from, frame, own_time()); }

bool FrameHandler::take(HostId from, std::string_view frame) {
  if (!is_ready_for(from)) return false;
  PeerPort* const port = port_for(from);
  if (port != nullptr && !port->receive(from, frame)) roster_.cut(from, "it sent a malformed packet");
  return true;
}

void FrameHandler::caught_up() {
  PeerPort* const port = port_;
  if (port != nullptr && !roster_.was_paused()) port->caught_up();
}

void FrameHandler::tick(Nanos now) {
  for (const HostId peer : hosts_in(roster_.lost())) detours_.close(peer);
  detours_.tick(now);
}

bool FrameHandler::is_ready_for(HostId peer) const {
  return port_ != nullptr || roster_.is_parting(peer) || roster_.is_lost(peer);
}

PeerPort* FrameHandler::port_for(HostId peer) const {
  return roster_.is_lost(peer) || roster_.was_paused() ? nullptr : port_.load();
}

}  // namespace skein
