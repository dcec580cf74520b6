#pragma once

#include <deque>

#include "dataplane/edge/replay_edge.hh"

namespace skein {

// An offline run's edge, as several tasks that each have a share of the endpoints. Any thread may call it.
class ReplayShares final : public EdgePort {
 public:
  ReplayShares(const ReplayEdgeSetup& setup, uint32_t count)
      : stations_(setup.network, setup.placement, setup.host) {
    count = std::max(std::min(count, stations_.size()), 1U);
    for (uint32_t share = 0; share < count; ++share) shares_.emplace_back(setup, StationShare{share, count});
  }

  void add_tasks_to(std::vector<Task*>& tasks) {
    for (ReplayEdge& share : shares_) tasks.push_back(&share);
  }
  void close_entry() { std::ranges::for_each(shares_, &ReplayEdge::close_entry); }
  bool is_spent() const { return std::ranges::all_of(shares_, &ReplayEdge::is_spent); }
  void finish() { std::ranges::for_each(shares_, &ReplayEdge::finish); }
  Totals totals(RunTime second) const {
    Totals sum;
    for (const ReplayEdge& share : shares_) sum += share.totals(second);
    return sum;
  }

  void arrive(RealHandle packet) noexcept override {
    ReplayEdge& share = shares_[stations_.station_of(packet->entry.to) % shares_.size()];
    share.arrive(std::move(packet));
  }
  void drop(RealHandle packet, Fate fate, Detail detail) noexcept override {
    shares_.front().drop(std::move(packet), fate, detail);
  }
  RealHandle expire(RealHandle packet, RunTime answered) noexcept override {
    return shares_.front().expire(std::move(packet), answered);
  }

 private:
  const StationMap stations_;
  std::deque<ReplayEdge> shares_;
};

}  // namespace skein
