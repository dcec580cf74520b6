#include "model/scenario/read_image.hh"

#include <fmt/format.h>

#include "base/errors.hh"

namespace skein {
namespace {

bool is_digest(std::string_view text) {
  constexpr std::string_view kPrefix = "sha256:";
  return text.starts_with(kPrefix) && text.size() == kPrefix.size() + 64 &&
         text.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

// The resolved scenario gets the digest, so every host and every later run is held to it.
std::string read_digest(Section& section, const AppImage& image, const DigestOfImage& digest_of) {
  std::string given = section.has("image_digest") ? section.text("image_digest") : "";
  if (section.has("image_digest") && !is_digest(given))
    section.refuse("image_digest", "write sha256: and 64 hexadecimal digits");
  if (!digest_of) return given;
  std::string found;
  try {
    found = digest_of(image);
  } catch (const InputError& error) {
    section.refuse("image", error.what());
  }
  if (!given.empty() && given != found) {
    section.refuse("image_digest", fmt::format("{} is now {}; bring the other image back, or remove this key",
                                               image.path, found));
  }
  section.resolve("image_digest", toml_string(found));
  return found;
}

}  // namespace

std::shared_ptr<AppImage> read_image(Section& section, const DigestOfImage& digest_of) {
  if (!section.has("image")) {
    section.forbid({"image_digest", "args", "user"}, "this is for an application with an image; remove it");
    return nullptr;
  }
  auto image = std::make_shared<AppImage>(
      AppImage{.path = section.text("image"), .uses_entry_point = !section.has("command")});
  if (image->path.empty()) section.refuse("image", "this is empty; name an archive or a root folder");
  if (section.has("user")) image->user = section.text("user");
  if (!image->uses_entry_point)
    section.forbid({"args"}, "these go to the entry point, which `command` replaces; give one of the two");
  if (section.has("args")) {
    for (const std::string& word : image->arguments.emplace(section.texts("args", /*may_be_none=*/true)))
      if (word.find('\0') != std::string::npos) section.refuse("args", "text cannot hold \\u0000; remove it");
  }
  image->digest = read_digest(section, *image, digest_of);
  return image;
}

}  // namespace skein
