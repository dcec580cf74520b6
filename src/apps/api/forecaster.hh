#pragma once

#include <vector>

#include "apps/api/link_view.hh"

namespace skein {

struct Slot;

// What an endpoint is told of one change, and when. It depends on the scenario alone.
struct NoticePlan {
  LinkChange change;
  RunTime warn_at{};       // `planned` is due.
  RunTime settle_at{};     // `done` or `cancelled` is due.
  Nanos told_outage{0};    // In `planned`.
  bool missed = false;     // `planned` is withheld.
  bool is_silent = false;  // It is only recorded as a handover.
};

// Follows one endpoint through the epochs.
class Forecaster {
 public:
  Forecaster(const Network& network, EndpointId endpoint) : network_(network), endpoint_(endpoint) {}

  // Appends what happens during `epoch`, even while the run drains. Give it every epoch, in order.
  void look_at(const Epoch& epoch, std::vector<NoticePlan>& out);

 private:
  void look_for_gaps(const Epoch& epoch, std::vector<NoticePlan>& out);
  void draw_false_alarm(const Slot& slot, bool starts_with_change);
  LinkView likely_successor(const Epoch& epoch) const;
  NoticePlan forecast(const LinkChange& change) const;

  const Network& network_;
  EndpointId endpoint_;
  LinkView link_;
  Nanos last_outage_{0};
  RunTime gap_end_{};  // Of the last gap in its trace.
  RunTime false_alarm_at_ = kNever;
};

}  // namespace skein
