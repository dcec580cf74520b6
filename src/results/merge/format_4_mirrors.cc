#include "results/merge/format_4_mirrors.hh"

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <utility>

#include "base/long_path.hh"
#include "base/temporary_folder.hh"
#include "record/overloaded.hh"
#include "results/merge/app_files.hh"
#include "results/merge/output_file.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

bool is_beginning_of(const fs::path& shorter, const fs::path& longer) {
  if (!fs::is_regular_file(shorter) || fs::file_size(shorter) >= fs::file_size(longer)) return false;
  std::ifstream first(shorter, std::ios::binary), second(longer, std::ios::binary);
  using Bytes = std::istreambuf_iterator<char>;
  return std::equal(Bytes(first), Bytes(), Bytes(second));
}

// Whether `rescued` is `mirrored` with zeros for some bytes, or with a few zeros after it. A power cut leaves
// that where a file's length has reached the disk before its bytes.
bool has_only_holes(const fs::path& rescued, const fs::path& mirrored) {
  constexpr uint64_t kDiskBlock = 4096;
  std::ifstream first(rescued, std::ios::binary), second(mirrored, std::ios::binary);
  bool has_hole = false;
  uint64_t surplus = 0;
  for (std::istreambuf_iterator<char> own(first), other(second), end; own != end; ++own) {
    surplus += other == end ? 1 : 0;
    if (*own == (other == end ? '\0' : *other++)) continue;
    if (*own != '\0') return false;
    has_hole = true;
  }
  return has_hole || surplus < kDiskBlock;
}

// Whether the longer `mirrored` goes on from `rescued`, but for zeros and a few bytes of a header or trailer.
// Otherwise it may be the beginning of another file, or a mixture of versions.
bool is_continued_by(const fs::path& rescued, const fs::path& mirrored) {
  constexpr uint64_t kEdge = 64 << 10, kMostChanged = 256;
  const uint64_t size = fs::file_size(rescued);
  std::ifstream first(rescued, std::ios::binary), second(mirrored, std::ios::binary);
  std::istreambuf_iterator<char> own(first), other(second);
  for (uint64_t at = 0, changed = 0; at < size; ++at, ++own, ++other) {
    if (*own == *other || *own == '\0') continue;
    if (++changed > kMostChanged || (at >= kEdge && at + kEdge < size)) return false;
  }
  return true;
}

// For a disk that may have lost power, and a file that is not known to have shrunk since it was mirrored.
// Other bytes at the same length may have been synced, whatever the times say.
bool has_lost_writes(const fs::path& rescued, const fs::path& mirrored) {
  return fs::file_size(rescued) < fs::file_size(mirrored) ? is_continued_by(rescued, mirrored)
                                                          : has_only_holes(rescued, mirrored);
}

// Whether a file or a folder is there, or a file is in the place of one of its folders.
bool is_taken(const fs::path& path) {
  std::error_code error;
  return fs::exists(fs::status(path, error)) || error == std::errc::not_a_directory;
}

struct Mirrored {
  HostId host{};
  std::map<std::string, uint64_t> last_changed;  // The look, for each file.
  std::map<std::string, Nanos> modified;
  std::set<std::string> renamed;  // Both names of each renaming.
};

// Files that are being renamed lie beside `folder`.
Mirrored write_mirrored_files(const fs::path& part, const fs::path& folder) {
  Mirrored mirror;
  std::vector<std::string> changed;
  const auto remove = [&](const std::string& path) { remove_tree(ShortPath(inside(folder, path)).get()); };
  const Overloaded take{
      [&](const PartStart& start) { mirror.host = start.host; },
      [&](const FilePiece& piece) {
        const bool is_removed = piece.offset == FilePiece::kRemoved;
        if (is_removed || piece.offset == 0) remove(piece.path);
        if (!is_removed) write_piece(folder, piece);
        changed.push_back(piece.path);
      },
      [&](const FilePatch& patch) {
        OutputFile(inside(folder, patch.path), 0).write_at(patch.offset, patch.bytes);
        changed.push_back(patch.path);
      },
      [&](const FileMove& move) {
        const fs::path place = inside(folder, move.path),
                       aside = folder.parent_path() / std::to_string(move.inode);
        mirror.renamed.insert(move.path);
        if (!move.is_arrival) return fs::rename(ShortPath(place).get(), aside);
        remove(move.path);
        make_folders(place.parent_path());
        fs::rename(aside, ShortPath(place).get());
        changed.push_back(move.path);
      },
      [&](const FileTime& file) { mirror.modified[file.path] = Nanos{file.modified_unix_ns}; },
      [&](const FilesLook& look) {
        for (const std::string& path : std::exchange(changed, {})) mirror.last_changed[path] = look.number;
      },
      [](const auto&) {}};
  const PartFile file(part);
  BlockDecoder decoder;
  file.read({0, file.size()}, decoder, kKinds<PartStart, FilePiece, FilePatch, FileMove, FileTime, FilesLook>,
            [&](const Record& record) { std::visit(take, record); });
  take(FilesLook{});  // A mirror of release 0.3.1 has no looks.
  return mirror;
}

struct Rescued {
  std::map<std::string, uint64_t> outdated_before;
  std::map<std::string, Nanos> modified;
};

Rescued rescued_among(std::span<const Part> file_parts, HostId host) {
  Rescued rescued;
  for (const Part& part : file_parts) {
    if (part.facts.host != host) continue;
    for (const FileOutdated& each : part.outdated) rescued.outdated_before[each.path] = each.before_look;
    for (const FileTime& each : part.file_times) rescued.modified[each.path] = Nanos{each.modified_unix_ns};
  }
  return rescued;
}

}  // namespace

void add_format_4_mirror(const fs::path& part, std::span<const Part> file_parts, const fs::path& folder) {
  const TemporaryFolder scratch(folder);
  const fs::path mirrored = scratch.path() / "files";
  const Mirrored mirror = write_mirrored_files(part, mirrored);
  Rescued rescued = rescued_among(file_parts, mirror.host);
  for (const auto& entry : mirror.last_changed) {
    const std::string& name = entry.first;
    if (entry.second < std::max(rescued.outdated_before[""], rescued.outdated_before[name])) continue;
    const ShortPath path(mirrored / name), place(folder / name);
    const auto is_better = [&] {
      // Release 0.3.1 stored no times, and its results keep its rule.
      if (!mirror.modified.contains(name) || !rescued.modified.contains(name))
        return is_beginning_of(place.get(), path.get());
      if (!fs::is_regular_file(place.get())) return false;
      // The disk may have another file under this name, which is then under no other.
      if (mirror.renamed.contains(name)) return has_only_holes(place.get(), path.get());
      return has_lost_writes(place.get(), path.get());
    };
    if (!fs::is_regular_file(path.get()) || (is_taken(place.get()) && !is_better())) continue;
    make_folders((folder / name).parent_path());
    fs::rename(path.get(), ShortPath(folder / name).get());
  }
}

}  // namespace skein
