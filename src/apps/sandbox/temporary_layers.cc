#include "apps/sandbox/temporary_layers.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "apps/sandbox/early_copies.hh"
#include "apps/sandbox/mount_calls.hh"
#include "base/files.hh"
#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

class TemporaryCover {
 public:
  TemporaryCover(const ScratchSpec& spec, const std::vector<fs::path>& mounts, LayerStore& store)
      : spec_(spec),
        mounts_(mounts),
        store_(store),
        early_(spec, EarlyCopies::Of::kLinkedFiles, store.spare_room()),
        room_for_any_(static_cast<off_t>(std::min(kRoomForAny, store.spare_room()))) {}

  void cover(const FileDescriptor& original, const fs::path& place) {
    if (!add_layer(original, place) && !cover_each_entry(original, place) &&
        !show_read_only(path_of_held(original), place))
      throw_system_error(fmt::format("keep a run's files in {} from other runs", place.string()));
  }

 private:
  static constexpr size_t kMostMounts = 256;
  // Small files have room of their own, which somebody's large one cannot take.
  static constexpr off_t kSmallCopy = 4 << 20, kRoomForSmall = 32 << 20;
  static constexpr uintmax_t kRoomForAny = 1 << 30;

  // An overlay shows no mount below its folder. One that has gone meanwhile is not missed.
  bool add_layer(const FileDescriptor& original, const fs::path& place) {
    const fs::path held = path_of_held(original);
    const auto fill = [&](const fs::path& written) { copy_foreign(original, place, written); };
    if (!store_.mount_overlay(held, held, place, fill)) return false;
    early_.make(original, place);
    const fs::path* outer = nullptr;
    for (const fs::path& mount : mounts_) {
      if (mount == place || !is_at_or_below(mount, place)) continue;
      if (outer != nullptr && is_at_or_below(mount, *outer)) continue;
      const fs::path name = mount.lexically_relative(place);
      if (!hold_on_same_mount(original, name) && show_read_only(held / name, mount)) outer = &mount;
    }
    return true;
  }

  // A user namespace may not lay an overlay on a folder with a mount below it. So this one lies on a folder
  // in memory that has the same names. Those past the bound are links into a read-only view of the original.
  bool cover_each_entry(const FileDescriptor& original, const fs::path& place) {
    const fs::path held = path_of_held(original), names = store_.new_folder();
    mount_new("tmpfs", names, 0, "mode=700");
    const fs::path view = ".skein-read-only";
    const std::vector<fs::path> entries = most_wanted_first(original, place);
    std::vector<fs::path> to_mount;
    const auto fill = [&](const fs::path& written) {
      for (size_t at = 0; at < entries.size(); ++at) {
        const fs::path& name = entries[at];
        if (name == view) continue;
        if (at >= kMostMounts) {
          std::error_code full;
          fs::create_symlink(view / name, names / name, full);
        } else if (!copy_if_it_fits(hold_on_same_mount(original, name), written / name)) {
          make_mount_point(held / name, names / name);
          to_mount.push_back(name);
        }
      }
    };
    const bool has_links = entries.size() > kMostMounts;
    if (has_links) fs::create_directory(names / view);
    // Taken first, or it would have the overlay on top.
    const FileDescriptor whole = has_links ? read_only_view(held) : FileDescriptor{};
    if (!store_.mount_overlay(held, names, place, fill)) return false;
    if (whole) attach_view(whole, place / view);
    for (const fs::path& name : to_mount) {
      const FileDescriptor entry = hold_on_same_mount(original, name);
      std::error_code gone;
      if (entry && fs::is_directory(path_of_held(entry), gone) &&
          access(path_of_held(entry).c_str(), X_OK) == 0 && add_layer(entry, place / name))
        continue;
      if (!show_read_only(held / name, place / name)) fs::remove(place / name, gone);
    }
    early_.make(original, place);
    return true;
  }

  // Those on the way to the run's own folders, then what the user may write, then the newest.
  std::vector<fs::path> most_wanted_first(const FileDescriptor& original, const fs::path& place) const {
    std::vector<fs::path> needed;
    for (const fs::path own : {spec_.working(), spec_.output()}) {
      if (own != place && is_at_or_below(own, place))
        needed.push_back(*own.lexically_relative(place).begin());
    }
    std::vector<std::tuple<bool, bool, time_t, long, std::string>> ranked;
    std::error_code hidden;
    for (const fs::path& path : paths_in(path_of_held(original), hidden)) {
      const fs::path name = path.filename();
      const FileDescriptor entry = hold_on_same_mount(original, name);
      struct stat status {};
      const bool is_writable = entry && fstat(entry.get(), &status) == 0 && !S_ISLNK(status.st_mode) &&
                               access(path_of_held(entry).c_str(), W_OK) == 0;
      ranked.emplace_back(std::ranges::count(needed, name) > 0, is_writable, status.st_ctim.tv_sec,
                          status.st_ctim.tv_nsec, name);
    }
    std::sort(ranked.rbegin(), ranked.rend());
    std::vector<fs::path> names;
    names.reserve(ranked.size());
    for (const auto& entry : ranked) names.emplace_back(std::get<std::string>(entry));
    return names;
  }

  // O_PATH tells a folder from a file without a question to its file system.
  static void make_mount_point(const fs::path& original, const fs::path& point) {
    const int folder = open(original.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (folder < 0) return write_file(point, "");
    close(folder);
    fs::create_directory(point);
  }

  void copy_foreign(const FileDescriptor& original, const fs::path& place, const fs::path& written) {
    const std::string prefix = place.native() + '/';
    for (auto at = std::ranges::lower_bound(spec_.foreign, prefix);
         at != spec_.foreign.end() && at->starts_with(prefix); ++at) {
      const fs::path name = at->substr(prefix.size());
      const FileDescriptor entry = hold_on_same_mount(original, name);
      if (!entry || is_at_or_below(*at, spec_.working())) continue;
      std::error_code gone;
      const bool is_folder = fs::is_directory(path_of_held(entry), gone);
      copy_folders(path_of_held(original), written, is_folder ? name : name.parent_path());
      if (!is_folder) copy_if_it_fits(entry, written / name);
    }
  }

  // A link, or a file that the user may write, such as the notes that `skein run` left.
  bool copy_if_it_fits(const FileDescriptor& entry, const fs::path& copy) {
    struct stat status {};
    if (!entry || fstat(entry.get(), &status) < 0) return false;
    if (S_ISLNK(status.st_mode)) {
      std::array<char, PATH_MAX + 1> target{};
      return readlinkat(entry.get(), "", target.data(), PATH_MAX) > 0 &&
             symlink(target.data(), copy.c_str()) == 0;
    }
    off_t& room = status.st_size <= std::min(kSmallCopy, room_for_small_) ? room_for_small_ : room_for_any_;
    if (!S_ISREG(status.st_mode) || status.st_size > room ||
        access(path_of_held(entry).c_str(), R_OK | W_OK) < 0)
      return false;
    room -= status.st_size;
    try {
      // Without O_NONBLOCK, another program's lease would hold this up.
      const FileDescriptor from{open(path_of_held(entry).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), "open"},
          to{open(copy.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0), "make a copy"};
      const std::array times{status.st_atim, status.st_mtim};
      if (sendfile(to.get(), from.get(), nullptr, static_cast<size_t>(status.st_size)) == status.st_size &&
          fchmod(to.get(), (status.st_mode & ACCESSPERMS) | S_IRUSR | S_IWUSR) == 0 &&
          futimens(to.get(), times.data()) == 0)
        return true;
      unlink(copy.c_str());
      return false;
    } catch (const std::system_error&) {
      return false;
    }
  }

  const ScratchSpec& spec_;
  const std::vector<fs::path>& mounts_;
  LayerStore& store_;
  EarlyCopies early_;
  off_t room_for_small_ = kRoomForSmall, room_for_any_;
};

}  // namespace

void cover_temporary_folder(const FileDescriptor& original, const fs::path& place, const ScratchSpec& spec,
                            const std::vector<fs::path>& mounts, LayerStore& store) {
  TemporaryCover{spec, mounts, store}.cover(original, place);
}

}  // namespace skein
