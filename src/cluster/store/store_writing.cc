#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.hh"
#include "base/files.hh"
#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"
#include "cluster/store/store.hh"

// How an object comes to be: written under open/, sealed, synced, renamed into runs/, and its folders synced.
namespace skein {
namespace {

constexpr uint64_t kLargeOutput = 256 << 10, kAlwaysSpare = 4 << 20;

// A file in open/ is named for its run, and then for its object.
std::string open_name(const std::string& run) { return fmt::format("{:.64}.", run); }

std::string identity_of(const DiskFile& file) { return fmt::format("{:016x}", file.identity()); }

bool is_original_cut(const DiskFile& file, const ObjectInfo& info) {
  if (!info.key.name.starts_with(kCutPrefix)) return false;
  ContentSum own;
  own.add(identity_of(file));
  return own.describe(info.key, info.torn) == info;
}

struct SoundStart {
  ObjectInfo info;
  bool has_seal = false;
};

// Reads a stream up to its seal, or to the end of its last sound block.
SoundStart read_sound_start(const DiskFile& file, ObjectFileReader& reader) {
  try {
    while (!reader.next().empty()) {
    }
    return {reader.read_seal(), true};
  } catch (const Unreadable&) {
    throw;
  } catch (const Damaged&) {
    ObjectInfo info = reader.sum().describe(reader.key(), true);
    info.torn = !is_original_cut(file, info);
    return {info};
  }
}

// Cuts a stream back to its last sound block and seals it, unless it has a seal.
ObjectInfo seal_torn(DiskFile& file, ObjectFileReader& reader) {
  const SoundStart start = read_sound_start(file, reader);
  if (start.has_seal) return start.info;
  file.truncate(reader.sound_length());
  ObjectFileWriter{file, reader.sound_length()}.write_seal(start.info);
  return start.info;
}

}  // namespace

class Store::Writer final : public ObjectWriter {
 public:
  Writer(Store& store, const ObjectKey& key, bool streamed) : store_(store), key_(key), streamed_(streamed) {
    if (!may_be_object(key)) throw StoreError(key.text() + " cannot name an object");
    file_ = store.create_open(key);
    path_ = file_->path();
    blocks_.emplace(*file_, 0);
    blocks_->write_header(key, streamed);
    if (streamed) store.disk_->sync_folder(kOpenFolder);
  }

  ~Writer() override {
    file_.reset();
    if (!finished_) store_.recover_file(path_);
  }

  const DiskFile& file() const { return *file_; }

  void append(std::string_view bytes) override {
    guarded([&] {
      const uint64_t before = file_->size();
      const bool can_retry = streamed_ && bytes.size() <= kMaxBlock;
      try {
        for (; !bytes.empty(); bytes.remove_prefix(std::min(bytes.size(), kMaxBlock))) {
          blocks_->write_content(bytes.substr(0, kMaxBlock));
          sum_.add(bytes.substr(0, kMaxBlock));
          no_room_ = nullptr;
        }
      } catch (const std::system_error& error) {
        if (!can_retry || !is_disk_full(error)) throw;
        file_->truncate(before);
        no_room_ = std::current_exception();
      }
    });
    if (no_room_) std::rethrow_exception(no_room_);
  }

  void sync() override {
    guarded([&] { file_->sync(); });
  }

  void read_back(const std::function<bool(std::string_view)>& take) override {
    const std::unique_ptr<DiskFile> file = store_.disk_->open(path_);
    if (!file) throw StoreError("another program has removed " + store_.disk_->describe(path_));
    for (ObjectFileReader reader{*file}; reader.sound_length() < file->size();) {
      if (!take(reader.next())) return;
    }
  }

  ObjectInfo seal(bool torn) override {
    ObjectInfo info = sum_.describe(key_, torn);
    guarded([&] {
      if (no_room_ && !torn) std::rethrow_exception(no_room_);
      blocks_->write_seal(info);
      file_->sync();
      store_.publish(path_, info);
    });
    finished_ = true;
    return info;
  }

  void discard() override {
    store_.disk_->remove(path_);
    finished_ = true;
  }

 private:
  // After a failed fsync the kernel forgets the lost pages, and the next would succeed: so failure sticks.
  template <typename Step>
  void guarded(Step step) {
    ensure(!finished_, "a finished object is never written");
    if (failure_) std::rethrow_exception(failure_);
    try {
      step();
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
  }

  Store& store_;
  const ObjectKey key_;
  const bool streamed_;
  std::string path_;
  std::unique_ptr<DiskFile> file_;
  std::optional<ObjectFileWriter> blocks_;
  ContentSum sum_;
  std::exception_ptr failure_;
  std::exception_ptr no_room_;  // Set while the last append has met a full disk, and may be tried again.
  bool finished_ = false;
};

std::unique_ptr<DiskFile> Store::create_open(const ObjectKey& key) {
  // Without this lock, recovery could take the file between its creation and its locking.
  const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
  return disk_->create_locked(path_in(kOpenFolder, open_name(key.run) + key.name.substr(0, 64)));
}

std::unique_ptr<ObjectWriter> Store::create(const ObjectKey& key) {
  return std::make_unique<Writer>(*this, key, false);
}

std::unique_ptr<ObjectWriter> Store::stream(const ObjectKey& key) {
  return std::make_unique<Writer>(*this, key, true);
}

void Store::leave_note(const std::string& folder, const ObjectKey& key, const Roll& disks) {
  const std::unique_ptr<DiskFile> note = create_open(key);
  note->append(identity_of(*note) + text_of(disks));
  note->sync();
  disk_->make_folder(folder);
  disk_->rename(note->path(), path_in(folder, key.run));
  disk_->sync_folder(folder);
  disk_->sync_folder("");
}

std::unique_ptr<ObjectWriter> Store::enrol(const ObjectKey& key, const Roll& disks) {
  leave_note(kAttendedFolder, key, disks);
  return open_cut(key);
}

void Store::sync_discards() { disk_->sync_folder(kOpenFolder); }

std::unique_ptr<ObjectWriter> Store::open_cut(const ObjectKey& key) {
  auto cut = std::make_unique<Writer>(*this, key, true);
  cut->append(identity_of(cut->file()));
  cut->sync();
  return cut;
}

bool Store::was_enrolled(const std::string& run) { return own_note(kAttendedFolder, run).has_value(); }

void Store::note_mirroring(const std::string& run, const Roll& disks) {
  leave_note(kMirroredFolder, {run, "note"}, disks);
}

void Store::vouch_for(const std::string& run) { leave_note(kVouchedFolder, {run, "note"}, {}); }

RunNotes Store::notes_on(const std::string& run) {
  const std::optional<Roll> mirrored = own_note(kMirroredFolder, run);
  return {.has_mirrored = mirrored.has_value(),
          .vouches = own_note(kVouchedFolder, run).has_value(),
          .disks = mirrored ? *mirrored : own_note(kAttendedFolder, run).value_or(Roll{})};
}

std::string Store::disk_identity() try {
  const std::unique_ptr<DiskFile> mark = disk_->open(kLayoutMark);
  return mark ? identity_of(*mark) : "";
} catch (const std::system_error&) {
  return {};
}

std::string Store::why_unwritable() try {
  if (room() < kLargeOutput) return "the disk is full";
  create({"trial", "trial"})->discard();
  return {};
} catch (const std::system_error& error) {
  return error.what();
}

std::optional<Roll> Store::own_note(const std::string& folder, const std::string& run) {
  try {
    const auto note = is_run_name(run) ? disk_->open(path_in(folder, run)) : nullptr;
    if (!note) return std::nullopt;
    const std::string identity = identity_of(*note), text = read_small_file(*note);
    return text.starts_with(identity) ? std::optional{roll_in(text.substr(identity.size()))} : std::nullopt;
  } catch (const std::system_error& error) {
    if (!is_unreadable(error)) throw;
    return std::nullopt;
  }
}

ObjectInfo Store::put(const ObjectKey& key, std::string_view bytes) {
  const std::unique_ptr<ObjectWriter> writer = create(key);
  writer->append(bytes);
  return writer->seal();
}

std::shared_ptr<void> Store::reserve_room(const ObjectInfo& info, uint64_t spare) {
  const bool is_output =
      info.key.name.starts_with(kAppFilesPrefix) || info.key.name.starts_with(kOutputPrefix);
  if (!is_output || info.bytes < kLargeOutput) return nullptr;
  const uint64_t room = disk_->room(), bytes = info.bytes;
  const uint64_t reserved = reserved_.fetch_add(bytes);
  std::shared_ptr<void> reservation(nullptr, [this, bytes](void*) { reserved_ -= bytes; });
  if (reserved + bytes + spare + kAlwaysSpare > room)
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), "copy " + info.key.text());
  return reservation;
}

void Store::publish(const std::string& written, const ObjectInfo& info) {
  const ObjectKey& key = info.key;
  const std::string path = path_of(key);
  {
    const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
    if (is_removed(key.run)) throw StoreError("run " + key.run + " has been removed");
    if (const std::optional<ObjectInfo> old = sealed_info(*disk_, path); old && old->key == key) {
      if (*old != info && !info.supersedes(*old))
        throw StoreError(key.text() + " exists, with other content");
    } else if (info.torn && disk_->exists(path)) {
      set_aside(key);  // It may be longer, and sound.
    }
    disk_->make_folder(path_in(kRunsFolder, key.run));
    // Replaces even an equal copy, since this one is known to be sound.
    disk_->rename(written, path);
    drop_doubt(path);
    note_sound(key, last_change(key));
  }
  sync_folders(key.run);
  drop_set_aside(info);
  // Rescued files call for a new revision, which their own host may have no room to make.
  if (key.name.starts_with(kAppFilesPrefix) &&
      key.name.find('-', kAppFilesPrefix.size()) != std::string::npos)
    recovered_ = true;
}

bool Store::has_unfinished(const std::string& run) const {
  return std::ranges::any_of(readable_names_in(*disk_, kOpenFolder),
                             [&](const std::string& name) { return name.starts_with(open_name(run)); });
}

std::vector<UnsealedStream> Store::unsealed_streams() {
  std::vector<UnsealedStream> streams;
  for (const std::string& name : disk_->names_in(kOpenFolder)) {
    const std::shared_ptr<DiskFile> file = disk_->open(path_in(kOpenFolder, name));
    if (!file) continue;
    try {
      ObjectFileReader reader{*file};
      if (!reader.streamed() || is_removed(reader.key().run)) continue;
      const ObjectInfo info = read_sound_start(*file, reader).info;
      streams.push_back({info, [file, bytes = info.bytes](const auto& take) {
                           ObjectFileReader again{*file};
                           for (uint64_t given = 0; given < bytes;) {
                             const std::string_view block = again.next();
                             if (block.empty()) throw CutShort("a stream has shrunk");
                             take(block);
                             given += block.size();
                           }
                         }});
    } catch (const Unreadable&) {
      throw;
    } catch (const Damaged& damage) {
      spdlog::debug("{} is of no use: {}", disk_->describe(file->path()), damage.what());
    }
  }
  return streams;
}

void Store::make_unsaved_folder() { disk_->make_folder(kUnsavedFolder); }

std::vector<ObjectKey> Store::unsaved_files() const {
  std::vector<ObjectKey> keys;
  for (const std::string& name : readable_names_in(*disk_, kUnsavedFolder)) {
    const size_t dot = name.find_last_not_of("0123456789");
    if (dot != std::string::npos && name[dot] == '.' && is_run_name(name.substr(0, dot)))
      keys.push_back({name.substr(0, dot), std::string(kAppFilesPrefix) + name.substr(dot + 1)});
  }
  return keys;
}

std::vector<std::string> Store::unsaved_runs() const {
  std::vector<std::string> runs;
  for (const ObjectKey& key : unsaved_files()) runs.push_back(key.run);
  return runs;
}

void Store::recover() {
  std::vector<std::string> leftovers;
  unless_read_only([&] {
    const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
    leftovers = readable_names_in(*disk_, kOpenFolder);
  });
  for (const std::string& leftover : leftovers) recover_file(path_in(kOpenFolder, leftover));
}

// Once the disk gives the rest, the longer copy replaces this one.
void Store::publish_readable_start(const DiskFile& stream) {
  try {
    ObjectFileReader reader{stream};
    const std::unique_ptr<ObjectWriter> copy = create(reader.key());
    try {
      for (std::string_view block = reader.next(); !block.empty(); block = reader.next()) copy->append(block);
    } catch (const Damaged& damage) {
      spdlog::debug("{} ends early: {}", reader.key().text(), damage.what());
    }
    copy->seal(true);
  } catch (const StoreError& error) {
    spdlog::debug("{} adds nothing: {}", disk_->describe(stream.path()), error.what());
  }
}

void Store::recover_file(const std::string& leftover) {
  try {
    const std::unique_ptr<DiskFile> file = disk_->take_over(leftover);
    if (!file) return;
    file->drop_cache();
    try {
      if (ObjectFileReader reader{*file}; reader.streamed() && !is_removed(reader.key().run)) {
        const ObjectInfo info = seal_torn(*file, reader);
        file->sync();
        publish(leftover, info);
        recovered_ = true;
      }
    } catch (const Unreadable& error) {
      spdlog::warn("{} is left for later: {}", disk_->describe(leftover), error.what());
      return publish_readable_start(*file);
    } catch (const StoreError& error) {
      spdlog::debug("{} is of no use: {}", disk_->describe(leftover), error.what());
    }
    disk_->remove(leftover);
  } catch (const std::system_error& error) {
    spdlog::warn("{} is left for later: {}", disk_->describe(leftover), error.what());
  }
}

}  // namespace skein
