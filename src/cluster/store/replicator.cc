#include "cluster/store/replicator.hh"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/store/object_file.hh"
#include "cluster/store/removals.hh"
#include "cluster/store/tls_network.hh"

namespace skein {

Replicator::Replicator(Store& store, Cluster cluster, Credentials credentials, Arrival arrival)
    : Replicator(store,
                 std::make_unique<TlsNetwork>(std::move(cluster), std::move(credentials), store.folder(),
                                              store.disk_identity()),
                 system_scheduler()) {
  attendance_.set_arrival(arrival);
}

Replicator::Replicator(Store& store, std::unique_ptr<StoreNetwork> network, Scheduler& scheduler,
                       uint64_t slice_bytes)
    : store_(store),
      scheduler_(scheduler),
      peers_(store, std::move(network), scheduler),
      attendance_(scheduler, everyone()),
      repairing_(scheduler.new_mutex()),
      scrubber_(store, scheduler, slice_bytes, [this] { return attendance_.is_in_run(); }) {
  attendance_.set_unrescued(store_.unsaved_runs());
}

void Replicator::serve(Caller& caller) {
  try {
    const std::string name = caller.name();
    TlsChannel channel{caller.accept()};
    peers_.network().welcome(name, channel);
    serve(channel);
  } catch (const WireError&) {
    return;  // It has hung up already.
  }
}

void Replicator::serve(MessageChannel& channel) {
  try {
    Transfer{store_, channel}.serve(attendance_);
  } catch (const WireError&) {
    return;  // Hanging up is how every conversation ends.
  }
}

SaveReport Replicator::save(const std::vector<ObjectKey>& keys, uint64_t spare) {
  std::vector<ObjectInfo> objects;
  try {
    for (const ObjectKey& key : keys) {
      if (!store_.verify(key) && !fetch(key)) throw StoreError("there is no sound copy of " + key.text());
      objects.push_back(store_.open(key)->info());
    }
  } catch (const std::runtime_error& error) {
    return {.problems = {peers_.name_of(peers_.self()) + ": " + error.what()}};
  }
  return spread(keys.empty() ? "" : keys.front().run, {self()}, kWantedCopies,
                [&](HostId, Transfer& transfer) {
                  for (const ObjectInfo& info : objects) transfer.give(info, spare);
                });
}

SaveReport Replicator::save_elsewhere(const ObjectKey& key, const ContentSource& content, uint64_t spare) {
  const ObjectInfo info = describe_content(key, content);
  return spread(key.run, {}, kWantedCopies,
                [&](HostId, Transfer& transfer) { transfer.give(info, content, spare); });
}

std::vector<std::string> Replicator::pass_on_unsealed() {
  std::vector<std::string> problems;
  for (const UnsealedStream& stream : store_.unsealed_streams()) {
    const SaveReport report = spread(stream.info.key.run, {}, kWantedCopies, [&](HostId, Transfer& transfer) {
      transfer.give(stream.info, stream.content, 0);
    });
    if (report.copies == 0) problems.insert(problems.end(), report.problems.begin(), report.problems.end());
  }
  return problems;
}

void Replicator::announce(const ObjectKey& key) {
  const std::optional<ObjectInfo> info = store_.find(key);
  if (!info) return;
  std::vector<HostId> peers = peers_.in_order_for(key.run);
  std::erase_if(peers, [&](HostId peer) { return peers_.was_down(peer); });
  const auto visits = peers_.visit_together(peers, [&](HostId, Transfer& transfer) { transfer.give(*info); });
  if (std::cmp_less(std::ranges::count_if(visits, &Visit::succeeded), peers_.count())) amiss_ = true;
}

Roll Replicator::everyone() const {
  const std::vector<std::string>& entries = peers_.network().roll_entries();
  return {entries.begin(), entries.end()};
}

SaveReport Replicator::remove(const std::string& run, Roll roll) {
  roll.merge(everyone());
  // So that no host takes it for an earlier removal, which it has withdrawn.
  roll.insert(roll_entry("(at)", std::to_string(scheduler_.now().count())));
  store_.remove(run, roll);
  SaveReport report =
      spread(run, {self()}, hosts(), [&](HostId, Transfer& transfer) { transfer.give_tombstone(run, roll); });
  report.saved = report.copies == hosts();
  return report;
}

// Gives to only as many peers at a time as there are copies still to make. Before turning to one that was
// silent, or after meeting one, it calls all the rest at once: a partition costs one or two waits, not one
// for each peer.
SaveReport Replicator::spread(const std::string& run, std::vector<HostId> holders, size_t wanted,
                              const StorePeers::Work& give) {
  SaveReport report;
  size_t up = 1;
  bool met_silence = false;
  std::vector<HostId> untried = peers_.in_order_for(run);
  const auto wave = [&] { return sites().further_holders(holders, untried, wanted); };
  const auto was_down = [&](HostId peer) { return peers_.was_down(peer); };
  while (!wave().empty()) {
    if (std::exchange(met_silence, false) || std::ranges::any_of(wave(), was_down))
      untried = peers_.those_up(untried, report.problems);
    for (const Visit& visit : peers_.visit_together(wave(), give)) {
      met_silence = met_silence || !visit.up;
      up += visit.up ? 1 : 0;
      visit.succeeded() ? holders.push_back(visit.peer) : report.problems.push_back(visit.problem);
      std::erase(untried, visit.peer);
    }
  }
  const StoreSites known = sites();
  report.copies = static_cast<unsigned>(std::min(holders.size(), wanted));
  report.disks = std::min(known.lasting_disks(holders), report.copies);
  report.saved = is_saved(holders.size(), up, hosts()) && !known.are_huddled(holders);
  if (!known.further_holders(holders, peers_.ranking_for(run), wanted).empty()) amiss_ = true;
  return report;
}

std::vector<HostId> Replicator::mirror_holders(const std::string& run, std::vector<HostId> others) const {
  for (const HostId peer : peers_.in_order_for(run)) {
    if (!peers_.was_down(peer) && std::ranges::count(others, peer) == 0) others.push_back(peer);
  }
  return sites().further_holders({self()}, std::move(others));
}

void Replicator::close_mirrors(const std::string& run) {
  attendance_.open_mirrors().close(run);
  std::vector<HostId> peers = peers_.in_order_for(run);
  std::erase_if(peers, [&](HostId peer) { return peers_.was_down(peer); });
  peers_.visit_together(peers, [&](HostId, Transfer& transfer) { transfer.close_mirrors(run); });
}

Catalog Replicator::catalog(std::string_view run) { return survey(run, StoreMessage::Kind::kList); }

// Of two hosts that do this at once, each claims before it makes the other yield. So either one has lost its
// right before it writes, or the other sees what it wrote.
Catalog Replicator::claim(const std::string& run) {
  attendance_.claim(run);
  using Kind = StoreMessage::Kind;
  return survey(run, attendance_.has_attended(run) ? Kind::kYieldToAttendee : Kind::kYield);
}

Catalog Replicator::survey(std::string_view run, StoreMessage::Kind request) {
  std::vector<Inventory> answers(hosts());
  const auto ask = [&](HostId peer, Transfer& transfer) {
    answers[index_of(peer)] = transfer.list(run, request);
  };
  const std::vector<Visit> visits = peers_.visit_together(peers_.in_order_for(run), ask);

  std::vector<std::pair<HostId, Inventory>> inventories;
  std::vector<std::string> unreachable;
  // What its peers save may no longer be on two hosts of its file.
  if (peers_.network().is_disowned()) attendance_.mark_caught_up(false);
  inventories.emplace_back(self(), take_inventory(store_, attendance_, run, StoreMessage::Kind::kList));
  for (const Visit& visit : visits) {
    if (visit.succeeded()) {
      inventories.emplace_back(visit.peer, std::move(answers[index_of(visit.peer)]));
    } else {
      unreachable.push_back(peers_.name_of(visit.peer));
    }
  }
  Removals removals = judge_removals(inventories, peers_.network().roll_entries(), lapsed_);
  for (const auto& [removed, roll] : inventories.front().second.rolls) {
    if (removals.undecided.contains(removed)) continue;
    if (const auto keeper = removals.overruled.find(removed); keeper != removals.overruled.end())
      withdraw_removal(removed, roll, keeper->second);
  }
  Catalog catalog = combine(inventories);
  catalog.has_overruled = !removals.overruled.empty();
  for (Holding& holding : catalog.objects) {
    if (holding.info.key.name == kTombstone) holding.roll = std::move(removals.upheld[holding.info.key.run]);
  }
  for (const auto& [host, inventory] : inventories) {
    if (inventory.witness) catalog.attendees.insert(peers_.name_of(host));
    catalog.lost_disks.erase(roll_entry(peers_.name_of(host), inventory.disk));
  }
  std::erase_if(catalog.lost_disks, [&](const std::string& entry) {
    const size_t mark = entry.find(kOlderThan);
    if (mark == std::string::npos) return false;
    const std::string name = name_in(entry);
    for (const auto& [host, inventory] : inventories) {
      if (peers_.name_of(host) == name) return inventory.disk < entry.substr(mark + 1);
    }
    // One that has left the file may have come up meanwhile, and taken the result with it.
    return std::ranges::count(unreachable, name) > 0;
  });
  std::sort(unreachable.begin(), unreachable.end());
  catalog.unreachable = std::move(unreachable);
  if (!run.empty()) heed_outsiders(catalog);
  return catalog;
}

// A run that has a result has ended.
void Replicator::heed_outsiders(Catalog& catalog) {
  const auto find = [&](std::string_view prefix) {
    return std::ranges::find_if(catalog.objects,
                                [&](const Holding& each) { return each.info.key.name.starts_with(prefix); });
  };
  const auto start = find(kStartPrefix);
  if (start == catalog.objects.end() || start->info.bytes == 0 || !catalog.running.empty() ||
      find(kRevisionPrefix) != catalog.objects.end())
    return;
  if (const std::optional<std::string> places = read(*start)) {
    outsiders_.add_to(catalog, start->info.key, roll_in(*places));
  } else {
    catalog.unreachable.push_back(peers_.name_of(start->holders.front()));
  }
}

void Replicator::withdraw_removal(const std::string& run, const Roll& seen, HostId keeper) try {
  store_.withdraw_removal(run, seen);
  spdlog::warn("run {} is back: it was removed from a cluster without {}, which has it", run,
               peers_.name_of(keeper));
  amiss_ = true;
} catch (const std::system_error& error) {
  spdlog::debug("run {} keeps its tombstone here for now: {}", run, error.what());
}

bool Replicator::has_sound_copy(const ObjectInfo& info) {
  const std::optional<ObjectInfo> held = store_.find(info.key);
  return held && (*held == info || held->supersedes(info)) && store_.verify(info.key);
}

bool Replicator::fetch(const Holding& holding) {
  const ObjectKey& key = holding.info.key;
  if (key.name == kTombstone) {
    try {
      store_.remove(key.run, holding.roll, everyone());
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }
  if (has_sound_copy(holding.info)) return true;
  const auto take = [&](HostId, Transfer& transfer) {
    const auto room = store_.reserve_room(holding.info, 0);
    transfer.take(key);
  };
  for (const HostId peer : peers_.in_order_for(key.run)) {
    if (holding.is_held_by(peer) && peers_.visit(peer, take).succeeded()) return true;
  }
  return false;
}

std::optional<std::string> Replicator::read(const Holding& holding) {
  const ObjectKey& key = holding.info.key;
  std::optional<std::string> content = store_.read(key);
  const auto ask = [&](HostId, Transfer& transfer) { content = transfer.read(key); };
  for (const HostId peer : peers_.in_order_for(key.run)) {
    if (!content && holding.is_held_by(peer)) peers_.visit(peer, ask);
  }
  return content;
}

bool Replicator::fetch(const ObjectKey& key) {
  if (store_.verify(key)) return true;
  for (const Holding& holding : catalog(key.run).objects) {
    if (holding.info.key == key) return fetch(holding);
  }
  return false;
}

}  // namespace skein
