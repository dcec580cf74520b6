#include "results/merge/app_files.hh"

#include <algorithm>
#include <fstream>
#include <map>
#include <utility>

#include "base/long_path.hh"
#include "base/temporary_folder.hh"
#include "record/file_tail.hh"
#include "record/overloaded.hh"
#include "results/merge/output_file.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

void write_piece(const fs::path& folder, const FilePiece& piece) {
  OutputFile(inside(folder, piece.path), piece.offset == 0 ? O_TRUNC : O_APPEND).write(piece.bytes);
}

bool is_beginning_of(const fs::path& shorter, const fs::path& longer) {
  if (!fs::is_regular_file(shorter) || fs::file_size(shorter) >= fs::file_size(longer)) return false;
  std::ifstream first(shorter, std::ios::binary), second(longer, std::ios::binary);
  using Bytes = std::istreambuf_iterator<char>;
  return std::equal(Bytes(first), Bytes(), Bytes(second));
}

// Whether a file or a folder is there, or a file is in the place of one of its folders.
bool is_taken(const fs::path& path) {
  std::error_code error;
  return fs::exists(fs::status(path, error)) || error == std::errc::not_a_directory;
}

struct Mirrored {
  HostId host{};
  std::map<std::string, uint64_t> last_changed;  // The look, for each file.
};

Mirrored write_mirrored_files(const fs::path& part, const fs::path& folder) {
  Mirrored mirror;
  std::vector<std::string> changed;
  const Overloaded take{[&](const PartStart& start) { mirror.host = start.host; },
                        [&](const FilePiece& piece) {
                          const bool is_removed = piece.offset == FileTail::kFileRemoved;
                          if (is_removed || piece.offset == 0)
                            fs::remove_all(ShortPath(inside(folder, piece.path)).get());
                          if (!is_removed) write_piece(folder, piece);
                          changed.push_back(piece.path);
                        },
                        [&](const FilePatch& patch) {
                          OutputFile(inside(folder, patch.path), 0).write_at(patch.offset, patch.bytes);
                          changed.push_back(patch.path);
                        },
                        [&](const FilesLook& look) {
                          for (const std::string& path : std::exchange(changed, {}))
                            mirror.last_changed[path] = look.number;
                        },
                        [](const auto&) {}};
  const PartFile file(part);
  BlockDecoder decoder;
  file.read({0, file.size()}, decoder, kKinds<PartStart, FilePiece, FilePatch, FilesLook>,
            [&](const Record& record) { std::visit(take, record); });
  take(FilesLook{});  // A mirror of release 0.3.1 has no looks.
  return mirror;
}

std::map<std::string, uint64_t> outdated_among(std::span<const Part> file_parts, HostId host) {
  std::map<std::string, uint64_t> looks;
  for (const Part& part : file_parts) {
    if (part.facts.host != host) continue;
    for (const FileOutdated& each : part.outdated) looks[each.path] = each.before_look;
  }
  return looks;
}

}  // namespace

fs::path inside(const fs::path& folder, const fs::path& relative) {
  if (relative.is_absolute() || std::find(relative.begin(), relative.end(), "..") != relative.end())
    throw std::runtime_error("a stored file's name leads out of the result: " + relative.string());
  return folder / relative;
}

// A piece counts only if it is its file's next, since two parts may have the same file. A host's own part
// comes last, since it has the ends of the logs that its disk refused.
void write_app_files(std::span<const Part> file_parts, std::span<const Part> parts, const fs::path& folder) {
  std::map<std::string, uint64_t> sizes;
  const auto write = [&](const Record& record) {
    const auto& piece = std::get<FilePiece>(record);
    uint64_t& size = sizes[piece.path];
    if (piece.offset != size) return;
    size += piece.bytes.size();
    write_piece(folder, piece);
  };
  BlockDecoder decoder;
  for (const std::span<const Part> some : {file_parts, parts}) {
    for (const Part& part : some) {
      if (part.files_offset)
        part.file.read_again({*part.files_offset, part.intact_bytes}, decoder, kKinds<FilePiece>, write);
    }
  }
}

void add_mirrored_files(const fs::path& part, std::span<const Part> file_parts, const fs::path& folder) {
  const TemporaryFolder scratch(folder);
  const fs::path mirrored = scratch.path() / "files";
  const Mirrored mirror = write_mirrored_files(part, mirrored);
  std::map<std::string, uint64_t> outdated_before = outdated_among(file_parts, mirror.host);
  for (const auto& [name, look] : mirror.last_changed) {
    if (look < std::max(outdated_before[""], outdated_before[name])) continue;
    const ShortPath path(mirrored / name), place(folder / name);
    if (!fs::is_regular_file(path.get()) ||
        (is_taken(place.get()) && !is_beginning_of(place.get(), path.get())))
      continue;
    make_folders((folder / name).parent_path());
    fs::rename(path.get(), ShortPath(folder / name).get());
  }
}

}  // namespace skein
