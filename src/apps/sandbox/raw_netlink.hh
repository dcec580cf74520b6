#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hh"

// Requests to the parts of the kernel that libnl-route does not speak to.
namespace skein::raw_netlink {

std::string attribute(uint16_t type, std::string_view payload);
std::string nest(uint16_t type, std::string_view attributes);
inline std::string text(uint16_t type, const std::string& value) {
  return attribute(type, {value.c_str(), value.size() + 1});
}
template <typename Number>
std::string number(uint16_t type, Number value) {
  return attribute(type, bytes_of(value));
}

// `body` is the family's own header, and then attributes.
std::string request(uint16_t type, uint16_t flags, std::string_view body);

// Sends requests in the calling thread's namespace, and returns the body of the first answer. Throws
// std::system_error if that is a refusal. One of them must ask for an answer.
std::string ask(int protocol, std::string_view requests, std::string_view attempt);
// The same through a socket of any namespace. A failure gives nothing, and sets errno.
std::optional<std::string> ask_through(int socket, std::string_view requests);
// Asks for all objects of a kind, and returns the body of each. A failure gives nothing.
std::optional<std::vector<std::string>> list_through(int socket, uint16_t type, std::string_view body);

// Its payload, or an empty one.
std::string_view find(std::string_view attributes, uint16_t type);

}  // namespace skein::raw_netlink
