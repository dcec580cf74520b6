#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cores.hh"
#include "base/host_set.hh"
#include "base/host_timeout.hh"
#include "base/run_clock.hh"
#include "base/task.hh"
#include "base/tenure.hh"
#include "cluster/transport/listener.hh"
#include "dataplane/frame/peers.hh"

namespace skein {

struct MeshSettings {
  std::string run;
  std::vector<HostSpec> hosts;  // Those in this run, the same list on each. A HostId is a position in it.
  HostId self{};
  bool offline = false;
  // Whether packets go round a stalled connection. By default, between three machines or more in real time.
  // Elsewhere copies could gain nothing, and only tests turn it on: journal/stalls-between-machines.md.
  std::optional<bool> detours;
  Cores cores;
  HostTimeout timeout;
};

// Called one at a time, on a thread that carries no heartbeats or packets. Each peer ends in `lost` or
// `left`, once, after its last message; unless this host is paused or destroyed first.
class MeshEvents {
 public:
  virtual ~MeshEvents() = default;

  virtual void message(HostId from, std::string_view message) = 0;
  // This host has cut `peer` for good.
  virtual void lost(HostId peer, std::string_view why) = 0;
  // The goodbye is complete: all that either had sent has arrived, and nothing more can be sent.
  virtual void left(HostId peer) = 0;
  // This host stood still for so long that the others have given it up. It has cut them all; stop the run.
  virtual void paused() = 0;

  // These two come from a thread of their own, in no order with the rest, so they may wait for a disk.
  virtual void records(HostId from, std::string_view message) = 0;
  // All that a lost peer had sent has been given.
  virtual void records_ended(HostId peer) = 0;
};

// One run's connections to the other hosts. The order is: construct, connect, start, leave. With one host it
// opens nothing. Every call is thread-safe.
class Mesh {
 public:
  Mesh(Credentials self, MeshSettings settings, MeshEvents& events);
  // Without leave(), peers count this host as lost. Not to be called from an event.
  ~Mesh();

  // Give it each Service::kMesh caller whose greeting names this run. Returns at once. Refuse those that come
  // before the Mesh exists: they try again.
  void adopt(Caller& caller);
  // Returns when every peer is connected and the clocks agree; from then on there are heartbeats, messages
  // and events. Every host calls it at about the same time. Throws WireError, naming who is missing.
  // Each connection that is made moves the deadline on.
  void connect(Deadline deadline);

  // A time scale that all hosts share, with an arbitrary origin.
  Nanos shared_time() const noexcept;
  // Sets run time 0. One host picks it, say shared_time() + 300 ms, and tells the others.
  void set_zero(Nanos shared_time) noexcept;
  // Moves only this host's run clock, and never back.
  void skip_to(RunTime time) noexcept;
  // Lives as long as the Mesh; reads far below 0 until set_zero.
  const RunClock& clock() const noexcept;

  // By the heartbeats since connect().
  bool is_one_machine() const noexcept;

  // Starts moving packets. `port` is used until leave() returns or the Mesh is destroyed.
  void start(PeerPort& port);
  // They send and receive frames. While no thread runs them, the mesh does so once a millisecond.
  std::vector<Task*> frame_tasks();
  // As the port's, or kNever without one.
  RunTime peers_progress() const noexcept;

  // Reliable and ordered; 1 to kMaxMessage bytes. Never waits: false only if the peer is gone.
  bool send(HostId to, std::string_view message);
  void broadcast(std::string_view message);
  // The same for bulk, which holds up no other message. The caller must keep the backlog in bounds.
  void send_records(HostId to, std::string message);
  // The bytes that the connection has yet to be given. drop_records forgets those.
  size_t records_waiting(HostId to) const;
  void drop_records(HostId to);

  // Gives a peer up for good, as silence would.
  void cut(HostId peer, std::string_view why);
  // Each costs one atomic load.
  bool is_lost(HostId peer) const noexcept;
  HostSet lost() const noexcept;
  // Peers that are not lost, but may be about to be.
  HostSet suspected() const noexcept;
  // Peers with a stream that was reset, and has yet to move.
  HostSet reset_peers() const;
  // In doubt from the first instant after a long stall, before any mesh thread has run. Costs one clock
  // reading.
  Tenure tenure() const noexcept;
  // Whether the others have given this host up. It waits until that is known.
  bool was_paused() const noexcept;

  // Says goodbye, and returns when every peer has left or is lost; one that is not done by the deadline is
  // lost. It ends both directions, so call it when this host needs nothing more. No event comes after it.
  void leave(Deadline deadline);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace skein
