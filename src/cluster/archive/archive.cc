#include "cluster/archive/archive.hh"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/archive/revisions.hh"
#include "cluster/archive/saved_revision.hh"
#include "cluster/archive/stored_part.hh"

// Reading and removing results. Nothing here concludes anything from a view that may be partial.
namespace skein {
namespace {

constexpr const char* kReadAnyway = "; `skein fetch --revision latest` reads what is within reach";

// A sound copy seems to be in reach, but this host's disk cannot take one.
class NoRoomHere : public NotSaved {
 public:
  using NotSaved::NotSaved;
};

// kFixed or kDisputed, or nothing if the result is not in sight.
std::optional<Standing> standing_of(const RunView& view, const std::vector<Revision>& revisions) {
  const size_t claims = best_claims(revisions, view.has_every_host() && !view.has_lost_revision()).size();
  if (claims == 0) return std::nullopt;
  return claims == 1 ? Standing::kFixed : Standing::kDisputed;
}

// Each figure is that of the object for which it is least.
SaveReport safety_of(const RunView& view, const std::vector<PartPrefix>& objects, const StoreSites& sites,
                     size_t hosts) {
  SaveReport report{.saved = true, .copies = kWantedCopies, .disks = kWantedCopies};
  for (const PartPrefix& object : objects) {
    const Holding* const holding = view.find(object);
    if (holding == nullptr) return {};
    report.copies = std::min(report.copies, static_cast<unsigned>(holding->holders.size()));
    report.disks = std::min(report.disks, sites.lasting_disks(holding->holders));
    report.saved = report.saved && !sites.are_huddled(holding->holders);
  }
  report.saved = report.saved && is_saved(report.copies, hosts - view.unreachable.size(), hosts);
  return report;
}

void note_safety(StoredRun& stored, const SaveReport& report) {
  stored.saved = report.saved;
  stored.copies = report.copies;
  stored.disks = report.disks;
}

[[noreturn]] void refuse_unknown(const RunView& view) {
  if (view.never_started) throw InputError(fmt::format("run {} never started", view.run));
  if (view.removed || view.has_every_host()) refuse_missing(view.run);
  throw NotSaved(
      fmt::format("run {} was not found: {}, and may hold it", view.run, silence_of(view.unreachable)));
}

// What is missing or cannot be written may have been removed since the run was looked up.
void refuse_if_removed(const RunView& view) {
  if (view.removed) refuse_unknown(view);
}

std::string why_no_result(const RunView& view) {
  if (view.has_every_host()) return fmt::format("every copy of the result of run {} is damaged", view.run);
  return fmt::format("the result of run {} is not known: {}, and may hold it", view.run,
                     silence_of(view.unreachable));
}

StoreSight sight_of(const Catalog& catalog, size_t hosts) {
  StoreSight sight{static_cast<uint32_t>(hosts), first_hosts(hosts), catalog.unreachable,
                   catalog.has_every_run(), catalog.has_every_removal()};
  for (const HostId host : catalog.reachable) sight.unreached &= ~only(host);
  return sight;
}

}  // namespace

Listing Archive::list(const std::vector<std::string>& running) {
  const Catalog all = catalog({});
  Listing listing{.sight = sight_of(all, hosts())};
  std::vector<RunView> views;
  for (auto& [run, view] : views_of(all)) {
    const bool is_running = std::ranges::count(running, run) > 0;
    if (view.removed) listing.removed.push_back(run);
    const bool is_left_out = is_running && !view.has_revision();
    if (!view.is_empty() && !is_left_out) views.push_back(std::move(view));
  }
  // A store without a cluster has warned the user itself.
  for (const ObjectKey& key : all.damaged) {
    if (key.name != kTombstone || !is_replicated()) continue;
    listing.notes.push_back(
        fmt::format("run {} was removed from this cluster for good, so it is not restored", key.run));
  }
  put_in_order(views);
  for (const RunView& view : views) {
    StoredRun stored{.run = view.run, .standing = Standing::kLost};
    std::vector<std::string> notes;
    try {
      stored = describe(view, notes);
    } catch (const std::exception& error) {
      notes.push_back(fmt::format("run {} cannot be read: {}", view.run, error.what()));
    }
    // It may have been removed since the survey.
    if (stored.standing == Standing::kLost && view_of(catalog(view.run), view.run).removed) continue;
    stored.order = view.start().value_or(RunStart{}).order;
    stored.has_records = view.has_records();
    stored.notes = std::move(notes);
    listing.runs.push_back(std::move(stored));
  }
  return listing;
}

Listing Archive::list_one(const std::string& run) {
  const Catalog seen = catalog(run);
  Listing listing{.sight = sight_of(seen, hosts())};
  if (const RunView view = view_of(seen, run); view.has_revision())
    listing.runs.push_back(describe(view, listing.notes));
  return listing;
}

StoredRun Archive::describe(RunView view, std::vector<std::string>& notes) {
  StoredRun stored{.run = view.run, .revisions = read_revisions(view)};
  const Standing doubt = view.has_every_host() ? Standing::kLost : Standing::kUnknown;
  const std::optional<Standing> standing = standing_of(view, stored.revisions);
  if (standing == Standing::kDisputed) {
    stored.standing = *standing;
    notes.push_back(describe_dispute(stored));
    return stored;
  }
  if (!standing) {
    if (view.is_under_way()) return {.run = view.run, .standing = Standing::kRunning};
    if (view.has_revision() || !view.has_every_host()) {
      notes.push_back(why_no_result(view));
      return {.run = view.run, .standing = doubt};
    }
    if (is_replicated()) {
      notes.push_back(fmt::format("run {} has no result yet; {}", view.run, advice_to_adopt(view.run)));
      return {.run = view.run, .standing = Standing::kDraft};
    }
    // A store without a cluster has no host to write the revision. But no more parts can arrive, so this is
    // the revision that `fetch` will write.
    const Revision first = compose_first(view, Author::kHost);
    try {
      require_records(view, first);
    } catch (const RecordsMissing& error) {
      notes.emplace_back(error.what());
      return {.run = view.run, .standing = Standing::kDraft};
    }
    const bool is_whole = !store_.has_unfinished(view.run);
    // A backup without the revision could be one from before the run was saved. Copies may be incomplete, and
    // output may be waiting for room.
    if (is_whole && view.lost.empty() && store_.was_enrolled(view.run) &&
        std::ranges::count(store_.unsaved_runs(), view.run) == 0) {
      try {
        conclude_with_every_author(view, Author::kHost);
      } catch (const std::runtime_error& error) {
        notes.push_back(fmt::format("run {} cannot be backed up yet: {}", view.run, error.what()));
      }
    }
    return {.run = view.run,
            .revisions = {first},
            .saved = is_whole,
            .copies = 1,
            .standing = Standing::kDraft,
            .disks = 1};
  }

  std::vector<PartPrefix> needed = sources_of(stored.usual());
  needed.push_back({revision_name(stored.usual())});
  note_safety(stored, safety_of(view, needed,
                                is_replicated() ? replicator_->sites() : StoreSites({StoreSite{}}), hosts()));
  for (const PartPrefix& object : needed) {
    if (view.find(object) != nullptr) continue;
    stored.standing = doubt;
    notes.push_back(
        fmt::format("run {} cannot be fetched: no sound copy of {} is within reach", view.run, object.name));
  }
  for (const PartPrefix& object : stored.revisions.back().parts) {
    if (stored.standing != Standing::kFixed || view.find(object) != nullptr) continue;
    notes.push_back(
        fmt::format("the latest revision of run {} cannot be fetched: no sound copy of {} is within reach",
                    view.run, object.name));
  }
  return stored;
}

RunView Archive::look_up(const Catalog& catalog, const std::string& run, size_t least_hosts) const {
  RunView view = view_of(catalog, run);
  if (least_hosts > 0 && hosts() < least_hosts + view.unreachable.size())
    throw NotSaved(silence_of(view.unreachable));
  if (view.is_empty() && (view.removed || !view.running)) refuse_unknown(view);
  return view;
}

Listing Archive::settle(const std::string& run, bool or_draft, size_t least_hosts) {
  const Catalog seen = catalog(run);
  RunView view = look_up(seen, run, least_hosts);
  try {
    Listing listing = settle(std::move(view), or_draft);
    // A host that refuses other stores, as with a stalled disk, may well have its copy. So it goes as in a
    // list.
    if (StoredRun& stored = listing.runs.front();
        !stored.saved && stored.standing == Standing::kFixed && stored.copies > 1 && !seen.has_every_host())
      stored.saved = std::ranges::any_of(list_one(run).runs, &StoredRun::saved);
    listing.sight = sight_of(seen, hosts());
    listing.sight.has_every_run = true;  // No other was asked for.
    return listing;
  } catch (const NoRoomHere&) {
    // The client's last resort. It can read each object from whichever host has it.
    Listing listing = least_hosts == 0 ? list_one(run) : Listing{};
    if (listing.runs.empty() || listing.runs.front().standing != Standing::kFixed) throw;
    listing.sight.has_every_run = true;
    return listing;
  } catch (const std::runtime_error&) {
    refuse_if_removed(view_of(catalog(run), run));
    throw;
  }
}

Listing Archive::keep_revision(const std::string& run, const std::string& revision) {
  RunView view = look_up(run, 0);
  StoredRun stored{.run = run, .revisions = read_revisions(view)};
  const Revision& wanted = stored.revision(revision);
  std::vector<ObjectKey> keys;
  try {
    keys = bring_sources(run, wanted);
  } catch (const NoRoomHere& error) {
    return {{std::move(stored)}, {error.what()}};
  }
  keys.push_back({run, revision_name(wanted)});
  SaveReport report = save(keys);
  note_safety(stored, report);
  return {{std::move(stored)}, std::move(report.problems)};
}

Listing Archive::conclude(const std::string& run) {
  RunView view = look_up(run, 0);
  if (!view.has_revision() && !view.running) conclude_with_every_author(view, Author::kClient);
  return settle(std::move(view), false);
}

Listing Archive::settle(RunView view, bool or_draft) {
  const auto draft = [&](const std::string& why) -> Listing {
    const Revision reading = compose_first(view, Author::kHost);
    return {{{view.run, {reading}, false, reading.copies, Standing::kDraft}}, {why}};
  };
  if (or_draft || sees_every_author(view)) add_open_mirrors(view);
  std::vector<Revision> revisions = read_revisions(view);
  if (revisions.empty() && sees_every_author(view) && !view.running) {
    if (may_lack_hosts()) {
      const std::string why = fmt::format(
          "the result of run {} may be on a host that has left the cluster file or joined it: `skein cluster "
          "up` has yet to see its hand-over through, or the hosts to restart",
          view.run);
      if (or_draft) return draft(why);
      throw NotSaved(why + kReadAnyway);
    }
    try {
      conclude_with_every_author(view, Author::kHost);
    } catch (const RecordsMissing& error) {
      if (or_draft) return draft(error.what());
      throw RecordsMissing(error.what() + std::string(kReadAnyway));
    }
    revisions = read_revisions(view);
  }
  refuse_if_removed(view);
  const std::optional<Standing> standing = standing_of(view, revisions);
  if (!standing) {
    if (view.is_under_way()) refuse_unended(view.run);
    if (or_draft) return draft(why_no_result(view));
    const std::string give_up = fmt::format(
        "; to do without those hosts, take them out of the cluster file, and give `skein cluster up` and "
        "`skein save {}`",
        view.run);
    throw NotSaved(why_no_result(view) + kReadAnyway + (view.has_revision() ? "" : give_up));
  }

  drop_rivals(view, revisions);
  std::vector<std::string> notes;
  // A later revision only adds, so whoever asks for the latest need not wait for every host.
  if (standing == Standing::kFixed && (or_draft || (view.has_every_host() && !view.running))) {
    try {
      add_late_revision(view, revisions);
    } catch (const std::exception& error) {
      notes.push_back(
          fmt::format("run {} has a late part, but no revision with it: {}", view.run, error.what()));
    }
  }
  for (const Holding& holding : view.holdings) {
    if (start_named(holding.info.key.name)) bring(holding);
  }
  return keep({.run = view.run, .revisions = std::move(revisions), .standing = *standing}, std::move(notes));
}

Listing Archive::keep(StoredRun stored, std::vector<std::string> notes) {
  std::vector<ObjectKey> keys;
  for (const Revision* const claim : best_claims(stored.revisions, true)) {
    std::ranges::move(bring_sources(stored.run, *claim), std::back_inserter(keys));
    keys.push_back({stored.run, revision_name(*claim)});
  }
  if (stored.standing == Standing::kFixed && has_exact_parts(stored.usual())) {
    try {
      std::ranges::copy_if(bring_sources(stored.run, stored.usual()), std::back_inserter(keys),
                           [](const ObjectKey& key) { return is_exact_part_name(key.name); });
      keys.push_back({stored.run, revision_name(stored.usual())});
    } catch (const NoRoomHere&) {
      throw;
    } catch (const std::runtime_error& error) {
      notes.push_back(fmt::format("run {} has lost its check: {}", stored.run, error.what()));
      std::erase_if(stored.revisions, has_exact_parts);
    }
  }
  // The result can do without its start, but `last` needs it.
  for (const ObjectInfo& held : store_.list(stored.run)) {
    if (start_named(held.key.name) && store_.verify(held.key)) keys.push_back(held.key);
  }
  // In one call, so that each host that counts as a copy has the whole result.
  const SaveReport report = save(keys);
  for (const ObjectKey& key : keys) {
    if (is_replicated() && is_revision_name(key.name)) replicator_->announce(key);
  }
  note_safety(stored, report);
  notes.insert(notes.end(), report.problems.begin(), report.problems.end());
  return {{std::move(stored)}, std::move(notes)};
}

// Where hosts hold different contents under one name, the right one has the length that the result counts. Of
// several such it is the one that most hosts have.
void Archive::drop_rivals(const RunView& view, const std::vector<Revision>& revisions) {
  const Revision* const saved = find_saved(revisions, view.has_every_host());
  for (const Holding& holding : view.holdings) {
    if (saved == nullptr || holding.rivals.empty()) continue;
    const ObjectKey& key = holding.info.key;
    const auto counted = std::ranges::find(saved->parts, key.name, &PartPrefix::name);
    if (counted == saved->parts.end()) continue;
    std::vector<Holding> fitting = holding.rivals;
    fitting.push_back(holding);
    std::erase_if(fitting, [&](const Holding& each) { return !has_length_of(*counted, each.info.bytes); });
    if (fitting.empty()) continue;
    std::ranges::sort(fitting, std::greater{}, [](const Holding& each) { return each.holders.size(); });
    if (fitting.size() > 1 &&
        fitting[0].holders.size() <= fitting[1].holders.size() + view.unreachable.size()) {
      throw NotSaved(fmt::format(
          "the hosts' copies of {} differ; delete that file wherever a disk was restored from mid-run",
          key.text()));
    }
    if (const auto held = store_.find(key); !held || !held->rivals(fitting[0].info)) continue;
    store_.displace(key);
    bring(fitting[0]);
    replicator_->survey_soon();
  }
}

// A copy here may be only the beginning of what the revision counts.
std::vector<ObjectKey> Archive::bring_sources(const std::string& run, const Revision& revision) {
  std::vector<ObjectKey> keys;
  std::optional<RunView> view;
  for (const PartPrefix& source : sources_of(revision)) {
    const ObjectKey& key = keys.emplace_back(ObjectKey{run, source.name});
    if (const auto held = store_.find(key); held && has_length_of(source, held->bytes) && store_.verify(key))
      continue;
    if (!view) view = view_of(catalog(run), run);
    const Holding* const holding = view->find(source);
    if (holding != nullptr && bring(*holding)) continue;
    if (holding != nullptr && is_replicated() && !holding->is_held_by(replicator_->self())) {
      const std::string why =
          store_.room() < holding->info.bytes ? "the disk is full" : store_.why_unwritable();
      if (!why.empty()) throw NoRoomHere(fmt::format("{} cannot be copied: {}", key.text(), why));
    }
    const std::string problem = fmt::format("no sound copy of {} is within reach", key.text());
    if (!view->has_every_host()) throw NotSaved(problem + ": " + silence_of(view->unreachable));
    if (std::ranges::count(view->lost, source.name) > 0 || view->find({source.name}) != nullptr ||
        store_.has_damaged(key))
      throw StoreError(problem);
    throw NotSaved(problem + "; restore the store of each host that took part");
  }
  return keys;
}

void Archive::read(const ObjectKey& key, const std::function<void(std::string_view)>& take) {
  std::unique_ptr<ObjectReader> reader;
  try {
    if (is_replicated() ? replicator_->fetch(key) : store_.verify(key)) reader = store_.open(key);
  } catch (const std::runtime_error&) {
    refuse_if_removed(view_of(catalog(key.run), key.run));
    throw;
  }
  if (!reader) {
    const RunView view = view_of(catalog(key.run), key.run);
    refuse_if_removed(view);
    const std::string problem = fmt::format("no sound copy of {} is within reach", key.text());
    if (view.has_every_host()) throw StoreError(problem);
    throw NotSaved(problem + ": " + silence_of(view.unreachable));
  }
  for (std::string_view piece = reader->next(); !piece.empty(); piece = reader->next()) take(piece);
}

std::optional<PartSource> Archive::open_part(const ObjectKey& key, uint64_t bytes) {
  try {
    if (const auto held = store_.find(key); held && held->bytes >= bytes)
      return part_in_store(store_, key, bytes);
  } catch (const StoreError&) {
    // read() finds another copy, or says why there is none.
  }
  return std::nullopt;
}

std::string Archive::excerpt(const ObjectKey& key, uint64_t bytes, PacketId packet) {
  try {
    return excerpt_of_part(store_, key, bytes, packet);
  } catch (const StoreError&) {
    refuse_if_removed(view_of(catalog(key.run), key.run));
    bring_sources(key.run, {.parts = {{key.name, bytes}}});
    return excerpt_of_part(store_, key, bytes, packet);
  }
}

void Archive::remove(const std::string& run, const Roll& clients_hosts) {
  const auto heed =
      is_replicated() ? replicator_->outsiders().heed_operators_file(run, clients_hosts) : nullptr;
  const RunView view = view_of(catalog(run), run);
  if (!view.removed) {
    if (view.is_under_way()) refuse_unended(run);
    if (view.is_empty() && !view.never_started) refuse_unknown(view);
    if (!view.has_revision() && !view.has_every_host())
      throw NotSaved(fmt::format("run {} may not have ended: {}", run, silence_of(view.unreachable)));
  }
  if (!is_replicated()) return store_.remove(run);
  const SaveReport report = replicator_->remove(run, clients_hosts);
  if (report.saved) return;
  throw NotSaved(fmt::format("run {0} {2} ({1}); once they are back, `skein rm {0}` makes sure", run,
                             fmt::join(report.problems, "; "), kPartlyRemoved));
}

SaveReport Archive::save(const std::vector<ObjectKey>& keys) {
  return is_replicated() ? replicator_->save(keys) : SaveReport{.saved = true, .copies = 1, .disks = 1};
}

// A run may begin or end while the store is being listed, so both moments count.
Catalog Archive::catalog(const std::string& run) {
  if (is_replicated()) return replicator_->catalog(run);
  Inventory inventory{.running = options_.running()};
  store_.recover();
  inventory.add(store_, run);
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
  // A check can be made again, so a run does without one that is not all there.
  std::erase_if(revisions, [&](const Revision& revision) {
    return std::ranges::any_of(revision.parts, [&](const PartPrefix& part) {
      return is_exact_part_name(part.name) && view.find(part) == nullptr;
    });
  });
  sort_revisions(revisions);
  return revisions;
}

}  // namespace skein
