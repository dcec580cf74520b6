#include "apps/sandbox/layers.hh"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "apps/sandbox/early_copies.hh"
#include "apps/sandbox/layer_changes.hh"
#include "apps/sandbox/layer_store.hh"
#include "apps/sandbox/mount_calls.hh"
#include "apps/sandbox/temporary_layers.hh"
#include "base/files.hh"
#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kSmallFile = 4 << 20, kMostCopied = 1 << 30;

bool is_writable(const fs::path& file) { return access(file.c_str(), W_OK) == 0; }

// Any other is mounted read-only. A small one is copied even so, since it can then be removed or replaced.
bool is_worth_a_copy(const fs::path& file) {
  std::error_code gone;
  return access(file.c_str(), R_OK) == 0 && (is_writable(file) || fs::file_size(file, gone) <= kSmallFile);
}

[[noreturn]] void refuse_to_copy(const fs::path& file, std::string_view cause) {
  throw std::runtime_error(fmt::format(
      "without root, each run of a sweep needs its own copy of {}, which cannot be made: {}. Make it "
      "read-only, or move it elsewhere and link to it: see Scratch files in docs/sweep.md",
      file.string(), cause));
}

// The scenario's folder is the user's to arrange. So all that a run may write there gets a layer, whatever it
// costs, or the run is refused.
class WorkingCover {
 public:
  WorkingCover(const ScratchSpec& spec, const std::vector<fs::path>& mounts, LayerStore& store)
      : spec_(spec),
        mounts_(mounts),
        store_(store),
        early_(spec, EarlyCopies::Of::kWatchedOrLinkedFiles, store.spare_room()) {}

  void cover(const FileDescriptor& original) {
    if (!add_layer(path_of_held(original), spec_.working())) {
      throw std::runtime_error(fmt::format(
          "a sweep gives each run its own changes to {}, but the kernel mounts no overlay there: {}. That "
          "needs the module `overlay`, Linux 5.12 or later, and a file system that tells upper case from "
          "lower",
          spec_.working(), store_.refusal().message()));
    }
    while (!planned_.empty()) {
      const auto next = planned_.extract(planned_.begin());
      const fs::path held = path_of_held(next.mapped()), &place = next.key();
      if (is_at_or_below(place, spec_.output())) continue;
      std::error_code gone;
      if (fs::is_directory(held, gone) && add_layer(held, place)) continue;
      if (!show_read_only(held, place) && errno != ENOENT) throw_system_error("mount " + place.string());
    }
  }

 private:
  // An overlay shows no mount below its folder, so each gets its own. In a user namespace the kernel refuses
  // such a folder, lest it uncover what the mount hides. The overlay then lies on a copy of its top level.
  bool add_layer(const fs::path& held, const fs::path& place) {
    bool has_mounts = false;
    for (const fs::path& mount : mounts_) {
      if (mount == place || !is_at_or_below(mount, place)) continue;
      has_mounts = true;
      plan_below(held, place, mount.lexically_relative(place));
    }
    const bool is_covered = mount_overlay(held, held, place) ||
                            (has_mounts && mount_overlay(held, copy_top_level(held, place), place));
    if (is_covered) early_.make(hold_place(held), place);
    return is_covered;
  }

  // By now the name may lead into an overlay, so the original is found from its parent's.
  void plan_below(const fs::path& held, const fs::path& place, const fs::path& name) {
    if (planned_.contains(place / name)) return;
    const int below = open((held / name).c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (below >= 0) planned_.emplace(place / name, FileDescriptor{below, "open a folder"});
  }

  fs::path copy_top_level(const fs::path& held, const fs::path& place) {
    fs::path copy = store_.new_folder();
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
    for (const fs::path entry : spec_.foreign) {
      if (entry == place || !is_at_or_below(entry, place)) continue;
      fs::path cover = entry;
      while (cover != place && !planned_.contains(cover)) cover = cover.parent_path();
      if (cover != place || is_at_or_below(entry, spec_.output())) continue;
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

  bool mount_overlay(const fs::path& original, const fs::path& lower, const fs::path& place) {
    return store_.mount_overlay(original, lower, place,
                                [&](const fs::path& written) { copy_foreign(original, written, place); });
  }

  const ScratchSpec& spec_;
  const std::vector<fs::path>& mounts_;
  LayerStore& store_;
  EarlyCopies early_;
  std::map<fs::path, FileDescriptor> planned_;  // A folder comes before what is in it.
  std::set<fs::path> copied_;                   // A file is copied again if its first mount is refused.
  uintmax_t copied_bytes_ = 0;
  std::pair<uintmax_t, fs::path> largest_;
};

// An overlay answers ELOOP for its own layer, and those of other runs are not this one's to see. So a program
// that walks a folder with the store in it finds only its own output there.
void hide_layers(const ScratchSpec& spec) {
  const fs::path runs = folder_of_runs(spec);
  const auto is_needed = [&](const std::string& folder) { return is_at_or_below(folder, runs); };
  mount_new("tmpfs", std::ranges::any_of(spec.folders, is_needed) ? fs::path{spec.layers} : runs, 0,
            "mode=755");
  fs::create_directories(spec.output());
}

}  // namespace

FileDescriptor cover_with_layers(const ScratchSpec& spec) {
  // All of this comes first, since one folder's layer may cover the next folder.
  std::map<fs::path, FileDescriptor> originals;
  for (const std::string& folder : spec.temporary()) {
    if (!is_at_or_below(folder, spec.working())) originals.emplace(folder, hold_place(folder));
  }
  originals.emplace(spec.working(), hold_place(spec.working()));
  const FileDescriptor shared = hold_place(spec.output());
  const std::vector<fs::path> mounts = mount_places();
  LayerStore store{spec.layers};

  for (const auto& [place, original] : originals) {
    if (place == spec.working()) {
      WorkingCover{spec, mounts, store}.cover(original);
    } else {
      cover_temporary_folder(original, place, spec, mounts, store);
    }
  }
  bool is_shared_covered = false;
  for (const auto& [place, original] : originals) {
    is_shared_covered |= is_at_or_below(spec.output(), place);
    for (const fs::path socket : spec.sockets()) {
      if (is_at_or_below(socket, place))
        show_read_only(path_of_held(original) / socket.lexically_relative(place), socket);
    }
  }
  if (is_shared_covered) {
    hide_layers(spec);
    bind_tree(path_of_held(shared), spec.output());
  }
  FileDescriptor layers = std::move(store).release();
  std::ranges::for_each(layers_in(path_of_held(layers)), note_copies);
  return layers;
}

fs::path folder_of_runs(const ScratchSpec& spec) {
  return fs::path{spec.output()}.parent_path().parent_path();
}

fs::path add_bare_layer(const FileDescriptor& layers, const fs::path& place) {
  const fs::path layer = path_of_held(layers) / "bare";
  fs::create_directories(layer / "written");
  write_file(layer / "place", place.native());
  return layer / "written";
}

std::vector<Layer> layers_in(const fs::path& layers) {
  std::vector<Layer> found;
  for (const fs::path& layer : fs::directory_iterator{layers}) {
    if (fs::exists(layer / "place")) found.push_back({read_file(layer / "place"), layer / "written"});
  }
  return found;
}

}  // namespace skein
