#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "apps/sandbox/folder_rules.hh"
#include "base/cores.hh"
#include "base/work_watch.hh"
#include "cluster/archive/results.hh"
#include "cluster/protocol/live.hh"
#include "cluster/protocol/peer_protocol.hh"
#include "cluster/transport/cluster.hh"
#include "cluster/transport/connection.hh"
#include "cluster/transport/errors.hh"
#include "record/run_records.hh"

// What clients and hosts say to each other. Any request may be answered with a Failure.
namespace skein {

struct Done {
  std::vector<std::string> notes;
};

struct Failure {
  // From most to least telling, when several hosts fail at once.
  enum class Kind : uint8_t { kInput, kNotSaved, kUnfit, kOther, kKnockOn, kCatchingUp };
  Kind kind = Kind::kOther;
  std::string message;
};

// The host has started, and has yet to repair its store. Until then it takes no run and answers nothing about
// results, but other hosts can read and write its store.
class CatchingUp : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Claims an idle host for as long as this connection lasts. Answer: HostReserved. A RunPlan must follow; for
// a replay, after Pieces that add up to the recorded entries. Before those, each Done renews the claim.
struct Reserve {
  std::string run;
};

struct HostReserved {
  using ComesFromOldHosts = void;

  uint64_t least_order = 0;  // For RunPlan::order.
  uint32_t cores = 0;        // Those that it plans its threads by, without --cores.
  double memory_bytes = 0;
  std::string machine;  // From machine_id().
};

struct ReplayPlan {
  std::string run;        // Whose real packets these are.
  RunTime stop = kNever;  // When its synthetic traffic was cut short.
  // A file of every real packet's Entry, as the blocks of a part, in order of time. It is not sent with the
  // plan: each side has its own path.
  std::filesystem::path entries;
  uint64_t packets = 0;          // In that file.
  bool balances_afresh = false;  // The file has no answers of the balancer's.
};

// What rehearsals showed of a host.
struct HostForm {
  double speed = 0;                     // As speeds_of() gives it, or 0 if it was not measured.
  bool is_slow = false, rests = false;  // As in HostPower.
  std::optional<double> network_cores;  // As in ThreadRequest.
  bool has_front = false;               // As in HostPower.
};

// What one host is to run. Answer: Done, once the run has started.
struct RunPlan {
  std::string run;
  std::vector<std::string> hosts;
  std::string bundle;  // From encode_bundle.
  bool offline = false;
  Cores cores;           // This host's share of `emulator_cores`.
  Cores emulator_cores;  // From --cores. Applications stay off them.
  uint32_t workers = 0;
  uint32_t hosts_sharing_cores = 1;
  std::string working_folder;
  std::vector<std::string> environment;  // For applications. If empty, the host's own.
  Nanos elapsed{0};                      // Since the user asked for the run.
  std::optional<ReplayPlan> replay;      // Only with `offline`.
  uint64_t order = 0;                    // As in RunStart.
  // If present, no other run sees what applications change in the working folder and the temporary folders.
  std::optional<FolderRules> own_scratch;
  Nanos host_timeout = kHostSilence;  // The scenario's. Hosts connect before they read that.
  std::vector<HostForm> forms;        // For each host, if they have rehearsed.
  // Only a loss changes who has a satellite, so a study of one knows beforehand which go down. It is off
  // since a slow host then holds the rest up for good: journal/a-slow-machine.md.
  bool no_moves = false;
  std::string places;  // Of `hosts`, as a Roll's text. See Outsiders.
};

// One host's share of the figures in a summary that only grow.
struct Counts {
  Totals totals;
  Usage usage;
  uint64_t epochs_applied = 0, epochs_late = 0, handovers = 0, cross_host_handovers = 0, notices_late = 0;
  uint64_t most_unplaced = 0;
};

// Answer: Status.
struct AskStatus {
  // The latest Progress of hosts of that run which the client reaches, and the host that it asks does not.
  std::string run;
  std::vector<Progress> others;
  std::vector<Counts> counted;  // From the last Status of that run, whichever host gave it.
};

struct Status {
  enum class State : uint8_t {
    kIdle,
    kStarting,
    kRunning,  // Until the run has been put away.
    kLeft,     // The host has dropped out of the run, and knows nothing more of it.
  };
  State state = State::kIdle;
  std::string run;  // Unless it is idle.

  // While it is running:
  std::string summary;                    // The JSON summary so far.
  std::vector<std::string> out_of_reach;  // Hosts that it has lost, or suspects.
  std::vector<Counts> counted;            // For each host, what the summary has.
  Nanos host_timeout = kHostSilence;

  // Its last Progress in the run that `word_on` names. An idle host gives that of its last run, in which
  // others may still be.
  std::string word_on;
  Progress word;

  std::vector<std::string> awaited;  // The runs for which clients hold it.
  bool is_catching_up = false;       // It is repairing its store, or about to restart, and takes no run.
  bool wants_a_gap = false;          // Its upkeep is overdue, and a run would cut that short.

  uint32_t hosts_in_file = kMaxHosts;  // By which it judges how many copies are enough.

  bool is_idle() const { return state == State::kIdle; }
  bool is_running() const { return state == State::kRunning; }
};

// Ends the run on every host. Answer: Done, at once.
struct AskStop {
  std::string run;  // A host in any other does nothing.
};
// Answer: ChangeMade, once every host that is left has it in its log.
struct AskChange {
  std::string run;
  std::vector<std::string> keys;  // As in ChangeRequest.
};
struct ChangeMade {
  RunTime at{};
  int64_t at_unix_ns = 0;
};
// The host restores its copies, in a run only if it `checks` them. Answer: Done, with the trouble. Any
// number of WorkDone may come first.
struct AskRepair {
  bool is_handed_over = false;  // See Arrival.
  bool checks = false;          // It first reads all of its store from the disk.
  bool is_alone = false;        // The other hosts may have yet to be started. Its own key may ask for this.
};
// The host reads its cluster file again, and declines unless that has these hosts. It takes no new run, and
// restarts with that file once it is idle and no client needs it. Answer: Done, at once.
struct AskRestart {
  std::vector<HostSpec> hosts;
};
// Answer: Done; then the process ends. A host that is in a run declines.
struct AskShutDown {};
// Answer: Setup.
struct AskSetup {};
struct Setup {
  std::vector<HostSpec> hosts;  // Of the cluster file that it was started, or will restart, with. No `data`.
  std::string file;             // That file's name.
  std::string data;             // Its data folder.
  bool is_by_cluster_up = false;
  std::string process;  // The same only for one process, at whichever address it is asked.
};
// The host copies its share of what `staying` would lack without `leaving`, whatever file it goes by.
// Answer: Done, with the trouble.
struct AskTakeOver {
  std::vector<HostSpec> staying, leaving;
  bool with_removals = true;     // Not if they may be those of another cluster.
  std::vector<HostSpec> lapsed;  // Those of `leaving` that have been out of the cluster for a while.
};
// For a host that is about to be stopped for that reason. Answer: Done.
struct HandedOver {
  std::vector<HostSpec> heirs;
};
// A host that leaves gives those that stay the streams that its disk cannot seal. Answer: Done, with the
// trouble.
struct AskPassOn {
  std::vector<HostSpec> staying;
};
// In force until the connection closes, or until the client fails to repeat it there. Answer: Done.
struct Hold {
  static constexpr Nanos kRenewedAfter = std::chrono::seconds{1}, kLapsesAfter = std::chrono::seconds{10};

  std::string run;         // Whose client still needs the host, so that `cluster down` waits.
  bool bars_runs = false;  // The host takes no new run.
};

// The calls of Archive. Each is answered with a Listing, unless it says otherwise. Any number of WorkDone
// may come first.
struct AskList {
  std::vector<std::string> running;
};
struct AskListOne {
  std::string run;
};
struct AskSettle {
  std::string run;
  uint32_t least_hosts = 0;  // Decline, unless this many can be reached, this one included.
  bool or_draft = false;
};
struct AskAdopt {
  std::string run;
  std::vector<std::string> hosts;  // As in AskRemove.
};
struct AskKeepRevision {
  std::string run, revision;
};
struct AskAddCheck {
  std::string run, replay;
};
struct AskDraft {
  std::string run;
  uint32_t least_hosts = 0;
};
struct AskCommit {
  std::string run;
  Revision draft;
};
// Answer: Done.
struct AskLeaveToHosts {
  std::string run;
};
// Answer: LastRun.
struct AskLast {
  std::vector<std::string> running;
  bool to_remove = false;
};
struct LastRun {
  std::string run;
};
// Answer: Pieces, and then Done.
struct AskObject {
  ObjectKey key;
};
// Answered likewise.
struct AskExcerpt {
  ObjectKey key;
  uint64_t bytes = 0;
  PacketId packet{};
};
// Answer: Done.
struct AskRemove {
  std::string run;
  std::vector<std::string> hosts;  // Of the client's file, as a Roll has them.
};

// Answer: Holdings, from this host's store alone.
struct AskHoldings {
  std::string run;
};
struct Holdings {
  std::vector<ObjectInfo> objects;
  std::vector<ObjectKey> unsaved;     // Applications' files that are not yet objects, of any run.
  std::vector<std::string> unsealed;  // The runs among the objects' that have streams still open.
};

// Bytes of an object, or of a command's standard stream. An empty piece ends a command's input.
struct Piece {
  uint8_t stream = 0;
  std::string bytes;
};

struct WindowSize {
  uint16_t rows = 0, columns = 0;
};

// Answer: Elsewhere, or Done. After Done the client sends Pieces, WindowSizes and Signals, and the host sends
// Pieces and then Exited.
struct AskExec {
  // The most that the client may have sent with no InputPassed yet. The host can hold them all, so a signal
  // or a hang-up never waits behind input that the command is not reading.
  static constexpr size_t kPiecesAhead = 16;
  // While the command runs, the host keeps within so many steps of the last OutputWritten.
  static constexpr uint32_t kOutputStep = 64 << 10, kOutputStepsAhead = 32;

  std::string endpoint;
  std::vector<std::string> command, environment;
  bool terminal = false;
  WindowSize window;
  std::string run;            // A host in any other refuses.
  bool errors_apart = false;  // With a terminal: standard error is a pipe nonetheless.
};
struct Elsewhere {
  std::string host;
};
// The host has passed one more Piece on to the command.
struct InputPassed {};
// The client has written one more AskExec::kOutputStep.
struct OutputWritten {};
struct Signal {
  int32_t number = 0;
};
struct Exited {
  int32_t status = 0;
};

inline constexpr Nanos kLongestCheckup = std::chrono::minutes{10};

// For `skein doctor`. The answer to each is CheckupReport.
struct AskCheckup {
  Cores cores;
  Nanos duration{0};
};
struct AskPeerCheckup {
  std::vector<std::string> peers;
  bool flood = false;  // Measures bandwidth, not round trips.
  Nanos duration{0};
};
struct CheckupReport {
  std::string json;
};
// Answer: Echo. One that carries `ballast` only loads the network, and gets no answer.
struct AskEcho {
  std::string ballast;
};
struct Echo {
  int64_t unix_ns = 0;
};

// Answer: Done, once it has begun. Each AskEffort is then answered with Rehearsed.
struct AskRehearsal {
  RunPlan plan;
  Nanos longest{0};
};
struct AskEffort {};
// Answer: Done, once the host has put it away.
struct EndRehearsal {};
struct Rehearsed {
  Effort effort;
  std::string machine;
  Cores cores;
  // Summed over the host's cores: what it used, what the kernel and other programs did, and what the
  // hypervisor took.
  Nanos cpu{0}, others_cpu{0}, stolen{0};
  uint64_t peak_rss_bytes = 0;
  uint32_t workers = 0;
  bool is_light = false;
};

using ControlMessage =
    std::variant<Done, Failure, Reserve, RunPlan, AskStatus, Status, AskLive, Live, AskScene, Scene, AskStop,
                 AskRepair, AskShutDown, AskList, AskSettle, Listing, AskObject, AskRemove, Piece, WindowSize,
                 AskExec, Elsewhere, Signal, Exited, AskCheckup, AskPeerCheckup, AskEcho, Echo, AskHoldings,
                 Holdings, AskDraft, AskCommit, AskLast, AskChange, ChangeMade, AskRehearsal, Rehearsed, Hold,
                 HostReserved, AskSetup, Setup, AskLeaveToHosts, AskKeepRevision, AskEffort, AskListOne,
                 AskExcerpt, WorkDone, LastRun, InputPassed, OutputWritten, CheckupReport, EndRehearsal,
                 AskTakeOver, HandedOver, AskPassOn, AskAdopt, AskRestart, AskAddCheck>;

std::string encode_message(const ControlMessage& message);
// Throws WireError.
ControlMessage decode_message(std::string_view bytes);

// A host answered that it will not or cannot do what it was asked.
class HostDeclined : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A host failed only because another did.
class KnockOn : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A host is there, but of no use for now. Clients take it for one that does not answer.
class Unfit : public WireError {
 public:
  using WireError::WireError;
};

// An exception crosses the wire as a Failure, and keeps its kind.
Failure failure_of(const std::exception& error);
[[noreturn]] void throw_failure(const Failure& failure);

}  // namespace skein
