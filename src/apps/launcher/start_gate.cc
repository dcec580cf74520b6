#include "apps/launcher/start_gate.hh"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace skein {
namespace {

// How long ago the next line was sent. The kernel has dated it, so it does not matter when it is read.
std::optional<Nanos> take_line_age(const FileDescriptor& socket) {
  char line = 0;
  iovec part{&line, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> space{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = space.data(), .msg_controllen = space.size()};
  if (recvmsg(socket.get(), &header, MSG_DONTWAIT) != 1) return std::nullopt;
  timespec sent{};
  std::memcpy(&sent, CMSG_DATA(reinterpret_cast<cmsghdr*>(space.data())), sizeof sent);
  return std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds{sent.tv_sec} -
         Nanos{sent.tv_nsec};
}

}  // namespace

StartGate::StartGate() {
  constexpr std::string_view kAttempt = "prepare an application's start";
  std::array<int, 2> ends{};
  check_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), kAttempt);
  own_end_ = {ends[0], kAttempt};
  shells_end_ = {ends[1], kAttempt};
  const int on = 1;
  check_call(setsockopt(own_end_.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on), kAttempt);
}

bool StartGate::wait_for_shell(Nanos longest) const {
  pollfd line{.fd = own_end_.get(), .events = POLLIN};
  const auto longest_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(longest).count());
  return TEMP_FAILURE_RETRY(poll(&line, 1, longest_ms)) > 0;
}

void StartGate::open(RunTime now) {
  opened_ = now;
  send(own_end_.get(), "\n", 1, MSG_NOSIGNAL);  // A shell that has ended is reported as any other.
}

std::optional<RunTime> StartGate::passed(const RunClock& clock) {
  while (is_open() && !passed_) {
    const std::optional<Nanos> age = take_line_age(own_end_);
    if (!age) break;
    if (++lines_heard_ < 2) continue;
    // The wall clock may have been stepped since.
    passed_ = std::max(opened_, clock.now() - std::max(*age, Nanos{0}));
    own_end_ = {};
  }
  return passed_;
}

}  // namespace skein
