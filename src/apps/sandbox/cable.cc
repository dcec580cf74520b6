#include "apps/sandbox/cable.hh"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netdb.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>

#include <csignal>
#include <thread>

#include "apps/sandbox/lan.hh"
#include "base/bytes.hh"

namespace skein {
namespace {

constexpr uint32_t kLongestCableFrame = 1 << 17;

// Both are false at the stream's end.
bool read_exactly(int stream, void* into, size_t count) {
  for (ssize_t got = 0; count > 0; count -= static_cast<size_t>(got), into = static_cast<char*>(into) + got) {
    got = TEMP_FAILURE_RETRY(read(stream, into, count));
    if (got <= 0) return false;
  }
  return true;
}

bool write_exactly(int stream, std::string_view bytes) {
  for (ssize_t put = 0; !bytes.empty(); bytes.remove_prefix(static_cast<size_t>(put))) {
    put = TEMP_FAILURE_RETRY(write(stream, bytes.data(), bytes.size()));
    if (put < 0) return false;
  }
  return true;
}

// In the stream, each frame follows its length. One that the interface does not take is lost, as on a wire.
void carry_to_plug(int stream, const Plug& plug) {
  std::string frame(kLongestCableFrame, '\0');
  for (uint32_t length = 0; read_exactly(stream, &length, sizeof length) && length <= frame.size() &&
                            read_exactly(stream, frame.data(), length);) {
    [[maybe_unused]] const ssize_t taken = write(plug.file.get(), frame.data(), length);
  }
}

// False if the plug fails.
bool carry_from_plug(const Plug& plug, int stream) {
  uint32_t length = 0;
  std::string bytes(sizeof length + kLongestCableFrame, '\0');
  do {
    const ssize_t got = TEMP_FAILURE_RETRY(read(plug.file.get(), &bytes[sizeof length], kLongestCableFrame));
    if (got < 0) return false;
    length = static_cast<uint32_t>(got);
    bytes.replace(0, sizeof length, bytes_of(length));
  } while (write_exactly(stream, {bytes.data(), sizeof length + length}));
  return true;
}

// An endpoint's name stands for 10.0.0.1 + n, whatever a program has made of its interfaces.
uint32_t own_endpoint() {
  utsname own{};
  check_call(uname(&own), "read the host name");
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  uint32_t number = kFirstLanNumber;
  if (getaddrinfo(own.nodename, nullptr, &wanted, &found) == 0) {
    number = ntohl(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr) & 0xff'ffff;
    freeaddrinfo(found);
  }
  if (number >= kFirstLanNumber)
    throw std::runtime_error("a device has no LAN of its own; name its endpoint");
  return number - 1;
}

// A port's name holds its place.
Plug take_free_place(LanPlace& place) {
  for (place.number = LanPlace::kFirstAttached; place.number <= LanPlace::kLastAttached; ++place.number) {
    try {
      return plug_into_tap(fmt::format("lan.{}", place.number));
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::device_or_resource_busy) throw;
    }
  }
  throw std::runtime_error("the LAN has no place left");
}

}  // namespace

Plug plug_into_tap(const std::string& name) {
  FileDescriptor file{open("/dev/net/tun", O_RDWR | O_CLOEXEC), "open /dev/net/tun"};
  ifreq request{.ifr_ifru{.ifru_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR}};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  check_call(ioctl(file.get(), TUNSETIFF, &request), "open the tap " + name);
  return {std::move(file), request.ifr_name};
}

Plug plug_into_interface(const std::string& name) {
  const std::string attempt = "take the frames of " + name;
  FileDescriptor file{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), attempt};
  const int on = 1, buffer_bytes = 4 << 20, interface = static_cast<int>(if_nametoindex(name.c_str()));
  for (const int option : {PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING})
    check_call(setsockopt(file.get(), SOL_PACKET, option, &on, sizeof on), attempt);
  if (setsockopt(file.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes) < 0)
    setsockopt(file.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  const packet_mreq for_anyone{.mr_ifindex = interface, .mr_type = PACKET_MR_PROMISC};
  check_call(setsockopt(file.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &for_anyone, sizeof for_anyone),
             attempt);
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface};
  check_call(bind(file.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), attempt);
  return {std::move(file), name};
}

void carry_frames(const Plug& plug, int in, int out) {
  std::thread{[&plug, in] {
    carry_to_plug(in, plug);
    _exit(0);
  }}.detach();
  if (carry_from_plug(plug, out)) _exit(0);
  fmt::print(stderr, "skein: lost {}: {}\n", plug.interface, std::generic_category().message(errno));
  _exit(1);
}

void become_lan_end_if_asked(int argc, char** argv) try {
  if (argc != 2 || std::string_view{argv[1]} != kLanEndArgument) return;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { _exit(0); });
  LanPlace place{own_endpoint()};
  const Plug plug = take_free_place(place);
  Netlink{}.add_to_bridge(static_cast<int>(if_nametoindex(plug.interface.c_str())), open_lan(place.endpoint));
  write_exactly(STDOUT_FILENO, bytes_of(place));
  carry_frames(plug, STDIN_FILENO, STDOUT_FILENO);
} catch (const std::exception& error) {
  fmt::print(stderr, "skein: on the endpoint: {}\n", error.what());
  _exit(1);
}

}  // namespace skein
