#include "apps/image/root_folder.hh"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <vector>

#include "apps/image/archive_reader.hh"
#include "base/files.hh"
#include "base/text.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWhiteout = ".wh.", kOpaque = ".wh..wh..opq";

// Empty if it is not there.
FileDescriptor open_within(const FileDescriptor& root, const fs::path& path, int flags,
                           uint64_t links = RESOLVE_NO_MAGICLINKS) {
  const open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC), .resolve = RESOLVE_IN_ROOT | links};
  int file = -1;
  do {  // The kernel gives up if anything on the machine is renamed or mounted meanwhile.
    file = static_cast<int>(
        syscall(SYS_openat2, root.get(), path.empty() ? "." : path.c_str(), &how, sizeof how));
  } while (file < 0 && errno == EAGAIN);
  if (file < 0 && (errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) return {};
  return {file, "open " + path.string()};
}

FileDescriptor make_folders(const FileDescriptor& root, const fs::path& path) {
  if (FileDescriptor found = open_within(root, path, O_PATH | O_DIRECTORY)) return found;
  const FileDescriptor parent = make_folders(root, path.parent_path());
  if (mkdirat(parent.get(), path.filename().c_str(), 0755) < 0 && errno == EEXIST)
    throw InputError(fmt::format("it has entries under {}, which is no folder", excerpt(path.string())));
  FileDescriptor made{openat(parent.get(), path.filename().c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
                      "make " + path.string()};
  check_call(fchmod(made.get(), 0755), "make " + path.string());  // Whatever the umask.
  return made;
}

fs::path path_of(const FileDescriptor& folder) { return fmt::format("/proc/self/fd/{}", folder.get()); }

// From the root, which is itself the empty path.
fs::path place_named(const char* name) {
  fs::path place;
  for (const fs::path& part : fs::path{name != nullptr ? name : ""}.relative_path()) {
    if (part == "..")
      throw InputError(fmt::format("its entry {} could lead outside its root", excerpt(name)));
    if (!part.empty() && part != ".") place /= part;
  }
  return place;
}

void apply_whiteout(const FileDescriptor& root, const fs::path& place) {
  const std::string name = place.filename(), hidden = name.substr(kWhiteout.size());
  if (hidden.empty() || hidden == "." || hidden == "..")
    throw InputError(fmt::format("its entry {} could lead outside its root", excerpt(place.string())));
  // A link on the way is one that this layer replaces with a folder.
  const FileDescriptor folder =
      open_within(root, place.parent_path(), O_PATH | O_DIRECTORY, RESOLVE_NO_SYMLINKS);
  if (!folder) return;
  if (name != kOpaque) {
    fs::remove_all(path_of(folder) / hidden);
    return;
  }
  for (const fs::path& entry :
       std::vector<fs::path>{fs::directory_iterator{path_of(folder)}, fs::directory_iterator{}})
    fs::remove_all(entry);
}

void add_entry(const FileDescriptor& root, const fs::path& place, archive_entry* entry, ArchiveReader& tar,
               FileOwners owners) {
  const FileDescriptor folder = make_folders(root, place.parent_path());
  const std::string name = place.filename(), attempt = "unpack " + place.string();
  const mode_t type = archive_entry_filetype(entry), mode = unpacked_mode(archive_entry_mode(entry));
  const bool stays = type == AE_IFDIR && fs::is_directory(fs::symlink_status(path_of(folder) / name));
  if (!stays) fs::remove_all(path_of(folder) / name);
  if (const char* const other = archive_entry_hardlink(entry)) {
    const fs::path target = place_named(other);
    const FileDescriptor its_folder = open_within(root, target.parent_path(), O_PATH | O_DIRECTORY);
    if (!its_folder || linkat(its_folder.get(), target.filename().c_str(), folder.get(), name.c_str(), 0) < 0)
      throw InputError(
          fmt::format("{} is a link to {}, which it lacks", excerpt(place.string()), excerpt(other)));
    return;
  }
  if (type == AE_IFDIR) {
    if (!stays) check_call(mkdirat(folder.get(), name.c_str(), S_IRWXU), attempt);
    check_call(fchmodat(folder.get(), name.c_str(), mode, 0), attempt);
  } else if (type == AE_IFLNK) {
    const char* const target = archive_entry_symlink(entry);
    check_call(symlinkat(target != nullptr ? target : "", folder.get(), name.c_str()), attempt);
  } else if (type == AE_IFIFO) {
    check_call(mkfifoat(folder.get(), name.c_str(), mode), attempt);
  } else if (type == AE_IFREG) {
    const FileDescriptor file{
        openat(folder.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR), attempt};
    tar.read([&](std::string_view piece) { write_all(file.get(), piece, attempt); });
    check_call(fchmod(file.get(), mode), attempt);
    // Python and make compare them.
    const timespec changed{archive_entry_mtime(entry), archive_entry_mtime_nsec(entry)};
    check_call(futimens(file.get(), std::array{changed, changed}.data()), attempt);
  } else {
    return;
  }
  if (owners == FileOwners::kDropped) return;
  check_call(fchownat(folder.get(), name.c_str(), static_cast<uid_t>(archive_entry_uid(entry)),
                      static_cast<gid_t>(archive_entry_gid(entry)), AT_SYMLINK_NOFOLLOW),
             attempt);
}

}  // namespace

mode_t unpacked_mode(mode_t mode) { return (mode & 01777) | (S_ISDIR(mode) ? S_IRWXU : S_IRUSR); }

RootFolder::RootFolder(const fs::path& folder) {
  fs::create_directories(folder);
  root_ = {::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), "open " + folder.string()};
}

// A whiteout may come after the entries that it is to spare, so all go first.
void RootFolder::add_layer(const FileDescriptor& tar, FileOwners owners) {
  for (const bool takes_whiteouts : {true, false}) {
    ArchiveReader reader{tar, ArchiveReader::Form::kTar};
    while (archive_entry* const entry = reader.next()) {
      const fs::path place = place_named(archive_entry_pathname(entry));
      if (place.empty() || place.filename().string().starts_with(kWhiteout) != takes_whiteouts) continue;
      takes_whiteouts ? apply_whiteout(root_, place) : add_entry(root_, place, entry, reader, owners);
    }
  }
}

FileDescriptor RootFolder::open(const fs::path& path) const {
  FileDescriptor file = open_within(root_, path, O_RDONLY | O_NONBLOCK);
  return file && fs::is_regular_file(path_of(file)) ? std::move(file) : FileDescriptor{};
}

}  // namespace skein
