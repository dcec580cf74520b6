#pragma once

#include "base/ids.hh"
#include "cluster/store/store.hh"

// A holder that restarts, or whose connection ends, is left with a sealed mirror and is sent a new one. These
// delete such mirrors from its store. A failure only leaves them there.
namespace skein {

// Those of that host that another in this very store makes needless. It reads them all.
void drop_superseded_mirrors(Store& store, const std::string& run, HostId host);
// All that mirror the same as this one, for when their original is saved.
void drop_mirrors_like(Store& store, const ObjectKey& mirror);

}  // namespace skein
