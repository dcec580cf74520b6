#include "tools/client/image_digests.hh"

#include <map>
#include <memory>
#include <string>

#include "apps/image/image.hh"
#include "tools/client/working_folder.hh"

namespace skein {

DigestOfImage digests_of_images(const std::filesystem::path& scenario) {
  return [scenario, known = std::make_shared<std::map<std::string, std::string>>()](const std::string& path) {
    std::string& digest = (*known)[path];
    if (digest.empty()) digest = digest_of_image(working_folder_of(scenario) / path);
    return digest;
  };
}

}  // namespace skein
