#include "apps/sandbox/copied_tree.hh"

#include <fcntl.h>
#include <xxhash.h>

#include <array>
#include <functional>

#include "base/files.hh"
#include "base/long_path.hh"
#include "base/temporary_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

FileDescriptor open_to_read(const fs::path& file) {
  const int opened = open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  return opened < 0 ? FileDescriptor{} : FileDescriptor{opened, "open a file"};
}

// It writes the bytes to `copy` too, if there is one.
uint64_t digest_of(const FileDescriptor& file, const fs::path& name, const FileDescriptor& copy = {}) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state{XXH3_createState(), &XXH3_freeState};
  XXH3_64bits_reset(state.get());
  const std::string reading = "read " + name.string(), copying = "the run's copy of " + name.string();
  std::array<char, 1 << 16> piece;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  while (const auto size =
             static_cast<size_t>(check_call(read(file.get(), piece.data(), piece.size()), reading))) {
    XXH3_64bits_update(state.get(), piece.data(), size);
    if (copy) write_all(copy.get(), {piece.data(), size}, copying);
  }
  return XXH3_64bits_digest(state.get());
}

uint64_t digest_of_link(const fs::path& link) {
  const std::string target = fs::read_symlink(link);
  return XXH3_64bits(target.data(), target.size());
}

// Only root can give a file away. Any other user owns the copy, with the rights of its group and of others.
void copy_attributes(const struct stat& original, const fs::path& copy) {
  const bool has_owner = lchown(copy.c_str(), original.st_uid, original.st_gid) == 0;
  const mode_t mode = original.st_mode,
               rights = has_owner || original.st_uid == geteuid()
                            ? mode & ALLPERMS
                            : (mode & ACCESSPERMS) | (mode & S_IRWXG) << 3 | (mode & S_IRWXO) << 6;
  if (!S_ISLNK(mode)) fs::permissions(copy, static_cast<fs::perms>(rights));
  const std::array times{original.st_atim, original.st_mtim};
  check_call(utimensat(AT_FDCWD, copy.c_str(), times.data(), AT_SYMLINK_NOFOLLOW), "date " + copy.string());
}

// A result has no place for other kinds. It goes on after an error, and keeps the first.
void copy_to_other_disk(const fs::path& from, const fs::path& to, std::error_code& first_error) {
  std::error_code error;
  const fs::file_status kind = fs::symlink_status(from, error);
  if (fs::is_symlink(kind)) fs::copy_symlink(from, to, error);
  if (fs::is_regular_file(kind)) fs::copy_file(from, to, error);
  if (fs::is_directory(kind) && fs::create_directory(to, error)) {
    unprotect_folder(from);
    for (const fs::path& entry : paths_in(from, error))
      copy_to_other_disk(entry, to / entry.filename(), first_error);
  }
  if (!first_error) first_error = error;
}

std::error_code move_tree(const fs::path& from, const fs::path& to) {
  std::error_code error, stays;
  fs::rename(from, to, error);
  if (error != std::errc::cross_device_link) return error;
  copy_to_other_disk(from, to, error = {});
  remove_tree(from, stays);
  return error;
}

}  // namespace

fs::path CopiedTree::place_of(const fs::path& path) const {
  return path.has_relative_path() ? root_ / path.relative_path() : root_;
}

void CopiedTree::note(const fs::path& path, uint64_t digest) {
  struct stat status {};
  check_call(lstat(place_of(path).c_str(), &status), "copy " + path.string());
  given_[path] = {status.st_mode & S_IFMT, status.st_size, status.st_mtim, digest};
}

void CopiedTree::add_empty(const fs::path& path, bool is_folder) {
  if (given_.contains(path)) return;
  if (path.has_relative_path()) add_empty(path.parent_path(), true);
  is_folder ? void(fs::create_directory(place_of(path))) : write_file(place_of(path), "");
  note(path, XXH3_64bits("", 0));
}

void CopiedTree::copy(const fs::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) < 0) return;
  if (S_ISDIR(status.st_mode)) {
    folders_[path] = status;
    return add_empty(path, true);
  }
  if (given_.contains(path)) return;
  add_empty(path.parent_path(), true);
  const fs::path place = place_of(path);
  uint64_t digest = 0;
  if (S_ISLNK(status.st_mode)) {
    fs::copy_symlink(path, place);
    digest = digest_of_link(place);
  } else if (S_ISFIFO(status.st_mode)) {
    check_call(mkfifo(place.c_str(), 0600), "copy " + path.string());
  } else if (const FileDescriptor file = S_ISREG(status.st_mode) ? open_to_read(path) : FileDescriptor{}) {
    const auto [first, is_new] = first_names_.try_emplace({status.st_dev, status.st_ino}, path);
    if (!is_new && status.st_nlink > 1) {
      fs::create_hard_link(place_of(first->second), place);
      return note(path, given_.at(first->second).digest);
    }
    const int made = open(place.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    digest = digest_of(file, path, {made, "copy " + path.string()});
  } else {
    return;
  }
  copy_attributes(status, place);
  note(path, digest);
}

void CopiedTree::finish() {
  for (const auto& [path, status] : folders_) copy_attributes(status, place_of(path));
}

// What cannot be read counts as changed.
bool CopiedTree::is_unchanged(const fs::path& path) const try {
  const fs::path place = place_of(path);
  const Given& given = given_.at(path);
  struct stat now {};
  if (lstat(place.c_str(), &now) < 0 || (now.st_mode & S_IFMT) != given.kind) return false;
  if (S_ISFIFO(now.st_mode)) return true;
  return now.st_size == given.size && now.st_mtim.tv_sec == given.date.tv_sec &&
         now.st_mtim.tv_nsec == given.date.tv_nsec &&
         given.digest ==
             (S_ISLNK(now.st_mode) ? digest_of_link(place) : digest_of(open_to_read(place), path));
} catch (const std::system_error&) {
  return false;
}

// It goes down from the root, and never by a remembered path, on which there may now be a link that leads
// out.
std::error_code CopiedTree::move_changes(const fs::path& folder, const fs::path& to,
                                         const fs::path& rest_to) const {
  std::error_code first_error;
  const std::function<void(const fs::path&)> prune = [&](const fs::path& path) {
    const fs::path place = place_of(path);
    std::error_code stays, error;
    if (!given_.contains(path)) return;
    if (!fs::is_directory(fs::symlink_status(place, stays))) {
      if (is_unchanged(path)) fs::remove(place, stays);
      return;
    }
    unprotect_folder(place);
    for (const fs::path& entry : paths_in(place, stays)) prune(path / entry.filename());
    if (!fs::remove(place, stays) && (path == folder || place == root_))
      error = move_tree(place, path == folder ? to : rest_to);
    if (!first_error) first_error = error;
  };
  prune("/");
  return first_error;
}

}  // namespace skein
