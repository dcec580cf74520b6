#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "record/late_share.hh"
#include "results/verdict/agreement.hh"
#include "results/verdict/summary.hh"

namespace skein {

// What the rows of packets.csv add up to.
struct PacketTally {
  FateCounts fates;
  uint64_t late = 0, early = 0;
  uint64_t slipped = 0;
  uint64_t late_drops = 0,
           unpunctual = 0;  // Among `late`. The unpunctual ones are late whatever their order.
  uint64_t emulator_drops = 0;
  uint64_t unconfirmed = 0;  // Entered, with no ending.
  uint64_t unentered = 0;    // Ended, with no entry.
  uint64_t repeats = 0;      // Entries or endings after a packet's first.
  Nanos error_p99{0}, worst_error{0};
  PacketNoteTally notes;
  std::map<NodePair, LateShare> pairs;               // Of endpoints.
  std::map<NodePair, PairCheck> checks;              // Likewise, if the run has been checked.
  std::vector<std::optional<PacketId>> last_packet;  // That each endpoint sent.
  std::optional<Agreements> proof;                   // Against the replay that format 2 could keep.
};

// What only the whole parts show, beyond their hosts' facts.
struct Evidence {
  PacketTally packets;
  std::optional<EpochId> disputed_epoch;  // The first whose digest differs between hosts.
  std::vector<RunTime> last_entry;        // For each endpoint, in its own host's part.
  HostGroup absent;                       // Hosts that had died by the time that the result was made.
  HostGroup without_files;  // Hosts that stored their applications' files, which the result lacks.
  std::map<HostId, std::vector<HostStall>> brief_stalls;  // Those of kStallFeltAfter or more.
  const Summary* exact = nullptr;  // Of the same packets in the exact model, if the run has been checked.
};

// The summary of a run that is over.
Summary final_summary(const RunHeader& header, std::span<const HostFacts> hosts, const Evidence& evidence);

// Sets the verdict and its reasons, once the rest of `summary` is filled in. `evidence` is null for a run in
// progress.
void judge(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts,
           const Evidence* evidence);

// Whether a summary.json was made with that host in Evidence::without_files.
bool has_files_out_of_reach(std::string_view summary, std::string_view host);
// Whether one of a summary's `reasons` is only that something came late, by as much as the result shows.
bool is_about_timing_alone(std::string_view reason);

// The stop that took this host alone out of the run, or null.
const Stop* own_failure(const HostFacts& host);
// False if only that host stopped, or only a side that is down.
bool ends_the_run(const Summary& summary, const HostFacts& host, const Stop& stop);

}  // namespace skein
