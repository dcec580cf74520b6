#include "cluster/mesh/spare_lines.hh"

#include <algorithm>

#include "cluster/transport/codec.hh"
#include "cluster/transport/socket.hh"

// A message has two times: one of its sender's, to be echoed, and an echo. An exchange is three messages.
namespace skein {
namespace {

constexpr Nanos kNoTime = Nanos::min();

void send_times(Connection& line, Nanos own, Nanos echo) {
  line.queue(FieldWriter().number<int64_t>(own.count()).number<int64_t>(echo.count()).take());
  line.flush();
}

}  // namespace

void SpareLines::attach(HostId peer, std::shared_ptr<Connection> connection) {
  const std::lock_guard lock{mutex_};
  lines_[index_of(peer)].swap(connection);
}

void SpareLines::attach_mute(HostId peer, std::shared_ptr<Connection> connection) {
  const std::lock_guard lock{mutex_};
  mute_lines_[index_of(peer)].swap(connection);
}

bool SpareLines::take_closing(HostId peer) {
  const std::lock_guard lock{mutex_};
  std::shared_ptr<Connection>& line = mute_lines_[index_of(peer)];
  if (!line || !is_closed_by_peer(line->descriptor())) return false;
  line.reset();
  return true;
}

std::shared_ptr<Connection> SpareLines::line_to(HostId peer) const {
  const std::lock_guard lock{mutex_};
  return lines_[index_of(peer)];
}

void SpareLines::ask(HostId peer, Nanos now) try {
  if (const std::shared_ptr<Connection> line = line_to(peer)) send_times(*line, now, kNoTime);
} catch (const WireError&) {
  drop(peer);
}

std::optional<Nanos> SpareLines::serve(HostId peer, Nanos now) try {
  const std::shared_ptr<Connection> line = line_to(peer);
  std::optional<Nanos> began;
  while (const std::optional<std::string_view> message = line ? line->next() : std::nullopt) {
    FieldReader fields{*message};
    const Nanos theirs{fields.number<int64_t>()}, echo{fields.number<int64_t>()};
    if (echo != kNoTime) began = std::min(echo, now);
    if (theirs != kNoTime) send_times(*line, echo == kNoTime ? now : kNoTime, theirs);
  }
  return began;
} catch (const WireError&) {
  drop(peer);
  return std::nullopt;
}

}  // namespace skein
