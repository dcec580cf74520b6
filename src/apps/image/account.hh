#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "apps/image/root_folder.hh"

namespace skein {

struct ImageAccount {
  uint32_t user = 0, group = 0;
  std::vector<uint32_t> other_groups;
  std::string home = "/";
};

// Looks up USER or USER:GROUP, each a name or a number, in an image's /etc/passwd and /etc/group. Nothing
// means root. Throws InputError for a name that is not there.
ImageAccount find_account(const RootFolder& root, std::string_view wanted);

}  // namespace skein
