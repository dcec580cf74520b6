#include "tools/client/places.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/files.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/client/private_cluster.hh"

namespace skein {
namespace {

std::filesystem::path note_of_place(const Cluster& cluster, const HostSpec& host) {
  if (host.is_loopback()) return cluster.file.parent_path() / fmt::format(".{}.data", host.name);
  return data_home() / "places" / fmt::format("{}-{}", host.address, host.port);
}

}  // namespace

void remember_place(const Cluster& cluster, const HostSpec& host, const std::filesystem::path& data) try {
  const std::filesystem::path note = note_of_place(cluster, host);
  if (remembered_place(cluster, host) == data) return;
  std::filesystem::create_directories(note.parent_path());
  replace_file(note, data.string());
} catch (const std::runtime_error& error) {
  spdlog::debug("{}'s data folder is not remembered: {}", host.name, error.what());
}

std::filesystem::path remembered_place(const Cluster& cluster, const HostSpec& host) try {
  return read_file(note_of_place(cluster, host));
} catch (const std::runtime_error& error) {
  spdlog::debug("{} takes no known host's place: {}", host.name, error.what());
  return {};
}

void inherit_whereabouts(const Cluster& cluster) {
  for (const HostSpec& host : cluster.hosts)
    note_whereabouts(cluster, host.name, remembered_place(cluster, host));
}

}  // namespace skein
