#pragma once

#include "model/scenario/section.hh"

namespace skein {

struct DrawnTime {
  Nanos time{0};
  Nanos most{0};  // That any seed could draw.
};

// A time, 0 by default, or a range from which `draw_key` draws whole milliseconds. The resolved scenario has
// only what was drawn.
DrawnTime read_drawn_time(Section& section, std::string_view key, const Range& range, uint64_t draw_key);

}  // namespace skein
