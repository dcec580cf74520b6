#include "apps/sandbox/layer_changes.hh"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <map>
#include <optional>
#include <set>

#include "apps/sandbox/mount_calls.hh"
#include "base/long_path.hh"
#include "base/temporary_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

fs::path notes_of(const Layer& layer) { return layer.written.parent_path() / "copies"; }

// Its kind, size and date, as one word. Empty if there is no such file.
std::string outline_of(const fs::path& file) {
  struct stat status {};
  if (lstat(file.c_str(), &status) < 0) return {};
  return fmt::format("{},{},{},{}", status.st_mode & S_IFMT, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

std::optional<uint64_t> digest_of(const fs::path& file) {
  std::error_code no_link;
  if (const std::string target = fs::read_symlink(file, no_link); !no_link)
    return XXH3_64bits(target.data(), target.size());
  std::ifstream bytes{file};
  std::string piece(64 << 10, '\0');
  uint64_t digest = 0;
  while (bytes.read(piece.data(), std::ssize(piece)).gcount() > 0)
    digest = XXH3_64bits_withSeed(piece.data(), static_cast<size_t>(bytes.gcount()), digest);
  return bytes.eof() ? std::optional{digest} : std::nullopt;
}

// An overlay that root has mounted keeps its attributes as trusted ones, and only that can rename a folder.
std::string overlay_attribute(const fs::path& folder, const std::string& name) {
  std::string value(PATH_MAX, '\0');
  const ssize_t size = lgetxattr(folder.c_str(), name.c_str(), value.data(), value.size());
  value.resize(static_cast<size_t>(std::max<ssize_t>(size, 0)));
  return value;
}

constexpr const char* kRedirect = "trusted.overlay.redirect";

bool is_opaque(const fs::path& folder) {
  return overlay_attribute(folder, "trusted.overlay.opaque") == "y" ||
         overlay_attribute(folder, "user.overlay.opaque") == "y";
}

// Of an entry of a layer.
bool shows_its_original(const fs::path& entry) {
  if (std::error_code gone; !fs::is_directory(fs::symlink_status(entry, gone))) return false;
  unprotect_folder(entry);
  return !is_opaque(entry) && overlay_attribute(entry, kRedirect).empty();
}

// Whether a run could write to it, and then find the old bytes somewhere. An empty file's mapping has none.
bool can_go_stale(const fs::path& file, const struct stat& status) {
  return S_ISREG(status.st_mode) && (status.st_size > 0 || status.st_nlink > 1) &&
         (status.st_uid == geteuid() || access(file.c_str(), W_OK) == 0);
}

// Merely running a program replaces files in these, and never by a write in place.
bool is_kept_by_a_tool(const fs::path& folder) {
  return folder.filename() == "__pycache__" || folder.filename() == ".git";
}

// What note_copies() wrote.
class NotedCopies {
 public:
  explicit NotedCopies(const Layer& layer) : layer_(layer) {
    std::ifstream notes{notes_of(layer)};
    Copy copy;
    for (std::string name;
         std::getline((notes >> copy.outline >> copy.digest >> copy.links).ignore(), name, '\0');)
      copies_[name] = copy;
  }

  // Whether all of a file's names led to one copy.
  bool has_whole(const fs::path& name, nlink_t links) const {
    const auto copy = copies_.find(name);
    return copy != copies_.end() && copy->second.links >= links;
  }

  // A layer also has the files that were copied in case of a change, or were only opened for one.
  bool is_unchanged(const fs::path& name) const {
    const fs::path file = layer_.written / name, original = layer_.place / name;
    const auto copy = copies_.find(name);
    const bool is_noted = copy != copies_.end();
    if (outline_of(file) != (is_noted ? copy->second.outline : outline_of(original))) return false;
    const std::optional<uint64_t> digest = digest_of(file);
    return digest && digest == (is_noted ? copy->second.digest : digest_of(original));
  }

 private:
  struct Copy {
    std::string outline;
    uint64_t digest = 0;
    nlink_t links = 0;
  };

  const Layer& layer_;
  std::map<fs::path, Copy> copies_;
};

class ChangeMover {
 public:
  ChangeMover(const Layer& layer, const fs::path& to, const fs::path& runs)
      : layer_(layer), to_(to), runs_(runs), copies_(layer) {}

  std::error_code move_all() {
    move_folder({}, layer_.place);
    return first_error_;
  }

 private:
  // `below` is the original that would show through it but for its attributes, or empty.
  void move_folder(const fs::path& name, fs::path below) {
    const fs::path folder = layer_.written / name;
    unprotect_folder(folder);
    if (const fs::path old = overlay_attribute(folder, kRedirect); !old.empty())
      below = (old.is_absolute() ? layer_.place : below.parent_path()) / old.relative_path();
    if (is_opaque(folder)) below.clear();
    const std::set<fs::path> own = names_in(folder);
    for (const fs::path& entry : own) {
      const fs::file_status kind = kind_of(folder / entry);
      if (fs::is_directory(kind)) move_folder(name / entry, below.empty() ? below : below / entry);
      if (is_kept(kind) && !copies_.is_unchanged(name / entry)) move_file(name / entry);
    }
    if (name.empty() || below.empty() || below == layer_.place / name) return;
    for (const fs::path& entry : names_in(below)) {
      if (!own.contains(entry)) copy_tree(below / entry, name / entry);
    }
  }

  void move_file(const fs::path& name) {
    std::error_code error;
    fs::rename(layer_.written / name, make_way_for(name), error);
    if (error == std::errc::cross_device_link) return copy_tree(layer_.written / name, name);
    note(error);
  }

  void copy_tree(const fs::path& from, const fs::path& name) {
    const fs::file_status kind = kind_of(from);
    if (fs::is_directory(kind) && from != runs_) {
      for (const fs::path& entry : names_in(from)) copy_tree(from / entry, name / entry);
    } else if (is_kept(kind)) {
      std::error_code error;
      fs::copy(from, make_way_for(name), fs::copy_options::copy_symlinks, error);
      note(error);
    }
  }

  static bool is_kept(fs::file_status kind) { return fs::is_regular_file(kind) || fs::is_symlink(kind); }

  fs::path make_way_for(const fs::path& name) {
    std::error_code error;
    fs::create_directories((to_ / name).parent_path(), error);
    note(error);
    return to_ / name;
  }

  fs::file_status kind_of(const fs::path& entry) {
    std::error_code error;
    const fs::file_status kind = fs::symlink_status(entry, error);
    note(error);
    return kind;
  }

  std::set<fs::path> names_in(const fs::path& folder) {
    std::error_code error;
    std::set<fs::path> names;
    for (const fs::path& entry : paths_in(folder, error)) names.insert(entry.filename());
    note(error);
    return names;
  }

  void note(std::error_code error) {
    if (!first_error_) first_error_ = error;
  }

  const Layer& layer_;
  const fs::path &to_, &runs_;
  const NotedCopies copies_;
  std::error_code first_error_;
};

}  // namespace

// If the disk refuses the notes, the copies are compared with their originals.
void note_copies(const Layer& layer) {
  std::ofstream notes{notes_of(layer)};
  std::error_code error;
  for (fs::recursive_directory_iterator file{layer.written, error}, end; !error && file != end;
       file.increment(error)) {
    struct stat status {};
    if (lstat(file->path().c_str(), &status) < 0 || S_ISDIR(status.st_mode)) continue;
    if (const std::optional<uint64_t> digest = digest_of(*file)) {
      notes << outline_of(*file) << ' ' << *digest << ' ' << status.st_nlink << ' '
            << file->path().lexically_relative(layer.written).native() << '\0';
    }
  }
}

std::set<std::string> changed_without_copies(const Layer& layer, const fs::path& runs) {
  constexpr size_t kMostNamed = 100;
  const NotedCopies copies{layer};
  std::error_code gone;
  if (!fs::exists(layer.place, gone)) return {};
  const FileDescriptor place = hold_place(layer.place);
  std::set<std::string> files;
  // With whether the run has removed or replaced the folder that it was in.
  for (std::vector<std::pair<fs::path, bool>> names = {{".", false}};
       !names.empty() && files.size() < kMostNamed;) {
    const auto [name, is_hidden] = names.back();
    names.pop_back();
    const fs::path own = layer.written / name;
    const FileDescriptor original = hold_on_same_mount(place, name);
    struct stat status {};
    if (!original || fstat(original.get(), &status) < 0 || layer.place / name == runs) continue;
    if (S_ISDIR(status.st_mode) && !is_kept_by_a_tool(name)) {
      const bool is_shown = !is_hidden && shows_its_original(own);
      for (const fs::path& entry : paths_in(is_shown ? own : path_of_held(original), gone))
        names.emplace_back((name / entry.filename()).lexically_normal(), !is_shown);
    } else if (can_go_stale(path_of_held(original), status) && !copies.has_whole(name, status.st_nlink) &&
               (is_hidden || !copies.is_unchanged(name))) {
      files.insert(layer.place / name);
    }
  }
  return files;
}

std::error_code move_changes(const Layer& layer, const fs::path& to, const fs::path& runs) {
  return ChangeMover{layer, to, runs}.move_all();
}

}  // namespace skein
