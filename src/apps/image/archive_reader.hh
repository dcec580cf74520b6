#pragma once

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>

#include <array>
#include <memory>

#include "apps/image/unpacking_stop.hh"
#include "base/file_descriptor.hh"

namespace skein {

// Reads a file from its start, and undoes gzip, zstd, xz or bzip2. Throws InputError if it is damaged.
class ArchiveReader {
 public:
  enum class Form : uint8_t { kTar, kOneStream };

  ArchiveReader(const FileDescriptor& file, Form form) {
    constexpr size_t kBlockBytes = 1 << 16;
    for (const auto support :
         {archive_read_support_filter_gzip, archive_read_support_filter_zstd, archive_read_support_filter_xz,
          archive_read_support_filter_bzip2,
          form == Form::kTar ? archive_read_support_format_tar : archive_read_support_format_raw})
      support(archive_.get());
    check_call(lseek(file.get(), 0, SEEK_SET), "read an archive");
    check(archive_read_open_fd(archive_.get(), file.get(), kBlockBytes));
  }

  // Null at the end. It lasts until the next call.
  archive_entry* next() {
    UnpackingStop::heed();
    archive_entry* entry = nullptr;
    const int status = archive_read_next_header(archive_.get(), &entry);
    // It warns of a name that the locale cannot spell, and then gives its bytes.
    return status == ARCHIVE_EOF || (status != ARCHIVE_WARN && check(status) != ARCHIVE_OK) ? nullptr : entry;
  }

  // Gives `take` the entry's bytes, a piece at a time.
  void read(const auto& take) {
    std::array<char, 1 << 16> piece;
    while (const ssize_t bytes = check(archive_read_data(archive_.get(), piece.data(), piece.size()))) {
      UnpackingStop::heed();
      take(std::string_view{piece.data(), static_cast<size_t>(bytes)});
    }
  }

 private:
  ssize_t check(ssize_t status) {
    if (status >= 0) return status;
    const char* const cause = archive_error_string(archive_.get());
    throw InputError(
        fmt::format("it is no tar file, or is damaged: {}", cause != nullptr ? cause : "it ends early"));
  }

  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(), archive_read_free};
};

}  // namespace skein
