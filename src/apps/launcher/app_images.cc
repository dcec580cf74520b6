#include "apps/launcher/app_images.hh"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <initializer_list>
#include <tuple>

#include "apps/image/account.hh"
#include "apps/sandbox/image_user.hh"
#include "apps/sandbox/mounts.hh"
#include "apps/sandbox/steering.hh"
#include "base/errors.hh"
#include "model/scenario/app_image.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// The first to mount an overlay in a user namespace.
void require_kernel_for_images() {
  const std::string release = kernel_release();
  if (strverscmp(release.c_str(), "5.11") < 0)
    throw std::runtime_error(fmt::format("images need Linux 5.11 or later, and this is {}", release));
}

bool is_on_one_of(const fs::path& place, std::initializer_list<uint32_t> file_systems) {
  struct statfs disk {};
  return access(place.c_str(), W_OK) == 0 && statfs(place.c_str(), &disk) == 0 &&
         std::ranges::count(file_systems, static_cast<uint32_t>(disk.f_type)) > 0;
}

// An overlay cannot write to NFS or to another overlay, where a home or a container may have the store.
fs::path place_for_layers(const fs::path& in_store) {
  for (const fs::path& place : {in_store, fs::path{"/var/tmp"}, fs::path{"/tmp"}}) {
    if (is_on_one_of(place, {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC})) return place;
  }
  return is_on_one_of(in_store, {NFS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC}) ? kSharedMemory : in_store;
}

void set_if_absent(std::vector<std::string>& environment, const std::string& variable) {
  const std::string name = variable.substr(0, variable.find('=') + 1);
  if (std::ranges::none_of(environment, [&](const std::string& other) { return other.starts_with(name); }))
    environment.push_back(variable);
}

LaunchSpec launch_in(const UnpackedImage& unpacked, const AppImage& asked) try {
  const Image& image = unpacked.image;
  const RootFolder root{unpacked.root};
  const ImageAccount account = find_account(root, asked.user.empty() ? image.user : asked.user);
  LaunchSpec launch{.environment = image.environment,
                    .image = {.user = account.user,
                              .group = account.group,
                              .other_groups = account.other_groups,
                              .folder = fs::path{"/"} / image.folder}};
  set_if_absent(launch.environment, "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
  set_if_absent(launch.environment, "HOME=" + account.home);
  set_if_absent(launch.environment, "HOSTNAME=");  // The sandbox fills it in.
  if (!asked.uses_entry_point) {
    if (!root.open("bin/sh")) throw InputError("it has no /bin/sh to run `command`; give `args` instead");
    return launch;
  }
  // A Dockerfile clears its base's entry point with ENTRYPOINT [""].
  if (image.entry_point != std::vector<std::string>{""}) launch.command = image.entry_point;
  std::ranges::copy(asked.arguments.value_or(image.command), std::back_inserter(launch.command));
  if (launch.command.empty()) throw InputError("it names no program to run; give `command` or `args`");
  return launch;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", asked.path, error.what()));
}

}  // namespace

void try_image(const fs::path& working_folder, const AppImage& asked) {
  const fs::path source = working_folder / asked.path;
  if (fs::is_directory(source)) {
    launch_in({.root = source}, asked);
    return;
  }
  const TemporaryFolder room{place_for_layers(fs::temp_directory_path())};
  launch_in({unpack_image(source, room.path() / "root", room.path() / "scratch"), room.path() / "root"},
            asked);
}

AppImages::AppImages(const Scenario& scenario, const Placement& placement, HostId host,
                     const fs::path& working_folder, const fs::path& apps_folder) {
  std::map<std::string, uint32_t> image_of_path;
  std::map<std::tuple<uint32_t, uint32_t, std::string>, uint32_t> layer_of_use;
  const fs::path of_run = fs::absolute(apps_folder).parent_path(), store = of_run.parent_path().parent_path();
  for (const App& app : scenario.apps) {
    if (!app.image || placement.host_of_endpoint[app.endpoint] != host) continue;
    const AppImage& asked = *app.image;
    if (!room_) {
      require_kernel_for_images();
      layers_.room = room_.emplace(place_for_layers(of_run)).path() / "layers";
      fs::create_directory(layers_.room);
    }
    const auto [image, is_new] = image_of_path.try_emplace(asked.path, unpacked_.size());
    if (is_new) {
      unpacked_.push_back(obtain_image(working_folder / asked.path, asked.digest, store / "images",
                                       room_.value().path() / std::to_string(image->second),
                                       has_every_id() ? FileOwners::kKept : FileOwners::kDropped));
      layers_.images.push_back(unpacked_.back().root);
    }
    const auto [layer, is_first] =
        layer_of_use.try_emplace({app.endpoint, app.device, asked.digest}, layer_of_use.size() + 1);
    if (is_first) layers_.image_of_layer.push_back(image->second);
    LaunchSpec& launch = launches_[app.name] = launch_in(unpacked_[image->second], asked);
    launch.image.layer = layer->second;
    if (launch.image.user == 0 && geteuid() != 0) with_stand_ins_.insert(app.endpoint);
    launch.image.out_folder = fs::absolute(apps_folder) / app.name;
  }
}

}  // namespace skein
