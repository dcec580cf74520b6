#pragma once

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// While the workers are up to this far behind the clock, links are still built ahead for endpoints and their
// notices. So those keep time while a silent host is awaited.
inline constexpr Nanos kLongestLag = kHostSilence;

// Numbers of epochs. Route tables are most of a timeline's memory, so fewer epochs have them.
struct BuildAhead {
  uint64_t links = 0, routes = 0;
};

// How far past its foremost cursor a timeline builds: `ahead`, and what the scenario needs on top.
BuildAhead epochs_ahead(const Network& network, Nanos ahead);

// What a slot's memory depends on, besides the network's nodes.
struct SlotSize {
  size_t stride = 0;  // Of the route table.
  size_t links = 0, antennas = 0;
  size_t rows_elsewhere = 0;  // Of the route table: those that only other hosts have.
};
SlotSize size_of(const Network& network, const Slot& slot);

// Where things go down often, slots are short and each has a table. Those are routed only this far ahead, or
// in real time for as long as a whole slot takes to build.
inline size_t most_tables_ahead(const Network& network, size_t stride) {
  constexpr size_t kFewest = 3, kMostBytes = 1 << 30;
  return std::max(kFewest, kMostBytes / (network.routers() * stride + 1));
}

// About how much memory a timeline takes, in a run that has got as far as `until`.
uint64_t timeline_bytes(const Network& network, BuildAhead epochs, SlotSize size, RunTime until = kNever);

// How many epochs a timeline adds to `ahead`, so that it begins a slot twice its `build_time` before the slot
// is needed. They may add a quarter to its memory.
uint64_t epochs_early(const Network& network, BuildAhead ahead, SlotSize size, Nanos build_time);

// How often, over the whole run, an event starts a slot within a regular one.
double extra_slots_per_s(const Network& network);
// Those and the regular ones.
double slots_per_s(const Network& network);

// About how much processor time a slot takes to build, with its routes and any flows that run whole.
double slot_cpu_seconds(const Network& network);

// Throws InputError if the timeline needs more memory than this machine has.
void check_timeline_fits(const Network& network, BuildAhead epochs, SlotSize size);

}  // namespace skein
