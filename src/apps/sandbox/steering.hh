#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/file_descriptor.hh"

// Receive packet steering: a packet is queued for one core, which runs the network stack for it.
namespace skein {

// Whether this machine lets the caller's sandbox steer.
bool may_steer();
// Calls `add`, which makes that interface in the calling thread's network namespace. False if the kernel does
// not let it be steered.
bool add_steered(const std::string& interface, unsigned core, const std::function<void()>& add);

// A packet socket that only counts the frames which an interface takes in. It sees them on the steered core,
// before any ingress queue of an application's.
FileDescriptor open_tap(int interface);
// Since the last call.
uint32_t frames_tapped(const FileDescriptor& tap) noexcept;

// Whether a veth tells a sender that it dropped a packet. Otherwise one that met a full queue would be
// recorded as delivered. It tries one, so only a sandbox can find that it does.
bool kernel_reports_veth_drops();
std::string kernel_release();

// As the kernel reads it: hexadecimal, with a comma after each 32 cores.
std::string mask_of(unsigned core);

}  // namespace skein
