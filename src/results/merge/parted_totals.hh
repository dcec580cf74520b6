#pragma once

#include <span>

#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

// After a partition both sides carry the traffic of the terminals that they can serve. So that none is
// counted twice, a host counts only while it has the sky of the result's side.
namespace skein {

// The last checkpoint of `part` that counts, or null if its host never went its own way.
const SyntheticTotals* parting_of(const Part& part, std::span<const Part> parts, const Summary& summary);

// From when the result's log gives that host's work to others, if ever. Before format 7, never.
RunTime handed_on_at(HostId host, std::span<const Part> parts, const Summary& summary);

// For each host, when the result's side ceased to have its sky, if ever. Before format 8, never.
std::array<RunTime, kMaxHosts> times_of_parting(std::span<const Part> parts, const Summary& summary);

// The births that it skipped before it lost the result's side. Its later gaps are its own.
uint64_t skipped_with_the_rest(const Part& part, std::span<const Part> parts, const Summary& summary);

// Takes out of that host's facts what came of its own sky.
void count_only_until(const SyntheticTotals& parting, HostFacts& facts);

}  // namespace skein
