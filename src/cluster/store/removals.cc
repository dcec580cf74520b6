#include "cluster/store/removals.hh"

#include <algorithm>

namespace skein {
namespace {

// It is being put back into the cluster that made the removal, and has served no other meanwhile.
bool returns_to(const Roll& roll, const Inventory& held) {
  return std::ranges::find_first_of(held.kin, roll) != held.kin.end();
}

bool is_meant_for(const Roll& roll, const std::string& entry, const Inventory& held, const std::string& run) {
  if (roll.empty() || returns_to(roll, held)) return true;
  const auto withdrawn = held.withdrawn.find(run);
  return roll.contains(entry) &&
         (withdrawn == held.withdrawn.end() || !std::ranges::includes(withdrawn->second, roll));
}

}  // namespace

Removals judge_removals(std::vector<std::pair<HostId, Inventory>>& inventories,
                        const std::vector<std::string>& entries, const std::set<HostId>& lapsed) {
  Removals removals;
  for (const auto& [host, inventory] : inventories) {
    for (const auto& [run, roll] : inventory.rolls) removals.upheld[run].insert(roll.begin(), roll.end());
  }
  for (const auto& [host, inventory] : inventories) {
    if (lapsed.contains(host)) continue;
    const auto weigh = [&, &host = host, &held = inventory](const ObjectKey& key) {
      const auto removal = removals.upheld.find(key.run);
      if (key.name == kTombstone || removal == removals.upheld.end() ||
          is_meant_for(removal->second, entries[index_of(host)], held, key.run))
        return;
      removals.overruled[key.run] = host;
      removals.upheld.erase(removal);
    };
    for (const ObjectInfo& info : inventory.objects) weigh(info.key);
    for (const ObjectKey& key : inventory.damaged) weigh(key);
  }
  for (auto& [host, inventory] : inventories) {
    const auto is_overruled = [&](const ObjectKey& key) {
      return key.name == kTombstone && removals.overruled.contains(key.run);
    };
    std::erase_if(inventory.objects, [&](const ObjectInfo& info) { return is_overruled(info.key); });
    std::erase_if(inventory.damaged, is_overruled);
    for (auto& [run, roll] : removals.upheld) {
      if (returns_to(roll, inventory)) roll.insert(entries[index_of(host)]);
    }
  }
  return removals;
}

}  // namespace skein
