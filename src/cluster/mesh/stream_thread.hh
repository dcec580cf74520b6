#pragma once

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/cores.hh"
#include "base/file_descriptor.hh"
#include "cluster/mesh/peer_roster.hh"

namespace skein {

// For a stream whose messages need no tick. Each tick looks at every peer's socket, so with many hosts on one
// machine, quick ticks would leave no core for anything else.
inline Nanos idle_interval(const PeerRoster& roster) {
  return std::chrono::milliseconds{std::max<size_t>(10, roster.size())};
}

// What one kind of stream carries. Stream threads call it; a WireError from a call cuts that peer.
class MessageHandler {
 public:
  enum class Occasion : uint8_t {
    kTick,   // The interval has passed.
    kSpare,  // The stream thread is awake for some other reason.
    kLast,   // The goodbye follows.
  };

  virtual ~MessageHandler() = default;

  virtual Nanos interval() const = 0;
  // Queues messages, none of them empty; called only when all earlier ones are written, or may_overfill().
  // True asks for another call at once.
  virtual bool fill(HostId to, Connection& connection, Occasion occasion) = 0;
  virtual void handle(HostId from, std::string_view message) = 0;
  // Until then, what the peer sends waits in the kernel.
  virtual bool is_ready_for(HostId) const { return true; }
  // Whether to queue more on a full connection, because it may find another way.
  virtual bool may_overfill(HostId) const { return false; }
  virtual bool may_say_goodbye(HostId) const { return true; }
  virtual void heard_goodbye(HostId) {}
  // All that had arrived has been handled.
  virtual void caught_up() {}
  // Once an interval, after reading what had arrived by own time `now`.
  virtual void tick(Nanos /*now*/) {}
  // An error has ended the stream thread.
  virtual void failed() {}
};

// A thread that serves one stream to some peers. An empty message is a goodbye, and is answered with one; so
// when a stream closes nothing is unread, and closing the socket cannot reset it and destroy data in flight.
class StreamThread {
 public:
  StreamThread(PeerRoster& roster, Stream stream, MessageHandler& handler, const std::vector<HostId>& peers);
  ~StreamThread() { stop(); }

  void start(const char* name, const Cores& cores);
  void stop();
  // Takes a turn on the caller's thread, without waiting. For as long as some thread does so often, the
  // stream thread's own thread sleeps.
  void poll();
  // Any thread, once it has started. Asks the kernel whether a peer has sent anything.
  bool has_input() const;
  // Any thread. Costs a system call only if the stream thread has not been woken since it last looked for
  // messages.
  void wake() noexcept;

 private:
  struct Link {
    HostId peer{};
    Connection* connection = nullptr;
    bool reading = true;
    bool writing = true;
    bool unread = false;   // Reading stopped early, in fairness to the other links.
    bool blocked = false;  // The kernel's buffer is full.
  };

  void serve();
  bool turn(Nanos until);
  void wait(Nanos until);
  void read(Link& link);
  bool write(Link& link, MessageHandler::Occasion occasion);

  PeerRoster& roster_;
  const Stream stream_;
  MessageHandler& handler_;
  std::vector<Link> links_;
  std::vector<pollfd> polled_;  // One for each link, then the alarm.
  const FileDescriptor alarm_;
  std::atomic<bool> woken_{false};
  std::atomic<bool> stopping_{false};
  std::mutex turn_mutex_;  // Held through a wait and its turn.
  std::atomic<Nanos> polled_at_{};
  Nanos next_tick_{};
  std::thread thread_;
};

}  // namespace skein
