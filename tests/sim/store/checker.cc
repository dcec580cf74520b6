#include "sim/store/checker.hh"

#include <algorithm>

namespace skein::sim {

Checker::Checker(Lab& lab) : lab_(lab) {
  for (Drive& drive : lab.drives) drive.on_rename = [this](const std::string& path) { note_published(path); };
  lab.simulation.watch([this] { check_drives(); });
}

void Checker::require(bool holds, const std::string& run, std::string_view promise) {
  if (!holds) lab_.simulation.require(false, fmt::format("{}: {}", run, promise));
}

bool Checker::can_bear_harm() const {
  const auto is_bare = [](const auto& each) {
    return each.second.is_promised() && each.second.harms_to_bear < 1;
  };
  return harms_ < std::min<size_t>(2, lab_.hosts() - 1) && std::ranges::none_of(runs_, is_bare);
}

void Checker::note_harm(bool is_old_disk) {
  ++harms_;
  old_disks_ += is_old_disk ? 1 : 0;
  for (auto& [id, run] : runs_) --run.harms_to_bear;
}

void Checker::require_three_copies(Nanos saved_before) {
  for (auto& [id, run] : runs_) {
    if (!run.is_promised() || run.saved->time > saved_before) continue;
    for (const std::string& path : run.paths)
      require(copies_of(path) >= 3, path, "repair has left it under three copies");
    run.harms_to_bear = 2;
  }
}

void Checker::note_published(const std::string& path) {
  if (!path.starts_with("runs/") || path.find("/revision-") == std::string::npos) return;
  if (!published_.insert(path).second) return;
  lab_.simulation.note("{} is written", path);
  require(Process::activity() != "reading", path, "reading wrote a result");
}

int Checker::copies_of(const std::string& path) const {
  return static_cast<int>(
      std::ranges::count_if(lab_.drives, [&](const Drive& drive) { return drive.keeps(path); }));
}

void Checker::check_drives() {
  uint64_t losses = 0;
  for (const Drive& drive : lab_.drives) losses += drive.losses();
  if (std::exchange(losses_seen_, losses) == losses) return;
  for (const auto& [id, run] : runs_) {
    if (!run.is_promised()) continue;
    for (const std::string& path : run.paths)
      require(copies_of(path) > run.harms_to_bear, path, "it has fewer synced copies than a client was told");
  }
}

void Checker::told_started(const std::string& run, Moment began) { runs_[run].started = began; }

// A result that was not yet saved may be lost with a disk, and only then may another take its place.
void Checker::check_identity(const StoredRun& stored, Moment began) {
  Run& run = runs_[stored.run];
  // Only a disk from before the removal can still hold the run, and lack its tombstone.
  const bool came_back =
      run.removed && run.removed->time < began.time && run.removed->old_disks == old_disks_;
  require(!came_back, stored.run, "it was served after rm had succeeded");
  if (stored.standing != Standing::kFixed) {
    require(!stored.saved, stored.run, "it was called saved, and has no result that can be fetched");
    return;
  }
  const std::string& id = stored.usual().id;
  if (run.revision.empty() || (!run.saved && run.harms_when_given < harms_ && run.revision != id)) {
    run.revision = id;
    run.content.clear();
    run.harms_when_given = began.harms;
  }
  require(run.revision == id, stored.run, "a client was given another result than an earlier one was");
}

void Checker::told_result(const StoredRun& stored, const std::string& content, Moment began) {
  check_identity(stored, began);
  if (stored.standing != Standing::kFixed) return;
  Run& run = runs_[stored.run];
  if (run.content.empty()) run.content = content;
  require(content.empty() || content == run.content, stored.run, "its result's bytes changed");

  require(!stored.saved || stored.copies >= std::min<size_t>(2, lab_.hosts()), stored.run,
          "one copy was called saved");
  const int harms_to_bear = static_cast<int>(stored.copies) - 1 - static_cast<int>(harms_ - began.harms);
  if (!stored.saved || harms_to_bear < 0 || (run.saved && run.harms_to_bear >= harms_to_bear)) return;
  if (!run.saved) run.saved = now();
  run.harms_to_bear = harms_to_bear;
  const std::string folder = "runs/" + stored.run + "/";
  run.paths = {folder + "scenario", folder + "revision-" + run.revision};
  for (const PartPrefix& part : stored.usual().parts) run.paths.push_back(folder + part.name);
  losses_seen_ = 0;
}

void Checker::check_removals(const Listing& listing, Moment began) {
  for (const StoredRun& stored : listing.runs) {
    const Run& run = runs_[stored.run];
    if (!run.removed || run.removed->time >= began.time) continue;
    require(!listing.sight.has_every_removal, stored.run,
            "it was served after rm had succeeded, with no word of doubt");
    lab_.simulation.count("removed runs served, in doubt");
  }
}

void Checker::told_listing(const Listing& listing, Moment began) {
  for (const StoredRun& stored : listing.runs) check_identity(stored, began);
  check_removals(listing, began);
  if (!listing.sight.has_every_run) return;
  for (const auto& [id, run] : runs_) {
    if (std::ranges::count(listing.runs, id, &StoredRun::run) == 0) told_no_such_run(id, began);
  }
}

void Checker::told_no_such_run(const std::string& run, Moment began) {
  const Run& known = runs_[run];
  require(!known.is_promised() || known.saved->time >= began.time, run,
          "it is saved, and was said not to exist");
}

void Checker::told_last(const std::string& run, Moment began) {
  for (auto later = runs_.upper_bound(run); later != runs_.end(); ++later) {
    const Run& known = later->second;
    require(!known.is_promised() || known.saved->time >= began.time, later->first,
            "it is saved, and an earlier run was taken for the last");
  }
}

void Checker::told_removed(const std::string& run, Moment began) {
  runs_[run].removed = {lab_.simulation.now(), began.harms, began.old_disks};
}

bool Checker::is_owed(const std::string& run) {
  const Run& known = runs_[run];
  const bool unharmed = known.started && known.started->harms == harms_;
  return known.is_promised() || (unharmed && !known.may_be_removed && !known.excused);
}

}  // namespace skein::sim
