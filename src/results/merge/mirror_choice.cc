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
    const uint64_t sound = file->is_mixed ? 0 : std::min(file->host_bytes, file->bytes);
    if (is_lacking(*file)) bytes += 1 + file->host_bytes - sound;
  }
  return bytes;
}

// Whether `entry` was made again, and has at least so many bytes of a file that is like one of `other`'s.
bool has_only_begun(const MirroredEntry& entry, const MirroredEntry& other, uint64_t least,
                    bool (*is_like)(const MirroredFile&, const MirroredFile&)) {
  if (!entry.mirror->index.look().follows_renames) is_like = may_begin_unchanged;
  return entry.mirror->index.look().is_remade && std::ranges::any_of(entry.files, [&](const auto& own) {
           const auto is_begun = [&](const auto& each) { return is_like(*own.second, *each.second); };
           return is_lacking(*own.second) && own.second->bytes >= least &&
                  std::ranges::any_of(other.files, is_begun);
         });
}

bool adds_to(const MirroredEntry& best, const MirroredEntry& other) {
  if (has_only_begun(best, other, 0, may_come_from)) return true;
  return std::ranges::any_of(other.files, [&](const auto& each) {
    const auto own = best.files.find(each.first);
    if (own == best.files.end()) return best.mirror->index.look().untold > 0;
    // A shorter one may be the last whole version. Only its bytes can tell.
    const MirroredFile& file = *each.second;
    return is_lacking(*own->second) && file.bytes > 0 &&
           (file.bytes != own->second->bytes || !is_lacking(file));
  });
}

bool lacks_a_version(const MirroredEntry& entry, const MirroredEntry& other) {
  if (has_only_begun(entry, other, 1, may_begin)) return true;
  return std::ranges::any_of(other.files, [&](const auto& each) {
    const auto own = entry.files.find(each.first);
    if (own != entry.files.end()) return lacks_version(*own->second, *each.second);
    return entry.mirror->index.look().untold > 0 && lacks_version({}, *each.second);
  });
}

// A mirror that is made again takes another's place only once it has caught up with it.
bool yields_to(const MirroredEntry& best, const MirroredEntry& other) {
  return best.mirror->index.look().is_remade && lacks_a_version(best, other) && !lacks_a_version(other, best);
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
    auto others = copies.begin() + 1;
    for (auto next = others; next != copies.end() && !is_log; ++next) {
      if (!yields_to(copies.front(), *next)) continue;
      std::rotate(copies.begin(), next, next + 1);
      ++others;
    }
    const auto adds_nothing = [&best = copies.front()](const auto& other) { return !adds_to(best, other); };
    copies.erase(std::remove_if(others, copies.end(), adds_nothing), copies.end());
  }
  return entries;
}

}  // namespace skein
