#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/ids.hh"
#include "sim/core/simulation.hh"

namespace skein::sim {

inline constexpr size_t kMostRunHosts = 6;

template <typename T>
using ByHost = std::array<T, kMostRunHosts>;

// The paths between a run's hosts. Each direction has its own delay, and can be cut by itself.
class Wires {
 public:
  explicit Wires(Simulation& simulation);

  Simulation& simulation() { return simulation_; }
  void cut(HostId from, HostId to, Nanos length);
  void slow_down(HostId from, HostId to, Nanos by, Nanos length);
  // The two hosts' streams now go by `way`. If that is one of them, they go directly.
  void route(HostId a, HostId b, HostId way);
  // Nothing passes between the two by way of any other.
  void bar_relays(HostId a, HostId b, Nanos length);
  // Until then the host passes nothing on for others.
  void hold_relay(HostId host, Nanos until) { held_until_[index_of(host)] = until; }
  // By default, the way of their streams.
  bool carries(HostId from, HostId to, std::optional<HostId> way = {}) const;
  Nanos draw_delay(HostId from, HostId to, std::optional<HostId> way = {});

 private:
  struct Path {
    Nanos least{}, extra{}, extra_until{}, cut_until{}, barred_until{};
    std::optional<HostId> way;
  };

  std::optional<HostId> relay_of(HostId from, HostId to, std::optional<HostId> way) const;

  Simulation& simulation_;
  ByHost<ByHost<Path>> paths_{};
  ByHost<Nanos> held_until_{};
};

// One direction of a TCP connection. It loses and reorders nothing. Once a cut has cost it a segment or an
// acknowledgement, it sends again only as Linux would: after 0.2 s, and then after twice as long each time.
class TcpStream {
 public:
  using Arrival = std::function<void()>;

  TcpStream(Wires& wires, HostId from, HostId to) : wires_(wires), from_(from), to_(to) {}

  void send(Arrival arrival);
  // Moves to a new socket, which has not backed off.
  void renew();
  bool is_held_up() const { return timeout_ != Nanos{0}; }
  // What has not left yet never will.
  void lose_power() { unsent_.clear(); }

 private:
  bool is_whole() const { return wires_.carries(from_, to_) && wires_.carries(to_, from_); }
  void transmit(Arrival arrival);
  void retransmit_after(Nanos timeout);

  Wires& wires_;
  const HostId from_, to_;
  std::deque<Arrival> unsent_;
  Nanos timeout_{};  // 0 while nothing is overdue.
  Nanos last_arrival_{};
  uint64_t socket_ = 0;
};

}  // namespace skein::sim
