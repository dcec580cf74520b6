#pragma once

#include <span>
#include <string>

#include "record/host_facts.hh"

namespace skein {

// The chief cause of a run's lateness.
struct Blame {
  enum class Cause : uint8_t {
    kHypervisor,
    kLoad,
    kStalls,
    kEdge,
    kLinkState,
    kNetwork,
    kApplications,
    kRough,
    kLumps,
    kSlack
  };

  Cause cause = Cause::kStalls;
  std::string host;  // Empty if no one host stands out.
  std::string text;  // The cause in a sentence, and then what to do.
};
std::string_view name_of(Blame::Cause cause);

// For a run that has not kept time, and has all its hosts.
Blame find_blame(const RunHeader& header, std::span<const HostFacts> hosts);

}  // namespace skein
