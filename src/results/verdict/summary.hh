#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "record/host_facts.hh"
#include "results/verdict/blame.hh"
#include "results/verdict/exact_check.hh"
#include "results/verdict/largest_partition.hh"
#include "results/verdict/packet_notes.hh"
#include "results/verdict/user_summary.hh"

namespace skein {

inline constexpr int kResultFormat = 1;

// From best to worst.
enum class Verdict : uint8_t { kValid, kUsable, kUnchecked, kInexact, kLate, kDegraded, kIncomplete };
std::string_view name_of(Verdict verdict);
// Throws InputError.
Verdict verdict_named(std::string_view name);
// `strict` takes `usable` for `late`.
int exit_status_of(Verdict verdict, bool strict = false);

// Only for parts of format 2: whether a replay measured what hops out of order did to the real packets.
enum class Proof : uint8_t {
  kNotNeeded,  // There were no such hops, or no real packets.
  kMissing,    // The verdict depends on it.
  kSkipped,    // The run is not valid anyway.
  kReplayed,
};
std::string_view name_of(Proof proof);

// What is known of an endpoint on a lost host.
struct LostEndpoint {
  std::string name;
  std::optional<PacketId> last_packet;  // The last that it is known to have sent.
  RunTime unrecorded_after{};
};

// Satellites with consecutive numbers.
struct SatelliteRun {
  std::string first, last;
  uint32_t count = 0;
};

struct MoveSummary {
  RunTime time{};
  std::string from, to;
  SatelliteRun satellites;
};

struct TakeoverSummary {
  MoveSummary move;
  RunTime lost{}, back{};
};

struct HostSummary {
  std::string name;
  std::vector<SatelliteRun> satellites;
  bool down = false;
  std::optional<RunTime> down_at;
  std::vector<std::string> lost_by, nodes_down;
  uint64_t terminals_down = 0;
  std::vector<LostEndpoint> endpoints_down;
  Usage usage;
  Platform platform;
  std::vector<HostStall> stalls;
  Waits waits;
};

// summary.json. docs/result.md gives each field's meaning.
struct Summary {
  std::string run, name, version;
  uint32_t part_format = kPartFormat;
  uint64_t seed = 0;
  bool offline = false;
  Sync sync = Sync::kExact;
  bool in_order = false;    // No hop ran out of order.
  bool repeatable = false;  // Nor has a fault changed a fate.
  bool exact = false;       // Nor is any setting of `background` on.
  Background background;
  std::optional<ExactCheck> exact_check;  // If there is one, the synthetic figures are the exact model's.
  std::string front_host;                 // With a lead on several hosts, the one that has the endpoints.
  Proof proof = Proof::kNotNeeded;
  std::string replay_of;
  bool running = false;
  Verdict verdict = Verdict::kIncomplete;
  std::vector<std::string> reasons;
  std::optional<Blame> blame;         // For a run that is usable, inexact or late.
  std::vector<std::string> warnings;  // About the scenario and its files. They change no verdict.
  std::optional<Stop> stop;
  unsigned copies = 0;
  int64_t start_unix_ns = 0;
  RunTime time{};  // How far the run has got.
  Nanos duration{0}, startup{0}, wall{0};
  std::vector<std::string> notices_read;  // The endpoints of which some program has read a notice.
  uint32_t satellites = 0, terminals = 0, gateways = 0, endpoints = 0;
  // Over all hosts. In `synthetic` and `real`, `offered` is the sum of the four fates.
  Totals totals;
  Nanos error_p99{0};
  PacketNotes packet_notes;  // Empty while the run is going.
  bool has_controller = false;
  uint64_t answers = 0, answers_late = 0;
  uint64_t epochs_applied = 0, epochs_late = 0, notices_late = 0, handovers = 0, cross_host_handovers = 0;
  uint64_t most_unplaced = 0;  // Terminals for which no satellite had room, at one time.
  uint64_t leaked = 0, lost_records = 0;
  std::vector<HostSummary> hosts;
  std::vector<MoveSummary> moves;
  std::vector<TakeoverSummary> takeovers;
  Nanos host_timeout{};
  std::vector<AppExit> apps;
  std::vector<UserSummary> users;  // Empty until the parts are merged.
};

// For `status` and the progress line, from whichever hosts' latest facts are at hand. Packets in flight are
// left out, and the verdict is the one so far. Hosts that have lost one in the largest partition are down
// themselves.
Summary summary_so_far(const RunHeader& header, std::span<const HostFacts> hosts, RunTime now,
                       const Sides& sides = {});

// Of delivered synthetic packets.
uint64_t mean_delay_ns(const Totals& totals);

std::string to_json(const Summary& summary);
// 0 valid or usable, 3 degraded, 4 unchecked, inexact or late, 5 incomplete, 6 in place of 0 if an
// application failed.
int exit_status(const Summary& summary);
// The same from the text of a summary.json.
int exit_status_of_json(std::string_view summary, bool strict = false);
// Whether that run has yet to be checked against the exact model, and can be.
bool awaits_exact_check(std::string_view summary);

}  // namespace skein
