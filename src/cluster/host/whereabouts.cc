#include "cluster/host/whereabouts.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// With the keys, since it holds for as long as they do.
fs::path whereabouts_note(const Cluster& cluster, const std::string& host) {
  return cluster.credentials / (host + ".data");
}

// A folder may be another user's, who lets nobody look inside.
enum class Presence : uint8_t { kAbsent, kHidden, kPresent };

Presence presence_of(const fs::path& path) {
  std::error_code error;
  if (fs::exists(path, error)) return Presence::kPresent;
  return error == std::errc::permission_denied ? Presence::kHidden : Presence::kAbsent;
}

// The unit may serve another cluster, whose hosts have the same names, or have been taken away.
bool may_be_units(const HostSpec& host, Presence store, const UnitPaths& unit) {
  // Short of the unit's word, a host on loopback is taken for one of a cluster that a user made for a try.
  if (presence_of(unit.cluster_file) == Presence::kAbsent)
    return store == Presence::kPresent && !host.is_loopback();
  try {
    return std::ranges::any_of(load_cluster(unit.cluster_file).hosts, [&](const HostSpec& each) {
      return each.name == host.name && each.port == host.port;
    });
  } catch (const InputError&) {
    return !host.is_loopback();
  }
}

[[noreturn]] void refuse_to_start_without(const HostSpec& host, const fs::path& other, Presence store,
                                          bool is_noted) {
  const std::string otherwise = !is_noted ? "make the folder " + (host.data / "store").string()
                                          : fmt::format("remove {}.data from the cluster's keys", host.name);
  throw InputError(fmt::format(
      "{0} {1} its runs in {2}, and `cluster up` would start it in {3} without them. Start it as before, by "
      "the "
      "same user or with `systemctl start skein-host@{0}`, or move its store. To start it there anyway, {4}",
      host.name, store == Presence::kPresent ? "has" : "may have", other.string(), host.data.string(),
      otherwise));
}

}  // namespace

void note_whereabouts(const Cluster& cluster, const std::string& host, const fs::path& data) {
  try {
    if (data == noted_whereabouts(cluster, host)) return;
    const fs::path note = whereabouts_note(cluster, host);
    data.empty() ? void(fs::remove(note)) : write_file(note, data.string());
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}'s data folder is not noted: {}", host, error.what());
  }
}

fs::path noted_whereabouts(const Cluster& cluster, const std::string& host) {
  const fs::path note = whereabouts_note(cluster, host);
  return fs::exists(note) ? read_file(note) : "";
}

void refuse_twin(const HostSpec& host, const fs::path& noted, const UnitPaths& unit) {
  if (noted.empty() && fs::exists(host.data / "store")) return;
  const fs::path other = noted.empty() ? unit.data / host.name : noted;
  const Presence store = presence_of(other / "store");
  std::error_code unknown;
  if (store == Presence::kAbsent || fs::equivalent(other, host.data, unknown)) return;
  if (noted.empty() && !may_be_units(host, store, unit)) return;
  refuse_to_start_without(host, other, store, !noted.empty());
}

void refuse_first_start(const HostSpec& host, const fs::path& other) {
  if (!other.empty() && !fs::exists(host.data / "store") &&
      presence_of(other / "store") == Presence::kPresent)
    refuse_to_start_without(host, other, Presence::kPresent, false);
}

}  // namespace skein
