#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

// The folder that a store lives in. Paths are relative to it, and "" is the folder itself. Every failure is a
// std::system_error.
namespace skein {

struct FileTimes {
  std::chrono::nanoseconds modified{};
  std::chrono::nanoseconds changed{};  // No program can set this one, so for a copy it is when that was made.

  // As `cp -a`, rsync and tar leave them.
  bool is_copy() const { return modified != changed; }
};

class DiskFile {
 public:
  virtual ~DiskFile() = default;

  // Where it was when it was opened.
  virtual const std::string& path() const = 0;
  // False once it has been renamed, removed or replaced.
  virtual bool is_in_place() const = 0;

  // The same for as long as the file exists, wherever it is moved on its disk, and not the same for a copy.
  virtual uint64_t identity() const = 0;

  virtual uint64_t size() const = 0;
  // Returns how many bytes there were.
  virtual size_t read(char* into, size_t size, uint64_t offset) const = 0;
  virtual void append(std::string_view bytes) = 0;
  virtual void truncate(uint64_t size) = 0;
  // Makes its bytes outlive a power cut. Its name needs Disk::sync_folder.
  virtual void sync() = 0;
  // Afterwards, reads give only what the disk really holds.
  virtual void drop_cache() = 0;
};

// Excludes other threads and processes until it is destroyed.
class DiskLock {
 public:
  virtual ~DiskLock() = default;
};

class Disk {
 public:
  virtual ~Disk() = default;

  // The path in full, for messages.
  virtual std::string describe(const std::string& path) const = 0;

  // Null if there is no regular file there.
  virtual std::unique_ptr<DiskFile> open(const std::string& path) = 0;
  // A new file whose path starts with `prefix`. It is locked until it is closed, or its process ends.
  virtual std::unique_ptr<DiskFile> create_locked(const std::string& prefix) = 0;
  // Locks a file and opens it to read and append. Null if it is gone, or still locked.
  virtual std::unique_ptr<DiskFile> take_over(const std::string& path) = 0;
  // An empty file, unless it is there already.
  virtual void touch(const std::string& path) = 0;

  // The bytes that this user may still write.
  virtual uint64_t room() = 0;
  virtual bool exists(const std::string& path) = 0;
  virtual FileTimes times_of(const std::string& path) = 0;
  // Sorted. None if there is no such folder.
  virtual std::vector<std::string> names_in(const std::string& folder) = 0;
  // With those above it. These three first let the owner write to the folders concerned, which a restored
  // backup may have write-protected.
  virtual void make_folder(const std::string& folder) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // A file, or a folder with all that is in it. It need not exist.
  virtual void remove(const std::string& path) = 0;
  virtual void sync_folder(const std::string& folder) = 0;
  virtual std::unique_ptr<DiskLock> lock(const std::string& folder) = 0;
};

// A folder of the file system, as it is.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& folder);
// Creates the folder if need be, so that it outlives a power cut and only its owner can enter it.
void make_private_folder(const std::filesystem::path& folder);

// For upkeep that reading can do without. A disk that has turned read-only after an error still has its
// objects.
template <typename Step>
void unless_read_only(const Step& step) {
  try {
    step();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::read_only_file_system) throw;
  }
}

}  // namespace skein
