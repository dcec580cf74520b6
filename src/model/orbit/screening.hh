#pragma once

#include <map>
#include <vector>

#include "model/orbit/constellation.hh"
#include "model/orbit/track.hh"

namespace skein {

// Every object of a file ends up in one of the two lists, in the file's order.
struct Screened {
  std::vector<Track> flying;
  std::vector<LeftOut> left_out;
  // The objects that pass the filter, flying or not: these are what a grid lists.
  std::vector<uint32_t> chosen;
  // Objects that fly with the number of an earlier one: each is the 2nd, the 3rd... to have it.
  std::map<uint32_t, uint32_t> namesakes;
  // Of every object, in a shell with no grid. One that is left out never has the name of another.
  std::vector<std::string> names;
};

// Requires ElementOrbits.
Screened screen(const ShellSpec& spec, OrbitTime time);
// Throws InputError if nothing flies.
void refuse_if_empty(const ShellSpec& spec, const Screened& screened, OrbitTime time);

// Such as 2026-01-31.
std::string day_of(OrbitTime time);

}  // namespace skein
