#include "sim/runs/wires.hh"

#include <utility>

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kFirstTimeout = 204ms;

}  // namespace

Wires::Wires(Simulation& simulation) : simulation_(simulation) {
  const Nanos longest = simulation.chance(0.2) ? 10ms : 1ms;
  for (ByHost<Path>& from : paths_) {
    for (Path& path : from) path.least = simulation.between(1us, simulation.chance(0.5) ? longest : 20us);
  }
}

void Wires::cut(HostId from, HostId to, Nanos length) {
  Nanos& until = paths_[index_of(from)][index_of(to)].cut_until;
  until = std::max(until, simulation_.now() + length);
}

void Wires::slow_down(HostId from, HostId to, Nanos by, Nanos length) {
  Path& path = paths_[index_of(from)][index_of(to)];
  path.extra = by;
  path.extra_until = simulation_.now() + length;
}

void Wires::route(HostId a, HostId b, HostId way) {
  paths_[index_of(a)][index_of(b)].way = paths_[index_of(b)][index_of(a)].way = way;
}

void Wires::bar_relays(HostId a, HostId b, Nanos length) {
  for (Path* const path : {&paths_[index_of(a)][index_of(b)], &paths_[index_of(b)][index_of(a)]})
    path->barred_until = std::max(path->barred_until, simulation_.now() + length);
}

std::optional<HostId> Wires::relay_of(HostId from, HostId to, std::optional<HostId> way) const {
  if (!way) way = paths_[index_of(from)][index_of(to)].way;
  return way == from || way == to ? std::nullopt : way;
}

bool Wires::carries(HostId from, HostId to, std::optional<HostId> way) const {
  if (const std::optional<HostId> relay = relay_of(from, to, way))
    return simulation_.now() >=
               std::max(held_until_[index_of(*relay)], paths_[index_of(from)][index_of(to)].barred_until) &&
           carries(from, *relay, from) && carries(*relay, to, to);
  return simulation_.now() >= paths_[index_of(from)][index_of(to)].cut_until;
}

Nanos Wires::draw_delay(HostId from, HostId to, std::optional<HostId> way) {
  if (const std::optional<HostId> relay = relay_of(from, to, way)) {
    const Nanos first_leg = draw_delay(from, *relay, from);
    return first_leg + draw_delay(*relay, to, to);
  }
  const Path& path = paths_[index_of(from)][index_of(to)];
  const Nanos jitter = simulation_.between(0us, simulation_.chance(0.02) ? 5ms : 100us);
  return path.least + jitter + (simulation_.now() < path.extra_until ? path.extra : 0us);
}

void TcpStream::send(Arrival arrival) {
  if (timeout_ == 0s && !is_whole()) retransmit_after(kFirstTimeout);
  // With a wide window, a sender whose acknowledgements are being lost goes on until its second timeout.
  const bool leaves = timeout_ <= 2 * kFirstTimeout && unsent_.empty() && wires_.carries(from_, to_);
  leaves ? transmit(std::move(arrival)) : unsent_.push_back(std::move(arrival));
}

void TcpStream::renew() {
  ++socket_;
  if (is_held_up()) retransmit_after(1ms);
}

void TcpStream::transmit(Arrival arrival) {
  Simulation& simulation = wires_.simulation();
  last_arrival_ = std::max(last_arrival_, simulation.now() + wires_.draw_delay(from_, to_));
  simulation.after(last_arrival_ - simulation.now(), std::move(arrival));
}

void TcpStream::retransmit_after(Nanos timeout) {
  timeout_ = timeout;
  wires_.simulation().after(timeout, [this, socket = socket_] {
    if (socket != socket_) return;
    if (!is_whole()) return retransmit_after(std::max(2 * timeout_, kFirstTimeout));
    timeout_ = 0s;
    for (Arrival& arrival : std::exchange(unsent_, {})) transmit(std::move(arrival));
  });
}

}  // namespace skein::sim
