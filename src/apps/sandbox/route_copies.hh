#pragma once

#include <cstdint>

namespace skein {

// Gives a link's table a copy of each route that the main table has by that link's interface, and no other
// copies. A route's options, such as `initcwnd`, then hold for sockets that have the link's address, as every
// TCP socket does once it connects. Call it in the link's namespace. Returns whether it added, changed or
// removed any options. Throws std::runtime_error.
bool copy_routes_to_link(int interface, uint32_t table);

}  // namespace skein
