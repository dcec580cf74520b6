#include "cluster/transport/socket.hh"

#include <fmt/format.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <strings.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <vector>

#include "cluster/transport/name_book.hh"

namespace skein {
namespace {

bool is_loopback(const sockaddr& address) {
  if (address.sa_family == AF_INET)
    return ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  const in6_addr& whole = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&whole) ||
         (IN6_IS_ADDR_V4MAPPED(&whole) && whole.s6_addr[12] == IN_LOOPBACKNET);
}

// Reno sends a burst at once, and every kernel has it. Where BBR is the default it turns pacing on as a
// connection is made, and a later choice leaves that on. A listener hands its choice down. A machine may not
// allow Reno to this user: its own algorithm then serves, and `skein doctor` says so.
FileDescriptor open_socket(const SocketAddress& address) {
  constexpr std::string_view kReno = "reno";
  FileDescriptor socket{::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "open a socket"};
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
  return socket;
}

// The kernel may have been started without it, and a service may be denied it.
bool has_ipv6() {
  const int socket = ::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (socket < 0) return errno != EAFNOSUPPORT && errno != EACCES && errno != EPERM;
  ::close(socket);
  return true;
}

void set_option(int socket, int level, int option, int value) {
  check_call(::setsockopt(socket, level, option, &value, sizeof value), "set a socket option");
}

// A firewall's ICMP rejection reads as a closed port, though a host may be running behind it. From Linux 5.8,
// the socket's error queue tells the two apart.
void queue_icmp_errors(int socket, const SocketAddress& address, int is_on) {
  const bool is_ipv4 = address.storage.ss_family == AF_INET;
  ::setsockopt(socket, is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_RECVERR : IPV6_RECVERR, &is_on,
               sizeof is_on);
}

[[noreturn]] void fail_to_connect(int socket, int error) {
  msghdr report{};
  const bool is_rejected = error == ECONNREFUSED && ::recvmsg(socket, &report, MSG_ERRQUEUE) >= 0;
  throw std::system_error(is_rejected ? EHOSTUNREACH : error, std::generic_category(), "connect");
}

// Connections to the addresses of one name, which are under way side by side: any of them may be silent.
class ConnectionRace {
 public:
  void enter(const SocketAddress& address) {
    try {
      FileDescriptor socket = open_socket(address);
      queue_icmp_errors(socket.get(), address, 1);
      if (::connect(socket.get(), address.generic(), address.size) < 0 && errno != EINPROGRESS)
        fail_to_connect(socket.get(), errno);
      runners_.emplace_back(std::move(socket), &address);
    } catch (const std::system_error& error) {
      note(error.code());
    }
  }

  bool is_over() const { return runners_.empty(); }

  // Returns no socket if one has failed, or none has connected in time.
  FileDescriptor wait(Deadline until) {
    std::vector<pollfd> wanted;
    wanted.reserve(runners_.size());
    for (const auto& [socket, address] : runners_) wanted.push_back({socket.get(), POLLOUT, 0});
    if (wanted.empty() || !wait_for(wanted, until)) return {};
    const auto first = runners_.begin() + (std::ranges::find_if(wanted, &pollfd::revents) - wanted.begin());
    auto [socket, address] = std::move(*first);
    runners_.erase(first);
    try {
      int error = 0;
      socklen_t size = sizeof error;
      check_call(::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size), "connect");
      if (error != 0) fail_to_connect(socket.get(), error);
      queue_icmp_errors(socket.get(), *address, 0);
      tune_connected(socket.get());
      return std::move(socket);
    } catch (const std::system_error& error) {
      note(error.code());
      return {};
    }
  }

  [[noreturn]] void give_up() {
    if (!is_over()) note(std::make_error_code(std::errc::timed_out));
    if (error_ == std::errc::connection_refused) throw NobodyListens(error_.message());
    throw WireError(error_.message());
  }

 private:
  // The port counts as closed only if it is closed at every address.
  void note(const std::error_code& error) {
    if (!error_ || error != std::errc::connection_refused) error_ = error;
  }

  std::vector<std::pair<FileDescriptor, const SocketAddress*>> runners_;
  std::error_code error_;
};

}  // namespace

FileDescriptor connect_to(const std::string& address, uint16_t port, Deadline deadline) {
  constexpr Nanos kLookEvery = std::chrono::milliseconds{20};
  const SocketAddresses addresses = addresses_of(address, port);
  const auto any_has_moved = [&] {
    return std::ranges::any_of(
        addresses, [&](const SocketAddress& each) { return has_moved(address, port, each, Deadline{}); });
  };
  ConnectionRace race;
  auto next = addresses.begin();
  do {
    if (next != addresses.end()) race.enter(*next++);
    if (FileDescriptor socket = race.wait(std::min(deadline, after(kLookEvery)))) return socket;
  } while (next != addresses.end() || (!race.is_over() && after(Nanos{0}) < deadline && !any_has_moved()));
  if (after(Nanos{0}) < deadline && (any_has_moved() || has_moved(address, port, addresses.back(), deadline)))
    return connect_to(address, port, deadline);
  race.give_up();
}

FileDescriptor listen_on(const std::string& address, uint16_t port) {
  if (address.empty()) return listen_on(has_ipv6() ? "::" : "0.0.0.0", port);
  const SocketAddress own = resolve(address, port).front();
  const std::string attempt = fmt::format("listen on {} port {}", address, port);
  FileDescriptor socket = open_socket(own);
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // Whatever net.ipv6.bindv6only says.
  if (own.storage.ss_family == AF_INET6) set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  check_call(::bind(socket.get(), own.generic(), own.size), attempt);
  check_call(::listen(socket.get(), SOMAXCONN), attempt);
  return socket;
}

uint16_t bound_port(int socket) {
  sockaddr_in6 address{};  // Room for either family, and both keep the port in the same place.
  socklen_t size = sizeof address;
  check_call(::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size), "read a socket's port");
  return ntohs(address.sin6_port);
}

bool is_bound_to_loopback(int socket) {
  sockaddr_storage address{};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  check_call(::getsockname(socket, generic, &size), "read a socket's address");
  return is_loopback(*generic);
}

bool spells_loopback(const std::string& address) {
  if (::strcasecmp(address.c_str(), "localhost") == 0) return true;
  try {
    return is_loopback(*resolve(address, 0, AI_NUMERICHOST).front().generic());
  } catch (const WireError&) {
    return false;
  }
}

std::string origin_of(int socket) {
  constexpr size_t kPrefixBytes = 8;
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) < 0) return {};
  if (address.ss_family == AF_INET) {
    const in_addr& whole = reinterpret_cast<const sockaddr_in&>(address).sin_addr;
    return {reinterpret_cast<const char*>(&whole), sizeof whole};
  }
  const in6_addr& whole = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  return {reinterpret_cast<const char*>(&whole), IN6_IS_ADDR_V4MAPPED(&whole) ? sizeof whole : kPrefixBytes};
}

void tune_connected(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 4);
}

// SO_RCVBUF is capped at about 200 kB by default, and stops the buffer from growing. Asking to be woken only
// for a large amount makes room for that amount, and the room stays.
void widen_window(int socket) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1 << 20);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

void end_keepalive(int socket) { set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 0); }

// The kernel doubles what it is asked for.
void limit_buffers(int socket, int bytes) {
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) set_option(socket, SOL_SOCKET, option, bytes / 2);
}

namespace {

// All zeros if the kernel has none.
tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) < 0 ? tcp_info{} : info;
}

}  // namespace

uint32_t segments_delivered(int socket) { return info_of(socket).tcpi_delivered; }

std::optional<uint64_t> acknowledged_of_more(int socket) {
  const tcp_info info = info_of(socket);
  if (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0) return std::nullopt;
  return info.tcpi_bytes_acked;
}

// The first probe of a closed window may be on its way, or be the only one for two minutes.
unsigned unanswered_tries(int socket) {
  const tcp_info info = info_of(socket);
  return std::max<unsigned>(info.tcpi_retransmits, info.tcpi_probes > 1 ? info.tcpi_probes : 0);
}

bool is_closed_by_peer(int socket) {
  pollfd state{socket, POLLRDHUP, 0};
  return ::poll(&state, 1, 0) > 0 && state.revents == POLLRDHUP;
}

bool wait_for(int descriptor, short events, Deadline deadline) {
  pollfd wanted{descriptor, events, 0};
  return wait_for({&wanted, 1}, deadline);
}

bool wait_for(std::span<pollfd> wanted, Deadline deadline) {
  for (;;) {
    const Deadline now = std::chrono::steady_clock::now();
    const int64_t left = (std::max(deadline, now) - now).count();
    const timespec timeout{left / 1'000'000'000, left % 1'000'000'000};
    const int ready = ::ppoll(wanted.data(), wanted.size(), &timeout, nullptr);
    if (ready >= 0 || errno != EINTR) return check_call(ready, "poll") > 0;
  }
}

}  // namespace skein
