#pragma once

#include <string>
#include <string_view>

#include "model/routing/controller.hh"

// A controller's answer as hosts exchange and store it. README.md has the format.
namespace skein {

// Empty for one with no rows.
std::string pack_answer(const ControllerAnswer& answer);
// Throws InputError if the bytes are malformed, or a row does not fit the network.
ControllerAnswer unpack_answer(const Network& network, std::string_view bytes);

}  // namespace skein
