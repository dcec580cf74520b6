#include "tools/client/host_process.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "base/files.hh"
#include "base/process.hh"
#include "base/remark.hh"
#include "base/text.hh"
#include "cluster/archive/folders.hh"
#include "tools/client/carry_over.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Empty if the process has gone, or was not given the option.
std::string option_of(const fs::path& process, const std::string& option) {
  std::ifstream words(process / "cmdline");
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.starts_with(option + '=')) return word.substr(option.size() + 1);
    if (word == option && std::getline(words, word, '\0')) return word;
  }
  return {};
}

// A host on a read-only disk can still give its results. Its log is then only in memory.
FileDescriptor open_host_log(const fs::path& log) {
  const std::string attempt = "open " + log.string();
  const int opened = ::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  return FileDescriptor{opened < 0 && errno == EROFS ? ::memfd_create("log", MFD_CLOEXEC) : opened, attempt};
}

}  // namespace

fs::path beside_data(const HostSpec& host, const char* suffix) {
  fs::path data = (host.data / "").parent_path();
  // The folder above may be root's, as at a mount point.
  if (::access(data.parent_path().c_str(), W_OK) < 0 && errno == EACCES) data /= "host";
  return data += suffix;
}

fs::path log_of(const HostSpec& host) { return beside_data(host, ".log"); }

bool start_host_here(const Cluster& cluster, const HostSpec& host, bool is_by_cluster_up, Arrival arrival) {
  // One that was stopped a moment ago may still be exiting.
  if (!poll_until(2s, [&] { return !living_owner(host.data); })) return false;
  const fs::path log = log_of(host);
  fs::create_directories(log.parent_path());
  mark_data_folder(cluster, host);
  if (arrival.is_joining) withdraw_removals(host);
  const FileDescriptor nothing{::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"};
  const FileDescriptor output = open_host_log(log);
  const fs::path written = fmt::format("/proc/self/fd/{}", output.get());
  const size_t earlier = fs::file_size(written);
  std::vector<std::string> command{own_program(), "host", "--cluster", cluster.file, "--name", host.name};
  if (is_by_cluster_up) command.emplace_back("--by-cluster-up");
  std::ranges::move(arrival.options(), std::back_inserter(command));
  const pid_t process =
      spawn(command, {.in = nothing.get(), .out = output.get(), .err = output.get(), .own_session = true});
  Nanos patience = 60s;
  bool exited = false;
  const auto has_exited = [&] { return exited = exited || poll_child(process).has_value(); };
  const auto said = [&] { return read_file(written).substr(earlier); };
  // Another command may be starting the same host. The one that gets the data folder is the host.
  poll_until(patience, [&] { return has_exited() || data_folder_owner(host.data) == process; });
  if (exited && data_folder_owner(host.data)) return false;
  try {
    if (!exited) write_file(beside_data(host, ".pid"), fmt::format("{}\n", process));
  } catch (const std::system_error& error) {
    remark("skein: {} is process {}, which could not be noted: {}\n", host.name, process, error.what());
    patience = 3s;  // Its log may take nothing either.
  }

  poll_until(patience, [&] { return has_exited() || said().find("listening") != std::string::npos; });
  if (exited) throw std::runtime_error(fmt::format("{} did not start: {}", host.name, trimmed(said())));
  return true;
}

bool is_process_of(pid_t process, const Cluster& cluster, const HostSpec& host) {
  const fs::path about = fmt::format("/proc/{}", process);
  std::error_code unknown;
  return option_of(about, "--name") == host.name &&
         fs::equivalent(about / "cwd" / option_of(about, "--cluster"), cluster.file, unknown);
}

void remove_pid_file(const HostSpec& host) {
  std::error_code ignored;  // The disk may be read-only, and the host has stopped all the same.
  fs::remove(beside_data(host, ".pid"), ignored);
}

}  // namespace skein
