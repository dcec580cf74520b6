#pragma once

#include <string>
#include <string_view>

namespace skein {

// The Ethernet frame that answers an ARP request or a neighbour solicitation for the stations' next hop.
// Empty for any other frame, of any length.
std::string next_hops_answer(std::string_view frame);

}  // namespace skein
