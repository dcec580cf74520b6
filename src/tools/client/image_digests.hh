#pragma once

#include <filesystem>

#include "model/scenario/app_image.hh"

namespace skein {

// For Overrides::digest_of_image. It and its copies read each of that scenario's images once, on one thread.
// If it `tries_them`, it also refuses what a host would, for which it must unpack them.
DigestOfImage digests_of_images(const std::filesystem::path& scenario, bool tries_them = true);

}  // namespace skein
