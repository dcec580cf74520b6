#pragma once

#include <filesystem>

#include "model/topology/network.hh"

namespace skein {

// Turns the table of `skein run --packets` into an EntryFile. Its Nth row becomes packet_id(host 0, N).
// Throws InputError.
void write_listed_entries(const Network& network, const std::filesystem::path& list,
                          const std::filesystem::path& entries);
// Throws as that would.
void check_listed_entries(const Network& network, const std::filesystem::path& list);

}  // namespace skein
