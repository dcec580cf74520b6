#include "cluster/archive/app_folder.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <charconv>
#include <thread>

#include "base/long_path.hh"
#include "base/temporary_folder.hh"
#include "cluster/archive/last_entries_rescue.hh"
#include "cluster/archive/revisions.hh"
#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"
#include "cluster/transport/connection.hh"
#include "record/file_part.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr const char *kAppsFolder = "apps", *kReserveFile = "reserve", *kNeedNote = "needs";
constexpr uintmax_t kReserveBytes = 8 << 20;
constexpr std::chrono::milliseconds kLockInterval{20}, kLockPatience{30'000}, kFreeingPatience{250};

void free_reserve(const fs::path& holder) {
  std::error_code ignored;
  fs::remove(holder / kReserveFile, ignored);
}

void remove_holder(const fs::path& holder) {
  std::error_code left_for_later;
  remove_tree(holder, left_for_later);
}

ContentSource content_of(HostId host, const fs::path& apps, std::span<const FilePiece> log_ends) {
  return
      [=](const std::function<void(std::string_view)>& sink) { write_file_part(host, apps, sink, log_ends); };
}

// If the files are `expected` to make a certain object, nothing else is stored.
void put_files(Store& store, const ObjectKey& key, const ContentSource& content,
               const ObjectInfo* expected = nullptr) {
  const std::unique_ptr<ObjectWriter> writer = store.create(key);
  ContentSum sum;
  content([&](std::string_view block) {
    writer->append(block);
    sum.add(block);
  });
  if (expected != nullptr && sum.describe(key, false) != *expected)
    throw StoreError("they are still changing");
  writer->seal();
}

// The folder may be a snapshot from any moment of the run, so its object is named for its content.
ObjectInfo describe_rescued(Store& store, const std::string& run, HostId host, const ContentSource& content) {
  ObjectInfo info = describe_content({run, app_files_name(host)}, content);
  info.key.name = rescued_files_name(host, info.digest, !store.was_enrolled(run));
  return info;
}

void put_rescued_files(Store& store, const std::string& run, HostId host, const ContentSource& content) {
  const ObjectInfo info = describe_rescued(store, run, host, content);
  if (!store.verify(info.key)) put_files(store, info.key, content, &info);
}

// Returns whether two other hosts have them.
bool give_rescued_files(Store& store, Replicator& replicator, const std::string& run, HostId host,
                        const ContentSource& content) {
  // A host that took them as the run ended needs no second copy.
  const Catalog catalog = replicator.catalog(run);
  const auto is_whole = [&](const Holding& each) { return each.info.key.name == app_files_name(host); };
  if (catalog.reachable.size() < 2 || std::ranges::any_of(catalog.objects, is_whole)) return false;
  const std::optional<ObjectInfo> part = store.find({run, part_name(host)});
  const uint64_t spare = room_for_result(replicator.hosts(), part ? part->bytes : 0);
  const unsigned copies =
      replicator.save_elsewhere(describe_rescued(store, run, host, content).key, content, spare).copies;
  if (copies > 0) replicator.survey_soon();
  return copies > 1;
}

// Once the host's part is sealed, the lock's holder is another rescuer, or a process that has died and whose
// files the kernel is still closing. A result that was made without waiting for it would lack these files.
std::unique_ptr<FolderLock> lock_if_deserted(Store& store, const ObjectKey& part, const fs::path& holder) {
  for (const Deadline deadline = after(kLockPatience);; std::this_thread::sleep_for(kLockInterval)) {
    std::unique_ptr<FolderLock> lock = try_lock_folder(holder);
    if (lock || !fs::exists(holder) || !store.find(part) || std::chrono::steady_clock::now() > deadline)
      return lock;
  }
}

// Files may shrink a great deal when they are stored. Finding out reads them, so what is found is noted in a
// link, which needs no room.
bool would_fit(const ContentSource& content, uintmax_t plain_bytes, const fs::path& holder) {
  const uintmax_t room = fs::space(holder).available;
  const fs::path note = holder / kNeedNote;
  std::error_code ignored;
  if (plain_bytes <= room) return true;
  if (std::strtoull(fs::read_symlink(note, ignored).c_str(), nullptr, 10) > room) return false;
  uintmax_t needed = 0;
  try {
    content([&](std::string_view block) {
      if ((needed += block.size()) > 2 * room) throw std::length_error("that is enough to know");
    });
  } catch (const std::length_error&) {
    spdlog::debug("{} needs over {} bytes", holder.string(), needed);
  }
  fs::remove(note, ignored);
  fs::create_symlink(std::to_string(needed), note, ignored);
  return needed <= room;
}

// Its caller has the holder's lock. If it throws, the files stay.
void rescue(Store& store, Replicator* replicator, const std::string& run, HostId host, const fs::path& holder,
            LogEnds* waiting) {
  const fs::path apps = holder / kAppsFolder;
  free_reserve(holder);
  if (!store.is_removed(run) && !store.verify({run, app_files_name(host)})) {
    const std::vector<fs::path> files = regular_files_under(apps);
    uintmax_t bytes = 0, without_holes = 0;
    for (const fs::path& file : files) {
      struct stat facts {};
      check_call(::stat(ShortPath(file).c_str(), &facts), "look at " + file.string());
      bytes += facts.st_size;
      without_holes += std::min<uintmax_t>(facts.st_size, facts.st_blocks * S_BLKSIZE);
    }
    const LogEnds::Pieces log_ends = waiting != nullptr ? waiting->find(holder) : nullptr;
    const ContentSource content = content_of(host, apps, log_ends ? *log_ends : std::span<const FilePiece>{});
    try {
      // If the copy cannot fit, trying would fill the disk for every other program too.
      if (!would_fit(content, without_holes, holder))
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
      // A run that never started leaves only empty files.
      if (bytes > 0 || (!files.empty() && store.find({run, part_name(host)})))
        put_rescued_files(store, run, host, content);
    } catch (const std::system_error&) {
      if (replicator == nullptr || !give_rescued_files(store, *replicator, run, host, content)) throw;
    }
  }
  if (!store.is_removed(run)) rescue_last_entries(store, replicator, run, holder);
  remove_holder(holder);
  if (waiting != nullptr) waiting->forget(holder);
}

void rescue_if_deserted(Store& store, Replicator* replicator, const fs::path& holder, LogEnds* waiting) {
  remove_if_stray_lock(holder);
  const std::string run = holder.stem(), suffix = holder.extension();
  unsigned host = kMaxHosts;
  if (!suffix.empty()) std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), host);
  if (host >= kMaxHosts || !is_valid({run, kAppsFolder})) return;
  if (const auto lock = lock_if_deserted(store, {run, part_name(static_cast<HostId>(host))}, holder))
    rescue(store, replicator, run, static_cast<HostId>(host), holder, waiting);
}

}  // namespace

AppFolder::AppFolder(Store& store, LogEnds& waiting, std::string run, HostId host)
    : store_(store),
      waiting_(waiting),
      run_(std::move(run)),
      host_(host),
      holder_(store.folder() / kUnsavedFolder / fmt::format("{}.{}", run_, index_of(host))) {
  if (!is_valid({run_, kAppsFolder})) throw InputError("a run's id must be a plain name");
  try {
    store.make_unsaved_folder();
    // Without this lock, a rescue could take the folder between its creation and its locking.
    const FolderLock exclusive{holder_.parent_path(), {.is_private = true}};
    if (!fs::create_directory(holder_)) throw std::runtime_error(holder_.string() + " exists already");
    fs::permissions(holder_, fs::perms::owner_all);
    lock_ = try_lock_folder(holder_);
    if (!lock_) throw_system_error("lock " + holder_.string());
    fs::create_directory(path());
  } catch (const std::system_error& error) {
    throw NotSaved(fmt::format("the run cannot be stored in {}, so it was not started: {}",
                               store.folder().string(), error.code().message()));
  }
}

AppFolder::~AppFolder() {
  freeing_ = {};
  try {
    if (!was_tried_) rescue(store_, nullptr, run_, host_, holder_, &waiting_);
  } catch (const std::exception& error) {
    spdlog::debug("{} is left for later: {}", path().string(), error.what());
  }
}

fs::path AppFolder::path() const { return holder_ / kAppsFolder; }

void AppFolder::set_space_aside() const {
  const fs::path path = holder_ / kReserveFile;
  // A failure is ignored: the run then has no reserved space.
  const int opened = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (opened < 0) return;
  const FileDescriptor file{opened, "create " + path.string()};
  ::fallocate(file.get(), 0, 0,
              static_cast<off_t>(std::min(kReserveBytes, fs::space(holder_).available / 8)));
}

bool AppFolder::keep(Replicator* replicator, uint64_t spare, const std::vector<FilePiece>& log_ends) {
  // Clearing up can wait, so that a disk that takes no writes does not hold up the last records.
  std::error_code error;
  if (replicator != nullptr && fs::is_empty(path(), error)) {
    freeing_ = std::async(std::launch::async | std::launch::deferred, free_reserve, holder_);
    freeing_.wait_for(kFreeingPatience);
    return true;
  }
  was_tried_ = true;
  const std::unique_ptr<FolderLock> lock = std::move(lock_);
  if (!fs::exists(path())) throw std::runtime_error("another program has removed " + path().string());
  const ObjectKey key{run_, app_files_name(host_)};
  const ContentSource content = content_of(host_, path(), log_ends);
  try {
    if (regular_files_under(path()).empty()) {
      remove_holder(holder_);
      return true;
    }
    put_files(store_, key, content);
  } catch (const std::exception&) {
    free_reserve(holder_);
    const unsigned copies =
        replicator != nullptr ? replicator->save_elsewhere(key, content, spare).copies : 0;
    if (copies < 2) waiting_.keep(holder_, log_ends);
    if (copies == 0) throw;
    if (copies > 1) remove_holder(holder_);
    return copies > 1;
  }
  remove_holder(holder_);
  return replicator == nullptr || replicator->save({key}, spare).copies > 1;
}

// A restart forgets the logs' ends, which the part has too.
std::vector<uint64_t> AppFolder::digests(const std::vector<FilePiece>& log_ends) const try {
  const auto digest_with = [&](std::span<const FilePiece> ends) {
    return describe_content({run_, app_files_name(host_)}, content_of(host_, path(), ends)).digest;
  };
  if (!fs::exists(path())) return {};
  if (log_ends.empty()) return {digest_with({})};
  return {digest_with({}), digest_with(log_ends)};
} catch (const std::runtime_error&) {
  return {};
}

std::vector<std::string> rescue_app_folders(Store& store, Replicator* replicator, LogEnds* waiting) {
  std::vector<std::string> troubles;
  const auto attempt = [&](const fs::path& folder, const auto& step) {
    try {
      step();
    } catch (const std::exception& error) {
      troubles.push_back(fmt::format("applications' files cannot be saved yet, and are in {}: {}",
                                     folder.string(), error.what()));
    }
  };
  const fs::path unsaved = store.folder() / kUnsavedFolder;
  std::vector<fs::path> holders;
  attempt(unsaved, [&] {
    if (!fs::exists(unsaved)) return;
    const FolderLock exclusive{unsaved, {.is_private = true}};
    holders.assign(fs::directory_iterator(unsaved), {});
  });
  for (const fs::path& holder : holders)
    attempt(holder / kAppsFolder, [&] { rescue_if_deserted(store, replicator, holder, waiting); });
  return troubles;
}

}  // namespace skein
