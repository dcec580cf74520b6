#include "base/files.hh"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>

#include "base/file_descriptor.hh"
#include "base/temporary_folder.hh"

namespace skein {

std::string read_file(const std::filesystem::path& path) {
  const std::string attempt = "read " + path.string();
  const FileDescriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC), attempt};
  std::string bytes;
  std::array<char, 65536> buffer{};
  while (const ssize_t count = check_call(::read(file.get(), buffer.data(), buffer.size()), attempt)) {
    bytes.append(buffer.data(), static_cast<size_t>(count));
  }
  return bytes;
}

void write_file(const std::filesystem::path& path, std::string_view bytes) {
  const std::string attempt = "write " + path.string();
  const FileDescriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), attempt};
  write_all(file.get(), bytes, attempt);
}

void replace_file(const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path folder = std::filesystem::absolute(path).parent_path();
  const TemporaryFolder drafts(folder);
  const std::filesystem::path draft = drafts.path() / path.filename();
  write_file(draft, bytes);
  sync_path(draft);
  std::filesystem::rename(draft, path);
}

void write_all(int fd, std::string_view bytes, std::string_view what) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(fd, bytes.data(), bytes.size());
    if (count < 0 && errno == EINTR) continue;
    bytes.remove_prefix(static_cast<size_t>(check_call(count, what)));
  }
}

bool is_disk_full(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

void sync_path(const std::filesystem::path& path) {
  const std::string attempt = "sync " + path.string();
  const FileDescriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC), attempt};
  sync_descriptor(file.get(), attempt);
}

// Shared folders of virtual machines, and some network file systems, change a folder at once on the other
// side. They have no fsync for folders, and so answer EINVAL.
void sync_descriptor(int fd, std::string_view what) {
  if (::fsync(fd) == 0) return;
  const int error = errno;
  struct stat facts {};
  if ((error == EINVAL || error == ENOTSUP) && ::fstat(fd, &facts) == 0 && S_ISDIR(facts.st_mode)) return;
  throw std::system_error(error, std::generic_category(), std::string{what});
}

}  // namespace skein
