#pragma once

#include <string>
#include <vector>

#include "base/cores.hh"
#include "results/merge/flows.hh"

// What a host tells the live view about its own share of a run.
namespace skein {

inline constexpr Nanos kLiveInterval = std::chrono::milliseconds{100};
inline constexpr size_t kMaxLivePairs = 256;

// A host's running totals at the end of a second, of synthetic and real packets together.
struct HostSecond {
  RunTime time{};
  uint64_t delivered = 0, dropped = 0, releases = 0, late = 0;
};

// One direction of a link, in the last period that was measured.
struct LiveLink {
  NodeId from{}, to{};
  uint32_t millionths = 0;  // Of its rate.
  bool drops = false;
};
// Leaves as many of the fullest as a globe can show, in no order.
void keep_fullest(std::vector<LiveLink>& links);

// How many of each have been sent to one reader.
struct LiveBookmark {
  uint64_t flows = 0, handovers = 0, seconds = 0, node_samples = 0, notices = 0;
};

// Answer: Live.
struct AskLive {
  std::string run;
  LiveBookmark bookmark;
};

struct Live {
  LiveBookmark bookmark;       // For the next request.
  std::vector<FlowRow> flows;  // Of packets that entered or ended here. Rows of one pair and interval add up.
  std::vector<Handover> handovers;
  std::vector<HostSecond> seconds;
  std::vector<PathSample> paths;  // The latest of each pair whose packets have lately entered or ended here.
  RunTime nodes_time{};
  std::vector<NodeTotals> nodes;  // Empty if the reader has this sample already.
  std::vector<Notice> notices;    // But no false alarms.
  bool is_last = false;           // The host is done with the run, and this is all that was left.
  // The endpoints that an event had taken down, or a server's gateways, when `paths` were sampled.
  RunTime paths_time{};
  std::vector<NodeId> endpoints_down, without_satellite;
  std::vector<LiveLink> links;  // They come with `nodes`.
};

// Answer: Scene.
struct AskScene {
  std::string run;
};

struct Scene {
  RunHeader header;
  std::string machine;   // From machine_id().
  Cores critical_cores;  // Where this host has pinned the threads that move packets.
};

// The same for all processes that share a set of cores.
std::string machine_id();

}  // namespace skein
