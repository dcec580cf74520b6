#include "cluster/store/write_progress.hh"

#include <fmt/format.h>

#include <fstream>
#include <utility>

namespace skein {
namespace {

// By its id, since each subvolume of btrfs has a device number of its own.
MountFacts mount_of(const FileDescriptor& folder) {
  std::ifstream about(fmt::format("/proc/self/fdinfo/{}", folder.get()));
  std::string word, id;
  while (about >> word && word != "mnt_id:") {
  }
  about >> id;
  return find_mount(&MountFacts::id, id);
}

uint64_t count_in_column(std::istream& counts, int column) {
  uint64_t count = 0;
  for (int at = 0; at < column; ++at) counts >> count;
  return counts ? count : 0;
}

}  // namespace

WriteProgress::WriteProgress(const FileDescriptor& folder) : WriteProgress(mount_of(folder), "/") {}

// btrfs names one of its devices as its source. ZFS names its pool, with which udev labels one of that
// pool's.
WriteProgress::WriteProgress(const MountFacts& mount, const std::filesystem::path& root)
    : counters_(root / "sys/dev/block" / mount.device / "stat") {
  std::error_code hidden;
  if (mount.type.starts_with("nfs")) {
    counters_ = root / "proc/self/mountstats";
    server_ = mount.source.substr(0, mount.source.find('/'));
  } else if (!exists(counters_, hidden) && (mount.type == "zfs" || mount.source.starts_with("/dev/"))) {
    const std::string device = mount.type == "zfs"
                                   ? "dev/disk/by-label/" + mount.source.substr(0, mount.source.find('/'))
                                   : mount.source.substr(1);
    counters_ = root / "sys/class/block" / weakly_canonical(root / device, hidden).filename() / "stat";
  }
}

bool WriteProgress::has_written() {
  const uint64_t written = server_.empty() ? sectors_written() : bytes_taken_by_server();
  return written != 0 && std::exchange(written_, written) != written;
}

uint64_t WriteProgress::sectors_written() const {
  constexpr int kSectorsWritten = 7;
  std::ifstream counts(counters_);
  return count_in_column(counts, kSectorsWritten);
}

// All mounts of a server share its queue.
uint64_t WriteProgress::bytes_taken_by_server() const {
  constexpr int kServerWrittenBytes = 6;
  std::ifstream counts(counters_);
  uint64_t bytes = 0;
  for (std::string word, source; counts >> word;) {
    if (word == "device") counts >> source;
    if (word == "bytes:" && source.starts_with(server_))
      bytes += count_in_column(counts, kServerWrittenBytes);
  }
  return bytes;
}

}  // namespace skein
