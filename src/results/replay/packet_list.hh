#pragma once

#include <filesystem>

#include "model/topology/network.hh"

namespace skein {

// Turns the table of `skein run --packets` into an EntryFile. Its Nth row becomes packet_id(host 0, N).
// Returns how many there are. Throws InputError.
uint64_t write_listed_entries(const Network& network, const std::filesystem::path& list,
                              const std::filesystem::path& entries);
// Throws as that would.
void check_listed_entries(const Network& network, const std::filesystem::path& list);

}  // namespace skein
