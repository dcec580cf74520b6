#include "cluster/archive/last_entries_rescue.hh"

#include <fcntl.h>
#include <sys/file.h>

#include "base/file_descriptor.hh"
#include "base/files.hh"
#include "base/polling.hh"
#include "record/last_entries.hh"

namespace skein {

void rescue_last_entries(Store& store, const std::string& run, const std::filesystem::path& folder) {
  constexpr std::chrono::seconds kLongestWriting{30};
  std::error_code is_gone;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(folder, is_gone)) {
    const ObjectKey key{run, path.filename()};
    if (!key.name.starts_with(kLastEntriesPrefix) || store.verify(key)) continue;
    const FileDescriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()};
    const auto is_written = [&] {
      return ::flock(file.get(), LOCK_SH | LOCK_NB) == 0 || errno != EWOULDBLOCK;
    };
    if (!poll_until(kLongestWriting, is_written)) throw StoreError(path.string() + " is still being written");
    if (const std::string entries = read_file(path); !entries.empty()) store.put(key, entries);
  }
}

}  // namespace skein
