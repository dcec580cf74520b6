#pragma once

#include <string>
#include <vector>

namespace skein {

// What `cluster up` tells a host that it starts. It holds until an `up` has seen every hand-over through.
// Aligned as one word, so that an atomic one needs no library.
struct alignas(2) Arrival {
  // It is being added to the cluster, and may have leftovers of runs that were removed while it was out.
  bool is_joining = false;
  // Hosts that are not in its file have yet to hand over, and may have a result of any run.
  bool is_heir = false;

  bool operator==(const Arrival&) const = default;

  // For `skein host`, and for `cluster up --here`.
  std::vector<std::string> options() const {
    std::vector<std::string> words;
    if (is_joining) words.emplace_back("--joining");
    if (is_heir) words.emplace_back("--heir");
    return words;
  }
};

}  // namespace skein
