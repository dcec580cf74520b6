#include "apps/sandbox/interface_news.hh"

#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/errors.hh"

namespace skein {
namespace {

FileDescriptor listen_to_groups(uint32_t groups) {
  constexpr std::string_view kAttempt = "watch interfaces";
  FileDescriptor news{socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), kAttempt};
  const sockaddr_nl links{.nl_family = AF_NETLINK, .nl_groups = groups};
  check_call(bind(news.get(), reinterpret_cast<const sockaddr*>(&links), sizeof links), kAttempt);
  return news;
}

}  // namespace

// The hub knows every station's namespace by its veth, so one socket hears of them all.
FileDescriptor listen_to_stations(uint32_t groups) {
  FileDescriptor news = listen_to_groups(groups);
  const int on = 1;
  check_call(setsockopt(news.get(), SOL_NETLINK, NETLINK_LISTEN_ALL_NSID, &on, sizeof on),
             "watch the endpoints' interfaces");
  return news;
}

FileDescriptor listen_for_own_link_changes() { return listen_to_groups(RTMGRP_LINK); }

FileDescriptor listen_for_link_changes() {
  return listen_to_stations(RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE |
                            RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1));
}

// Changes are rare, so any message counts for every station, and so does the loss of some to a full socket.
uint64_t InterfaceNews::version() noexcept {
  constexpr int kMostAtOnce = 64;  // The rest is news for the next call.
  pollfd news{.fd = socket_.get(), .events = POLLIN};
  if (poll(&news, 1, 0) == 0 && readers_ == 0) return version_;
  ++readers_;
  for (int taken = 0; taken < kMostAtOnce; ++taken) {
    if (recv(socket_.get(), nullptr, 0, MSG_DONTWAIT) < 0 && errno != ENOBUFS) break;
  }
  const uint64_t version = ++version_;
  --readers_;
  return version;
}

}  // namespace skein
