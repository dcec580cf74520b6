#pragma once

#include "cluster/store/transfer.hh"

// Which tombstones count. A host may bring one from another cluster with the same keys, so a removal counts
// only while no host that it was not meant for has anything of the run.
namespace skein {

struct Removals {
  RollsByRun upheld;
  std::map<std::string, HostId> overruled;  // With a host that keeps the run.
  std::set<std::string> undecided;  // Overruled only until a host answers, which may be the keeper's kin.
};

// Takes the overruled tombstones out of the inventories. `entries` is as StoreNetwork::roll_entries. What the
// `lapsed` hosts have is left over from earlier, and overrules nothing.
Removals judge_removals(std::vector<std::pair<HostId, Inventory>>& inventories,
                        const std::vector<std::string>& entries, const std::set<HostId>& lapsed);

}  // namespace skein
