#include "cluster/archive/archive.hh"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/archive/revisions.hh"

// Reading and removing results. Nothing here concludes anything from a view that may be partial.
namespace skein {
namespace {

bool contains(const std::vector<std::string>& runs, const std::string& run) {
  return std::ranges::find(runs, run) != runs.end();
}

bool knows_result(const RunView& view, const std::vector<Revision>& revisions) {
  return find_saved(revisions, view.has_every_host() && !view.has_lost_revision()) != nullptr;
}

[[noreturn]] void refuse_unknown(const RunView& view) {
  if (view.removed || view.has_every_host())
    throw InputError(fmt::format("there is no run \"{}\"; `skein runs` lists them", view.run));
  throw NotSaved(
      fmt::format("run {} was not found: {}, and may hold it", view.run, silence_of(view.unreachable)));
}

std::string why_no_result(const RunView& view) {
  if (view.has_every_host()) return fmt::format("every copy of the result of run {} is damaged", view.run);
  return fmt::format("the result of run {} is not known: {}, and may hold it", view.run,
                     silence_of(view.unreachable));
}

}  // namespace

std::string silence_of(const std::vector<std::string>& unreachable) {
  return fmt::format("{} did not answer", fmt::join(unreachable, ", "));
}

Listing Archive::list(const std::vector<std::string>& running) {
  const Catalog all = catalog({});
  Listing listing;
  if (!all.has_every_run())
    listing.notes.push_back(silence_of(all.unreachable) + ", and may hold runs that no other host does");
  for (const auto& [run, view] : views_of(all)) {
    if (view.is_empty() || contains(running, run)) continue;
    try {
      listing.runs.push_back(describe(view, listing.notes));
    } catch (const std::exception& error) {
      listing.runs.push_back({.run = run, .standing = Standing::kLost});
      listing.notes.push_back(fmt::format("run {} cannot be read: {}", run, error.what()));
    }
  }
  return listing;
}

StoredRun Archive::describe(RunView view, std::vector<std::string>& notes) {
  StoredRun stored{.run = view.run, .revisions = read_revisions(view)};
  const Standing doubt = view.has_every_host() ? Standing::kLost : Standing::kUnknown;
  if (!knows_result(view, stored.revisions)) {
    if (view.running) return {.run = view.run, .standing = Standing::kRunning};
    if (view.has_revision() || !view.has_every_host()) {
      notes.push_back(why_no_result(view));
      return {.run = view.run, .standing = doubt};
    }
    if (is_replicated()) return {.run = view.run, .standing = Standing::kDraft};
    // A store without a cluster has no host to write the revision. But no more parts can arrive, so this is
    // the revision that `fetch` will write.
    return {view.run, {compose_first(view)}, !store_.has_unfinished(view.run), 1, Standing::kDraft};
  }

  std::vector<PartPrefix> needed = sources_of(stored.usual());
  needed.push_back({revision_name(stored.usual())});
  stored.copies = kWantedCopies;
  for (const PartPrefix& object : needed) {
    const Holding* const holding = view.find(object);
    stored.copies = std::min<uint32_t>(stored.copies, holding != nullptr ? holding->holders.size() : 0);
    if (holding != nullptr) continue;
    stored.standing = doubt;
    notes.push_back(
        fmt::format("run {} cannot be fetched: no sound copy of {} is within reach", view.run, object.name));
  }
  stored.saved = is_saved(stored.copies, hosts() - view.unreachable.size(), hosts());
  return stored;
}

std::string Archive::last(const std::vector<std::string>& running) {
  const Catalog all = catalog({});
  if (!all.has_every_run()) {
    throw NotSaved(fmt::format("cannot tell which run is the last: {}; start them, or give the run's id",
                               silence_of(all.unreachable)));
  }
  std::string unended = running.empty() ? "" : running.back();
  std::vector<RunView> ended;
  for (auto& [run, view] : views_of(all)) {
    if (contains(running, run) || (view.running && !view.has_revision())) {
      unended = run;
    } else if (!view.is_empty()) {
      ended.push_back(std::move(view));
    }
  }
  while (!ended.empty() && is_replay(ended.back())) ended.pop_back();
  if (!ended.empty()) return ended.back().run;
  if (!unended.empty()) refuse_unended(unended);
  throw InputError("no run has been saved yet");
}

// A replay is stored only until its client has compared it, or for longer if that client has died. Its id
// tells even while it has no result. Release 0.2.0 marked only the summary.
bool Archive::is_replay(const RunView& view) {
  if (view.run.ends_with(kReplaySuffix)) return true;
  try {
    std::vector<std::string> notes;
    const StoredRun stored = describe(view, notes);
    return !stored.revisions.empty() && !nlohmann::json::parse(stored.usual().summary)["replay_of"].is_null();
  } catch (const std::runtime_error&) {
    return false;  // The error is reported when the run is read.
  }
}

RunView Archive::look_up(const std::string& run, size_t least_hosts) {
  RunView view = view_of(catalog(run), run);
  if (hosts() - view.unreachable.size() < least_hosts) throw NotSaved(silence_of(view.unreachable));
  if (view.is_empty() && (view.removed || !view.running)) refuse_unknown(view);
  return view;
}

Listing Archive::settle(const std::string& run, bool or_draft, size_t least_hosts) {
  return settle(look_up(run, least_hosts), or_draft);
}

Listing Archive::settle(RunView view, bool or_draft) {
  std::vector<Revision> revisions = read_revisions(view);
  if (revisions.empty() && view.has_every_host() && !view.running) {
    conclude_with_every_host(view);
    revisions = read_revisions(view);
  }
  if (view.removed) refuse_unknown(view);
  if (!knows_result(view, revisions)) {
    if (view.running) refuse_unended(view.run);
    if (!or_draft)
      throw NotSaved(why_no_result(view) + "; `skein fetch --revision latest` reads what is within reach");
    const Revision reading = compose_first(view);
    return {{{view.run, {reading}, false, reading.copies, Standing::kDraft}}, {why_no_result(view)}};
  }

  std::vector<std::string> notes;
  if (view.has_every_host() && !view.running) {
    try {
      add_late_revision(view, revisions);
    } catch (const std::exception& error) {
      notes.push_back(
          fmt::format("run {} has a late part, but no revision with it: {}", view.run, error.what()));
    }
  }
  return keep({view.run, std::move(revisions)}, std::move(notes));
}

Listing Archive::keep(StoredRun stored, std::vector<std::string> notes) {
  std::vector<ObjectKey> keys = bring_sources(stored.run, stored.usual());
  keys.push_back({stored.run, revision_name(stored.usual())});
  // In one call, so that each host that counts as a copy has the whole result.
  const SaveReport report = save(keys);
  stored.saved = report.saved;
  stored.copies = report.copies;
  notes.insert(notes.end(), report.problems.begin(), report.problems.end());
  return {{std::move(stored)}, std::move(notes)};
}

// A copy here may be only the beginning of what the revision counts.
std::vector<ObjectKey> Archive::bring_sources(const std::string& run, const Revision& revision) {
  std::vector<ObjectKey> keys;
  std::optional<RunView> view;
  for (const PartPrefix& source : sources_of(revision)) {
    const ObjectKey& key = keys.emplace_back(ObjectKey{run, source.name});
    if (const auto held = store_.find(key); held && held->bytes >= source.bytes && store_.verify(key))
      continue;
    if (!view) view = view_of(catalog(run), run);
    if (const Holding* const holding = view->find(source); holding != nullptr && bring(*holding)) continue;
    const std::string problem = fmt::format("no sound copy of {} is within reach", key.text());
    if (view->has_every_host()) throw StoreError(problem);
    throw NotSaved(problem + ": " + silence_of(view->unreachable));
  }
  return keys;
}

void Archive::read(const ObjectKey& key, const std::function<void(std::string_view)>& take) {
  if (!(is_replicated() ? replicator_->fetch(key) : store_.verify(key)))
    throw StoreError(fmt::format("no sound copy of {} is within reach", key.text()));
  const std::unique_ptr<ObjectReader> reader = store_.open(key);
  for (std::string_view piece = reader->next(); !piece.empty(); piece = reader->next()) take(piece);
}

void Archive::remove(const std::string& run) {
  const RunView view = view_of(catalog(run), run);
  if (!view.removed) {
    if (view.running) refuse_unended(run);
    if (view.is_empty()) refuse_unknown(view);
    if (!view.has_revision() && !view.has_every_host())
      throw NotSaved(fmt::format("run {} may not have ended: {}", run, silence_of(view.unreachable)));
  }
  if (!is_replicated()) return store_.remove(run);
  const SaveReport report = replicator_->remove(run);
  if (report.saved) return;
  throw NotSaved(fmt::format(
      "run {0} is not yet removed from every host ({1}); once they are back, `skein rm {0}` makes sure", run,
      fmt::join(report.problems, "; ")));
}

SaveReport Archive::save(const std::vector<ObjectKey>& keys) {
  return is_replicated() ? replicator_->save(keys) : SaveReport{.saved = true, .copies = 1};
}

// A run may begin or end while the store is being listed, so both moments count.
Catalog Archive::catalog(const std::string& run) {
  if (is_replicated()) return replicator_->catalog(run);
  Inventory inventory{.running = options_.running()};
  store_.recover();
  inventory.objects = store_.list(run);
  inventory.damaged = store_.list_damaged(run);
  for (std::string& each : options_.running()) inventory.running.push_back(std::move(each));
  return combine({{HostId{0}, std::move(inventory)}});
}

bool Archive::bring(const Holding& holding) {
  return is_replicated() ? replicator_->fetch(holding) : store_.verify(holding.info.key);
}

// A revision that cannot be read is added to the view's lost objects. Reading takes no room, so it works on a
// full disk.
std::vector<Revision> Archive::read_revisions(RunView& view) {
  std::vector<Revision> revisions;
  for (const Holding& holding : view.holdings) {
    const ObjectKey& key = holding.info.key;
    if (!is_revision_name(key.name)) continue;
    if (const std::optional<std::string> text =
            is_replicated() ? replicator_->read(holding) : store_.read(key)) {
      revisions.push_back(decode_revision(*text));
    } else {
      view.lost.push_back(key.name);
    }
  }
  sort_revisions(revisions);
  return revisions;
}

}  // namespace skein
