#pragma once

#include "apps/sandbox/spec.hh"

// What only the host can see of a spec's folders: the sandbox has its own sockets, and knows no other user.
// Neither looks into a mount below a temporary folder, which may never answer.
namespace skein {

std::vector<std::string> sockets_in(const ScratchSpec& spec);
std::vector<std::string> foreign_in(const ScratchSpec& spec);

}  // namespace skein
