#include "apps/sandbox/congestion_control.hh"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <vector>

#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kInUse = "/proc/sys/net/ipv4/tcp_congestion_control";
constexpr const char* kLoaded = "/proc/sys/net/ipv4/tcp_available_congestion_control";
constexpr const char* kAllowed = "/proc/sys/net/ipv4/tcp_allowed_congestion_control";

// None if the file is missing, as the two lists are outside the first namespace of an older kernel.
std::vector<std::string> algorithms_in(const char* path) {
  std::ifstream file{path};
  return {std::istream_iterator<std::string>{file}, {}};
}

std::string not_allowed(std::string_view endpoint, const std::string& named) {
  return fmt::format(
      R"({0} asks for congestion_control "{1}", which this machine does not allow as a default; choose another, )"
      R"(or run `sysctl net.ipv4.tcp_allowed_congestion_control="{2} {1}"` as root. )"
      "A program may still choose it for its own sockets, as `iperf3 -C {1}` does",
      endpoint, named, fmt::join(algorithms_in(kAllowed), " "));
}

}  // namespace

std::string default_congestion_control() {
  const std::vector<std::string> in_use = algorithms_in(kInUse);
  return in_use.empty() || std::ranges::count(algorithms_in(kAllowed), "cubic") > 0 ? "cubic"
                                                                                    : in_use.front();
}

// A namespace starts with the machine's default, and may change to an algorithm that the machine allows to
// everyone. A route could name any other, but would overrule programs.
std::string choose_congestion_control(std::string_view endpoint, const std::string& named) {
  std::string wanted = named.empty() ? default_congestion_control() : named;
  try {
    if (algorithms_in(kInUse).at(0) != wanted) write_file(kInUse, wanted);
    return wanted;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::operation_not_permitted)
      throw std::runtime_error(not_allowed(endpoint, wanted));
    throw std::runtime_error(
        fmt::format(R"({0} asks for congestion_control "{1}", which this kernel has not loaded; )"
                    "choose another, or run `modprobe tcp_{1}` as root",
                    endpoint, wanted));
  }
}

std::optional<std::string> foresee_refusal(std::string_view endpoint, const std::string& named) {
  const auto is_in = [&](const char* path) { return std::ranges::count(algorithms_in(path), named) > 0; };
  if (named.empty() || !is_in(kLoaded) || is_in(kAllowed) || is_in(kInUse)) return std::nullopt;
  return not_allowed(endpoint, named);
}

}  // namespace skein
