#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

struct seccomp_notif;

// A program that poses as an image's root is still told that it is root after it has given that up. An entry
// point that then starts itself again would do so for ever. So init counts such calls, and ends that.
namespace skein {

// The first steps of a seccomp filter. A call that gives up root for good gets `action`, and others go on.
std::vector<sock_filter> steps_for_root_drops(uint32_t action);
bool is_root_drop(const seccomp_notif& call);

// Starts the caller's count, which its descendants inherit.
void start_counting_root_drops();
// Returns 0, or the error for a call that is one too many. It then says why, on the caller's standard error.
int count_root_drop(const seccomp_notif& call);

}  // namespace skein
