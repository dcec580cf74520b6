#pragma once

#include <span>
#include <vector>

#include "model/placement/deal.hh"
#include "model/placement/plane_survey.hh"

namespace skein {

// Deals groups of satellites out to hosts. It makes the busiest host's work, over that host's speed, as small
// as it can in the surveyed slots, with crossings counted. It cuts few shells, each between few hosts. Every
// host gets a group if there are enough.
class PlaneCutter {
 public:
  // `group_of` is from group_satellites(), and not empty.
  PlaneCutter(const PlaneSurvey& survey, std::vector<uint32_t> group_of, std::span<const double> speeds);
  // By traffic: each satellite is a group, and any link may be cut. The survey must have some traffic.
  PlaneCutter(const PlaneSurvey& survey, std::span<const double> speeds);
  // The same, for another survey's load.
  PlaneCutter with(const PlaneSurvey& survey) const;

  size_t groups() const { return groups_.size(); }
  uint32_t group_of(uint32_t satellite) const { return group_of_[satellite]; }
  double work_of(uint32_t group) const { return groups_[group].mean; }

  // Each satellite's host.
  std::vector<HostId> cut() const;
  // The same, a little worse, in a hundredth of the time.
  std::vector<HostId> sketch() const;
  // The same for other speeds, moving little from an earlier answer. A host with a speed of 0 gets nothing.
  std::vector<HostId> recut(std::span<const HostId> host_of, std::span<const double> speeds) const;
  // Each host's mean work over its speed. It is 1 for a fair share with no crossings. One with a speed of 0
  // has 0, and its satellites count as shared out.
  std::vector<double> loads(std::span<const HostId> host_of, std::span<const double> speeds) const;
  // That of whichever host is busiest, in the mean slot.
  double busiest(std::span<const HostId> host_of) const;

 private:
  std::vector<uint32_t> hosts_of_groups(std::span<const HostId> host_of) const;

  std::vector<double> speeds_;
  bool has_traffic_, is_by_traffic_ = false;
  std::vector<SatelliteGroup> groups_;
  std::vector<uint32_t> group_of_;  // For each satellite.
};

}  // namespace skein
