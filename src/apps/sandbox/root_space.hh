#pragma once

// Without root, the sandbox has one id. An image's root needs a user namespace that shows it as 0, and rights
// over its station's network. So that network belongs to such a namespace, which only that root enters.
// Everyone else has the same rights over it from above.
namespace skein {

// Moves the calling thread to new network and IPC namespaces. The first has such an owner if
// `for_images_root`, unless the kernel refuses one.
void enter_new_station(bool for_images_root);

// For a process with one thread. It enters the owner of its network namespace, if that is such a one.
void enter_space_of_images_root();

}  // namespace skein
