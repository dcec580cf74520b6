#include "cluster/store/store.hh"

#include <fmt/format.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include <algorithm>
#include <random>
#include <set>
#include <utility>

#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"

namespace skein {
namespace {

// Stands for whatever is in a run's folder that cannot be listed, which may be its result.
constexpr const char* kUnknownRevision = "revision-unknown";

// Of an object that moves between the two folders meanwhile, at least one name is seen.
std::set<std::string> names_under(Disk& disk, const std::string& run) {
  std::set<std::string> names;
  for (const char* const folder : {kDamagedFolder, kRunsFolder, kDamagedFolder}) {
    for (std::string& name : disk.names_in(run.empty() ? folder : path_in(folder, run)))
      names.insert(std::move(name));
  }
  return names;
}

// On btrfs names and small files share a space of their own, which deleting a few large ones does not free.
void keep_spare_files(const std::filesystem::path& folder, Disk& disk) try {
  constexpr size_t kFiles = 128, kInlineBytes = 2000;
  struct statfs facts {};
  if (::statfs(folder.c_str(), &facts) < 0 || facts.f_type != BTRFS_SUPER_MAGIC) return;
  disk.make_folder(kSpareFolder);
  std::string noise(kInlineBytes, '\0');  // The file system may compress.
  std::ranges::generate(noise, [random = std::mt19937{std::random_device{}()}]() mutable {
    return static_cast<char>(random());
  });
  for (size_t count = disk.names_in(kSpareFolder).size(); count < kFiles; ++count)
    disk.create_locked(path_in(kSpareFolder, "spare"))->append(noise);
} catch (const std::system_error& error) {
  spdlog::debug("{} has few spare files: {}", folder.string(), error.what());
}

std::unique_ptr<Disk> private_disk(const std::filesystem::path& folder) {
  make_private_folder(folder);
  std::unique_ptr<Disk> disk = open_disk(folder);
  keep_spare_files(folder, *disk);
  return disk;
}

class PeekingReader final : public ObjectReader {
 public:
  PeekingReader(std::unique_ptr<Disk> disk, std::unique_ptr<DiskFile> file)
      : disk_(std::move(disk)), file_(std::move(file)), blocks_(*file_), info_(blocks_.read_seal()) {}

  const ObjectInfo& info() const override { return info_; }
  std::string_view next() override { return blocks_.next(); }

 private:
  const std::unique_ptr<Disk> disk_;
  const std::unique_ptr<DiskFile> file_;
  ObjectFileReader blocks_;
  const ObjectInfo info_;
};

}  // namespace

bool is_run_name(const std::string& run) { return is_valid({run, kTombstone}); }

bool may_be_object(const ObjectKey& key) {
  return is_valid(key) && key.name != kTombstone && key.name.find('.') == std::string::npos;
}

std::unique_ptr<DiskFile> open_object_file(Disk& disk, const std::string& path) {
  try {
    return disk.open(path);
  } catch (const std::system_error& error) {
    if (!is_unreadable(error)) throw;
    throw Unreadable(error.code().message());
  }
}

std::vector<std::string> readable_names_in(Disk& disk, const std::string& folder) {
  try {
    return disk.names_in(folder);
  } catch (const std::system_error& error) {
    if (!is_unreadable(error) && error.code() != std::errc::too_many_symbolic_link_levels) throw;
    return {};
  }
}

std::string read_small_file(const DiskFile& file) {
  std::string text(std::min<uint64_t>(file.size(), 64 << 10), '\0');
  text.resize(file.read(text.data(), text.size(), 0));
  return text;
}

std::optional<ObjectInfo> sealed_info(Disk& disk, const std::string& path) {
  try {
    const std::unique_ptr<DiskFile> file = open_object_file(disk, path);
    return file ? std::optional{ObjectFileReader{*file}.read_seal()} : std::nullopt;
  } catch (const Damaged&) {
    return std::nullopt;
  }
}

std::vector<ObjectInfo> peek_at_run(const std::filesystem::path& store_folder, const std::string& run) {
  const std::unique_ptr<Disk> disk = open_disk(store_folder);
  const std::string folder = path_in(kRunsFolder, run);
  std::vector<ObjectInfo> found;
  for (const std::string& name : disk->names_in(folder)) {
    if (std::optional<ObjectInfo> info = sealed_info(*disk, path_in(folder, name)))
      found.push_back(std::move(*info));
  }
  return found;
}

std::unique_ptr<ObjectReader> peek_at_object(const std::filesystem::path& store_folder,
                                             const ObjectKey& key) {
  std::unique_ptr<Disk> disk = open_disk(store_folder);
  std::unique_ptr<DiskFile> file = open_object_file(*disk, path_in(kRunsFolder, key.text()));
  if (!file) throw StoreError(key.text() + " is missing");
  return std::make_unique<PeekingReader>(std::move(disk), std::move(file));
}

std::string peek_at_last_attended(const std::filesystem::path& store_folder) {
  const std::unique_ptr<Disk> disk = open_disk(store_folder);
  const std::vector<std::string> runs = disk->names_in(kAttendedFolder);
  const auto last = std::ranges::max_element(runs, {}, [&](const std::string& run) {
    return disk->times_of(path_in(kAttendedFolder, run)).modified;
  });
  return last == runs.end() ? "" : *last;
}

std::string ObjectReader::read_all() {
  std::string bytes;
  for (std::string_view block = next(); !block.empty(); block = next()) bytes += block;
  return bytes;
}

class Store::Reader final : public ObjectReader {
 public:
  Reader(Store& store, const ObjectKey& key, std::unique_ptr<DiskFile> file)
      : store_(store), info_{key}, file_(std::move(file)) {
    checked([&] {
      blocks_.emplace(*file_);
      if (blocks_->key().name != key.name) throw Damaged("it is a copy of " + blocks_->key().text());
      info_ = blocks_->read_seal();
    });
  }

  const ObjectInfo& info() const override { return info_; }

  std::string_view next() override {
    std::string_view block;
    checked([&] {
      if (!file_) open_again();
      block = blocks_->next();
    });
    return block;
  }

  void let_go() override {
    if (file_) identity_ = std::exchange(file_, nullptr)->identity();
  }

 private:
  void open_again() {
    std::unique_ptr<DiskFile> file = open_object_file(*store_.disk_, path_of(info_.key));
    if (!file || file->identity() != identity_) throw StoreError(info_.key.text() + " has gone");
    file_ = std::move(file);
    blocks_->go_on_in(*file_);
  }

  template <typename Step>
  void checked(Step step) {
    try {
      step();
    } catch (const Damaged& damage) {
      store_.report_damage(info_.key, file_.get(), blocks_ ? blocks_->sound_length() : 0, damage);
    }
  }

  Store& store_;
  ObjectInfo info_;
  std::unique_ptr<DiskFile> file_;
  uint64_t identity_ = 0;  // Of the file that it has let go.
  std::optional<ObjectFileReader> blocks_;
};

Store::Store(const std::filesystem::path& folder) : Store(private_disk(folder)) {}

Store::Store(std::unique_ptr<Disk> disk) : disk_(std::move(disk)) {
  adopt_old_tombstones();
  for (const char* const name : {kRunsFolder, kDamagedFolder}) disk_->make_folder(name);
  try {
    disk_->make_folder(kOpenFolder);
  } catch (const std::system_error& error) {
    if (!is_unreadable(error)) throw;
    spdlog::warn("this store takes nothing new: {}", error.what());
  }
  unless_read_only([&] {
    disk_->sync_folder("");
    finish_removals();
  });
  recover();
}

std::string Store::path_of(const ObjectKey& key) {
  if (!is_valid(key)) throw StoreError(key.text() + " cannot name an object");
  return path_in(kRunsFolder, key.text());
}

void Store::sync_folders(const std::string& run) const {
  disk_->sync_folder(path_in(kRunsFolder, run));
  disk_->sync_folder(kRunsFolder);
}

std::unique_ptr<ObjectReader> Store::open_if_there(const ObjectKey& key) {
  if (!may_be_object(key)) return nullptr;
  const bool was_aside = disk_->exists(aside_path(key));
  if (was_aside) bring_back(key);
  std::unique_ptr<ObjectReader> reader = open_in_place(key);
  if (reader || !(was_aside || disk_->exists(aside_path(key)))) return reader;
  const std::optional<Doubt> doubt = doubt_of(aside_path(key));
  throw Damaged(doubt ? doubt->why : disk_->describe(aside_path(key)) + " is damaged");
}

std::unique_ptr<ObjectReader> Store::open_in_place(const ObjectKey& key) {
  const std::string path = path_of(key);
  if (doubt_of(path)) read_again(key, path);
  std::unique_ptr<DiskFile> file;
  try {
    file = open_object_file(*disk_, path);
  } catch (const Damaged& damage) {
    report_damage(key, nullptr, 0, damage);
  }
  if (!file) return nullptr;
  auto reader = std::make_unique<Reader>(*this, key, std::move(file));
  // A folder that was copied under another name is no run.
  return reader->info().key == key ? std::move(reader) : nullptr;
}

std::unique_ptr<ObjectReader> Store::open(const ObjectKey& key) {
  std::unique_ptr<ObjectReader> reader = open_if_there(key);
  if (!reader) throw StoreError("there is no " + key.text() + " here");
  return reader;
}

std::unique_ptr<ObjectReader> Store::open_from_disk(const ObjectKey& key) {
  try {
    if (const std::unique_ptr<DiskFile> file = open_object_file(*disk_, path_of(key))) file->drop_cache();
  } catch (const Damaged& damage) {
    report_damage(key, nullptr, 0, damage);
  }
  return open(key);
}

std::optional<std::string> Store::read(const ObjectKey& key) {
  try {
    const std::unique_ptr<ObjectReader> reader = open_if_there(key);
    return reader ? std::optional{reader->read_all()} : std::nullopt;
  } catch (const Damaged&) {
    return std::nullopt;
  }
}

std::optional<ObjectInfo> Store::find(const ObjectKey& key) {
  try {
    const std::unique_ptr<ObjectReader> reader = open_if_there(key);
    return reader ? std::optional{reader->info()} : std::nullopt;
  } catch (const Damaged&) {
    return std::nullopt;
  }
}

bool Store::verify(const ObjectKey& key) {
  try {
    const std::unique_ptr<ObjectReader> reader = open_if_there(key);
    if (!reader) return false;
    while (!reader->next().empty()) {
    }
    confirm(reader->info());
    return true;
  } catch (const Damaged&) {
    return false;
  } catch (const std::system_error&) {
    if (is_removed(key.run)) return false;
    throw;
  }
}

void Store::confirm(const ObjectInfo& sound) {
  unless_read_only([&] { sync_folders(sound.key.run); });  // Its writer may have died just after the rename.
  drop_set_aside(sound);
}

void Store::sync_names() {
  std::set<std::string> runs;
  for (const ObjectInfo& info : list()) runs.insert(info.key.run);
  for (const std::string& run : runs) {
    try {
      unless_read_only([&] { disk_->sync_folder(path_in(kRunsFolder, run)); });
    } catch (const std::system_error&) {
      if (!is_removed(run)) throw;
    }
  }
  unless_read_only([&] { disk_->sync_folder(kRunsFolder); });
}

// A store that was moved or unmounted is not an empty one.
void Store::require_folder() const {
  if (!disk_->exists(""))
    throw StoreError(fmt::format("the store {} has gone; restart its host", disk_->describe("")));
}

StoreContents Store::contents(std::string_view run, const WillRead& will_read) {
  constexpr size_t kRunsPerSignOfLife = 8;
  require_folder();
  std::set<std::string> runs{std::string{run}};
  if (run.empty()) {
    runs = names_under(*disk_, "");
    for (std::string& each : disk_->names_in(kRemovedFolder)) runs.insert(std::move(each));
  }
  StoreContents all;
  for (size_t count = 0; const std::string& each : runs) {
    if (!is_run_name(each) || is_nest(*disk_, each)) continue;
    if (will_read && ++count % kRunsPerSignOfLife == 0) will_read({each, kTombstone}, 0);
    StoreContents found;
    if (!is_removed(each)) add_contents(each, found);
    // Checked after the listing too. Otherwise a run that is being removed could pass for one with fewer
    // objects.
    if (is_removed(each)) found = {.objects = {{{each, kTombstone}}}};
    all.objects.insert(all.objects.end(), found.objects.begin(), found.objects.end());
    all.damaged.merge(found.damaged);
  }
  return all;
}

void Store::add_contents(const std::string& run, StoreContents& contents) {
  std::set<std::string> names;
  try {
    names = names_under(*disk_, run);
  } catch (const std::system_error& error) {
    if (!is_unreadable(error)) throw;
    contents.damaged[{run, kUnknownRevision}] = error.what();
  }
  for (const std::string& name : names) {
    try {
      if (const auto reader = open_if_there({run, name})) contents.objects.push_back(reader->info());
    } catch (const Damaged& damage) {
      contents.damaged[{run, name}] = damage.what();
    }
  }
}

std::vector<ObjectKey> Store::list_damaged(std::string_view run) {
  std::vector<ObjectKey> keys;
  for (const auto& [key, why] : contents(run).damaged) keys.push_back(key);
  return keys;
}

bool Store::has_damaged(const ObjectKey& key) {
  try {
    open_if_there(key);
    return false;
  } catch (const Damaged&) {
    return true;
  }
}

std::unique_ptr<DiskLock> Store::lock_revisions() { return disk_->lock(kRunsFolder); }

}  // namespace skein
