#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hh"

namespace skein {

// Below the range from which kernels pick ports for outgoing connections.
inline constexpr uint16_t kDefaultPort = 7420;

struct HostSpec {
  std::string name;
  std::string address;  // Where others reach it: a DNS name or an IP address.
  uint16_t port = kDefaultPort;
  std::filesystem::path data;  // In the file it may be relative to the file; load_cluster makes it absolute.
  // The address to bind. If empty: `address` when that is loopback, and otherwise every interface.
  std::string listen;
  std::string data_in_file;  // As it is written there, and so the same in every machine's copy.

  bool is_loopback() const;
  // Whether the name, address and port are the same.
  bool is_at(const HostSpec& other) const {
    return name == other.name && address == other.address && port == other.port;
  }
};

// Its address, with one spelling for all of loopback's.
inline std::string machine_of(const HostSpec& host) {
  return host.is_loopback() ? "localhost" : host.address;
}

struct Cluster {
  std::filesystem::path file;
  std::filesystem::path credentials;  // A folder: see credentials.hh.
  std::vector<HostSpec> hosts;

  // Throws InputError, listing the names that there are.
  HostId find(std::string_view name) const;
  const HostSpec& operator[](HostId host) const { return hosts[index_of(host)]; }
};

// Throws InputError with file, line and remedy.
Cluster load_cluster(const std::filesystem::path& file);

// Writes the file, and new credentials beside it (cluster.toml gets cluster.keys/). Throws InputError if
// either exists or the hosts are unfit.
Cluster create_cluster(const std::filesystem::path& file, const std::vector<HostSpec>& hosts);

// h0, h1... on 127.0.0.1, at ports below 16384 that are free now, with data in h0/, h1/... beside the file.
std::vector<HostSpec> local_hosts(unsigned count);

// Beside a cluster file that was sent over ssh: its origin, a line for each entry.
inline constexpr const char* kOriginFile = ".origin";
// Where the user has the file, if it was sent over ssh. Otherwise the file itself.
std::filesystem::path users_file(const Cluster& cluster);

}  // namespace skein
