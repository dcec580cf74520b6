#pragma once

#include <filesystem>

#include "apps/sandbox/spec.hh"

// What only the host can see of a spec's folders: the sandbox has its own sockets, and knows no other user.
// Neither looks into a mount below a temporary folder, which may never answer.
namespace skein {

// A bounded search of a folder stops after this many entries.
inline constexpr size_t kMostLooks = 10'000;

// Whether a folder with these entries is a result or a sweep, which grows with every run.
bool is_output_of_skein(const std::vector<std::filesystem::path>& entries);

std::vector<std::string> sockets_in(const ScratchSpec& spec);
std::vector<std::string> foreign_in(const ScratchSpec& spec);

}  // namespace skein
