#pragma once

#include <memory>

#include "model/scenario/app_image.hh"
#include "model/scenario/section.hh"

namespace skein {

// Of an entry of `apps`. Null if it names none. `digest_of` may be empty: see Overrides.
std::shared_ptr<AppImage> read_image(Section& section, const DigestOfImage& digest_of);

}  // namespace skein
