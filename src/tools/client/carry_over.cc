#include "tools/client/carry_over.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.hh"
#include "base/files.hh"
#include "base/remark.hh"
#include "cluster/archive/folders.hh"
#include "cluster/host/whereabouts.hh"
#include "cluster/store/layout.hh"
#include "cluster/store/tls_network.hh"
#include "tools/client/cluster_origin.hh"
#include "tools/client/host_process.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

fs::path data_within(const Cluster& cluster, const HostSpec& host) {
  return (host.data / "").lexically_normal().parent_path().lexically_relative(cluster.file.parent_path());
}

// A folder that the file places elsewhere is the same under any file.
bool has_data_within(const Cluster& cluster, const HostSpec& host) {
  const fs::path data = data_within(cluster, host);
  return !data.empty() && *data.begin() != ".." && data != ".";
}

bool replaces(const Cluster& cluster, const Cluster& earlier) {
  const fs::path own = cluster.file.parent_path(), other = earlier.file.parent_path();
  return takes_place_of(read_origin(own / kOriginFile), read_origin(other / kOriginFile), other.filename());
}

bool has_runs(const fs::path& data) {
  const fs::path runs = data / "store" / kRunsFolder;
  return fs::exists(runs) && !fs::is_empty(runs);
}

// The latest sent comes first.
std::vector<Cluster> clusters_beside(const Cluster& cluster) {
  const fs::path own = cluster.file.parent_path();
  std::vector<Cluster> others;
  for (const fs::directory_entry& folder : fs::directory_iterator(own.parent_path())) {
    if (!folder.is_directory() || fs::equivalent(folder, own)) continue;
    for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
      try {
        if (file.is_regular_file()) others.push_back(load_cluster(file));
      } catch (const InputError&) {  // A log, or a process id.
      }
    }
  }
  std::ranges::sort(others, std::greater{},
                    [](const Cluster& each) { return fs::last_write_time(each.file); });
  return others;
}

// Each machine is sent only its own hosts' keys. With one machine there is no telling.
bool had_home_to_itself(const HostSpec& old, const Cluster& earlier) {
  bool has_other_machine = false;
  for (const HostSpec& other : earlier.hosts) {
    if (other.address == old.address) continue;
    if (fs::exists(earlier.credentials / (other.name + ".pem"))) return false;
    has_other_machine = true;
  }
  return has_other_machine;
}

// Why a folder may be a host's, the best first.
enum class Kinship : uint8_t { kAddressAndPort, kMachineAndPort, kName, kMachine };

// Two hosts at one port of a machine cannot run side by side, so they are one host whatever their names. A
// home that no other machine shares is this machine's, whatever address it had. Null if none has that port.
const HostSpec* heir_of(const HostSpec& old, const Cluster& earlier, const Cluster& cluster,
                        const std::string& own_address) {
  const std::string& machine = had_home_to_itself(old, earlier) ? own_address : old.address;
  const auto found = std::ranges::find_if(
      cluster.hosts, [&](const HostSpec& each) { return each.address == machine && each.port == old.port; });
  return found == cluster.hosts.end() ? nullptr : &*found;
}

// The earlier host with the same `data`. If that one has an heir, the heir's own namesake is left over.
const HostSpec* namesake_left_for(const HostSpec& host, const Cluster& cluster, const Cluster& earlier) {
  const HostSpec* taker = &host;
  for (size_t step = 0; step < cluster.hosts.size(); ++step) {
    const auto old = std::ranges::find_if(earlier.hosts, [&](const HostSpec& each) {
      return data_within(earlier, each) == data_within(cluster, *taker);
    });
    if (old == earlier.hosts.end()) break;
    taker = heir_of(*old, earlier, cluster, host.address);
    if (taker == nullptr) return &*old;
  }
  return nullptr;
}

std::optional<Kinship> kinship(const HostSpec& host, const Cluster& cluster, const HostSpec& old,
                               const Cluster& earlier) {
  if (old.address == host.address && old.port == host.port) return Kinship::kAddressAndPort;
  const HostSpec* const heir = heir_of(old, earlier, cluster, host.address);
  if (heir != nullptr && heir->name == host.name) return Kinship::kMachineAndPort;
  if (namesake_left_for(host, cluster, earlier) == &old) return Kinship::kName;
  const auto takes_it = [&](const HostSpec& other) {
    return namesake_left_for(other, cluster, earlier) == &old;
  };
  if (old.address == host.address && heir == nullptr && replaces(cluster, earlier) && has_runs(old.data) &&
      std::ranges::none_of(cluster.hosts, takes_it))
    return Kinship::kMachine;
  return std::nullopt;
}

struct EarlierFolder {
  fs::path path;
  Kinship kinship = Kinship::kName;
  bool is_of_other_file_name = false;
  bool may_be_second_clusters = false;

  auto rank() const { return std::tuple{may_be_second_clusters, kinship, is_of_other_file_name}; }
};

// The likeliest comes first, and of equals the latest.
std::vector<EarlierFolder> earlier_folders(const Cluster& cluster, const HostSpec& host) {
  std::vector<EarlierFolder> folders;
  for (const Cluster& earlier : clusters_beside(cluster)) {
    for (const HostSpec& old : earlier.hosts) {
      if (!has_data_within(earlier, old) || !fs::exists(old.data)) continue;
      const std::optional<Kinship> kin = kinship(host, cluster, old, earlier);
      const fs::path path = earlier.file.parent_path() / data_within(earlier, old);
      // A file that was renamed lies there under both its names.
      if (!kin || std::ranges::count(folders, path, &EarlierFolder::path) > 0) continue;
      folders.push_back(
          {path, *kin, earlier.file.filename() != cluster.file.filename(), !replaces(cluster, earlier)});
    }
  }
  std::ranges::stable_sort(folders, {}, &EarlierFolder::rank);
  return folders;
}

}  // namespace

void carry_data_over(const Cluster& cluster, const HostSpec& host) {
  const bool is_elsewhere = !has_data_within(cluster, host);
  if (fs::exists(is_elsewhere ? host.data / "store" : host.data)) return;
  const std::vector<EarlierFolder> folders = earlier_folders(cluster, host);
  if (folders.empty()) return;
  const EarlierFolder& from = folders.front();
  const fs::path to = cluster.file.parent_path() / data_within(cluster, host);
  if (from.may_be_second_clusters) {
    return remark(
        "skein: {} is taken for a host of a second cluster, and starts empty. If it replaces the one whose "
        "data is in {}, copy that store's runs into its own\n",
        host.name, from.path.string());
  }
  if (is_elsewhere) return refuse_first_start(host, has_runs(from.path) ? from.path : "");
  if (folders.size() > 1 && folders[1].rank() == from.rank()) {
    throw InputError(
        fmt::format("{} may replace the host whose data is in {}, or that in {}. Move the right "
                    "one to {}, or make an empty folder there",
                    host.name, from.path.string(), folders[1].path.string(), to.string()));
  }
  const FileDescriptor claim = claim_data_folder(from.path);
  fs::create_directories(to.parent_path());
  fs::rename(from.path, to);
  sync_path(to.parent_path());
  sync_path(from.path.parent_path());
  remark("skein: {} carries over the data folder that it had under an earlier cluster file\n", host.name);
}

// A host's log stays if its folder is emptied, so one with no log has not run in this home.
void refuse_anothers_machine(const Cluster& cluster, const HostSpec& host,
                             const std::vector<std::string>& accounted) {
  if (!has_data_within(cluster, host) || fs::exists(host.data) || fs::exists(log_of(host))) return;
  for (const HostSpec& other : cluster.hosts) {
    if (other.address == host.address || !fs::exists(log_of(other)) || !has_runs(other.data)) continue;
    if (std::ranges::count(accounted, other.name) > 0) continue;
    // If its machine shares this home, it is being started there.
    if (poll_until(std::chrono::seconds{5}, [&] { return data_folder_owner(other.data).has_value(); }))
      continue;
    throw InputError(fmt::format(
        "{0} would start empty on a machine that has the runs of {1}, in {2}. If machines have "
        "traded addresses, give each name its own machine's. To start {0} there anyway, make the folder {3}",
        host.name, other.name, other.data.string(), host.data.string()));
  }
}

bool is_other_clusters(const fs::path& data, const Cluster& cluster) {
  const fs::path own = cluster.file.parent_path(), within = data.lexically_relative(own.parent_path());
  return !within.empty() && *within.begin() != ".." && *within.begin() != own.filename();
}

void withdraw_removals(const HostSpec& host) {
  const fs::path removed = host.data / "store" / kRemovedFolder;
  if (!fs::exists(removed) || living_owner(host.data)) return;
  const FileDescriptor claim = claim_data_folder(host.data);
  for (const fs::path& tombstone : fs::directory_iterator(removed)) {
    const std::vector<std::string> roll = read_origin(tombstone);
    if (!roll.empty() && std::ranges::count(roll, roll_entry(host)) == 0) continue;
    std::error_code no_room;
    fs::create_directory(host.data / "store" / kWithdrawnFolder, no_room);
    fs::rename(tombstone, host.data / "store" / kWithdrawnFolder / tombstone.filename(), no_room);
    if (no_room) fs::remove(tombstone);
  }
  sync_path(removed);
}

// The mark is the cluster's origin, and then the name for its keys.
void mark_data_folder(const Cluster& cluster, const HostSpec& host) {
  const fs::path mark = beside_data(host, ".cluster");
  const std::string keys = name_for_keys(cluster.credentials);
  ClusterOrigin origin = read_origin(cluster.file.parent_path() / kOriginFile);
  if (origin.empty()) origin = origin_here(cluster);
  const ClusterOrigin owner = read_origin(mark);
  if (!owner.empty() && owner.back() != keys && !takes_place_of(origin, owner, owner.back()) &&
      has_runs(host.data)) {
    throw InputError(
        fmt::format("{} has the runs of another cluster, whose file was in {}. Give {} another `data`, or "
                    "remove {} to take them over",
                    host.data.string(), owner.front(), host.name, mark.string()));
  }
  try {
    replace_file(mark, fmt::format("{}\n{}\n", fmt::join(origin, "\n"), keys));
  } catch (const std::system_error& error) {
    spdlog::debug("{}'s data folder is not marked: {}", host.name, error.what());
  }
}

}  // namespace skein
