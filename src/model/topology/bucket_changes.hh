#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/ids.hh"
#include "model/scenario/scenario.hh"

namespace skein {

struct PlannedEvent;

// What events make of rates, queues and bursts in any epoch. A trace of a link's rate may be many thousands
// of events, none of which ever ends, so each subject's are flattened into steps once.
class BucketChanges {
 public:
  // A link's two ends in ascending order, or a node and kNoNode.
  using Subject = std::pair<NodeId, NodeId>;
  struct Settings {
    BucketSpec bucket;
    RateChange rate;                           // What becomes of the usual rate, or of a trace's values.
    std::optional<double> new_rate_bps, loss;  // If events set them.
    double usual_traced = 0;  // The rate or share that sizes a traced link's queue, before `rate`.
    Nanos added_delay{0};
    uint64_t end_epoch = UINT64_MAX;  // The next in which they may differ.
    RunTime until = kNever;  // The same to the nanosecond: an endpoint's loss may end within an epoch.
  };

  BucketChanges() = default;
  // Shares the first `kept` layers of `before` (see Calendar), and adds one of these events. They are in the
  // order in which they start, and must outlive it.
  BucketChanges(const BucketChanges& before, size_t kept, std::span<const PlannedEvent> events, Nanos epoch);

  // What stands for a cell as a subject. It is past every node and every area.
  static NodeId node_for_cell(uint32_t cell) { return NodeId{index_of(kNoNode) - 1 - cell}; }

  // Those that some event changes, at any time.
  const std::vector<Subject>& subjects() const { return subjects_; }
  // Whether some event changes a link between this station and one satellite.
  bool changes_a_link_of(NodeId station) const {
    return std::ranges::any_of(layers_,
                               [&](const auto& layer) { return layer->link_ends.contains(station); });
  }
  // Whether some event gives a group or a region a burst.
  bool gives_an_area_a_burst() const {
    return std::ranges::any_of(layers_, [](const auto& layer) { return layer->gives_an_area_a_burst; });
  }
  bool sets_a_discipline() const {
    return std::ranges::any_of(layers_, [](const auto& layer) { return layer->sets_a_discipline; });
  }
  // `usual` after the events that name either subject.
  Settings in(uint64_t epoch, const BucketSpec& usual, Subject first,
              Subject second = {kNoNode, kNoNode}) const;
  // The same for one direction of a terminal's link, whose areas' events count too.
  Settings of_terminal(RunTime time, const BucketSpec& usual, Direction direction, NodeId terminal,
                       NodeId satellite, std::span<const NodeId> areas) const;

 private:
  enum Setting : uint8_t { kUpRate, kDownRate, kRain, kQueue, kBurst, kLoss, kDelay, kManagement, kSettings };
  using Winners = std::array<const PlannedEvent*, kSettings>;  // Null for a setting that is as usual.
  struct Step {
    RunTime start{};
    Winners winners{};
    std::vector<std::pair<Setting, const PlannedEvent*>> started;  // Just then.
  };

  struct Layer {
    std::map<Subject, std::vector<Step>> steps;
    std::vector<Subject> subjects;
    std::set<NodeId> link_ends;
    bool gives_an_area_a_burst = false, sets_a_discipline = false;
  };

  // All whose events bear on one bucket.
  struct Subjects {
    Subject first, second;
    std::span<const NodeId> areas;
  };

  // The newest events that hold at some time, over several subjects.
  struct Found {
    Winners newest{};
    RunTime until = kNever;
  };

  RunTime start_of(uint64_t epoch) const {
    return epoch == UINT64_MAX ? kNever : RunTime{epoch_ * static_cast<int64_t>(epoch)};
  }
  void find(RunTime time, Subject subject, Found& found) const;
  Found find(RunTime time, const Subjects& subjects) const;
  Settings apply(RunTime time, const Subjects& subjects, const BucketSpec& usual, Direction direction) const;
  // The event whose value a ramp starts from, if any.
  const PlannedEvent* before_ramp(const PlannedEvent& ramp, Setting setting, const Subjects& subjects) const;
  // How far its ramp has come in the middle of that time's epoch, from 0 to 1.
  double progress_of(const PlannedEvent& planned, RunTime time) const;
  std::vector<Step> flatten(std::span<const PlannedEvent* const> events) const;

  Nanos epoch_{1};
  std::vector<std::shared_ptr<const Layer>> layers_;
  std::vector<Subject> subjects_;
};

}  // namespace skein
