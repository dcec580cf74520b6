#pragma once

#include <string>

#include "base/file_descriptor.hh"

// What `skein attach` lays between an interface outside a run and an endpoint's LAN. Each end reads Ethernet
// frames from a plug, and passes them on through a stream. The LAN's end is a guest of `skein exec`, so it
// may be on another machine, and needs no privilege. It first sends its LanPlace.
//
// Frames have virtio's header, so those that a card has joined, or left without checksums, pass as they are.
namespace skein {

inline constexpr const char* kLanEndArgument = "--internal-lan-end";

struct Plug {
  FileDescriptor file;
  std::string interface;
};

// Both are in the calling thread's namespace, and throw std::system_error.
// A tap that is made here lasts as long as the plug. `name` may have %d.
Plug plug_into_tap(const std::string& name);
Plug plug_into_interface(const std::string& name);

// Ends the process once the stream ends, or with status 1 once the plug fails.
[[noreturn]] void carry_frames(const Plug& plug, int in, int out);

// Returns only if kLanEndArgument is absent.
void become_lan_end_if_asked(int argc, char** argv);

}  // namespace skein
