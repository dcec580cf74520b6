#pragma once

namespace skein {

// Makes the calling thread's namespace a NAT for what comes in by that interface, in an nftables table called
// `skein`. Throws std::runtime_error if the kernel cannot.
void translate_addresses_of(int lan);

}  // namespace skein
