#pragma once

#include <string>
#include <string_view>

#include "model/routing/controller.hh"

// The lines of JSON that a controller's program reads and writes. docs/controller.md describes them.
namespace skein {

// With its line ending.
std::string view_line(const Network& network, const NetworkView& view);
// Throws InputError, which names the row.
ControllerAnswer read_answer_line(const Network& network, std::string_view line);

}  // namespace skein
