#pragma once

#include <string>

namespace skein {

// The checkout's path. Only one object has it, so that a compiler's cache serves the tests of every checkout.
std::string source_folder();

}  // namespace skein
