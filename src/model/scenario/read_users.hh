#pragma once

#include "model/scenario/reading.hh"

// The keys of a traffic entry that has a `model`, or follows a pair's path.
namespace skein {

Words user_keys();

// Gives the entry its UserSettings if it needs any. Call it first.
void read_model(Section& section, Traffic& traffic);
// Reads `along`, in place of the entry's sides.
void read_pair(const Reading& reading, Section& section, Traffic& traffic);
// Whether `names`, which are one side of the entry, stand for PoPs. If so, the entry gets them.
bool read_pops_as_side(const Reading& reading, Section& section, std::string_view key,
                       const std::vector<std::string>& names, Traffic& traffic);
// Reads the rest, once the entry has its sides. It has a user at each of `terminals` unless it gives `flows`.
void read_users(const Reading& reading, Section& section, size_t terminals, Traffic& traffic);

}  // namespace skein
