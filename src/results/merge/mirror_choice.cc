#include "results/merge/mirror_choice.hh"

#include <algorithm>
#include <tuple>

namespace skein {
namespace {

// A mirror is sent a look every second, so one that is no older than this had not stopped.
constexpr Nanos kAsRecent = std::chrono::seconds{2};

uint64_t bytes_lacking(const MirroredEntry& entry) {
  uint64_t bytes = 0;
  for (const auto& [path, file] : entry.files) {
    if (is_lacking(*file)) bytes += 1 + file->host_bytes - std::min(file->host_bytes, file->bytes);
  }
  return bytes;
}

bool adds_to(const MirroredEntry& best, const MirroredEntry& other) {
  return std::ranges::any_of(other.files, [&](const auto& each) {
    const auto own = best.files.find(each.first);
    if (own == best.files.end()) return best.mirror->index.look().untold > 0;
    // A shorter one may be the last whole version. Only its bytes can tell.
    const MirroredFile& file = *each.second;
    return is_lacking(*own->second) && file.bytes > 0 &&
           (file.bytes != own->second->bytes || !is_lacking(file));
  });
}

}  // namespace

std::map<std::string, std::vector<MirroredEntry>> choose_mirrors(std::span<const MirrorSource> mirrors,
                                                                 HostId host) {
  std::map<std::string, std::vector<MirroredEntry>> entries;
  RunTime latest = RunTime::min();
  for (const MirrorSource& mirror : mirrors) {
    if (mirror.index.start().host != host || mirror.index.look().number == 0) continue;
    latest = std::max(latest, mirror.index.look().time);
    for (const auto& [path, file] : mirror.index.files()) {
      std::vector<MirroredEntry>& copies = entries[path.substr(0, path.find('/'))];
      if (copies.empty() || copies.back().mirror != &mirror) copies.push_back({&mirror});
      copies.back().files[path] = &file;
    }
  }
  for (auto& [name, copies] : entries) {
    const bool is_log = is_log_path(name);
    std::ranges::stable_sort(copies, std::greater{}, [&](const MirroredEntry& copy) {
      const FilesLook& look = copy.mirror->index.look();
      const bool is_recent = look.time + kAsRecent >= latest;
      return std::tuple(is_log ? copy.files.begin()->second->bytes : 0, is_recent,
                        is_recent ? UINT64_MAX - bytes_lacking(copy) : 0, look.number);
    });
    const auto adds_nothing = [&best = copies.front()](const auto& other) { return !adds_to(best, other); };
    copies.erase(std::remove_if(copies.begin() + 1, copies.end(), adds_nothing), copies.end());
  }
  return entries;
}

}  // namespace skein
