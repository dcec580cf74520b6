#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/host_set.hh"
#include "base/host_stall.hh"
#include "model/scenario/background.hh"
#include "model/topology/link_load.hh"
#include "record/demand_rows.hh"
#include "record/records.hh"
#include "record/user_second.hh"
#include "record/waits.hh"

// What a host writes down about the run itself, away from the time-critical threads.
namespace skein {

struct Place {
  double lat_deg = 0, lon_deg = 0;
};

// Whether hosts wait for each other without limit, or only as long as they can and still keep time.
// Only runs of releases up to 0.5.1 can be kLoose.
enum class Sync : uint8_t { kExact, kLoose };

// A result keeps the verdict that it was saved with, so new rules for verdicts need a new format.
inline constexpr uint32_t kPartFormat = 10;

struct AppPlace {
  // For the controller's program, which runs on the first host that is up.
  static constexpr EndpointId kOnFirstHost{UINT32_MAX};

  std::string name;
  EndpointId endpoint{};
};

// Enough to read every other record without the scenario. Every host writes the same one, before run time 0.
// describe_network() in results/merge/describe.hh fills the second half.
struct RunHeader {
  std::string run;  // The run's id.
  int64_t start_unix_ns = 0;
  bool offline = false;
  std::vector<std::string> hosts;
  std::vector<HostId> host_of_satellite, host_of_endpoint;

  std::string name;
  std::string version;  // Of skein.
  uint64_t seed = 0;
  Nanos duration{0}, epoch{0};
  bool record_hops = false, record_buckets = false, record_pcap = false;
  uint32_t satellites = 0, gateways = 0, endpoints = 0;
  uint32_t terminals = 0;               // Synthetic ones, and endpoints that are not servers.
  std::vector<std::string> node_names;  // By NodeId: satellites, gateways and endpoints.
  std::vector<Place> ground_places;     // Gateways, then endpoints.

  Sync sync = Sync::kExact;
  std::string replay_of;              // For a replay: the run whose real packets it was given.
  std::vector<std::string> warnings;  // The scenario's.
  RunTime replay_stop = kNever;       // For a replay: when that run was stopped, and so this one is to stop.
  Nanos host_timeout = kHostSilence;
  std::vector<UserEntry> user_entries;
  bool record_loads = false, has_controller = false;
  std::vector<std::string> fleets;  // Their names. Parts before format 7 have none.
  std::vector<AppPlace> apps;       // Those that are to run. Parts before format 8 have none.
  Background background;
  double least_sample = 1;   // That the scenario allows, if one would spare most of its work.
  bool allows_lead = false;  // The scenario has synthetic traffic, and nothing that a lead refuses.
  std::vector<std::string> demand_ends;  // Their names. Empty if the run has no demands.csv.

  uint8_t unused = 0;  // In format 9, which figures a sample withheld.

  uint32_t format = kPartFormat;  // Not stored here: a reader copies it from the part's PartStart.
};

// What a host has counted since its last table, up to its Checkpoint of `time`. A count that has fallen
// wraps. Before format 8 it has totals, which replace the earlier ones, and no time.
struct NodeTable {
  std::vector<NodeTotals> nodes;
  RunTime time{};
};

// This host has cut a peer for good.
struct PeerLoss {
  HostId peer{};
  RunTime time{};
  std::string cause;              // Such as "silent for 2 s".
  uint64_t terminals_served = 0;  // Synthetic terminals on the peer's satellites at that time.
};

// Why this host stopped before the scenario's end.
struct Stop {
  enum class Reason : uint8_t {
    kAsked,     // Ctrl-C or `skein stop`. No fault.
    kHostLoss,  // on_host_loss = "stop".
    kBehind,    // Some host fell 5 s behind.
    kMismatch,  // Hosts disagreed on an epoch's digest.
    kFenced,    // This host alone: it was paused, or cut by the others.
    kFailed,    // This host alone: an error.
    kAppEnded,  // Those of `end_with` have. No fault.
  };
  Reason reason = Reason::kAsked;
  RunTime time{};
  std::string message;  // May be empty.
  // A pause that came once this host's work was done. It counts only if some peer has recorded the loss.
  bool is_after_work = false;
};

struct AppExit {
  std::string name;
  EndpointId endpoint{};
  int32_t status = 0;
  bool failed = false;
  bool killed = false;  // Some process of it outlasted the grace time.
  bool never_started = false;
  Nanos start_late{0};   // How long past its start it waited, whether or not it then began.
  std::string cause;     // Why skein failed it, whatever its status.
  bool is_lost = false;  // With its host, before its end was recorded. Only in a summary.
};

// This host's disk did not take the applications' files, which stay in `folder`; or, with no folder, the
// part.
struct NotStored {
  std::string cause;
  std::string folder;
  // Of the objects that those files would have made. None if they could not be read.
  std::vector<uint64_t> digests;
};

// Something that an endpoint's programs did has made the result unsure.
struct Doubt {
  std::string reason;  // As the verdict gives it.
};

// What the run has cost this host so far. The latest counts, but clock_error is the greatest of all.
struct Usage {
  Nanos startup{0}, wall{0}, cpu{0};
  uint64_t peak_rss_bytes = 0;
  Nanos clock_error{0};
};

// What a host's endpoints run on. It shapes their applications' results, and no scenario can fix it all.
struct Platform {
  std::string kernel;                            // Its release, as uname gives it.
  std::vector<std::string> congestion_controls;  // Every one that some endpoint starts with.
  // What endpoints that name none have, if the machine does not allow them CUBIC.
  std::string stand_in_control;
  bool forces_blocking = false;  // Its applications' descriptors 1 and 2 always block.
};

// The route between two endpoints at one instant, both ends included.
struct PathSample {
  RunTime time{};
  std::vector<NodeId> nodes;
  std::vector<Place> places;
};

// An entry of the run's log of changes.
struct AppliedChange {
  EpochId epoch{};   // From which it is known.
  std::string text;  // A [[changes]] table.
};

// An entry of the same log: what came of one of the controller's views.
struct LoggedAnswer {
  RunTime holds_from{};
  std::string rows;      // From pack_answer(). Empty if it changes nothing.
  bool is_late = false;  // So it has no rows.
  bool is_last = false;  // There was none, since the controller has ended.
  // When its orders became known, and when those that wait for synthetic terminals' queues hold. 0 means
  // `holds_from`.
  RunTime known{}, put_off_until{};
};

// This host's log has routed round a host, which may be this one, for the rest of the run.
struct TakenDown {
  HostId host{};
  RunTime time{};
};

// A majority has confirmed that its log has taken these hosts down.
struct Outvoted {
  HostSet hosts = 0;
};

// Satellites with consecutive numbers have changed host.
struct Move {
  RunTime time{};
  NodeId first{};
  uint32_t count = 0;
  HostId from{}, to{};
};

// The same for satellites of a lost host. They are down from the move's time.
struct Takeover {
  Move move;
  RunTime lost{};  // How far their old host is known to have run them.
  RunTime back{};
};

// Only in format 9: an estimate of a sample's error. Nothing reads its fields.
struct LumpError {};

// PartWriter makes the rest itself.

struct PartStart {
  uint32_t format = kPartFormat;
  HostId host{};
};

struct Capture {
  EndpointId endpoint{};
  RunTime time{};
  std::string packet;
};

// A piece of a file under apps/. A file's pieces are in order. In a FileTail's part, one at offset 0 starts
// its file anew, and one at kRemoved removes it.
struct FilePiece {
  static constexpr uint64_t kRemoved = INT64_MAX;

  std::string path;
  uint64_t offset = 0;
  std::string bytes;
};

// In a FileTail's part: bytes that replace some that the file has.
struct FilePatch {
  std::string path;
  uint64_t offset = 0;
  std::string bytes;
};

// In a FileTail's part: the pieces and patches since the last of these are from this look of its FolderWatch.
struct FilesLook {
  uint64_t number = 0;
  RunTime time{};
  uint64_t untold = 0;     // Files that have changed, and for whose FileState there was no room.
  bool is_remade = false;  // The mirror was begun in mid-run, in another's place.
  // A saved result keeps its files, so a mirror without this is read by the narrower rules of its time.
  bool follows_renames = false;
};

// In a FileTail's part: how long a file is on its host, and how far the copy has got.
struct FileState {
  enum class Copy : uint8_t {
    kWhole,
    kUnchecked,  // It has the length, but some pages may be of an earlier version.
    kBehind,     // It is only the beginning, or an earlier version, or nothing.
    kNoRoom,     // Likewise, and its holder takes no more of it.
  };
  std::string path;
  uint64_t size = 0;
  Copy copy = Copy::kBehind;
  bool is_mixed = false;     // The file has changed in place, and the copy is not known to be of one instant.
  bool has_arrived = false;  // An earlier edition of the mirror had all of this version.
};

// Only up to format 4. Among files that were rescued from a host's disk: a mirror's copy of this one, or with
// no path of any, is older than they are if it last changed before that look.
struct FileOutdated {
  std::string path;
  uint64_t before_look = 0;
};

// Only up to format 4. When a file was last changed, by its host's disk. In a FileTail's part, and among
// rescued files.
struct FileTime {
  std::string path;
  int64_t modified_unix_ns = 0;
};

// In a FileTail's part: a file that was renamed leaves its path, or arrives at its new one. All that a look
// has found leave before any arrives, since one may take another's path.
struct FileMove {
  std::string path;
  uint64_t inode = 0;
  bool is_arrival = false;
};

// How many records have found no room so far.
struct LostRecords {
  uint64_t count = 0;
};

// Between one that opens and one that closes, entries are in no order. Everywhere else, a part that has an
// entry has all that came before it.
struct EntryRound {
  bool is_open = false;
  // A frame that was lost on its way in from this time on may have no entry before this mark.
  RunTime whole_until = kNever;
};

// The last record of a whole part. The last Checkpoint before it holds the host's final totals.
struct PartEnd {
  RunTime time{};
};

// A record's position here is its tag on disk, so add new kinds only at the end.
using Record = std::variant<PartStart, PartEnd, RunHeader, Entry, Ending, Hop, Handover, Notice, LinkSample,
                            AppliedEpoch, Capture, Checkpoint, NodeTable, PeerLoss, Stop, AppExit, Usage,
                            FilePiece, LostRecords, PathSample, NotStored, Platform, AppliedChange, Waits,
                            Move, BucketSample, TakenDown, Outvoted, FilePatch, FilesLook, FileOutdated,
                            FileTime, FileMove, FileState, EntryRound, HostStall, Takeover, UserSecond,
                            LinkLoads, LoggedAnswer, Doubt, LumpError, DemandRows>;

}  // namespace skein
