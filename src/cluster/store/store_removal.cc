#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/files.hh"
#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"
#include "cluster/store/store.hh"

// A tombstone may be an empty file, so that it needs no room. They lie outside runs/, so that no backup has
// any.
namespace skein {
namespace {

constexpr std::string_view kOldTombstoneSuffix = "~removed";

const char* file_of(Kin kin) {
  return kin == Kin::kCompany ? "company" : kin == Kin::kHeirs ? "heirs" : "hosts";
}

bool has_objects(Disk& disk, const std::string& run) {
  return std::ranges::any_of(disk.names_in(path_in(kRunsFolder, run)), [&](const std::string& name) {
    return may_be_object({run, name});
  });
}

// The run that an entry of runs/ is the tombstone of. Release 0.1.0 wrote the object RUN/removed, and those
// up to 0.3.0 the empty file RUN~removed.
std::optional<std::string> run_removed_by(Disk& disk, const std::string& entry) {
  const bool is_file = entry.ends_with(kOldTombstoneSuffix);
  const std::string run = entry.substr(0, entry.size() - (is_file ? kOldTombstoneSuffix.size() : 0));
  if (!is_run_name(run)) return std::nullopt;
  if (!is_file && disk.names_in(path_in(kRunsFolder, run)) != std::vector<std::string>{kTombstone})
    return std::nullopt;
  return run;
}

// Since the store was last written to, and not with the store as a whole. If it was there before, the earlier
// release has already acted on it.
bool was_copied_in(Disk& disk, const std::string& path) {
  const FileTimes own = disk.times_of(path), store = disk.times_of(kOpenFolder);
  return own.is_copy() && !store.is_copy() && own.changed > store.changed;
}

}  // namespace

// A tombstone of an earlier release counts only if it is this store's own. One came with a backup if the
// folder was never a store, if its run is still here, or if it was copied in.
// Until the mark is written this only adds files, so it can be done again after a crash.
void Store::adopt_old_tombstones() {
  if (disk_->exists(kLayoutMark)) return;
  try {
    const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
    if (disk_->exists(kLayoutMark)) return;
    disk_->make_folder(kRemovedFolder);
    std::vector<std::string> adopted;
    const bool was_store = disk_->exists(kOpenFolder);
    for (const std::string& entry : was_store ? disk_->names_in(kRunsFolder) : std::vector<std::string>{}) {
      const std::string path = path_in(kRunsFolder, entry);
      std::optional<std::string> run;
      try {
        run = run_removed_by(*disk_, entry);
        if (!run || has_objects(*disk_, *run)) continue;
      } catch (const std::system_error& error) {
        if (error.code() != std::errc::permission_denied) throw;
        continue;  // The folder is somebody else's.
      }
      if (was_copied_in(*disk_, path)) continue;
      disk_->touch(path_in(kRemovedFolder, *run));
      adopted.push_back(path);
    }
    disk_->sync_folder(kRemovedFolder);
    disk_->sync_folder("");
    disk_->touch(kLayoutMark);
    disk_->sync_folder("");
    for (const std::string& path : adopted) disk_->remove(path);
  } catch (const std::system_error& error) {
    // A store on a full or read-only disk must still open.
    spdlog::debug("{} keeps its layout for now: {}", disk_->describe(""), error.what());
  }
}

void Store::remove(const std::string& run, const Roll& roll, const Roll& cluster) {
  if (!is_run_name(run)) throw StoreError(run + " cannot name a run");
  {
    const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
    // If the disk is too full for the tombstone, some objects must go first. The revisions go last, so that
    // no crash can leave parts that pass for a new result.
    const auto make_room = [&](bool of_revisions = false) {
      for (const std::string& name : disk_->names_in(path_in(kRunsFolder, run))) {
        if (may_be_object({run, name}) && name.starts_with(kRevisionPrefix) == of_revisions)
          disk_->remove(path_of({run, name}));
      }
    };
    add_to_roll(run, roll);
    if (!is_removed(run) && !roll.empty() && !std::ranges::includes(roll, cluster)) {
      disk_->remove(kSpareFolder);
      make_room();
      add_to_roll(run, roll);
      if (!is_removed(run) && has_objects(*disk_, run)) {
        disk_->sync_folder(path_in(kRunsFolder, run));
        make_room(/*of_revisions=*/true);
        add_to_roll(run, roll);
      }
      if (!is_removed(run))
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                                "note the removal of " + run);
    }
    const bool was_removed = is_removed(run);
    const auto leave_tombstone = [&] {
      disk_->make_folder(kRemovedFolder);
      try {
        disk_->touch(path_in(kRemovedFolder, run));
      } catch (const std::system_error&) {
        if (!was_removed) throw;
      }
    };
    const auto fits = [&] {
      try {
        leave_tombstone();
        return true;
      } catch (const std::system_error& error) {
        if (!is_disk_full(error)) throw;
        return false;
      }
    };
    const bool was_full = !fits();
    if (was_full) disk_->remove(kSpareFolder);
    if (was_full && !fits()) {
      make_room();
      leave_tombstone();
    }
  }
  purge(run);
  recover();  // A stream that a full disk left unsealed takes room too.
  widen_removal(run, roll);
}

Roll Store::read_roll(const std::string& path) try {
  const std::unique_ptr<DiskFile> file = disk_->open(path);
  return file ? roll_in(read_small_file(*file)) : Roll{};
} catch (const std::system_error& error) {
  if (!is_unreadable(error)) throw;
  return {};
}

Roll Store::roll_of(const std::string& run) { return read_roll(path_in(kRemovedFolder, run)); }

// After a failure, the next recover() clears the file away.
void Store::write_roll(const std::string& path, const Roll& roll) {
  const std::unique_ptr<DiskFile> file = disk_->create_locked(path_in(kOpenFolder, "roll"));
  file->append(text_of(roll));
  file->sync();
  disk_->rename(file->path(), path);
}

void Store::add_to_roll(const std::string& run, Roll roll) try {
  Roll noted = roll_of(run);
  if (std::ranges::includes(noted, roll)) return;
  roll.merge(noted);
  disk_->make_folder(kRemovedFolder);
  write_roll(path_in(kRemovedFolder, run), roll);
} catch (const std::system_error& error) {
  spdlog::debug("the tombstone of run {} does not yet name its hosts: {}", run, error.what());
}

Roll Store::kin(Kin which) { return read_roll(file_of(which)); }

void Store::note_kin(Kin which, const Roll& hosts) try {
  if (hosts == kin(which)) return;
  const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
  disk_->remove(file_of(which));
  disk_->sync_folder("");
  if (!hosts.empty()) write_roll(file_of(which), hosts);
} catch (const std::system_error& error) {
  spdlog::debug("{} is not written: {}", disk_->describe(file_of(which)), error.what());
}

void Store::widen_removal(const std::string& run, const Roll& roll) {
  if (std::ranges::includes(roll_of(run), roll)) return;
  unless_read_only([&] {
    const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
    if (is_removed(run)) add_to_roll(run, roll);
  });
}

void Store::withdraw_removal(const std::string& run, const Roll& seen) {
  const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
  if (!is_removed(run) || roll_of(run) != seen) return;
  try {
    disk_->make_folder(kWithdrawnFolder);
    disk_->rename(path_in(kRemovedFolder, run), path_in(kWithdrawnFolder, run));
    disk_->sync_folder(kWithdrawnFolder);
  } catch (const std::system_error& error) {
    if (!is_disk_full(error)) throw;
    disk_->remove(path_in(kRemovedFolder, run));
  }
  // A tombstone that came back would delete the copies that are made from now on.
  for (const char* const folder : {kRemovedFolder, ""}) disk_->sync_folder(folder);
}

RollsByRun Store::withdrawn_removals(std::string_view run) {
  RollsByRun rolls;
  for (const std::string& each : readable_names_in(*disk_, kWithdrawnFolder)) {
    if (is_run_name(each) && (run.empty() || each == run))
      rolls[each] = read_roll(path_in(kWithdrawnFolder, each));
  }
  return rolls;
}

// A tombstone is only a name, so it counts even if the system cannot read its file.
bool Store::is_removed(const std::string& run) try {
  return is_run_name(run) && disk_->exists(path_in(kRemovedFolder, run));
} catch (const std::system_error& error) {
  if (!is_unreadable(error)) throw;
  return std::ranges::count(disk_->names_in(kRemovedFolder), run) > 0;
}

void Store::drop_mirror(const ObjectKey& key) {
  const std::unique_ptr<DiskLock> exclusive = lock_revisions();
  const auto is_revision = [](const std::string& name) { return name.starts_with(kRevisionPrefix); };
  for (const char* const folder : {kRunsFolder, kDamagedFolder}) {
    if (std::ranges::any_of(disk_->names_in(path_in(folder, key.run)), is_revision)) return;
  }
  disk_->remove(path_of(key));
}

void Store::finish_removals() {
  const std::vector<std::string> removed = readable_names_in(*disk_, kRemovedFolder);
  for (const std::string& run : disk_->names_in(kRunsFolder)) {
    if (!std::ranges::binary_search(removed, run) || !is_removed(run)) continue;
    try {
      if (has_objects(*disk_, run))
        spdlog::warn("run {} was removed from this store for good, so its files here are deleted", run);
      purge(run);
    } catch (const std::system_error& error) {
      spdlog::warn("run {} is removed, but its files remain: {}", run, error.what());
    }
  }
}

void Store::purge(const std::string& run) {
  // The tombstone must outlast what it replaces.
  disk_->sync_folder(kRemovedFolder);
  disk_->sync_folder("");
  {
    const std::lock_guard lock(mutex_);
    sound_.erase(sound_.lower_bound({run, ""}), sound_.lower_bound({run + '\0', ""}));
  }
  try {
    for (const char* const folder : {kAttendedFolder, kMirroredFolder, kVouchedFolder, kWithdrawnFolder,
                                     kDamagedFolder, kIndexesFolder, kRunsFolder})
      disk_->remove(path_in(folder, run));
  } catch (const std::system_error& error) {
    // The removal has not failed, and to give it again as `rm last` would take another run.
    spdlog::warn("run {} is removed, but its files remain: {}", run, error.what());
  }
}

}  // namespace skein
