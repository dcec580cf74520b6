#include "apps/image/image_shelf.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>

#include "apps/image/image_hash.hh"
#include "apps/image/plain_root.hh"
#include "apps/image/unpacking_stop.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "base/folder_lock.hh"
#include "base/long_path.hh"
#include "base/temporary_folder.hh"
#include "base/text.hh"

namespace skein {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Image, digest, entry_point, command, environment, user, folder)

namespace {

namespace fs = std::filesystem;

constexpr const char* kDescription = "image.json";  // It is written last. Its date is the last use.
constexpr const char* kSource = "source";  // Has the archive's path. Those who use the entry lock it.
constexpr const char* kSeal = "seal";
constexpr std::chrono::days kKeptFor{7};

UnpackedImage unpack_into(const fs::path& folder, const fs::path& source, const std::string& digest,
                          FileOwners owners) {
  UnpackedImage unpacked{unpack_image(source, folder / "root", folder / "scratch", owners), folder / "root"};
  if (unpacked.image.digest == digest) return unpacked;
  remove_tree(folder);
  throw InputError(fmt::format("{} is {} here, but the run's is {}; give every machine the same image",
                               source.string(), unpacked.image.digest, digest));
}

// Machines may share a store without seeing each other's locks, so each boot has entries of its own.
std::string entry_name(std::string_view digest, FileOwners owners) {
  return fmt::format("{}-{}{}", digest.substr(digest.find(':') + 1),
                     trimmed(read_file("/proc/sys/kernel/random/boot_id")),
                     owners == FileOwners::kKept ? "-owners" : "");
}

bool is_whole(const fs::path& entry) {
  return fs::exists(entry / kDescription) && fs::exists(entry / kSource);
}

std::string seal_of(const fs::path& entry, std::string_view description, FileOwners owners) {
  return ImageHash{}.add(description).add(digest_of_root(entry / "root", owners)).finish();
}

bool is_sound(const fs::path& entry, FileOwners owners) try {
  return read_file(entry / kSeal) == seal_of(entry, read_file(entry / kDescription), owners);
} catch (const UnpackingStopped&) {
  throw;
} catch (const std::runtime_error&) {
  return false;
}

// Empty if the lock is refused. NFS locks only a file that is open for writing.
FileDescriptor lock_entry(const fs::path& entry, int kind) {
  FileDescriptor file{open((entry / kSource).c_str(), O_RDWR | O_CLOEXEC), "open " + entry.string()};
  return flock(file.get(), kind | LOCK_NB) == 0 ? std::move(file) : FileDescriptor{};
}

bool is_worth_keeping(const fs::path& entry, const fs::path& rebuilt) {
  if (!is_whole(entry)) return false;
  const fs::file_time_type used = fs::last_write_time(entry / kDescription);
  return (used > fs::file_time_type::clock::now() - kKeptFor &&
          read_file(entry / kSource) != rebuilt.native()) ||
         !lock_entry(entry, LOCK_EX);
}

void remove_unused(const fs::path& shelf, const fs::path& rebuilt) {
  std::error_code absent;
  for (const fs::path& entry : paths_in(shelf, absent)) {
    if (is_lock_file(entry) || is_worth_keeping(entry, rebuilt)) continue;
    fs::remove(entry / kDescription, absent);
    remove_tree(entry);
  }
}

}  // namespace

UnpackedImage obtain_image(const fs::path& source, const std::string& digest, const fs::path& shelf,
                           const fs::path& own_folder, FileOwners owners) {
  if (std::error_code absent; fs::is_directory(source, absent))
    return unpack_into(own_folder, source, digest, owners);
  fs::create_directories(shelf);
  fs::permissions(shelf, fs::perms::owner_all);
  std::optional<FolderLock> lock{shelf};
  const fs::path entry = shelf / entry_name(digest, owners), description = entry / kDescription;
  if (is_whole(entry)) {
    fs::last_write_time(description, fs::file_time_type::clock::now());
    FileDescriptor use = lock_entry(entry, LOCK_SH);
    lock.reset();
    if (is_sound(entry, owners))
      return {nlohmann::json::parse(read_file(description)).get<Image>(), entry / "root", std::move(use)};
    use = {};
    lock.emplace(shelf);
    if (is_whole(entry) && !lock_entry(entry, LOCK_EX))
      return unpack_into(own_folder, source, digest, owners);
    fs::remove(description);
  }
  remove_unused(shelf, {});  // For room, and in case a killed process has left this very entry.
  UnpackedImage unpacked = unpack_into(entry, source, digest, owners);
  write_file(entry / kSource, source.native());
  unpacked.use = lock_entry(entry, LOCK_SH);
  const std::string text = nlohmann::json(unpacked.image).dump();
  write_file(entry / kSeal, seal_of(entry, text, owners));
  replace_file(description, text);
  remove_unused(shelf, source);
  return unpacked;
}

}  // namespace skein
