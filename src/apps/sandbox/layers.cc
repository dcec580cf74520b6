#include "apps/sandbox/layers.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <map>
#include <set>

#include "apps/sandbox/mount_calls.hh"
#include "base/files.hh"
#include "base/long_path.hh"
#include "base/temporary_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kSmallFile = 4 << 20, kMostCopied = 1 << 30, kLeastRoom = 16 << 20;

// A user namespace may not drop the flags that the machine's mount has. statvfs gives them mount's numbers.
void bind_read_only(const fs::path& from, const fs::path& to) {
  bind_tree(from, to);
  struct statvfs status {};
  if (statvfs(to.c_str(), &status) < 0) return;  // Another user's FUSE, which this one cannot write either.
  const unsigned long kept = status.f_flag & (ST_NOSUID | ST_NODEV | ST_NOEXEC);
  check_call(mount(nullptr, to.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | kept, nullptr),
             fmt::format("make {} read-only", to.string()));
}

bool is_writable(const fs::path& file) { return access(file.c_str(), W_OK) == 0; }

// Any other is mounted read-only. A small one is copied even so, since it can then be removed or replaced.
bool is_worth_a_copy(const fs::path& file) {
  std::error_code gone;
  return access(file.c_str(), R_OK) == 0 && (is_writable(file) || fs::file_size(file, gone) <= kSmallFile);
}

// Makes the folders on the way to `name`, and that one, with their originals' modes.
void copy_folders(const fs::path& from, const fs::path& to, const fs::path& name) {
  fs::path done;
  for (const fs::path& step : name) {
    done /= step;
    if (std::error_code gone; fs::create_directory(to / done, from / done, gone)) unprotect_folder(to / done);
  }
}

[[noreturn]] void refuse_to_copy(const fs::path& file, std::string_view cause) {
  throw std::runtime_error(fmt::format(
      "without root, each run of a sweep needs its own copy of {}, which cannot be made: {}. Make it "
      "read-only, or move it elsewhere and link to it: see Scratch files in docs/sweep.md",
      file.string(), cause));
}

class Overlays {
 public:
  explicit Overlays(const ScratchSpec& spec)
      : mounts_(mount_places()), foreign_(spec.foreign), layers_(hold_place(spec.layers)) {
    // NFS cannot hold a layer, and nor can a container's own overlay or a full disk.
    if (!can_hold_layers()) {
      for (const fs::directory_entry& entry : fs::directory_iterator{spec.layers}) fs::remove_all(entry);
      mount_new("tmpfs", spec.layers, 0, "mode=700");
      layers_ = hold_place(spec.layers);
    }
    for (const std::string& folder : spec.folders) plan(folder, Use::kNeedsLayer);
    for (const std::string& place : spec.shared) {
      const auto holds_it = [&](const std::string& folder) { return is_at_or_below(place, folder); };
      if (std::ranges::any_of(spec.folders, holds_it)) plan(place, Use::kShared);
    }
  }

  FileDescriptor cover_all() && {
    while (!planned_.empty()) {
      const auto next = planned_.extract(planned_.begin());
      cover(next.key(), next.mapped());
    }
    return std::move(layers_);
  }

 private:
  enum class Use : uint8_t { kNeedsLayer, kLayerOrReadOnly, kShared };
  struct Original {
    FileDescriptor held;
    Use use{};
  };

  // What has gone since it was listed is left out.
  void plan(const fs::path& place, Use use) {
    if (planned_.contains(place)) return;
    const int held = open(place.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (held >= 0 || use == Use::kNeedsLayer)
      planned_.emplace(place, Original{{held, "open " + place.string()}, use});
  }

  void cover(const fs::path& place, const Original& original) {
    const fs::path held = path_of_held(original.held);
    std::error_code gone;
    if (original.use == Use::kShared) {
      if (fs::exists(place, gone)) bind_tree(held, place);
      return;
    }
    if (fs::is_directory(held, gone) && add_layer(held, place)) return;
    if (original.use == Use::kNeedsLayer) {
      throw std::runtime_error(fmt::format(
          "a sweep gives each run its own changes to {}, but the kernel mounts no overlay there: {}. That "
          "needs the module `overlay`, Linux 5.11 or later, and a file system that tells upper case from "
          "lower",
          place.string(), refusal_.message()));
    }
    if (fs::exists(place, gone)) bind_read_only(held, place);
  }

  // An overlay shows no mount below its folder, so each gets its own. In a user namespace the kernel refuses
  // such a folder, lest it uncover what the mount hides. The overlay then lies on a copy of its top level.
  bool add_layer(const fs::path& held, const fs::path& place) {
    bool has_mounts = false;
    for (const fs::path& mount : mounts_) {
      if (mount == place || !is_at_or_below(mount, place)) continue;
      has_mounts = true;
      plan_below(held, place, mount.lexically_relative(place));
    }
    return mount_overlay(held, held, place) ||
           (has_mounts && mount_overlay(held, copy_top_level(held, place), place));
  }

  // By now the name may lead into an overlay, so the original is found from its parent's.
  void plan_below(const fs::path& held, const fs::path& place, const fs::path& name) {
    if (planned_.contains(place / name)) return;
    const int below = open((held / name).c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (below >= 0) planned_.emplace(place / name, Original{{below, "open a folder"}, Use::kLayerOrReadOnly});
  }

  fs::path copy_top_level(const fs::path& held, const fs::path& place) {
    fs::path copy = new_folder();
    std::error_code error;
    for (const fs::path& entry : paths_in(held, error)) {
      const fs::path name = entry.filename();
      const fs::file_status kind = fs::symlink_status(entry, error);
      if (fs::is_symlink(kind)) {
        fs::copy_symlink(entry, copy / name, error);
      } else if (!fs::is_regular_file(kind) || !is_worth_a_copy(entry) ||
                 !copy_file(entry, copy / name, place / name)) {
        fs::is_directory(kind) ? void(fs::create_directory(copy / name)) : write_file(copy / name, "");
        plan_below(held, place, name);
      }
    }
    return copy;
  }

  // Those below a place that is still to be covered are left to that place's layer.
  void copy_foreign(const fs::path& original, const fs::path& written, const fs::path& place) {
    for (const fs::path entry : foreign_) {
      if (entry == place || !is_at_or_below(entry, place)) continue;
      fs::path cover = entry;
      while (cover != place && !planned_.contains(cover)) cover = cover.parent_path();
      if (cover != place) continue;
      const fs::path name = entry.lexically_relative(place);
      std::error_code gone;
      const bool is_folder = fs::is_directory(original / name, gone);
      copy_folders(original, written, is_folder ? name : name.parent_path());
      if (!is_folder) copy_file(original / name, written / name, entry);
    }
  }

  // False if it has gone. Leaving one out would not do: after a refused write, a script reads the old file.
  bool copy_file(const fs::path& file, const fs::path& copy, const fs::path& known_as) {
    std::error_code error;
    const uintmax_t bytes = fs::file_size(file, error);
    if (error) return false;
    if (copied_.insert(known_as).second) copied_bytes_ += bytes;
    if (bytes > largest_.first) largest_ = {bytes, known_as};
    if (copied_bytes_ > kMostCopied) refuse_to_copy(largest_.second, "the copies would take over 1 GiB");
    if (fs::copy_file(file, copy, error)) {
      if (is_writable(file)) fs::permissions(copy, fs::perms::owner_write, fs::perm_options::add);
      fs::last_write_time(copy, fs::last_write_time(file, error), error);
      return true;
    }
    if (error != std::errc::no_such_file_or_directory) refuse_to_copy(known_as, error.message());
    return false;
  }

  fs::path new_folder() {
    fs::path folder = path_of_held(layers_) / std::to_string(count_++);
    fs::create_directory(folder);
    return folder;
  }

  // An overlay's top folder has the mode and owner of its layer's. Only root can give that away.
  fs::path new_layer(const fs::path& original) {
    fs::path layer = new_folder();
    const fs::path written = layer / "written";
    fs::create_directory(written);
    fs::create_directory(layer / "work");
    struct stat status {};
    check_call(stat(original.c_str(), &status), "look at a folder");
    check_call(chmod(written.c_str(), status.st_mode & ALLPERMS), "set a layer's mode");
    [[maybe_unused]] const int refused = chown(written.c_str(), status.st_uid, status.st_gid);
    return layer;
  }

  // Without `volatile`, the end of every run would wait for all that anyone has written to the layer's disk.
  // Only the machine's root may set trusted attributes, which let a folder that was there be renamed.
  bool mount_overlay(const fs::path& original, const fs::path& lower, const fs::path& place) {
    const fs::path layer = new_layer(original);  // Even a mount that fails spoils its layer.
    copy_foreign(original, layer / "written", place);
    const bool is_trusted = setxattr(layer.c_str(), "trusted.skein", "", 0, 0) == 0;
    const std::string options =
        fmt::format("lowerdir={0},upperdir={1}/written,workdir={1}/work,volatile,index=off,metacopy=off,{2}",
                    lower.string(), layer.string(), is_trusted ? "redirect_dir=on" : "userxattr");
    if (mount("overlay", place.c_str(), "overlay", 0, options.c_str()) < 0) {
      refusal_ = {errno, std::generic_category()};
      return false;
    }
    write_file(layer / "place", place.native());
    return true;
  }

  bool can_hold_layers() {
    if (fs::space(path_of_held(layers_)).available < kLeastRoom) return false;
    const fs::path trial = new_folder();
    if (!mount_overlay(trial, trial, trial)) return false;
    check_call(umount2(trial.c_str(), MNT_DETACH), "remove a trial overlay");
    return true;
  }

  const std::vector<fs::path> mounts_;
  const std::vector<std::string>& foreign_;
  FileDescriptor layers_;
  std::map<fs::path, Original> planned_;  // A folder comes before what is in it.
  unsigned count_ = 0;
  std::set<fs::path> copied_;  // A file is copied again if its first mount is refused.
  uintmax_t copied_bytes_ = 0;
  std::pair<uintmax_t, fs::path> largest_;
  std::error_code refusal_;
};

}  // namespace

FileDescriptor cover_with_layers(const ScratchSpec& spec) { return Overlays{spec}.cover_all(); }

std::vector<Layer> layers_in(const fs::path& layers) {
  std::vector<Layer> found;
  for (const fs::path& layer : fs::directory_iterator{layers}) {
    if (fs::exists(layer / "place")) found.push_back({read_file(layer / "place"), layer / "written"});
  }
  return found;
}

}  // namespace skein
