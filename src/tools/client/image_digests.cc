#include "tools/client/image_digests.hh"

#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>

#include "apps/image/image.hh"
#include "apps/launcher/app_images.hh"
#include "tools/client/working_folder.hh"

namespace skein {

DigestOfImage digests_of_images(const std::filesystem::path& scenario, bool tries_them) {
  struct Known {
    std::map<std::string, std::string> digests;
    std::set<std::tuple<std::string, std::string, bool, bool, bool>> tried;
  };
  return [scenario, tries_them, known = std::make_shared<Known>()](const AppImage& image) {
    std::string& digest = known->digests[image.path];
    if (digest.empty()) digest = digest_of_image(working_folder_of(scenario) / image.path);
    // What the arguments are cannot make a host refuse it.
    const std::tuple use{image.path, image.user, image.uses_entry_point, image.arguments.has_value(),
                         image.arguments && image.arguments->empty()};
    if (tries_them && !known->tried.contains(use)) {
      try_image(working_folder_of(scenario), image);
      known->tried.insert(use);
    }
    return digest;
  };
}

}  // namespace skein
