#pragma once

#include <string_view>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

// An outsider is a program that has a run's scratch files, and otherwise the machine's own network, processes
// and files. It starts as this program, with kOutsiderArgument before its command, and with a stream socket
// as descriptor 3, which the command inherits.
namespace skein {

inline constexpr std::string_view kOutsiderArgument = "--internal-outsider";

// Lets the outsider at the socket's other end go on. Throws std::runtime_error if the kernel refuses.
void admit_outsider(const FileDescriptor& socket, const ScratchSpec& spec);

void become_outsider_if_asked(int argc, char** argv);

}  // namespace skein
