#pragma once

#include <span>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

// An outsider is a program that has a run's scratch files, and otherwise the machine's own network, processes
// and files. It starts as this program, with kOutsiderArgument before its command, and with a stream socket
// as descriptor 3, which the command inherits.
namespace skein {

inline constexpr std::string_view kOutsiderArgument = "--internal-outsider";

// For a sandbox's init, once it has its layers: what lets one outsider share them.
std::vector<FileDescriptor> lend_layers(const ScratchSpec& spec);

// Lets the outsider at the socket's other end go on. Unless layers are `lent` it makes its own, and this
// returns them, for Scratch::keep(). Throws std::runtime_error if the kernel refuses.
FileDescriptor admit_outsider(const FileDescriptor& socket, const ScratchSpec& spec,
                              std::span<const FileDescriptor> lent);

void become_outsider_if_asked(int argc, char** argv);

}  // namespace skein
