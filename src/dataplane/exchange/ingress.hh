#pragma once

#include <vector>

#include "dataplane/exchange/real_exits.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// Takes real packets from outside the workers straight to the worker, or the host, that runs their next
// router. No worker then has to pass one on, so a source's watermark holds for every worker as it stands. For
// one thread at a time, which never waits for an epoch.
class Ingress {
 public:
  Ingress(const EngineSetup& setup, Timeline& timeline, Exchange& exchange, const Watermarks& watermarks,
          RealExits& real_exits)
      : setup_(setup),
        exchange_(exchange),
        watermarks_(watermarks),
        real_exits_(real_exits),
        cursor_(timeline) {}

  // Null if it is out of sight, or not built yet. In sight is what the workers are about to settle, or what
  // is settled already.
  const Slot* slot_at(RunTime time) {
    return time < recent_until_ && time >= recent_->start ? recent_ : look_up(time);
  }

  // Holds the packet if it is out of sight, or its slot is not built yet.
  void route(RealHandle packet);

  // Routes what it can of those held, and returns the earliest time that is left, or kNever. Call it often:
  // it also lets go of old epochs.
  RunTime retry();

 private:
  const Slot* look_up(RunTime time);

  const EngineSetup& setup_;
  Exchange& exchange_;
  const Watermarks& watermarks_;
  RealExits& real_exits_;
  EpochCursor cursor_;
  RunTime in_sight_until_{kSettleAhead};
  const Slot* recent_ = nullptr;
  RunTime recent_until_ = RunTime::min();
  std::vector<RealHandle> held_;  // A heap.
};

// The Ingress and the watermark of one share of the endpoints.
class EdgeIngress final : public EnginePort {
 public:
  EdgeIngress(const EngineSetup& setup, Timeline& timeline, Exchange& exchange, Watermarks& watermarks,
              RealExits& real_exits);

  void inject(RealHandle packet) noexcept override;
  void advance(const EdgeMarks& marks) noexcept override;
  void read_progress(std::span<RunTime> hosts) const noexcept override;

 private:
  const Network& network_;
  HostId host_;
  bool is_front_;
  const CellPlan& cells_;
  RealExits& real_exits_;
  Watermarks& watermarks_;
  Ingress ingress_;
  size_t share_;
};

}  // namespace skein
