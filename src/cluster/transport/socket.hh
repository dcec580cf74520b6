#pragma once

#include <poll.h>

#include <optional>
#include <span>
#include <string>

#include "base/file_descriptor.hh"
#include "cluster/transport/connection.hh"

// TCP sockets that never block, that the kernel does not pace, and that programs we start don't inherit.
namespace skein {

// Throws WireError. The first look-up of a name may outlast the deadline.
FileDescriptor connect_to(const std::string& address, uint16_t port, Deadline deadline);
// An empty address means every interface, over both IP versions. Throws std::system_error, or WireError for
// an unknown name.
FileDescriptor listen_on(const std::string& address, uint16_t port);
uint16_t bound_port(int socket);
bool is_bound_to_loopback(int socket);
// Whether this is an IP address of loopback, in any spelling, or "localhost". No name is looked up.
bool spells_loopback(const std::string& address);
// Bytes that tell one caller's machine from another's: its IPv4 address, or the /64 of its IPv6 one, since a
// machine may have all of that. Empty if the caller has already gone.
std::string origin_of(int socket);
// Sends small messages at once, and notices a peer that has lost power.
void tune_connected(int socket);
// Starts with a large receive buffer, which the kernel would otherwise grow only after it had been too small.
void widen_window(int socket);
// For a connection whose owner has its own limit on the other end's silence.
void end_keepalive(int socket);
// The kernel then holds at most this many bytes each way.
void limit_buffers(int socket, int bytes);
// How many bytes the other end has acknowledged, or nothing if that is all of them.
std::optional<uint64_t> acknowledged_of_more(int socket);
// How many segments the other end has acknowledged so far, in order or not.
uint32_t segments_delivered(int socket);
// How many times in a row the kernel has tried the other end again without an answer. A reader that is only
// slow still answers, so this stays 0.
unsigned unanswered_tries(int socket);
// In the orderly way, and not by a reset.
bool is_closed_by_peer(int socket);

// Waits for poll's `events`, or for an error. False if the deadline passed first.
bool wait_for(int descriptor, short events, Deadline deadline);
bool wait_for(std::span<pollfd> wanted, Deadline deadline);

}  // namespace skein
