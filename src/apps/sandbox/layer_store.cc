#include "apps/sandbox/layer_store.hh"

#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "apps/sandbox/mount_calls.hh"
#include "base/files.hh"
#include "base/temporary_folder.hh"

namespace skein {

namespace fs = std::filesystem;

LayerStore::LayerStore(const fs::path& folder) : folder_(hold_place(folder)) {
  // NFS cannot hold a layer, and nor can a container's own overlay or a full disk.
  if (can_hold_layers()) return;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder}) fs::remove_all(entry);
  mount_new("tmpfs", folder, 0, "mode=700");
  folder_ = hold_place(folder);
}

fs::path LayerStore::new_folder() {
  fs::path folder = path_of_held(folder_) / std::to_string(count_++);
  fs::create_directory(folder);
  return folder;
}

// Most is left for the runs' own files.
uintmax_t LayerStore::spare_room() const { return fs::space(path_of_held(folder_)).available / 8; }

// Without `volatile`, the end of every run would wait for all that anyone has written to the layer's disk.
// Only the machine's root may set trusted attributes, which let a folder that was there be renamed.
bool LayerStore::mount_overlay(const fs::path& original, const fs::path& lower, const fs::path& place,
                               const Fill& fill) {
  const auto refused = [this] {
    refusal_ = {errno, std::generic_category()};
    return false;
  };
  struct stat status {};
  if (stat(original.c_str(), &status) < 0) return refused();
  const fs::path layer = new_folder(), written = layer / "written";  // Even a mount that fails spoils it.
  fs::create_directory(written);
  fs::create_directory(layer / "work");
  // An overlay's top folder has the mode and owner of its layer's. Only root can give that away.
  check_call(chmod(written.c_str(), status.st_mode & ALLPERMS), "set a layer's mode");
  [[maybe_unused]] const int kept = chown(written.c_str(), status.st_uid, status.st_gid);
  if (fill) fill(written);
  const bool is_trusted = setxattr(layer.c_str(), "trusted.skein", "", 0, 0) == 0;
  const std::string options =
      fmt::format("lowerdir={0},upperdir={1}/written,workdir={1}/work,volatile,index=off,metacopy=off,{2}",
                  lower.string(), layer.string(), is_trusted ? "redirect_dir=on" : "userxattr");
  if (mount("overlay", place.c_str(), "overlay", 0, options.c_str()) < 0) return refused();
  write_file(layer / "place", place.native());
  return true;
}

bool LayerStore::can_hold_layers() {
  constexpr uintmax_t kLeastRoom = 16 << 20;
  if (fs::space(path_of_held(folder_)).available < kLeastRoom) return false;
  const fs::path trial = new_folder();
  if (!mount_overlay(trial, trial, trial)) return false;
  check_call(umount2(trial.c_str(), MNT_DETACH), "remove a trial overlay");
  return true;
}

void copy_folders(const fs::path& from, const fs::path& to, const fs::path& name) {
  fs::path done;
  for (const fs::path& step : name) {
    done /= step;
    if (std::error_code gone; fs::create_directory(to / done, from / done, gone)) unprotect_folder(to / done);
  }
}

}  // namespace skein
