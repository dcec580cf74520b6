#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "apps/image/image_shelf.hh"
#include "apps/sandbox/spec.hh"
#include "base/temporary_folder.hh"
#include "model/placement/placement.hh"

namespace skein {

// Unpacks the image somewhere for a moment. Throws InputError if a host could not run it as `asked` says.
void try_image(const std::filesystem::path& working_folder, const AppImage& asked);

// The images of one host's applications, unpacked, and room for their layers. It must outlive the sandbox.
class AppImages {
 public:
  // Does nothing if none has an image. Throws InputError for one that cannot be run.
  AppImages(const Scenario& scenario, const Placement& placement, HostId host,
            const std::filesystem::path& working_folder, const std::filesystem::path& apps_folder);

  const LayersSpec& layers() const { return layers_; }
  // For an application with an image: what that gives its launch. The command is empty unless it is the
  // entry point.
  const LaunchSpec& launch_of(const App& app) const { return launches_.at(app.name); }
  // Whether an image's root runs there or on its devices, though root does not run skein.
  bool stands_in_for_root(uint32_t endpoint) const { return with_stand_ins_.contains(endpoint); }

 private:
  std::optional<TemporaryFolder> room_;
  std::vector<UnpackedImage> unpacked_;
  LayersSpec layers_;
  std::map<std::string, LaunchSpec> launches_;
  std::set<uint32_t> with_stand_ins_;
};

}  // namespace skein
