#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// Of an endpoint's satellite at the epoch's start, or 0 if it has none.
double azimuth_deg_of(const Network& network, const Epoch& epoch, uint32_t endpoint);

// When a terminal's obstructions hide one satellite from it. That is judged at each whole millisecond of run
// time, from the orbit itself, so no epoch, slot or change bears on it.
class SightLine {
 public:
  // Nothing hides kNoNode.
  SightLine(const Network& network, uint32_t terminal, NodeId satellite)
      : network_(network),
        obstructions_(network.is_satellite(satellite) ? network.terminal_settings(terminal).obstructions.get()
                                                      : nullptr),
        terminal_(terminal),
        satellite_(satellite) {}

  bool is_blocked(RunTime time) const { return obstructions_ != nullptr && glance(time).is_blocked; }
  // The first time after `from` at which is_blocked() differs, or `limit` if that is sooner.
  RunTime next_change(RunTime from, RunTime limit) const;
  // By one look, so it may also be false near an obstruction.
  bool is_surely_clear(RunTime from, RunTime to) const;
  // The share of packets that are lost between those times, in steps. Empty if none are.
  StepSeries losses(RunTime from, RunTime to) const;

 private:
  struct Glance {
    bool is_blocked = false;
    RunTime sure_until = kNever;
  };

  Glance glance(RunTime time) const;

  const Network& network_;
  const Obstructions* obstructions_;
  uint32_t terminal_;
  NodeId satellite_;
};

}  // namespace skein
