#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/archive/archive.hh"
#include "cluster/archive/revisions.hh"
#include "cluster/archive/saved_revision.hh"
#include "results/verdict/evidence.hh"

// The functions of Archive that write revisions. No other code does.
namespace skein {
namespace {

// Hosts that conclude one run at once take the right from each other, and the later ones try again.
constexpr size_t kClaims = 4;
constexpr Nanos kBackOff = std::chrono::milliseconds{50};

// An empty object. With it, a first revision can have been written only with every host of the run answering.
constexpr const char* kLeftToHosts = "left-to-hosts";

// A result that is damaged everywhere may be written again, but only just as it was.
std::optional<Revision> as_it_was(const RunView& view, Revision revision) {
  for (const std::optional<Author> author :
       std::array<std::optional<Author>, 4>{Author::kClient, Author::kHost, Author::kOperator}) {
    revision.author = author;
    revision = decode_revision(encode_revision(revision));
    if (std::ranges::count(view.lost, revision_name(revision)) > 0) return revision;
  }
  return std::nullopt;
}

// A saved result is on the disk of one of the run's hosts, and on another at least. So it takes two disks to
// have gone on and saved it for the client.
bool may_have_been_saved(const RunView& view, size_t hosts) {
  const HostSet unfinished = view.unfinished_hosts();
  if (unfinished == 0 || view.find({kLeftToHosts}) != nullptr) return false;
  // Only a disk that mirrored a run's only host can tell which others there were.
  if (std::popcount(unfinished) >= 2 || (hosts == 1 && !view.has_outside_witness)) return true;
  // The second may be outside the run. A whole part does not show that its host outlived the first: it may
  // have been stopped.
  const size_t lost_in_run = hosts - std::min(hosts, view.witnesses);
  return lost_in_run > 0 && view.lost_disks > lost_in_run;
}

// Its host's mirrors may have synced nothing yet, and no more is to be had of it. Any host but the first
// leaves a cut even if the run is refused.
bool has_lost_one_disk(const RunView& view) {
  const bool has_begun =
      view.has_records() || contains(view.cut_hosts(), HostId{0}) || view.has_outside_witness;
  return has_begun && view.lost_disks == 1 && std::popcount(view.unfinished_hosts()) == 1 &&
         view.witnesses < view.start().value_or(RunStart{}).hosts;
}

}  // namespace

void Archive::require_records(const RunView& view, const Revision& first) const {
  const nlohmann::json listed = nlohmann::json::parse(first.summary).value("hosts", nlohmann::json::array());
  const size_t hosts = std::max<size_t>(listed.size(), view.start().value_or(RunStart{}).hosts);
  HostSet missing = unaccounted_hosts(first, hosts) & ~(view.cut_hosts() & ~view.unfinished_hosts());
  if (has_lost_one_disk(view)) missing &= ~view.unfinished_hosts();
  if (may_have_been_saved(view, hosts)) missing |= view.unfinished_hosts();
  // Hosts conclude a run within seconds, so copies that lack its result were probably made too soon. A single
  // store may hold a deserted run for ever.
  const bool are_copies = view.start() && view.witnesses == 0 && !view.has_outside_witness &&
                          (is_replicated() || view.unfinished_hosts() != 0);
  bool lacks_files = std::ranges::any_of(view.lost, is_app_files_name);
  // If the rules above can do without a host's disk, they can do without the files on it.
  for (const HostId host : hosts_in(first_hosts(listed.size()) & ~view.unfinished_hosts()))
    lacks_files |= has_files_out_of_reach(first.summary, listed[index_of(host)].value("name", ""));
  if (hosts > 0 && missing == 0 && !lacks_files) {
    if (!are_copies) return;
    throw RecordsMissing(
        fmt::format("run {} has no result here: what is here of it was copied before it was saved; restore a "
                    "later backup, or {}",
                    view.run, advice_to_adopt(view.run)));
  }
  std::vector<std::string> names;
  for (const HostId host : hosts_in(missing & first_hosts(listed.size())))
    names.push_back(listed[index_of(host)].value("name", ""));
  std::string lacking =
      names.empty() ? "its records" : fmt::format("the records of {}", fmt::join(names, ", "));
  if (hosts > 0 && missing == 0) lacking = "some of its applications' files";
  throw RecordsMissing(
      fmt::format("run {} has no result here: the store lacks {}; if it was saved, restore the store of each "
                  "host that took part, or {}",
                  view.run, lacking, advice_to_adopt(view.run)));
}

Archive::Presence::Presence(Archive& archive, std::string run)
    : replicator_(archive.replicator_), run_(std::move(run)) {
  if (replicator_ != nullptr) replicator_->attendance().enter(run_);
}

Archive::Presence::~Presence() {
  if (replicator_ == nullptr) return;
  replicator_->attendance().leave(run_);
  replicator_->survey_soon();  // Its client may have gone.
}

std::string Archive::summarize(const std::string& run, const Revision& revision) {
  if (options_.summarize) return options_.summarize(*this, run, revision);
  const TemporaryFolder folder(store_.folder());
  return to_json(merge_summary(gather(*this, run, revision, folder, Selection::excerpt())));
}

// The sources are saved first, so a revision never names a part that is less safe than it says.
Revision Archive::compose(const RunView& view, Revision revision) {
  for (const Holding& holding : view.holdings) {
    if (!holding.is_held_by(is_replicated() ? replicator_->self() : HostId{0})) bring(holding);
  }
  revision.copies = save(bring_sources(view.run, revision)).copies;
  revision.summary = summarize(view.run, revision);
  return decode_revision(encode_revision(revision));
}

Revision Archive::compose_first(const RunView& view, Author author) {
  Revision revision = compose(
      view, {.number = 1, .parts = parts_for_new_revision(view.objects(), {}).value(), .author = author});
  revision.absent = absent_hosts(revision, view.attendees);
  if (revision.absent == 0) return revision;
  return compose(view, std::move(revision));
}

// Holds the store's lock, which is all that orders the writes of processes that share a store.
bool Archive::put_first(const std::string& run, const Revision& revision) {
  const std::unique_ptr<DiskLock> exclusive = store_.lock_revisions();
  for (const ObjectInfo& held : store_.list(run)) {
    if (is_revision_name(held.key.name)) return held.key.name == revision_name(revision);
  }
  for (const PartPrefix& part : revision.parts) {
    if (is_mirror_name(part.name) && !store_.find({run, part.name}))
      throw NotSaved(fmt::format("a mirror of run {} has just been replaced; try again", run));
  }
  store_.put({run, revision_name(revision)}, encode_revision(revision));
  return true;
}

void Archive::add_open_mirrors(RunView& view) {
  if (!is_replicated() || view.running || view.has_revision()) return;
  if (view.has_every_host() && view.unfinished_hosts() == 0) return;
  replicator_->close_mirrors(view.run);
  view = look_up(view.run, 0);
}

Listing Archive::draft(const std::string& run, size_t least_hosts) {
  RunView view = look_up(run, least_hosts);
  // With no records in sight, the run may be going on among the hosts that did not answer.
  if (view.has_every_host() || view.has_records()) add_open_mirrors(view);
  if (view.has_revision()) return settle(std::move(view), false);
  if (view.running) return {};
  const Revision revision = compose_first(view, Author::kClient);
  // Hosts out of reach may have a better account.
  if (is_incomplete(revision) || !has_every_host(revision)) {
    if (!view.has_every_host())
      throw NotSaved(fmt::format("cannot tell how run {} ended: {}", run, silence_of(view.unreachable)));
    if (may_lack_hosts() && !replicator_->attendance().has_attended(run))
      throw NotSaved(fmt::format("cannot tell how run {} ended: the cluster file is being changed", run));
  }
  return {.runs = {{run, {revision}, false, revision.copies, Standing::kDraft}},
          .sight = {.unreachable = view.unreachable}};
}

Listing Archive::commit(const std::string& run, const Revision& draft) {
  const Revision revision = decode_revision(encode_revision(draft));
  bring_sources(run, revision);
  bool written = false;
  if (is_replicated())
    replicator_->attendance().write_as(Author::kClient, run, [&] { written = put_first(run, revision); });
  return written ? keep({run, {revision}}, {}) : settle(run, false);
}

void Archive::leave_to_hosts(const std::string& run) { store_.put({run, kLeftToHosts}, ""); }

Listing Archive::adopt(const std::string& run, const Roll& clients_hosts) {
  const auto heed =
      is_replicated() ? replicator_->outsiders().heed_operators_file(run, clients_hosts) : nullptr;
  try {
    return settle(run, false);
  } catch (const RecordsMissing&) {
    RunView view = look_up(run, 0);
    if (!view.has_revision() && !view.running) conclude_with_every_author(view, Author::kOperator);
    return settle(run, false);
  }
}

// The copies belong to the run, so the replay can be removed.
Listing Archive::add_check(const std::string& run, const std::string& replay) {
  Listing listing = settle(run, false);
  const StoredRun& stored = listing.runs.front();
  const Revision& saved = stored.usual();
  if (!awaits_exact_check(saved.summary)) return listing;
  const Revision exact = settle(replay, false).runs.front().usual();
  if (const auto summary = nlohmann::json::parse(exact.summary);
      summary.at("replay_of") != run || summary.at("exact") != true || summary.at("verdict") != "valid")
    throw InputError(fmt::format("{} is no whole replay of run {} in the exact model", replay, run));

  Revision revision{.number = stored.revisions.back().number + 1,
                    .parts = saved.parts,
                    .saved_id = saved.id,
                    .absent = saved.absent};
  for (const PartPrefix& part : exact.parts) {
    if (!is_records_name(part.name)) continue;
    const std::unique_ptr<ObjectWriter> copy = store_.create({run, exact_part_name(replay, part.name)});
    read({replay, part.name}, [&](std::string_view piece) { copy->append(piece); });
    revision.parts.push_back({copy->seal().key.name, part.bytes});
  }
  std::ranges::sort(revision.parts, {}, &PartPrefix::name);
  revision = compose(look_up(run, 0), std::move(revision));
  store_.put({run, revision_name(revision)}, encode_revision(revision));
  return settle(run, false);
}

// Whether any first revision must have been written on a host that has answered.
bool Archive::sees_every_author(const RunView& view) const {
  if (view.has_every_host()) return true;
  return view.start() && view.witnesses == view.start()->hosts && !view.has_lost_revision() &&
         replicator_->attendance().knows_every_author(view.run);
}

// Leaves `view` up to date. It has a revision, unless a host fell silent or the run turned out to be running.
void Archive::conclude_with_every_author(RunView& view, Author author) {
  const std::string run = view.run;
  std::optional<Revision> revision;
  for (size_t attempt = 0; attempt < kClaims; ++attempt) {
    const std::vector<ObjectInfo> seen = view.objects();
    if (!revision) revision = compose_first(view, author);
    if (view.has_lost_revision()) {
      revision = as_it_was(view, *revision);
      if (!revision) return;
    } else if (author == Author::kHost) {
      require_records(view, *revision);
    }

    const std::lock_guard lock(*claiming_);
    const std::vector<std::string> lost = view.lost;
    view = view_of(is_replicated() ? replicator_->claim(run) : catalog(run), run);
    if (!sees_every_author(view) || view.running || view.removed) return;
    if (view.objects() != seen || view.lost != lost) {
      if (view.has_revision()) return;
      revision.reset();
      continue;
    }
    const auto write = [&] { put_first(run, *revision); };
    if (!is_replicated()) {
      write();
    } else if (!replicator_->attendance().write_as(Author::kHost, run, write)) {
      options_.scheduler->sleep(kBackOff * (1 + index_of(replicator_->self())));
      continue;
    }
    view = view_of(catalog(run), run);
    return;
  }
  throw NotSaved(fmt::format("other hosts are writing the result of run {}; try again", run));
}

void Archive::add_late_revision(const RunView& view, std::vector<Revision>& revisions) {
  std::optional<std::vector<PartPrefix>> parts =
      parts_for_new_revision(view.objects(), saved_line(revisions));
  if (!parts) return;
  const Revision& saved = *find_saved(revisions, true);
  const Revision revision = compose(view, {.number = revisions.back().number + 1,
                                           .parts = std::move(*parts),
                                           .saved_id = saved.id,
                                           .absent = saved.absent});
  const ObjectKey key{view.run, revision_name(revision)};
  store_.put(key, encode_revision(revision));
  revisions.push_back(revision);
  save({key});
}

bool Archive::needs_revision(RunView view) {
  const std::vector<Revision> revisions = read_revisions(view);
  return parts_for_new_revision(view.objects(), saved_line(revisions)).has_value();
}

RepairReport Archive::maintain(bool is_asked, bool at_once) {
  RepairReport report = replicator_->repair(is_asked);
  if (!report.catalog) return report;
  const std::lock_guard lock(*sweeping_);
  for (const auto& [run, view] : views_of(*report.catalog)) {
    if (view.is_empty()) {
      watched_.erase(run);
      continue;
    }
    greatest_order_seen_ = std::max(greatest_order_seen_.load(), view.start().value_or(RunStart{}).order);
    Watched& watched = watched_[run];
    const bool has_rivals =
        std::ranges::any_of(view.holdings, [](const Holding& each) { return !each.rivals.empty(); });
    if (watched.covered == view.objects() && !has_rivals) continue;
    try {
      if (RunView read = view; has_rivals) drop_rivals(view, read_revisions(read));
      if (view.running || needs_revision(view)) {
        // Only a survey of the run itself asks its own hosts.
        const auto has_ended = [&, id = run, has_every_host = view.has_every_host()] {
          if (!has_every_host && !replicator_->attendance().knows_every_author(id)) return false;
          const RunView closer = look_up(id, 0);
          return !closer.running && sees_every_author(closer);
        };
        const bool can_write =
            !view.running && !may_lack_hosts() && (view.has_revision() ? view.has_every_host() : has_ended());
        if (!can_write || (!at_once && watched.rounds_waited++ <= index_of(replicator_->self()))) {
          replicator_->survey_soon();
          continue;
        }
        settle(run, false);
      }
      watched = {view.objects()};
    } catch (const RecordsMissing& error) {
      spdlog::warn("{}", error.what());
      watched = {view.objects()};
    } catch (const std::exception& error) {
      spdlog::warn("run {} has no up-to-date result yet: {}", run, error.what());
      // What is damaged stays so until a host returns, which the next full survey is soon enough to notice.
      if (view.lost.empty()) replicator_->survey_soon();
      watched.rounds_waited = 0;
    }
  }
  return report;
}

}  // namespace skein
