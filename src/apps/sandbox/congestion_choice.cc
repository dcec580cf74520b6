#include "apps/sandbox/congestion_choice.hh"

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <future>
#include <map>

#include "apps/sandbox/processes.hh"
#include "apps/sandbox/quiet_thread.hh"
#include "apps/sandbox/route_copier.hh"

namespace skein {
namespace {

constexpr uint32_t low_word_of_argument(size_t number) {
  return static_cast<uint32_t>(offsetof(seccomp_data, args) + number * sizeof(uint64_t)) +
         (std::endian::native == std::endian::big ? 4 : 0);
}

// The architecture is not checked, since the call goes on in any case. Gives nothing if the kernel refuses,
// as it does where a container's manager already listens.
FileDescriptor listen_for_choices() {
  // Linux before 5.6 cannot lend a socket, and before 5.5 cannot let the call go on.
  if (syscall(SYS_pidfd_getfd, -1, -1, 0) < 0 && errno == ENOSYS) return {};
  std::array<sock_filter, 8> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 5),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, low_word_of_argument(1)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, low_word_of_argument(2)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, TCP_CONGESTION, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{steps.size(), steps.data()};
  // Linux before 5.19 lacks the flag that keeps signals from a call which has been received.
  for (const unsigned long shield : {SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, 0UL}) {
    const auto flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW | shield;
    const auto listener = static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program));
    if (listener >= 0) return {listener, "listen to system calls"};
  }
  return {};
}

ino_t identity_of_network(const FileDescriptor& network) {
  struct stat status {};
  check_call(fstat(network.get(), &status), "identify a network namespace");
  return status.st_ino;
}

FileDescriptor socket_of(const seccomp_notif& call) {
  const pid_t id = process_of_thread(static_cast<pid_t>(call.pid));
  const FileDescriptor process{static_cast<int>(syscall(SYS_pidfd_open, id, 0)), "open a process"};
  return {static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), call.data.args[0], 0)), "borrow a socket"};
}

template <typename Value>
Value option_of(const FileDescriptor& socket, int level, int name) {
  Value value{};
  socklen_t size = sizeof value;
  check_call(getsockopt(socket.get(), level, name, &value, &size), "read a socket's option");
  return value;
}

class ChoiceKeeper {
 public:
  explicit ChoiceKeeper(const std::vector<Station>& stations) {
    for (const Station& station : stations) {
      if (station.routes_choose_congestion_control)
        stations_.emplace(identity_of_network(station.network), &station);
    }
  }

  void serve(const FileDescriptor& listener) const {
    while (listener) {
      seccomp_notif call{};
      if (ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) continue;  // A signal took it back.
      make_way_for(call);
      seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
  }

 private:
  void make_way_for(const seccomp_notif& call) const try {
    const FileDescriptor socket = socket_of(call);
    const uint8_t state = option_of<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_state;
    if (state != TCP_CLOSE && state != TCP_LISTEN) return;  // Its route has had its say.
    if (option_of<uint32_t>(socket, SOL_SOCKET, SO_MARK) != 0) return;
    const auto found =
        stations_.find(identity_of_network({ioctl(socket.get(), SIOCGSKNS), "open a socket's network"}));
    if (found == stations_.end()) return;
    const Station& station = *found->second;
    // The socket is left with this, if the program's choice fails.
    const std::string& usual = station.congestion_control;
    check_call(setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, usual.data(),
                          static_cast<socklen_t>(usual.size())),
               "choose a congestion control");
    check_call(setsockopt(socket.get(), SOL_SOCKET, SO_MARK, &kOwnChoiceMark, sizeof kOwnChoiceMark),
               "mark a socket");
  } catch (const std::runtime_error&) {
    return;  // The caller has gone, or named no TCP socket, which its own call will tell it.
  }

  std::map<ino_t, const Station*> stations_;
};

}  // namespace

void honour_congestion_choices(const std::vector<Station>& stations) {
  if (std::ranges::none_of(stations, &Station::routes_choose_congestion_control)) return;
  // The thread starts before the filter, or it would wait for itself.
  std::promise<FileDescriptor> listener;
  start_quiet_thread(
      [keeper = ChoiceKeeper{stations}, made = listener.get_future().share()] { keeper.serve(made.get()); });
  listener.set_value(listen_for_choices());
}

}  // namespace skein
