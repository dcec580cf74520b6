#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// A `later` epoch as it would be if no event began after `now`. Both must be of one version of the sky. That
// is the same whether the events to come are planned or not. It may have no routes.
Epoch expected_epoch(const Network& network, const Epoch& now, Epoch later);

}  // namespace skein
