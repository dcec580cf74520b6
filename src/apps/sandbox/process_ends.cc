#include "apps/sandbox/process_ends.hh"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>

#include "apps/sandbox/channel.hh"

namespace skein {
namespace {

ProcessEnd killed_now() { return {.status = 128 + SIGKILL, .time = std::chrono::steady_clock::now()}; }

}  // namespace

EndTeller::EndTeller() {
  SocketPair ends = make_socket_pair(SOCK_SEQPACKET);
  socket_ = std::move(ends.kept);
  hosts_socket_ = std::move(ends.given);
}

void EndTeller::tell(const LaunchEnd& end) {
  untold_.push_back(end);
  go_on();
}

void EndTeller::go_on() {
  for (; !untold_.empty(); untold_.pop_front()) {
    if (send(socket_.get(), &untold_.front(), sizeof(LaunchEnd), MSG_DONTWAIT | MSG_NOSIGNAL) < 0 &&
        errno != EPIPE)
      return;
  }
}

void ProcessEnds::give_up(uint64_t launch) {
  const std::lock_guard lock{mutex_};
  ends_[launch] = killed_now();
}

bool ProcessEnds::has_ended(uint64_t launch) {
  const std::lock_guard lock{mutex_};
  return is_known(launch);
}

ProcessEnd ProcessEnds::wait_for(uint64_t launch) {
  std::unique_lock lock{mutex_};
  while (!is_known(launch)) {
    if (std::exchange(is_polling_, true)) {
      has_polled_.wait(lock);
      continue;
    }
    lock.unlock();
    pollfd news{.fd = socket_.get(), .events = POLLIN};
    poll(&news, 1, -1);
    lock.lock();
    is_polling_ = false;
    has_polled_.notify_all();
  }
  const auto told = ends_.extract(launch);
  return told ? told.mapped() : killed_now();
}

bool ProcessEnds::is_known(uint64_t launch) {
  while (!is_polling_ && !has_init_gone_) {
    LaunchEnd told;
    const ssize_t count = recv(socket_.get(), &told, sizeof told, MSG_DONTWAIT);
    if (count < 0) break;
    has_init_gone_ = count == 0;
    if (count > 0) ends_[told.launch] = told.end;
  }
  return has_init_gone_ || ends_.contains(launch);
}

}  // namespace skein
