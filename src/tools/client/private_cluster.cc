#include "tools/client/private_cluster.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/files.hh"
#include "cluster/store/store.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* kLiveFolder = "live";
constexpr const char* kStoreFolder = "store";
constexpr const char* kClusterFile = "cluster.toml";
constexpr const char* kNetworkFile = "network";
// A port that was free may be taken before its host binds it.
constexpr int kAttempts = 3;

fs::path live_folder() { return data_home() / kLiveFolder; }

// Each network namespace has a loopback of its own.
std::string own_network() { return fs::read_symlink("/proc/self/ns/net"); }

// Taking a lack of descriptors for an empty folder would make living hosts look dead.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::error_code error;
  std::vector<fs::path> entries{fs::directory_iterator(folder, error), {}};
  if (error == std::errc::too_many_files_open || error == std::errc::too_many_files_open_in_system)
    throw std::system_error(error, "list " + folder.string());
  std::sort(entries.begin(), entries.end());
  return entries;
}

bool has_living_host(const fs::path& cluster_folder) {
  const std::vector<fs::path> entries = entries_of(cluster_folder);
  return std::any_of(entries.begin(), entries.end(),
                     [](const fs::path& entry) { return data_folder_owner(entry); });
}

// Removes the folders of private clusters that a power cut left behind. A recent folder is kept, since its
// hosts may be about to start.
void remove_old_folders(const fs::path& live) {
  for (const fs::path& folder : entries_of(live)) {
    std::error_code gone;
    if (fs::last_write_time(folder, gone) < fs::file_time_type::clock::now() - 1min)
      remove_if_deserted(folder);
  }
}

class HostExited : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace

fs::path data_home() {
  const char* const xdg = std::getenv("XDG_DATA_HOME");
  if (xdg != nullptr && *xdg != '\0') return fs::absolute(xdg) / "skein";
  const char* const home = std::getenv("HOME");
  if (home == nullptr) throw InputError("set HOME or XDG_DATA_HOME, so that results have a place");
  return fs::path(home) / ".local/share/skein";
}

fs::path local_store_folder() { return data_home() / kStoreFolder; }

PrivateCluster::PrivateCluster(const std::string& run, unsigned hosts, const fs::path& home)
    : folder_(home / kLiveFolder / run), store_(home / kStoreFolder), lifeline_(make_pipe()) {
  const Store made_durably_once(store_);
  remove_old_folders(folder_.parent_path());
  for (int attempt = 1;; ++attempt) {
    try {
      start(hosts);
      return;
    } catch (const std::exception& error) {
      end();
      if (attempt == kAttempts || dynamic_cast<const HostExited*>(&error) == nullptr) throw;
    }
  }
}

void PrivateCluster::start(unsigned hosts) {
  fs::create_directories(folder_);
  write_file(folder_ / kNetworkFile, own_network());
  const HostDirectory& directory =
      directory_.emplace(create_cluster(folder_ / kClusterFile, local_hosts(hosts)));
  const FileDescriptor nowhere{::open("/dev/null", O_WRONLY | O_CLOEXEC), "open /dev/null"};
  for (const HostSpec& host : directory.cluster().hosts) {
    hosts_.push_back(spawn({own_program(), "host", "--cluster", directory.cluster().file, "--name", host.name,
                            "--shared-store", store_},
                           {.in = lifeline_.read.get(), .out = nowhere.get(), .own_session = true}));
  }

  const Deadline deadline = after(60s);
  for (size_t host = 0; host < hosts; ++host) {
    for (Reply reply; !(reply = directory.ask(host)).status; std::this_thread::sleep_for(5ms)) {
      if (const std::optional<int> status = poll_child(hosts_[host])) {
        hosts_.erase(hosts_.begin() + static_cast<ptrdiff_t>(host));
        throw HostExited(fmt::format("h{} exited with status {} as it started", host, *status));
      }
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error(reply.trouble);
    }
  }
}

// This needs no descriptor, and leaves a host that has exited for end() to reap.
bool PrivateCluster::any_is_alive() const {
  return std::ranges::any_of(hosts_, [](pid_t host) {
    siginfo_t ended{};
    return ::waitid(P_PID, static_cast<id_t>(host), &ended, WEXITED | WNOHANG | WNOWAIT) == 0 &&
           ended.si_pid == 0;
  });
}

void PrivateCluster::end() noexcept {
  for (const pid_t host : hosts_) ::kill(host, SIGKILL);
  for (const pid_t host : hosts_) ::waitpid(host, nullptr, 0);
  hosts_.clear();
  std::error_code ignored;
  remove_tree(folder_, ignored);
}

std::vector<std::string> private_runs() {
  std::vector<std::string> runs;
  for (const fs::path& folder : entries_of(live_folder())) {
    if (has_living_host(folder)) runs.push_back(folder.filename());
  }
  return runs;
}

Cluster private_cluster_of(const std::string& run) {
  return load_cluster(live_folder() / run / kClusterFile);
}

bool is_in_other_network(const std::string& run) {
  std::string theirs;
  return std::ifstream(live_folder() / run / kNetworkFile) >> theirs && theirs != own_network();
}

void remove_if_deserted(const fs::path& cluster_folder) {
  std::error_code ignored;
  if (!has_living_host(cluster_folder)) remove_tree(cluster_folder, ignored);
}

}  // namespace skein
