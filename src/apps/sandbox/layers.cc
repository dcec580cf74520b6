#include "apps/sandbox/layers.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <future>

#include "apps/sandbox/mount_calls.hh"
#include "apps/sandbox/mounts.hh"
#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// What a command takes from its station.
constexpr std::array kStationsFolders{"/proc", "/sys"};
constexpr std::array kStationsFiles{"/etc/hosts",      "/etc/resolv.conf", "/etc/hostname",
                                    "/etc/machine-id", "/etc/host.conf",   "/etc/gai.conf"};
constexpr const char* kPlaces = "room/places";

// Short names also keep a user's commas and colons out of the overlay's options.
fs::path source_named(const auto& name) { return fmt::format("{}/layers/{}", kStationsFolder, name); }
fs::path within(const fs::path& root, const fs::path& place) { return root / place.relative_path(); }

void make_open_folder(const fs::path& folder) {
  if (!fs::exists(folder.parent_path())) make_open_folder(folder.parent_path());
  if (fs::create_directory(folder)) check_call(chmod(folder.c_str(), 0755), "make " + folder.string());
}

// /dev itself is in the layer, so that a new name there, such as a logger's socket, stays on its endpoint. A
// mount of ptmx alone finds no terminals.
void make_places_for_devices(const fs::path& places) {
  make_open_folder(places / "dev/pts");
  fs::create_symlink("pts/ptmx", places / "dev/ptmx");
  for (const fs::directory_entry& entry : fs::directory_iterator{"/dev"}) {
    const fs::path place = within(places, entry);
    if (entry.path() == "/dev/log" || fs::exists(fs::symlink_status(place))) continue;
    if (std::error_code gone; entry.is_symlink(gone)) {
      fs::copy_symlink(entry, place, gone);
    } else if (entry.is_directory(gone)) {
      make_open_folder(place);
    } else {
      write_file(place, "");
    }
  }
}

// One that has gone since it was listed is left empty.
void bring_devices(const fs::path& root, const FileDescriptor& places) {
  mount_new("devpts", root / "dev/pts", MS_NOSUID | MS_NOEXEC, "newinstance,ptmxmode=0666,mode=0620");
  for (const fs::directory_entry& place : fs::directory_iterator{path_of_held(places) / "dev"}) {
    const fs::path device = "/dev" / place.path().filename();
    if (!place.is_symlink() && device != "/dev/pts" && fs::exists(device))
      bind_tree(device, within(root, device));
  }
}

// They lie between each layer and its image, and hide whatever that has there. So no mount follows its links.
void make_mount_places(const fs::path& places) {
  for (const char* const folder : kStationsFolders) make_open_folder(within(places, folder));
  for (const char* const folder : {"/etc", kOutInImage, kScenarioInImage})
    make_open_folder(within(places, folder));
  for (const char* const file : kStationsFiles) write_file(within(places, file), "");
  make_places_for_devices(places);
}

// Without `volatile`, each layer's end would sync the whole disk.
StationLayer mount_in_new_space(const fs::path& image, const fs::path& own) {
  for (const char* const folder : {"upper", "work"}) make_open_folder(own / folder);
  take_own_mounts();
  const std::string options =
      fmt::format("lowerdir={0}:{1},upperdir={2}/upper,workdir={2}/work,userxattr,volatile",
                  source_named(kPlaces).string(), image.string(), own.string());
  mount_new("overlay", source_named("root"), 0, options.c_str());
  return {{open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC), "keep a mount namespace"},
          hold_place("/")};
}

void change_root_to(int folder) {
  check_call(fchdir(folder), "enter a root folder");
  check_call(chroot("."), "change the root folder");
}

}  // namespace

void keep_sources_of_layers(const LayersSpec& spec) {
  if (spec.images.empty()) return;
  const auto keep = [](const fs::path& folder, const fs::path& place) {
    fs::create_directories(place);
    bind_tree(folder, place);
  };
  for (size_t image = 0; image < spec.images.size(); ++image) keep(spec.images[image], source_named(image));
  keep(spec.room, source_named("room"));
  fs::create_directory(source_named("root"));
  make_mount_places(source_named(kPlaces));
}

std::vector<StationLayer> mount_layers(const LayersSpec& spec) try {
  std::vector<StationLayer> layers;
  for (const uint32_t image : spec.image_of_layer) {
    const fs::path own = source_named("room") / std::to_string(layers.size());
    layers.push_back(std::async(std::launch::async, mount_in_new_space, source_named(image), own).get());
  }
  return layers;
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format(
      "no layer can be laid over an image ({}). That needs the kernel's overlay module, and ext4, "
      "XFS or Btrfs under the store, /var/tmp or /tmp",
      error.what()));
}

HeldLayer enter_space_of_layer(int space, int machines_root) {
  check_call(setns(space, CLONE_NEWNS), "enter a layer's mount namespace");
  change_root_to(machines_root);
  take_own_mounts();
  return {hold_place(source_named("root")), hold_place(source_named(kPlaces))};
}

// It is moved over the old root, since a process in a plain chroot can make no user namespace.
void make_layer_the_root(const HeldLayer& held, const LaunchSpec& spec) {
  const FileDescriptor& layer = held.root;
  const auto bring = [&](const fs::path& from, const char* to) {
    bind_tree(from, within(path_of_held(layer), to));
  };
  for (const char* const folder : kStationsFolders) bring(folder, folder);
  for (const char* const file : kStationsFiles) bring(file, file);
  bring_devices(path_of_held(layer), held.places);
  bring(spec.image.out_folder, kOutInImage);
  if (std::error_code absent; fs::is_directory(spec.folder, absent)) bring(spec.folder, kScenarioInImage);
  check_call(fchdir(layer.get()), "enter a layer");
  check_call(mount(".", "/", nullptr, MS_MOVE, nullptr), "make a layer the root");
  change_root_to(layer.get());
  make_open_folder(spec.image.folder);
  fs::current_path(spec.image.folder);
}

}  // namespace skein
