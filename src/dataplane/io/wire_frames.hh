#pragma once

#include <functional>
#include <string_view>

#include "dataplane/io/offloads.hh"

namespace skein {

// Does a card's work on a frame, and passes on each frame that the wire would carry. It cuts TCP and UDP,
// also inside one tunnel over UDP, GRE or IP. False, with nothing passed on, if it cannot.
bool put_on_wire(std::span<char> frame, const Offloads& offloads,
                 const std::function<void(std::string_view)>& sink);

}  // namespace skein
