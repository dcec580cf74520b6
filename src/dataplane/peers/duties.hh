#pragma once

#include <optional>
#include <vector>

#include "dataplane/exchange/exchange.hh"
#include "dataplane/exchange/watermarks.hh"
#include "model/topology/epoch.hh"

namespace skein {

// Finds the peers that rest, so that a slow one holds nobody up.
//
// A host is on duty in an epoch in which it has a satellite or may keep a cell. Afterwards it may still hold
// packets and queues for others. Once it has none, its frames say so. Its workers can then send nothing until
// it is on duty again, and every host sees when that is in its own epochs.
class Duties {
 public:
  Duties(unsigned hosts, const Exchange& exchange, const Watermarks& watermarks);

  // For each epoch in turn, once it is settled.
  void note(const Epoch& epoch);
  RunTime noted_until() const { return noted_until_; }
  // The peers whose workers have nothing more to send for any epoch that has been noted.
  HostSet resting() const;

 private:
  const Exchange& exchange_;
  const Watermarks& watermarks_;
  HostSet keepers_ = 0;
  HostSet with_satellites_ = 0, off_duty_ = 0;  // In the latest epoch.
  bool has_bursts_ = false;
  std::vector<RunTime> on_duty_until_;
  RunTime noted_until_{};
};

}  // namespace skein
