#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/time.hh"

namespace skein {

// What a node did with a packet that reached it at `time`. With no `next`, it had no route for it.
struct RouteChoice {
  RunTime time{};
  std::string node, next;
};

// A line for each choice that a router made for a packet to `destination`, which says why. Without [routing],
// one line does for all.
std::string explain_route(const std::filesystem::path& folder, const std::string& destination,
                          std::span<const RouteChoice> choices);

}  // namespace skein
