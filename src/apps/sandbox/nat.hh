#pragma once

#include "apps/sandbox/spec.hh"

namespace skein {

// Makes the calling thread's namespace a NAT for what comes in by that interface, in an nftables table called
// `skein`. Throws std::runtime_error if the kernel cannot.
void translate_addresses_of(int lan);
// Has that NAT give the alias to what leaves by `link` for the alias's peers, as the station's own route
// does.
void translate_to_alias(int lan, int link, const StationAlias& alias);

// Throws std::system_error if the kernel does not say what it has translated.
void require_answers_on_connections();

}  // namespace skein
