#pragma once

#include "base/waivers.hh"
#include "model/scenario/section.hh"

// All that is known of earlier scenario formats. As a scenario is opened, its format is turned into waivers
// and settings, and nothing else looks at the number. It keeps the meaning that it had, mistakes included.
namespace skein {

// For a scenario that states none.
int implied_format(const toml::table& table);
// Empty for the present format.
Waivers waivers_of(int format);

}  // namespace skein
