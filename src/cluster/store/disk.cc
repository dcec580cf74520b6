#include "cluster/store/disk.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/files.hh"
#include "base/temporary_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kPrivateFile = 0600;
// Writing back as we go keeps the sync at the end short, however large the file.
constexpr uint64_t kWriteBackEvery = 8 << 20;

// No descriptor if there is no regular file there. O_NONBLOCK is for a pipe, which would wait for a writer.
FileDescriptor open_if_there(const fs::path& path, int flags) {
  const std::string attempt = "open " + path.string();
  const int opened = ::open(path.c_str(), flags | O_CLOEXEC | O_NONBLOCK);
  if (opened < 0 && (errno == ENOENT || errno == ENOTDIR || errno == EISDIR || errno == ENXIO)) return {};
  FileDescriptor file{opened, attempt};
  struct stat facts {};
  check_call(::fstat(file.get(), &facts), attempt);
  return S_ISREG(facts.st_mode) ? std::move(file) : FileDescriptor{};
}

class SystemFile final : public DiskFile {
 public:
  SystemFile(const fs::path& root, std::string path, FileDescriptor file)
      : path_(std::move(path)), full_path_(root / path_), file_(std::move(file)) {}
  SystemFile(SystemFile&&) = delete;
  // Closing would not be enough while a forked child has the descriptor.
  ~SystemFile() override {
    if (locked_) ::flock(file_.get(), LOCK_UN);
  }

  bool try_lock() {
    locked_ = ::flock(file_.get(), LOCK_EX | LOCK_NB) == 0;
    if (!locked_ && errno != EWOULDBLOCK) throw_system_error("lock " + full_path_);
    return locked_;
  }

  const std::string& path() const override { return path_; }

  bool is_in_place() const override {
    struct stat present {};
    return ::stat(full_path_.c_str(), &present) == 0 && present.st_ino == examine().st_ino;
  }

  // When it was made, which no program can set. The inode's number is second best: a copy may be given it
  // again.
  uint64_t identity() const override {
    struct statx facts {};
    check_call(::statx(file_.get(), "", AT_EMPTY_PATH, STATX_BTIME | STATX_INO, &facts),
               "examine " + full_path_);
    if ((facts.stx_mask & STATX_BTIME) == 0) return facts.stx_ino;
    return static_cast<uint64_t>(facts.stx_btime.tv_sec) * 1'000'000'000 + facts.stx_btime.tv_nsec;
  }

  uint64_t size() const override { return static_cast<uint64_t>(examine().st_size); }

  size_t read(char* into, size_t size, uint64_t offset) const override {
    const ssize_t count = ::pread(file_.get(), into, size, static_cast<off_t>(offset));
    if (count < 0) throw_system_error("read " + full_path_);
    return static_cast<size_t>(count);
  }

  void append(std::string_view bytes) override {
    write_all(file_.get(), bytes, "write " + full_path_);
    appended_ += bytes.size();
    if (appended_ - handed_to_disk_ < kWriteBackEvery) return;
    // Only a hint: sync() reports any failure.
    ::sync_file_range(file_.get(), static_cast<off_t>(handed_to_disk_), 0, SYNC_FILE_RANGE_WRITE);
    handed_to_disk_ = appended_;
  }

  void truncate(uint64_t size) override {
    check_call(::ftruncate(file_.get(), static_cast<off_t>(size)), "shorten " + full_path_);
  }

  void sync() override { check_call(::fdatasync(file_.get()), "write " + full_path_); }

  // A page that could not be written stays in the cache, marked clean, where it would pass for stored. This
  // sync's own result does not matter, since what is read afterwards comes from the disk.
  void drop_cache() override {
    ::fdatasync(file_.get());
    ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

 private:
  struct stat examine() const {
    struct stat facts {};
    if (::fstat(file_.get(), &facts) < 0) throw_system_error("examine " + full_path_);
    return facts;
  }

  const std::string path_, full_path_;
  const FileDescriptor file_;
  bool locked_ = false;
  uint64_t appended_ = 0, handed_to_disk_ = 0;
};

// Its file lies in the store's own folder, and so in no backup.
class SystemLock final : public DiskLock {
 public:
  SystemLock(const fs::path& root, const std::string& folder)
      : lock_(root / folder, {.file = root / ((folder.empty() ? "store" : folder) + ".lock"),
                              .file_stays = true,
                              .is_private = true}) {}

 private:
  FolderLock lock_;
};

class SystemDisk final : public Disk {
 public:
  explicit SystemDisk(const fs::path& root) : root_(fs::absolute(root)) {}

  std::string describe(const std::string& path) const override { return root_ / path; }

  std::unique_ptr<DiskFile> open(const std::string& path) override {
    FileDescriptor file = open_if_there(root_ / path, O_RDONLY);
    return file ? std::make_unique<SystemFile>(root_, path, std::move(file)) : nullptr;
  }

  std::unique_ptr<DiskFile> create_locked(const std::string& prefix) override {
    std::random_device entropy;
    const std::string path = fmt::format("{}.{:08x}{:08x}", prefix, entropy(), entropy());
    auto file = std::make_unique<SystemFile>(root_, path, create(path, O_EXCL | O_APPEND));
    ensure(file->try_lock(), "nobody else has a new file");
    return file;
  }

  std::unique_ptr<DiskFile> take_over(const std::string& path) override {
    FileDescriptor opened = open_if_there(root_ / path, O_RDWR | O_APPEND);
    if (!opened) return nullptr;
    auto file = std::make_unique<SystemFile>(root_, path, std::move(opened));
    return file->try_lock() && file->is_in_place() ? std::move(file) : nullptr;
  }

  void touch(const std::string& path) override {
    check_call(::fsync(create(path, 0).get()), "sync " + describe(path));
  }

  uint64_t room() override { return fs::space(root_).available; }

  bool exists(const std::string& path) override { return fs::exists(root_ / path); }

  FileTimes times_of(const std::string& path) override {
    struct stat facts {};
    check_call(::lstat(describe(path).c_str(), &facts), "examine " + describe(path));
    const auto span = [](timespec time) {
      return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
    };
    return {span(facts.st_mtim), span(facts.st_ctim)};
  }

  std::vector<std::string> names_in(const std::string& folder) override {
    std::error_code error;
    const fs::directory_iterator entries{root_ / folder, error};
    if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory) {
      throw std::system_error(error, "list " + describe(folder));
    }
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : entries) names.push_back(entry.path().filename());
    std::sort(names.begin(), names.end());
    return names;
  }

  void make_folder(const std::string& folder) override {
    if (exists(folder)) return;
    unprotect_folder((root_ / folder).parent_path());
    if (fs::create_directories(root_ / folder) && folder.find('/') == std::string::npos)
      give_to_owner(root_ / folder);
  }

  void rename(const std::string& from, const std::string& to) override {
    for (const std::string& path : {from, to}) unprotect_folder((root_ / path).parent_path());
    fs::rename(root_ / from, root_ / to);
  }

  void remove(const std::string& path) override {
    std::error_code error;
    if (exists(path)) unprotect_folder((root_ / path).parent_path());
    // Another thread or process may be removing it too.
    do remove_tree(root_ / path, error);
    while (error == std::errc::no_such_file_or_directory && exists(path));
    if (error && error != std::errc::no_such_file_or_directory)
      throw std::system_error(error, "remove " + describe(path));
  }

  void sync_folder(const std::string& folder) override { sync_path(root_ / folder); }

  std::unique_ptr<DiskLock> lock(const std::string& folder) override {
    return std::make_unique<SystemLock>(root_, folder);
  }

 private:
  // Root may use someone else's store, as under `sudo -E`. Its owner must still be able to use the folders
  // that all runs share.
  void give_to_owner(const fs::path& folder) const {
    struct stat store {};
    if (::geteuid() != 0 || ::stat(root_.c_str(), &store) < 0 || store.st_uid == 0) return;
    const std::string attempt = "hand over " + folder.string();
    const FileDescriptor made{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
                              attempt};
    check_call(::fchown(made.get(), store.st_uid, store.st_gid), attempt);
  }

  FileDescriptor create(const std::string& path, int flags) const {
    const std::string full = describe(path), attempt = "create " + full;
    return {::open(full.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, kPrivateFile), attempt};
  }

  const fs::path root_;
};

}  // namespace

std::unique_ptr<Disk> open_disk(const fs::path& folder) { return std::make_unique<SystemDisk>(folder); }

void make_private_folder(const fs::path& folder) {
  fs::create_directories(folder);
  const fs::perms others = fs::perms::group_all | fs::perms::others_all;
  // It fails for a reader of someone else's store, and on a file system that is read-only or has no modes.
  std::error_code ignored;
  if ((fs::status(folder).permissions() & others) != fs::perms::none)
    fs::permissions(folder, others, fs::perm_options::remove, ignored);

  // A new folder survives a power cut only if the one above it is synced, and any of them may be new.
  for (fs::path each = fs::canonical(folder); ::access(each.c_str(), R_OK | W_OK) == 0;
       each = each.parent_path()) {
    unless_read_only([&] { sync_path(each); });
    if (!each.has_relative_path()) return;
  }
}

}  // namespace skein
