#include "apps/sandbox/raw_netlink.hh"

#include <linux/netlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <sys/socket.h>

#include <cstring>

#include "base/file_descriptor.hh"

namespace skein::raw_netlink {

std::string attribute(uint16_t type, std::string_view payload) {
  const nlattr header{static_cast<uint16_t>(sizeof header + payload.size()), type};
  std::string bytes = std::string{bytes_of(header)}.append(payload);
  bytes.resize((bytes.size() + NLA_ALIGNTO - 1) / NLA_ALIGNTO * NLA_ALIGNTO);
  return bytes;
}

std::string nest(uint16_t type, std::string_view attributes) {
  return attribute(static_cast<uint16_t>(type | NLA_F_NESTED), attributes);
}

std::string request(uint16_t type, uint16_t flags, std::string_view body) {
  const nlmsghdr header{.nlmsg_len = static_cast<uint32_t>(sizeof header + body.size()),
                        .nlmsg_type = type,
                        .nlmsg_flags = static_cast<uint16_t>(flags | NLM_F_REQUEST)};
  return std::string{bytes_of(header)}.append(body);
}

std::string ask(int protocol, std::string_view requests, std::string_view attempt) {
  const FileDescriptor kernel{socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, protocol), attempt};
  std::optional<std::string> answer = ask_through(kernel.get(), requests);
  if (!answer) throw_system_error(attempt);
  return std::move(*answer);
}

std::optional<std::string> ask_through(int socket, std::string_view requests) {
  if (send(socket, requests.data(), requests.size(), 0) < 0) return std::nullopt;
  std::string answer(8192, '\0');
  const ssize_t bytes = recv(socket, answer.data(), answer.size(), 0);
  if (bytes < 0) return std::nullopt;
  struct {
    nlmsghdr header;
    int error;
  } start{};
  std::memcpy(&start, answer.data(), sizeof start);
  if (start.header.nlmsg_type == NLMSG_ERROR && start.error != 0) {
    errno = -start.error;
    return std::nullopt;
  }
  return answer.substr(sizeof(nlmsghdr), static_cast<size_t>(bytes) - sizeof(nlmsghdr));
}

std::optional<std::vector<std::string>> list_through(int socket, uint16_t type, std::string_view body) {
  const std::string question = request(type, NLM_F_DUMP, body);
  if (send(socket, question.data(), question.size(), 0) < 0) return std::nullopt;
  std::vector<std::string> bodies;
  for (std::vector<nlmsghdr> part(2048);;) {
    auto left = static_cast<int>(recv(socket, part.data(), part.size() * sizeof(nlmsghdr), 0));
    if (left < 0) return std::nullopt;
    for (nlmsghdr* next = part.data(); nlmsg_ok(next, left) != 0; next = nlmsg_next(next, &left)) {
      if (next->nlmsg_type == NLMSG_DONE || next->nlmsg_type == NLMSG_ERROR) {
        if (*static_cast<const int*>(nlmsg_data(next)) != 0) return std::nullopt;
        return bodies;
      }
      bodies.emplace_back(static_cast<const char*>(nlmsg_data(next)), nlmsg_datalen(next));
    }
  }
}

std::string_view find(std::string_view attributes, uint16_t type) {
  const nlattr* const found =
      nla_find(reinterpret_cast<const nlattr*>(attributes.data()), static_cast<int>(attributes.size()), type);
  if (found == nullptr) return {};
  return {static_cast<const char*>(nla_data(found)), static_cast<size_t>(nla_len(found))};
}

}  // namespace skein::raw_netlink
