#pragma once

#include <sys/types.h>

namespace skein {

// Whether this process can make and configure namespaces without a user namespace of its own.
bool can_administer_namespaces();

// For a new user namespace. Programs keep the user's own numbers. As a false root, tcpdump and the like would
// try to change to another user, who cannot exist there.
void map_own_identity(uid_t user, gid_t group);
// The same, but programs see other numbers.
void map_identity(uid_t user, gid_t group, uid_t shown_user, gid_t shown_group);

// Lets the program that this process becomes open raw sockets and configure its own network, whoever runs it.
void pass_on_network_capabilities();
// Lets it do all that root of its user namespace could.
void pass_on_all_capabilities();

}  // namespace skein
