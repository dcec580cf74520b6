#pragma once

#include "base/input_file.hh"
#include "model/scenario/obstructions.hh"

namespace skein {

struct MapFile {
  SkyMap::Picture picture;
  std::optional<bool> is_in_dish_frame;  // If the file says.
};

// Reads a Starlink dish's answer to dish_get_obstruction_map, as JSON, or the PNG that starlink-grpc-tools
// makes of it. Throws InputError.
MapFile parse_obstruction_map(InputFile& file);

}  // namespace skein
