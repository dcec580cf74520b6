#include "cluster/store/catalog.hh"

namespace skein {

Catalog combine(const std::vector<std::pair<HostId, Inventory>>& inventories) {
  Catalog catalog;
  std::map<ObjectKey, Holding> holdings;
  for (const auto& [host, inventory] : inventories) {
    for (const ObjectInfo& info : inventory.objects) {
      Holding& holding = holdings[info.key];
      if (holding.holders.empty() || info.supersedes(holding.info)) holding = {info, {}};
      if (holding.info == info) holding.holders.push_back(host);
      if (!info.rivals(holding.info)) continue;
      const auto known = std::ranges::find(holding.rivals, info, &Holding::info);
      (known != holding.rivals.end() ? *known : holding.rivals.emplace_back(Holding{info}))
          .holders.push_back(host);
    }
    catalog.damaged.insert(inventory.damaged.begin(), inventory.damaged.end());
    catalog.running.insert(inventory.running.begin(), inventory.running.end());
    catalog.reachable.push_back(host);
    if (!inventory.running.empty()) {
      catalog.busy.insert(host);
    } else if (!inventory.caught_up) {
      catalog.catching_up.insert(host);
    }
    catalog.witnesses += inventory.witness ? 1 : 0;
    catalog.has_outside_witness |= inventory.notes.has_mirrored || inventory.notes.vouches;
    catalog.lost_disks.insert(inventory.notes.disks.begin(), inventory.notes.disks.end());
    catalog.has_unsealed |= inventory.has_unsealed;
    catalog.all_caught_up = catalog.all_caught_up && inventory.caught_up;
    catalog.any_caught_up = catalog.any_caught_up || inventory.caught_up;
  }
  if (std::ranges::any_of(inventories, [](const auto& each) { return each.second.notes.vouches; }))
    catalog.lost_disks.clear();
  const auto is_removed = [&](const ObjectKey& key) { return holdings.contains({key.run, kTombstone}); };
  for (const auto& [key, holding] : holdings) {
    if (key.name == kTombstone || !is_removed(key)) catalog.objects.push_back(holding);
  }
  // A tombstone among them says that a backup has the run. See Store::take_in_nested().
  std::erase_if(catalog.damaged,
                [&](const ObjectKey& key) { return key.name != kTombstone && is_removed(key); });
  return catalog;
}

}  // namespace skein
