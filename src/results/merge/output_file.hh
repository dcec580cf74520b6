#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <string>

#include "base/file_descriptor.hh"
#include "base/files.hh"
#include "base/long_path.hh"

namespace skein {

// A file of the result, written from its start, or with O_APPEND from its end.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path, int mode = O_TRUNC) : name_(path) {
    make_folders(path.parent_path());
    file_ = FileDescriptor(::open(ShortPath(path).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | mode, 0666),
                           "create " + name_);
  }

  void write(std::string_view bytes) { write_all(file_.get(), bytes, name_); }
  // For a large file that is going to be synced.
  void write_through(std::string_view bytes) {
    write(bytes);
    if ((unhanded_ += bytes.size()) < kWriteBackEvery) return;
    // The disk then works while the rest is merged. It is only a hint: a later sync reports any failure.
    if (handing_.valid() && handing_.wait_for(std::chrono::seconds{0}) != std::future_status::ready) return;
    handing_ = std::async(std::launch::async,
                          [file = file_.get()] { ::sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE); });
    unhanded_ = 0;
  }
  void write_at(uint64_t offset, std::string_view bytes) {
    check_call(::lseek(file_.get(), static_cast<off_t>(offset), SEEK_SET), "seek in " + name_);
    write(bytes);
  }
  // As write_at, at or past the file's end. Pages of zeros become holes.
  void extend_at(uint64_t offset, std::string_view bytes) {
    constexpr size_t kPage = 4 << 10;
    const auto is_hole = [&](size_t at) {
      return bytes.substr(at, kPage).find_first_not_of('\0') == std::string_view::npos;
    };
    bool ends_in_hole = false;
    for (size_t at = 0, end = 0; at < bytes.size(); at = end) {
      ends_in_hole = is_hole(at);
      while (end < bytes.size() && is_hole(end) == ends_in_hole) end += kPage;
      if (!ends_in_hole) write_at(offset + at, bytes.substr(at, end - at));
    }
    if (ends_in_hole)
      check_call(::ftruncate(file_.get(), static_cast<off_t>(offset + bytes.size())), "lengthen " + name_);
  }

 private:
  static constexpr uint64_t kWriteBackEvery = 32 << 20;

  std::string name_;
  FileDescriptor file_;
  uint64_t unhanded_ = 0;
  std::future<void> handing_;
};

}  // namespace skein
