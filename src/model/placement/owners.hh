#pragma once

#include <map>
#include <span>
#include <vector>

#include "model/placement/placement.hh"

namespace skein {

// Each satellite's host through a run, as moves and losses change it. Epochs never go back. The answers
// follow from the calls alone, so every host with the same log has the same.
class Owners {
 public:
  // Satellites with consecutive numbers change host as an epoch starts.
  struct Step {
    uint64_t epoch = 0;
    NodeId first{};
    uint32_t count = 0;
    HostId from{}, to{};
    bool is_takeover = false;  // `from` is lost.
  };

  explicit Owners(const Placement& placement)
      : placement_(placement), by_epoch_(placement.moves), lost_in_(placement.hosts, UINT64_MAX) {
    by_epoch_[0] = placement.host_of_satellite;
  }

  const std::vector<HostId>& latest() const { return by_epoch_.rbegin()->second; }
  uint64_t latest_epoch() const { return by_epoch_.rbegin()->first; }

  void move(uint64_t epoch, std::vector<HostId> host_of) { by_epoch_[epoch] = std::move(host_of); }
  // Calls off that epoch's moves to and from the host, and deals its work out in proportion to `spare`, which
  // is 0 for every lost host. With no `spare` it stays there. Returns the satellites that must go down.
  std::vector<NodeId> lose(HostId host, uint64_t epoch, std::span<const double> spare);
  // Those up to and with that epoch, which must be settled, that it has not given before.
  std::vector<Step> take_steps(uint64_t epoch);

 private:
  const Placement& placement_;
  // The latest whose steps are taken, and those that follow.
  std::map<uint64_t, std::vector<HostId>> by_epoch_;
  std::vector<uint64_t> lost_in_;
};

}  // namespace skein
