#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/archive/enrolment.hh"
#include "cluster/archive/results.hh"
#include "cluster/store/catalog.hh"

namespace skein {

// One run, as a survey of the hosts found it.
struct RunView {
  std::string run;
  std::vector<Holding> holdings;
  std::vector<std::string> lost;         // Objects that are damaged, and sound on no host that answered.
  std::vector<std::string> unreachable;  // Hosts that did not answer.
  std::set<std::string> attendees;       // As in Catalog.
  size_t witnesses = 0;
  bool has_outside_witness = false;
  size_t lost_disks = 0;
  bool running = false;  // Some host is still in it.
  bool removed = false;
  bool never_started = false;  // It is then as good as empty. See StartWatch.

  bool has_every_host() const { return unreachable.empty(); }
  bool is_empty() const { return holdings.empty() && lost.empty(); }
  // Whether it has a revision, even a damaged one.
  bool has_revision() const;
  bool has_lost_revision() const;
  // A run that has a result has ended, though a host that was cut off may not have heard.
  bool is_under_way() const { return running && !has_revision(); }
  // These three count damaged objects too. Runs of releases up to 0.3.0 have no start.
  std::optional<RunStart> start() const;
  bool has_records() const;
  HostSet cut_hosts() const;
  // The hosts of the run that may have gone on after all that is in sight: they have no whole part or cut.
  HostSet unfinished_hosts() const;
  std::vector<ObjectInfo> objects() const;
  // Null unless some host has what is counted of it.
  const Holding* find(const PartPrefix& prefix) const;
};

// `running` has runs that are known to be so from elsewhere.
std::map<std::string, RunView> views_of(const Catalog& catalog, const std::vector<std::string>& running = {});
RunView view_of(const Catalog& catalog, const std::string& run);

// The scenario and the parts.
std::vector<PartPrefix> sources_of(const Revision& revision);

}  // namespace skein
