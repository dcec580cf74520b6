#pragma once

#include "tools/cli/command.hh"
#include "tools/client/client.hh"

namespace skein {

// Prints the verdict and whether the result is saved, and writes its files into `folder` unless that is
// empty. Returns the exit status that goes with the first two. `is_quiet` prints nothing.
ExitStatus present(Client& client, const StoredRun& run, const Revision& revision,
                   const std::filesystem::path& folder, bool strict = false, bool is_quiet = false);

}  // namespace skein
