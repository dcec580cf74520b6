#pragma once

#include "apps/sandbox/spec.hh"

namespace skein {

// Whether a sandbox that this process makes, or is in, can give files and processes to any user.
bool has_every_id();

// For a process with one thread, whose root is the image. With every id it simply becomes that user.
// Otherwise the sandbox has one id, which owns every file, and:
//  - A user other than root is that id, as a further user namespace shows it.
//  - Root is that id too, as root_space.hh's namespace shows it. Where there is none, it is only told that
//  its
//    id is 0. Its calls to change a user or an owner succeed, and do nothing.
//    If `init_listens`, it answers those that give up root for good: see root_drops.hh.
void become_user_of_image(const ImageLaunch& image, bool init_listens);

}  // namespace skein
