#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hh"
#include "cluster/store/transfer.hh"

namespace skein {

struct Holding {
  ObjectInfo info;
  std::vector<HostId> holders;  // Positions in the cluster file.
  std::vector<Holding>
      rivals;  // Other contents under the same key. Only the run's result can tell which is right.
  Roll roll;   // Of a tombstone.

  bool is_held_by(HostId host) const {
    return std::find(holders.begin(), holders.end(), host) != holders.end();
  }
};

// What the hosts that answered hold, and how far that can be trusted to be all.
struct Catalog {
  std::vector<Holding> objects;  // Sorted by key. A removed run has only its tombstone.
  std::set<ObjectKey> damaged;   // Some host has set its copy aside. Another may have a sound one.
  std::set<std::string> running;
  std::vector<HostId> reachable;
  std::set<HostId> busy, catching_up;  // Those that are in a run, and the others that have not caught up.
  std::vector<std::string> unreachable;
  // In a catalog of one run: the hosts that were in it and certainly have the same disk, and their number.
  std::set<std::string> attendees;
  size_t witnesses = 0;
  // Whether some disk that has mirrored it, or taken it over, is certainly the same.
  bool has_outside_witness = false;
  // Those that the witnesses have noted, and that are not in sight. None if some disk vouches.
  Roll lost_disks;
  bool has_unsealed = false;   // Some host has a stream of it that is not yet an object.
  bool has_overruled = false;  // Some host has a tombstone that does not count. See removals.hh.
  bool all_caught_up = true, any_caught_up = false;

  bool has_every_host() const { return unreachable.empty(); }
  // Whatever is saved is on two hosts, so one silent host hides nothing, unless another lost its copy.
  bool has_every_run() const { return has_every_host() || (unreachable.size() == 1 && all_caught_up); }
  // A removal succeeds only on every host. But one that has yet to catch up may have a disk from before it.
  bool has_every_removal() const { return has_every_host() || any_caught_up; }
};

Catalog combine(const std::vector<std::pair<HostId, Inventory>>& inventories);

}  // namespace skein
