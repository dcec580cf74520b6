#pragma once

#include "apps/sandbox/spec.hh"

namespace skein {

// Lets MPTCP in the calling thread's namespace have a subflow for each link. If the station has siblings, its
// addresses open subflows. The second link's is announced to peers too, for a program that listens.
//
// Before Linux 6.1 only root may do that. MPTCP is then switched off in the namespace, so that a program
// which asks for it is refused, and does not run on one path unawares.
void offer_to_multipath(const StationSpec& station);

}  // namespace skein
