#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "base/file_descriptor.hh"

// Init tells the host how each launch has ended, over one SOCK_SEQPACKET socket for them all.
namespace skein {

struct ProcessEnd {
  int status = 0;  // As a shell gives it.
  bool was_told_to_stop = false;
  std::chrono::steady_clock::time_point time;
};

struct LaunchEnd {
  uint64_t launch = 0;
  ProcessEnd end;
};

// Init's side. It never waits for the host, which reads only when it wants to know.
class EndTeller {
 public:
  EndTeller();

  FileDescriptor take_hosts_socket() { return std::move(hosts_socket_); }
  void tell(const LaunchEnd& end);
  // When this is writable, go_on() has more to send. Negative if all has been sent.
  int backlog() const { return untold_.empty() ? -1 : socket_.get(); }
  void go_on();

 private:
  FileDescriptor socket_, hosts_socket_;
  std::deque<LaunchEnd> untold_;
};

// The host's side, for any thread. Once init has gone, a launch that it did not tell of was killed.
class ProcessEnds {
 public:
  explicit ProcessEnds(FileDescriptor socket) : socket_(std::move(socket)) {}

  // For a launch that never reached init.
  void give_up(uint64_t launch);
  bool has_ended(uint64_t launch);
  // Call once for a launch.
  ProcessEnd wait_for(uint64_t launch);

 private:
  bool is_known(uint64_t launch);

  const FileDescriptor socket_;
  std::mutex mutex_;
  std::condition_variable has_polled_;
  std::map<uint64_t, ProcessEnd> ends_;
  bool is_polling_ = false;  // Some thread waits for the socket, so no other may empty it.
  bool has_init_gone_ = false;
};

}  // namespace skein
