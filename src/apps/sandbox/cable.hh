#pragma once

#include <memory>

#include "apps/sandbox/plug.hh"

// What `skein attach` lays between an interface outside a run and an endpoint's LAN. Each end reads Ethernet
// frames from a plug, and passes them on through a stream. The LAN's end is a guest of `skein exec`, so it
// may be on another machine, and needs no privilege. It first sends its LanPlace.
//
// While the stream is full, frames wait in memory, and then at their plug. Those that either end loses are
// added to an eventfd, which the LAN's end has from its host as descriptor 3.
//
// While the outer interface is down, the LAN's port has IFF_NOARP, for the host to see. That means nothing to
// a bridge, so no frame is lost to it. Likewise, the port's group is an MTU that is too low for the port
// itself, or 0.
namespace skein {

inline constexpr const char* kLanEndArgument = "--internal-lan-end";
// The LAN's end also adds these to the eventfd: as frames begin to flow, and once the last has been passed
// on, unless some went round the cable.
inline constexpr uint64_t kCableLaid = uint64_t{1} << 40, kCableEmptied = uint64_t{1} << 52;

// The outer end. It ends the process once the other has ended, or with status 1 once the plug fails.
// The status is 1 after a detour too.
[[noreturn]] void carry_frames(std::unique_ptr<Plug> plug, int stream);

// Returns only if kLanEndArgument is absent.
void become_lan_end_if_asked(int argc, char** argv);

}  // namespace skein
