#include "support/source_folder.hh"

namespace skein {

std::string source_folder() { return SKEIN_SOURCE_DIR; }

}  // namespace skein
