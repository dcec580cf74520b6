#include "cluster/store/removals.hh"

#include <algorithm>

namespace skein {
namespace {

bool share_a_host(const Roll& one, const Roll& other) {
  return std::ranges::find_first_of(one, other) != one.end();
}

// It has only leftovers, or is being put back into the cluster that made the removal and has served no other.
bool returns_to(const Roll& roll, const Inventory& held) {
  return held.kin.contains(kHandedOver) || share_a_host(held.kin, roll);
}

bool is_meant_for(const Roll& roll, const std::string& entry, const Inventory& held, const std::string& run) {
  if (roll.empty()) return true;
  const auto withdrawn = held.withdrawn.find(run);
  if (withdrawn != held.withdrawn.end() && std::ranges::includes(withdrawn->second, roll)) return false;
  return roll.contains(entry) || returns_to(roll, held);
}

// Hosts that come together may come from another cluster, so they do not count as each other's kin.
void forget_fellow_travellers(std::vector<std::pair<HostId, Inventory>>& inventories,
                              const std::vector<std::string>& entries) {
  Roll arriving;
  for (const auto& [host, inventory] : inventories) {
    if (!inventory.kin.empty()) arriving.insert(entries[index_of(host)]);
  }
  for (auto& [host, inventory] : inventories)
    std::erase_if(inventory.kin, [&](const std::string& entry) { return arriving.contains(entry); });
}

// A host that has not answered may be arriving too. Moves those out of each host's kin, and returns them.
std::map<HostId, Roll> set_silent_kin_aside(std::vector<std::pair<HostId, Inventory>>& inventories,
                                            const std::vector<std::string>& entries) {
  Roll silent(entries.begin(), entries.end());
  for (const auto& [host, inventory] : inventories) silent.erase(entries[index_of(host)]);
  std::map<HostId, Roll> aside;
  for (auto& [host, inventory] : inventories) {
    for (const std::string& entry : silent) aside[host].insert(inventory.kin.extract(entry));
  }
  return aside;
}

}  // namespace

Removals judge_removals(std::vector<std::pair<HostId, Inventory>>& inventories,
                        const std::vector<std::string>& entries, const std::set<HostId>& lapsed) {
  forget_fellow_travellers(inventories, entries);
  std::map<HostId, Roll> silent_kin = set_silent_kin_aside(inventories, entries);
  Removals removals;
  for (const auto& [host, inventory] : inventories) {
    for (const auto& [run, roll] : inventory.rolls) removals.upheld[run].insert(roll.begin(), roll.end());
  }
  for (const auto& [host, inventory] : inventories) {
    if (lapsed.contains(host)) continue;
    const auto weigh = [&, &host = host, &held = inventory](const ObjectKey& key) {
      const auto removal = removals.upheld.find(key.run);
      // Every host has a run's revisions, which are of no use alone.
      if (key.name == kTombstone || key.name.starts_with(kRevisionPrefix) ||
          removal == removals.upheld.end() ||
          is_meant_for(removal->second, entries[index_of(host)], held, key.run))
        return;
      removals.overruled[key.run] = host;
      if (share_a_host(silent_kin[host], removal->second)) removals.undecided.insert(key.run);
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
