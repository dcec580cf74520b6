#include "cluster/archive/folders.hh"

#include <fcntl.h>
#include <fmt/format.h>

#include <cerrno>

#include "base/polling.hh"
#include "base/process.hh"

namespace skein {
namespace {

constexpr const char* kLockFile = "host.lock";
// The kernel frees a process's memory before its locks.
constexpr std::chrono::seconds kLongestExit{30};

struct flock whole_file() {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET};
}

}  // namespace

FileDescriptor claim_data_folder(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  living_owner(folder);
  const std::filesystem::path path = folder / kLockFile;
  const std::string attempt = "open " + path.string();
  const int opened = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  const bool is_read_only = opened < 0 && errno == EROFS;
  FileDescriptor file{is_read_only ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC) : opened, attempt};
  struct flock lock = whole_file(), other = whole_file();
  // A read-only disk allows only a shared lock, which is a claim if no other process has one.
  if (is_read_only) lock.l_type = F_RDLCK;
  if (::fcntl(file.get(), F_SETLK, &lock) == 0) {
    check_call(::fcntl(file.get(), F_GETLK, &other), "test the lock on " + path.string());
    if (other.l_type == F_UNLCK) return file;
  } else if (errno != EAGAIN && errno != EACCES) {
    throw_system_error("lock " + path.string());
  }
  throw InputError(fmt::format("a host is already running in {}, as process {}; stop that one first",
                               folder.string(), data_folder_owner(folder).value_or(0)));
}

std::optional<pid_t> data_folder_owner(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / kLockFile;
  const std::string attempt = "open " + path.string();
  const int opened = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (opened < 0 && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  const FileDescriptor file{opened, attempt};
  struct flock lock = whole_file();
  check_call(::fcntl(file.get(), F_GETLK, &lock), "test the lock on " + path.string());
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

std::optional<pid_t> living_owner(const std::filesystem::path& folder) {
  const std::optional<pid_t> owner = data_folder_owner(folder);
  if (!owner || !is_killed(*owner)) return owner;
  if (poll_until(kLongestExit, [&] { return data_folder_owner(folder) != owner; }))
    return living_owner(folder);
  throw std::runtime_error(
      fmt::format("the host in {} was killed, but its process {} has not exited", folder.string(), *owner));
}

}  // namespace skein
