#pragma once

#include <span>
#include <vector>

#include "model/placement/plane_survey.hh"

namespace skein {

// Deals planes out to hosts. It makes the busiest host's work, over that host's speed, as small as it can in
// the surveyed slots, with crossings counted. It cuts few shells, each between few hosts. Every host gets a
// plane if there are enough.
//
// Short links stay whole where they can: see group_planes(), also for `easy_share`.
class PlaneCutter {
 public:
  // Planes that share a host.
  struct Group {
    std::vector<double> work;  // For each slot.
    double mean = 0;
    // The groups that it trades packets with, and what parting from each would cost either host.
    std::vector<std::pair<uint32_t, double>> partners;
    std::vector<uint32_t> linked;  // The groups that it has links to.
  };

  PlaneCutter(const PlaneSurvey& survey, std::span<const double> speeds, double easy_share);

  // Each satellite's host.
  std::vector<HostId> cut() const;
  // The same for other speeds, moving little from an earlier answer.
  std::vector<HostId> recut(std::span<const HostId> host_of, std::span<const double> speeds) const;
  // Each host's mean work over its speed. It is 1 for a fair share with no crossings.
  std::vector<double> loads(std::span<const HostId> host_of, std::span<const double> speeds) const;

 private:
  std::vector<uint32_t> hosts_of_groups(std::span<const HostId> host_of) const;

  std::vector<double> speeds_;
  bool has_traffic_;
  std::vector<Group> groups_;
  std::vector<uint32_t> group_of_;  // For each satellite.
};

}  // namespace skein
