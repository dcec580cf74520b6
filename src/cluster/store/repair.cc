#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/store/replicator.hh"

namespace skein {
namespace {

// A host that is gone for good tells nobody, so even a quiet cluster counts its copies now and then.
constexpr Nanos kSurveyInterval = std::chrono::minutes{5};

std::string describe_unrestored(Store& store, const ObjectInfo& info) {
  std::string problem = info.key.text() + " could not be restored";
  try {
    store.reserve_room(info, 0);
    return problem;
  } catch (const std::system_error&) {
    return fmt::format("{}: this disk has no room for its {} kB; make room, or `skein rm {}`", problem,
                       info.bytes / 1000, info.key.run);
  }
}

}  // namespace

RepairReport Replicator::repair(bool scrub) {
  const std::lock_guard lock{*repairing_};
  attendance_.set_unrescued({});
  is_scrub_due_ = is_scrub_due_ || scrub;
  try {
    return try_repair();
  } catch (const std::system_error& error) {
    amiss_ = true;
    spdlog::warn("cannot repair the store just now: {}", error.what());
    return {.problems = {error.what()}, .complete = false};
  }
}

RepairReport Replicator::try_repair() {
  store_.recover();
  if (store_.has_newly_recovered()) amiss_ = true;
  const bool scrub = is_scrub_due_;
  if (scrub) {
    for (const ObjectInfo& info : store_.list()) store_.verify(info.key);
    is_scrub_due_ = false;
  }
  RepairReport report;
  const unsigned damage = store_.damage_count();
  report.damaged = damage - std::exchange(damage_seen_, damage);
  const bool amiss = amiss_.exchange(false) || report.damaged > 0;
  if (!scrub && !amiss && scheduler_.now() < next_survey_) return report;
  next_survey_ = scheduler_.now() + kSurveyInterval;

  const Catalog& all = report.catalog.emplace(catalog());
  report.unreachable = all.unreachable;
  // Whatever is saved is on two hosts at least, and this one may have lost its copy.
  report.complete = peers_.count() == 0 || all.unreachable.size() < std::min<size_t>(2, peers_.count());
  bool is_behind = false;
  for (const Holding& holding : all.objects) {
    if (mend(holding, all.reachable, report) < std::min<size_t>(2, hosts())) is_behind = true;
    if (holding.info.key.name == kTombstone && !store_.is_removed(holding.info.key.run)) is_behind = true;
  }
  if (all.has_every_host() && !is_behind) attendance_.mark_caught_up();
  for (const auto& [key, why] : store_.contents().damaged) {
    report.problems.push_back(
        fmt::format("{} is damaged, and no sound copy could be had ({})", key.text(), why));
    report.complete = false;
  }
  if (!report.complete || !attendance_.is_caught_up()) amiss_ = true;
  return report;
}

size_t Replicator::mend(const Holding& holding, const std::vector<HostId>& reachable, RepairReport& report) {
  const ObjectKey& key = holding.info.key;
  const bool is_tombstone = key.name == kTombstone;
  const size_t needed = is_tombstone ? hosts() : std::min<size_t>(kWantedCopies, hosts());
  // With a revision on every host, any one disk that is up to date shows that the run has a result.
  const size_t wanted = key.name.starts_with(kRevisionPrefix) ? hosts() : needed;
  size_t copies = holding.holders.size();
  if (!holding.rivals.empty()) return copies;  // It may be the wrong one.

  // Since the survey. It would cost a wait for each object, and the next round will try it again.
  const auto has_fallen_silent = [&](HostId peer) { return peers_.was_down(peer); };
  if (!holding.is_held_by(peers_.self())) {
    const std::optional<ObjectInfo> held = store_.find(key);
    const bool is_extra = copies >= needed && !held && !store_.has_damaged(key);
    if (is_extra && copies >= wanted) return copies;
    Holding in_reach = holding;
    std::erase_if(in_reach.holders, has_fallen_silent);
    if (!fetch(in_reach)) {
      amiss_ = true;
      if (is_extra) return copies;
      report.problems.push_back(describe_unrestored(store_, holding.info));
      report.complete = false;
      return copies;
    }
    ++report.restored;
    ++copies;
  }

  const auto give = [&](HostId, Transfer& transfer) { transfer.give(holding.info); };
  for (const HostId peer : peers_.in_order_for(key.run)) {
    if (copies >= wanted) break;
    if (holding.is_held_by(peer) || std::ranges::count(reachable, peer) == 0 || has_fallen_silent(peer))
      continue;
    if (const Visit visit = peers_.visit(peer, give); visit.succeeded()) {
      ++report.spread;
      ++copies;
    } else if (copies < needed) {
      report.problems.push_back(visit.problem);
    }
  }
  if (copies < wanted) amiss_ = true;
  return copies;
}

}  // namespace skein
