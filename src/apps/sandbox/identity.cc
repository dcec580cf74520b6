#include "apps/sandbox/identity.hh"

#include <arpa/inet.h>
#include <fmt/format.h>

#include "base/errors.hh"
#include "base/files.hh"
#include "base/random.hh"

namespace skein {

HardwareAddress hardware_address_of(const StationSpec& station) {
  HardwareAddress address{2, 0};
  ensure(inet_pton(AF_INET, station.ipv4.c_str(), &address[2]) == 1, "a station has an IPv4 address");
  return address;
}

// Some programs keep only a few of its digits, so all of them depend on the station.
std::string machine_id_of(const StationSpec& station) {
  uint64_t key = 0;
  for (const char letter : station.host_name + ' ' + station.ipv4)
    key = key_of(key, static_cast<uint8_t>(letter));
  return fmt::format("{:016x}{:016x}\n", key, mix(key));
}

std::string new_boot_id() { return read_file("/proc/sys/kernel/random/uuid"); }

}  // namespace skein
