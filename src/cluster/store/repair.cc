#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/store/replicator.hh"

namespace skein {
namespace {

// A host that is gone for good tells nobody, so even a quiet cluster counts its copies now and then.
constexpr Nanos kSurveyInterval = std::chrono::minutes{5};
// As after a power cut. No copy is ever taken back, so making up for each late host would fill the disks.
constexpr Nanos kPeersStartWithin = std::chrono::minutes{5};

std::string describe_unrestored(Store& store, const ObjectInfo& info) {
  std::string problem = info.key.text() + " could not be restored";
  try {
    store.reserve_room(info, 0);
    const std::string why = store.why_unwritable();
    return why.empty() ? problem : problem + ": " + why;
  } catch (const std::system_error&) {
    return fmt::format("{}: this disk has no room for its {} kB; make room, or `skein rm {}`", problem,
                       info.bytes / 1000, info.key.run);
  }
}

// A mirror has other mirrors and its original beside it, and may yet be superseded. It gets copies only once
// its run is over or has a result. A peer that is still awaited may be in any run.
std::set<std::string> runs_still_mirrored(const Catalog& all, bool awaits_peers) {
  std::set<std::string> runs = all.running;
  for (const Holding& holding : all.objects) {
    if (awaits_peers) runs.insert(holding.info.key.run);
  }
  for (const Holding& holding : all.objects) {
    if (holding.info.key.name.starts_with(kRevisionPrefix)) runs.erase(holding.info.key.run);
  }
  return runs;
}

}  // namespace

RepairReport Replicator::repair(bool is_asked, bool goes_on_in_run) {
  const std::lock_guard lock{*repairing_};
  attendance_.set_unrescued({});
  bool met_run = false;
  // A round that fails is tried again in its turn, and not at once.
  const std::shared_ptr<void> end(nullptr, [&](void* /*nothing*/) {
    if (check_ == StoreCheck::kMending && !met_run) check_ = StoreCheck::kDone;
  });
  try {
    RepairReport report = try_repair(is_asked, goes_on_in_run);
    met_run = report.met_run;
    return report;
  } catch (const std::system_error& error) {
    amiss_ = true;
    spdlog::warn("cannot repair the store just now: {}", error.what());
    return {.problems = {error.what()}, .complete = false};
  }
}

void Replicator::read_unread() {
  if (check_ != StoreCheck::kReading) return;
  const std::lock_guard lock{*repairing_};
  try {
    scrubber_.step();
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot check the store just now: {}", error.what());
  }
  note_unread();
}

void Replicator::note_unread() {
  if (scrubber_.has_unread()) {
    check_ = StoreCheck::kReading;
  } else if (check_ == StoreCheck::kReading || store_.damage_count() != damage_seen_) {
    check_ = StoreCheck::kMending;
  }
}

std::vector<std::string> Replicator::describe_unsound(bool with_unchecked) {
  std::vector<std::string> lines;
  for (const auto& [key, why] : store_.contents().damaged)
    lines.push_back(fmt::format("{} is damaged, and no sound copy could be had ({})", key.text(), why));
  for (const auto& [key, why] : scrubber_.failures()) {
    if (with_unchecked) lines.push_back(fmt::format("{} could not be checked ({})", key.text(), why));
  }
  return lines;
}

void Replicator::check_everything(const std::function<bool()>& is_busy,
                                  const std::function<void(uint8_t)>& tell) {
  constexpr int kRestPerRead = 4;
  constexpr Nanos kShortestRest = std::chrono::milliseconds{1}, kLongestRest = std::chrono::seconds{1};
  uint64_t total = 1;
  for (const ObjectInfo& info : store_.list()) total += info.bytes + Scrubber::kBytesPerObject;
  std::unique_lock lock{*repairing_};
  const uint64_t before = scrubber_.bytes_read();
  scrubber_.make_all_unread();
  // The second pass is for files that have changed during the first.
  for (int pass = 0; pass < 2; ++pass) {
    if (pass > 0) scrubber_.find_unread();
    for (note_unread(); scrubber_.has_unread(); lock.lock()) {
      const Nanos began = scheduler_.now();
      const bool is_light = is_busy();
      is_light ? scrubber_.step_lightly() : scrubber_.step();
      note_unread();
      const uint64_t percent = 100 * (scrubber_.bytes_read() - before) / total;
      lock.unlock();
      tell(static_cast<uint8_t>(std::min<uint64_t>(percent, 99)));
      const Nanos rest = is_light ? kRestPerRead * (scheduler_.now() - began) : Nanos{0};
      scheduler_.sleep(std::clamp(rest, kShortestRest, kLongestRest));
    }
  }
}

void Replicator::end_arrival() {
  const bool is_joining = attendance_.arrival().is_joining;
  if (is_joining) {
    survey_soon();
    repair(false);
  }
  attendance_.set_arrival({.is_joining = is_joining && !attendance_.is_caught_up()});
  store_.note_kin(Kin::kHeirs, {});
}

void Replicator::keep_company(bool is_settled) {
  Roll company = everyone();
  if (!is_settled)
    std::erase_if(company, [before = store_.kin(Kin::kCompany)](const std::string& host) {
      return !before.contains(host);
    });
  store_.note_kin(Kin::kCompany, company);
}

RepairReport Replicator::try_repair(bool is_asked, bool goes_on_in_run) {
  store_.recover();
  if (store_.has_newly_recovered()) amiss_ = true;
  if (!has_synced_names_) store_.sync_names();
  has_synced_names_ = true;
  if (is_asked) scrubber_.find_unread();
  scrubber_.step();
  note_unread();
  RepairReport report;
  const unsigned damage = store_.damage_count();
  report.damaged = damage - std::exchange(damage_seen_, damage);
  const bool amiss = amiss_.exchange(false) || report.damaged > 0;
  if (!is_asked && !amiss && scheduler_.now() < next_survey_) return report;
  next_survey_ = scheduler_.now() + kSurveyInterval;

  const Catalog& all = report.catalog.emplace(catalog());
  report.unreachable = all.unreachable;
  // Whatever is saved is on two hosts at least, and this one may have lost its copy.
  report.complete = peers_.count() == 0 || all.unreachable.size() < std::min<size_t>(2, peers_.count());
  const StoreSites known = sites();
  if (!first_survey_) {
    first_survey_ = scheduler_.now();
    if (attendance_.arrival() == Arrival{}) store_.note_kin(Kin::kHeirs, {});
  }
  awaits_peers_ =
      awaits_peers_ && !all.has_every_host() && scheduler_.now() < *first_survey_ + kPeersStartWithin;
  bool is_behind = false;
  const std::set<std::string> mirrored = runs_still_mirrored(all, awaits_peers_);
  for (const Holding& holding : all.objects) {
    if (attendance_.is_in_run() && !goes_on_in_run) {
      report.met_run = is_behind = true;
      amiss_ = true;
      break;
    }
    if (is_mirror_name(holding.info.key.name) && mirrored.contains(holding.info.key.run)) {
      amiss_ = true;
      continue;
    }
    if (mend(holding, all, known, report) < std::min<size_t>(2, hosts())) is_behind = true;
    if (holding.info.key.name != kTombstone) continue;
    const std::string& run = holding.info.key.run;
    if (!store_.is_removed(run)) is_behind = true;
    store_.widen_removal(run, holding.roll.empty() && all.has_every_host() ? everyone() : holding.roll);
  }
  if (all.has_every_host() && !is_behind) attendance_.mark_caught_up(!peers_.network().is_disowned());
  keep_company(all.has_every_host() && !all.has_overruled && !attendance_.arrival().is_joining);
  const std::vector<std::string> unsound = describe_unsound(is_asked);
  report.problems.insert(report.problems.end(), unsound.begin(), unsound.end());
  report.complete = report.complete && unsound.empty();
  // Whoever concludes deserted runs has not seen a survey that went on in a run.
  if (!report.complete || !attendance_.is_caught_up() || goes_on_in_run) amiss_ = true;
  return report;
}

size_t Replicator::mend(const Holding& holding, const Catalog& all, const StoreSites& known,
                        RepairReport& report) {
  const std::vector<HostId>& reachable = all.reachable;
  const ObjectKey& key = holding.info.key;
  const bool is_tombstone = key.name == kTombstone;
  const size_t needed = is_tombstone ? hosts() : std::min<size_t>(kWantedCopies, hosts());
  // With a revision on every host, any one disk that is up to date shows that the run has a result.
  const bool is_everywhere = is_tombstone || key.name.starts_with(kRevisionPrefix);
  const size_t wanted = is_everywhere ? hosts() : needed;
  std::vector<HostId> holders = holding.holders;
  if (!holding.rivals.empty()) return holders.size();  // It may be the wrong one.

  // Since the survey. It would cost a wait for each object, and the next round will try it again.
  const auto has_fallen_silent = [&](HostId peer) { return peers_.was_down(peer); };
  const auto those_in_reach = [&](size_t first) {
    std::vector<HostId> ranked = peers_.ranking_for(key.run);
    ranked.resize(first);
    std::erase_if(ranked, [&](HostId host) {
      return std::ranges::count(reachable, host) == 0 || has_fallen_silent(host);
    });
    return ranked;
  };
  std::vector<HostId> untried = those_in_reach(hosts());
  // The cluster may have gone on without this host, and restored the run onto new disks. A peer that still
  // has it in its file fetches the tombstone.
  if (is_tombstone) std::erase_if(untried, [&](HostId host) { return !peers_.network().is_known_to(host); });
  // A host that has come back is likely the one that lost the copy, and it has the time to fetch it.
  std::stable_partition(untried.begin(), untried.end(),
                        [&](HostId host) { return all.catching_up.contains(host); });
  // Hosts that have yet to start may have the other copies. A save gives one to the first two as a rule.
  // The last two hosts may as well be dead, though, so a lone copy does not wait for them.
  if (awaits_peers_ && wanted < hosts()) {
    std::vector<HostId> second = known.further_holders(holders, untried);
    second.resize(!second.empty() && holders.size() == 1 && hosts() - reachable.size() < kWantedCopies ? 1
                                                                                                       : 0);
    untried = known.further_holders(holders, those_in_reach(kWantedCopies - 1));
    if (untried.empty()) untried = second;
  }
  const auto lacking = [&] { return known.further_holders(holders, untried, wanted); };

  if (!holding.is_held_by(self())) {
    const bool had_one = store_.find(key) || store_.has_damaged(key);
    const bool is_extra = holders.size() >= needed && !had_one;
    if (!had_one && std::ranges::count(lacking(), self()) == 0) return holders.size();
    Holding in_reach = holding;
    std::erase_if(in_reach.holders, has_fallen_silent);
    const std::shared_ptr<void> intake = attendance_.intakes().add(key, Intakes::IfComing::kWait);
    if (!fetch(in_reach)) {
      amiss_ = true;
      if (is_extra) return holders.size();
      report.problems.push_back(describe_unrestored(store_, holding.info));
      report.complete = false;
      return holders.size();
    }
    ++report.restored;
    holders.push_back(self());
  }

  const bool is_old_result = !is_everywhere && !all.running.contains(key.run);
  size_t promised = 0;  // Of the holders, those that have yet to get it.
  for (std::vector<HostId> next = lacking(); !next.empty(); next = lacking()) {
    const HostId peer = next.front();
    std::erase(untried, peer);
    bool is_there = false;
    const auto give = [&](HostId, Transfer& transfer) {
      if (is_tombstone) transfer.give_tombstone(key.run, holding.roll);
      is_there = is_tombstone || transfer.give_in_repair(holding.info);
    };
    // A host in a run fetches old results afterwards, as long as they are saved meanwhile.
    const bool can_wait = all.busy.contains(peer) && is_old_result && holders.size() - promised > 1;
    if (const Visit visit = can_wait ? Visit{} : peers_.visit(peer, give); visit.succeeded()) {
      holders.push_back(peer);
      is_there ? ++report.spread : ++promised;
    } else if (holders.size() < needed) {
      report.problems.push_back(visit.problem);
    }
  }
  if (promised > 0 || !known.further_holders(holders, peers_.in_order_for(key.run), wanted).empty())
    amiss_ = true;
  return holders.size() - promised;
}

// Every host that stays does this at once, and all come to the same holders.
std::vector<std::string> Replicator::take_over(size_t staying, bool with_removals, std::set<HostId> lapsed) {
  lapsed_ = std::move(lapsed);
  close_mirrors({});  // A machine that dies closes no connection.
  const Catalog all = catalog();
  if (!all.has_every_host()) return {fmt::format("cannot reach {}", fmt::join(all.unreachable, ", "))};
  const StoreSites known = sites();
  const auto those_that_stay = [&](std::vector<HostId> hosts) {
    std::erase_if(hosts, [&](HostId host) { return index_of(host) >= staying; });
    return hosts;
  };
  std::vector<std::string> problems;
  for (const Holding& holding : all.objects) {
    const ObjectKey& key = holding.info.key;
    if (key.name == kTombstone && !with_removals) continue;
    const std::vector<HostId> heirs =
        known.further_holders(those_that_stay(holding.holders), those_that_stay(peers_.ranking_for(key.run)));
    const auto would_go = [&](const Holding& each) { return those_that_stay(each.holders).empty(); };
    if (holding.rivals.empty()) {
      if (std::ranges::count(heirs, self()) > 0 && !fetch(holding))
        problems.push_back(describe_unrestored(store_, holding.info));
    } else if (would_go(holding) || std::ranges::any_of(holding.rivals, would_go)) {
      problems.push_back(fmt::format("the hosts' copies of {} differ", key.text()));
    }
  }
  // A host that leaves may be the last to show that a run has no result yet. Its heirs witness in its place.
  std::map<std::string, bool> is_settled;
  for (const Holding& holding : all.objects) {
    const ObjectKey& key = holding.info.key;
    is_settled[key.run] |= key.name == kTombstone || key.name.starts_with(kRevisionPrefix);
  }
  for (const auto& [run, settled] : is_settled) {
    if (settled || !problems.empty()) continue;
    if (const Catalog seen = catalog(run); seen.witnesses > 0 || seen.has_outside_witness)
      store_.note_mirroring(run, seen.lost_disks);
  }
  return problems;
}

}  // namespace skein
