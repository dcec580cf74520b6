#include "cluster/archive/last_entries_rescue.hh"

#include <fcntl.h>
#include <sys/file.h>

#include "base/file_descriptor.hh"
#include "base/files.hh"
#include "base/polling.hh"
#include "record/last_entries.hh"

namespace skein {

void rescue_last_entries(Store& store, Replicator* replicator, const std::string& run,
                         const std::filesystem::path& folder) {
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
    const std::string entries = read_file(path);
    try {
      if (!entries.empty()) store.put(key, entries);
    } catch (const std::system_error&) {
      const ContentSource content = [&](const auto& take) {
        for (size_t at = 0; at < entries.size(); at += kMaxBlock)
          take(std::string_view(entries).substr(at, kMaxBlock));
      };
      if (replicator == nullptr || replicator->save_elsewhere(key, content, 0).copies < 2) throw;
    }
  }
}

}  // namespace skein
