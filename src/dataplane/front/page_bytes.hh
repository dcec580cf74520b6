#pragma once

#include <string>
#include <string_view>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/front/feed.hh"

// A page of the feed on its way to another host. A run's hosts have the same version.
namespace skein {

bool is_blank(const Feed::Page& page);
void append_page(const Feed::Page& page, std::string& bytes);
// Takes one from the start of `bytes`, and adds it to `page`. False if it is malformed.
bool take_page(std::string_view& bytes, const EngineSetup& setup, Feed::Page& page);

}  // namespace skein
