#pragma once

#include <string_view>

namespace skein {

// Stands for what is lost of an application's standard output or error.
inline constexpr std::string_view kLogGapMark =
    "\nskein: output is missing here, because the disk refused it\n";

}  // namespace skein
