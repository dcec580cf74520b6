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

struct Evidence;

// For a run that has not kept time, and has all its hosts. `evidence` is null while it lasts.
Blame find_blame(const RunHeader& header, std::span<const HostFacts> hosts, const Evidence* evidence);

// Whether `host` only fed another's front, which never ran out of background. Its stalls then reached nobody.
bool is_hidden_by_lead(const HostFacts& host, std::span<const HostFacts> hosts);

}  // namespace skein
