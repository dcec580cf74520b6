#pragma once

#include <span>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/host_set.hh"
#include "cluster/agreement/messages.hh"
#include "model/placement/effort.hh"
#include "model/placement/host_power.hh"
#include "record/host_facts.hh"

// What the hosts of a run say to each other, besides packets.
namespace skein {

// A host passes through these in order, except that a packet takes it from kIdle back to kDraining, and that
// it may go to kLeft from any state between kRunning and kDrained.
enum class RunState : uint8_t {
  kPreparing,
  kReady,
  kRunning,
  kStopping,   // Its applications have been told to end.
  kListening,  // They have ended, but its endpoints' kernels may still be talking to other hosts'
               // applications.
  kDraining,   // Every host's have ended, so it closes its endpoints.
  kIdle,       // It makes no more packets, and holds none.
  kDrained,    // It has seen the whole network idle.
  kRecorded,   // Its last records are on their way to its mirrors.
  kClosed,     // It has nothing more to send.
  kEnded,
  kLeft,  // It was paused, or failed, and the others go on without it.
};

// A span in which a host has taken in no packet from its endpoints, and released none.
struct Stillness {
  RunTime since{}, until{};
};

inline auto fields(Stillness& m) { return std::tie(m.since, m.until); }

// Sent to every peer ten times a second, and at each change of state. Only the latest counts.
struct Progress {
  RunState state = RunState::kPreparing;
  HostSet lost = 0;     // Their packets have been given up.
  HostSet failing = 0;  // Lost, or about to be.
  Totals totals;        // Fresher than the checkpoint in `facts`.
  HostFacts facts;
  Stillness still;  // Empty until it drains.
  Effort effort;
  bool waits = false;  // For a silent peer that it has not lost.
};

inline auto fields(Progress& m) {
  return std::tie(m.state, m.lost, m.failing, m.totals, m.facts, m.still, m.effort, m.waits);
}

// From the first host, once all are ready. Choosing the start is that host's only special role.
struct AgreedStart {
  Nanos zero{0};  // On the mesh's shared time scale.
  int64_t unix_ns = 0;
};

// A digest of every epoch that starts before `second` does.
struct EpochDigest {
  uint32_t second = 0;
  uint64_t digest = 0;
};

// The next bytes of the sender's part, for a mirror.
struct PartBytes {
  std::string bytes;
};

// The sender's part is saved, so its mirrors can go.
struct PartSaved {};

// The next bytes of a FileTail of the sender's applications, for a mirror.
struct OutputBytes {
  std::string bytes;
};

// Those files are on two disks at least, so their mirrors can go.
struct OutputSaved {};

// The answer to each OutputBytes.
struct OutputTaken {};

// The sender's disk has stopped answering, or answers again.
struct DiskState {
  bool is_stalled = false;
};

// For the controller: the sender's loads in a period, but for the idle ones.
struct LoadReport {
  LinkLoads loads;
  bool is_last = false;  // Of that period.
};

using PeerMessage =
    std::variant<Progress, AgreedStart, EpochDigest, Stop, PartBytes, PartSaved, HostPower, Round,
                 OutputBytes, OutputSaved, OutputTaken, DiskState, LoadReport, Confirmation>;

template <typename... Types>
bool is_any_of(const PeerMessage& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

PeerMessage to_peer_message(const AgreementMessage& message);
std::string encode_peer_message(const PeerMessage& message);
// Throws WireError.
PeerMessage decode_peer_message(std::string_view bytes);

// Whether no packet is left, judging by each host's latest Progress: all are idle, and on every link between
// two of them as many were received as sent. A host that woke after reporting would have received one more,
// so the reports need not be from one instant. Hosts in `lost`, and links that either end has cut, are left
// out.
bool is_network_empty(std::span<const Progress> hosts, HostSet lost);
// For how much run time every host that is not in `lost` has been still at once. It may be negative.
Nanos shared_stillness(std::span<const Progress> hosts, HostSet lost);

}  // namespace skein
