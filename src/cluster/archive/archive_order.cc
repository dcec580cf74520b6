#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/archive/archive.hh"
#include "cluster/archive/revisions.hh"

// The order of runs, and which is the last. An id holds its client's clock, so it decides only as a last
// resort.
namespace skein {
namespace {

Nanos start_by_hosts(std::span<const Revision> revisions) {
  Nanos start{0};
  for (const Revision& revision : revisions)
    start =
        std::max(start, Nanos{nlohmann::json::parse(revision.summary).value("start_unix_ns", int64_t{0})});
  return start;
}

// Runs of releases up to 0.3.0 have no order. They come before all others, by their hosts' clock, which is
// here written as an id would have it.
std::string time_by_hosts(const std::string& run, std::span<const Revision> revisions) {
  const Nanos start = start_by_hosts(revisions);
  if (start == Nanos{0}) return run;
  return fmt::format("{:%Y%m%d-%H%M%S}-{}", fmt::gmtime(start / std::chrono::seconds{1}), start.count());
}

[[noreturn]] void refuse_to_choose(const std::string& run, const std::string& other, bool to_remove = true) {
  throw InputError(fmt::format("`last` may mean run {} or run {}{}; give the id that `skein runs` lists", run,
                               other, to_remove ? ", so nothing was removed" : ""));
}

}  // namespace

uint64_t Archive::next_order(Nanos unix_time) {
  uint64_t order = std::max<uint64_t>(greatest_order_seen_ + 1, std::max<int64_t>(0, unix_time.count()));
  for (const std::string& name : store_.start_names()) {
    if (const auto start = start_named(name)) order = std::max(order, start->order + 1);
  }
  return order;
}

Archive::Place Archive::place_of(RunView view) {
  if (const std::optional<RunStart> start = view.start()) return {start->order, {}, view.run};
  try {
    return {0, time_by_hosts(view.run, read_revisions(view)), view.run};
  } catch (const std::exception&) {
    return {0, view.run, view.run};  // The error is reported when the run is read.
  }
}

void Archive::put_in_order(std::vector<RunView>& views) {
  std::map<Place, RunView> placed;
  for (RunView& view : views) {
    const Place place = place_of(view);
    placed.emplace(place, std::move(view));
  }
  views.clear();
  for (auto& [place, view] : placed) views.push_back(std::move(view));
}

// A run that was refused leaves a scenario, and so does a backup from before its parts were sealed. Releases
// up to 0.3.0 gave either an empty result.
bool Archive::has_begun(RunView view) {
  if (view.has_records() || view.has_lost_revision()) return true;
  if (const std::optional<RunStart> start = view.start();
      start && view.cut_hosts() == first_hosts(start->hosts))
    return true;
  return std::ranges::any_of(read_revisions(view),
                             [](const Revision& each) { return each.author || !each.parts.empty(); });
}

// A replay is stored only until its client has compared it, or for longer if that client has died. Its id
// tells even while it has no result. Release 0.2.0 marked only the summary.
bool Archive::is_replay(RunView view) {
  if (view.run.ends_with(kReplaySuffix)) return true;
  try {
    return std::ranges::any_of(read_revisions(view), [](const Revision& each) {
      return !nlohmann::json::parse(each.summary)["replay_of"].is_null();
    });
  } catch (const std::exception&) {
    return false;  // The error is reported when the run is read.
  }
}

// For a run that is not `last`. One with no records was refused, unless its hosts have lost their disks. One
// of an earlier release has no order, but if it started in the future, its hosts' clock was wrong.
bool Archive::may_have_followed(RunView view, const RunView& last_run) {
  const RunStart last = last_run.start().value_or(RunStart{.order = UINT64_MAX});
  if (view.is_under_way()) return false;
  if (const std::optional<RunStart> start = view.start()) {
    if (start->order <= last.order || has_begun(view)) return false;
    const Catalog seen = catalog(view.run);
    // A disk that has failed cannot seal them.
    return seen.has_unsealed || (is_replicated() && view.cut_hosts() == 0 && seen.witnesses == 0);
  }
  try {
    const std::vector<Revision> revisions = read_revisions(view);
    const Nanos start = start_by_hosts(revisions);
    // Its hosts died before they had stored its order, and `skein save` has given it a result all the same.
    if (std::ranges::count(revisions, Author::kOperator, &Revision::author) > 0 && view.run > last_run.run)
      return true;
    return std::cmp_greater(start.count(), last.order) &&
           start < std::chrono::system_clock::now().time_since_epoch() && !is_replay(view);
  } catch (const std::exception&) {
    return false;  // The error is reported when the run is read.
  }
}

std::string Archive::last(const std::vector<std::string>& running, bool to_remove) {
  const Catalog all = catalog({});
  const auto refuse_unseen = [&] {
    throw NotSaved(fmt::format("cannot tell which run is the last: {}; start them, or give the run's id",
                               silence_of(all.unreachable)));
  };
  // A removal that missed a host fails, and to give it again would take the run before.
  if (!(to_remove ? all.has_every_host() : all.has_every_run())) refuse_unseen();

  std::vector<RunView> views;
  std::string unended, starting;
  for (auto& [run, view] : views_of(all, running)) {
    if (view.removed || view.never_started || run.ends_with(kReplaySuffix)) continue;
    if (view.is_under_way()) {
      unended = run;
      if (!view.start()) starting = run;
    } else if (!view.has_every_host() && !view.has_revision() && !has_begun(view)) {
      refuse_unseen();
    }
    views.push_back(std::move(view));
  }
  put_in_order(views);

  const auto last = std::find_if(views.rbegin(), views.rend(), [&](const RunView& view) {
    return !view.is_under_way() && has_begun(view) && !is_replay(view);
  });
  if (last == views.rend()) {
    if (!unended.empty()) refuse_unended(unended);
    throw InputError("no run has been saved yet");
  }
  if (!to_remove) {
    for (const RunView& other : views) {
      if (may_have_followed(other, *last)) refuse_to_choose(last->run, other.run, false);
    }
    return last->run;
  }

  for (const Holding& holding : all.objects) {
    if (holding.info.key.name == kTombstone && holding.holders.size() < hosts())
      refuse_to_choose(last->run, holding.info.key.run);
  }
  if (!starting.empty()) refuse_to_choose(last->run, starting);
  for (auto other = views.rbegin(); other != views.rend(); ++other) {
    // Where ids and order disagree some clock was wrong, and it need not be the client's.
    const bool may_be_later = other < last || other->run > last->run;
    if (may_be_later && !is_replay(*other)) refuse_to_choose(last->run, other->run);
  }
  return last->run;
}

}  // namespace skein
