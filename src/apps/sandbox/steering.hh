#pragma once

#include <cstdint>
#include <string>

#include "base/file_descriptor.hh"

// Receive packet steering: a packet is queued for one core, which runs the network stack for it.
namespace skein {

// For interfaces made from now on in the calling thread's network namespace. False if the kernel does not
// allow it, or would not report a full queue.
bool steer_new_interfaces(unsigned core);
// A LAN or a tunnel would otherwise share that core's one queue, and drop what does not fit.
void stop_steering_new_interfaces();

// A packet socket that only counts the frames which an interface takes in. It sees them on the steered core,
// before any ingress queue of an application's.
FileDescriptor open_tap(int interface);
// Since the last call.
uint32_t frames_tapped(const FileDescriptor& tap) noexcept;

// Whether a veth of this kernel release is sure to tell a sender that it dropped a packet. Otherwise one that
// met a full queue would be recorded as delivered.
bool reports_veth_drops(const char* release);
bool kernel_reports_veth_drops();
std::string kernel_release();

// As the kernel reads it: hexadecimal, with a comma after each 32 cores.
std::string mask_of(unsigned core);

}  // namespace skein
