#include "base/data_folder.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/files.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

struct stat status_of_open(const FileDescriptor& file, std::string_view attempt) {
  struct stat status {};
  check_call(::fstat(file.get(), &status), attempt);
  return status;
}

[[noreturn]] void refuse_link(const fs::path& path) {
  throw InputError(fmt::format(
      "{} is a symbolic link, and skein follows none inside a result or a sweep; put a copy in its place",
      path.string()));
}

// Step by step, so that a link is met even if it appears meanwhile.
FileDescriptor descend(fs::path folder, const fs::path& entry, std::string_view attempt) {
  FileDescriptor place{::open((folder / ".").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), attempt};
  for (const fs::path& name : entry) {
    ensure(name != ".." && name.is_relative(), "an entry lies below its folder");
    folder /= name;
    place = {::openat(place.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), attempt};
    if (S_ISLNK(status_of_open(place, attempt).st_mode)) refuse_link(folder);
  }
  return place;
}

}  // namespace

FileDescriptor open_data_file(const fs::path& folder, const fs::path& entry) {
  const fs::path path = folder / entry;
  const std::string attempt = "read " + path.string();
  const FileDescriptor parent = descend(folder, entry.parent_path(), attempt);
  // Opening a pipe would wait for its writer.
  const int opened = ::openat(parent.get(), entry.filename().c_str(),
                              O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
  if (opened < 0 && errno == ELOOP) refuse_link(path);
  FileDescriptor file{opened, attempt};
  if (!S_ISREG(status_of_open(file, attempt).st_mode))
    throw InputError(fmt::format("{} is not an ordinary file; put one in its place", path.string()));
  return file;
}

std::string read_data_file(const fs::path& folder, const fs::path& entry, size_t most_bytes) {
  const std::string path = folder / entry, attempt = "read " + path;
  const FileDescriptor file = open_data_file(folder, entry);
  const auto size = static_cast<size_t>(status_of_open(file, attempt).st_size);
  if (size > most_bytes)
    throw InputError(
        fmt::format("{} is larger than any that skein writes; remove it, or fetch it again", path));
  std::string bytes(size, '\0');
  size_t filled = 0;
  while (const ssize_t count = check_call(::read(file.get(), &bytes[filled], size - filled), attempt))
    filled += static_cast<size_t>(count);
  bytes.resize(filled);
  return bytes;
}

void write_data_file(const fs::path& folder, const fs::path& entry, std::string_view bytes) {
  const std::string name = entry.filename(), attempt = "write " + (folder / entry).string();
  const FileDescriptor place = descend(folder, entry.parent_path(), attempt);
  const FileDescriptor parent{::openat(place.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC), attempt};
  if (::unlinkat(parent.get(), name.c_str(), 0) < 0 && errno != ENOENT) throw_system_error(attempt);
  const FileDescriptor file{
      ::openat(parent.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666), attempt};
  write_all(file.get(), bytes, attempt);
  check_call(::fsync(file.get()), attempt);
  sync_descriptor(parent.get(), attempt);
}

bool has_data_folder(const fs::path& folder, const fs::path& entry) {
  const std::string attempt = "open " + (folder / entry).string();
  try {
    return S_ISDIR(status_of_open(descend(folder, entry, attempt), attempt).st_mode);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::not_a_directory)
      throw;
    return false;
  }
}

}  // namespace skein
