#pragma once

#include <optional>

#include "cluster/store/store.hh"
#include "record/host_facts.hh"

// What a stored part says, read without a copy of it.
namespace skein {

// Reads only the beginning.
std::optional<RunHeader> read_header(ObjectReader& part);
HostFacts read_facts(ObjectReader& part);

}  // namespace skein
