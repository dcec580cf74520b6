#include "record/file_part.hh"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_descriptor.hh"
#include "base/long_path.hh"
#include "record/block.hh"
#include "record/mirror_index.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = size_t{128} << 10;

void allow_owner(const fs::path& path, fs::file_status status, fs::perms needed) {
  std::error_code not_the_owner;
  if ((status.permissions() & needed) != needed)
    fs::permissions(ShortPath(path).get(), needed, fs::perm_options::add, not_the_owner);
}

// The start of the first piece from `offset` on that may not be a hole, or of the file's last.
uint64_t past_holes(const FileDescriptor& file, uint64_t offset, uint64_t size) {
  const off_t data = ::lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
  if (data < 0 && errno != ENXIO) return offset;
  return std::min(data < 0 ? size : static_cast<uint64_t>(data), size - 1) / kPieceBytes * kPieceBytes;
}

}  // namespace

std::vector<fs::path> regular_files_under(const fs::path& folder) {
  std::vector<fs::path> files;
  if (!fs::exists(folder)) return files;
  for (std::vector<fs::path> unvisited{folder}; !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    const fs::file_status status = fs::symlink_status(ShortPath(path).get());
    if (fs::is_directory(status)) {
      allow_owner(path, status, fs::perms::owner_all);
      std::ranges::move(paths_in(path), std::back_inserter(unvisited));
    } else if (fs::is_regular_file(status)) {
      allow_owner(path, status, fs::perms::owner_read);
      files.push_back(path);
    }
  }
  std::sort(files.begin(), files.end());
  return files;
}

void read_pieces(const FileDescriptor& file, const std::string& attempt, bool skips_zeros,
                 const std::function<void(uint64_t, std::string_view)>& visit) {
  const auto size = static_cast<uint64_t>(check_call(::lseek(file.get(), 0, SEEK_END), attempt));
  std::string buffer(std::min<uint64_t>(kPieceBytes, size + 1), '\0');
  for (uint64_t offset = 0;;) {
    const std::string_view bytes(
        buffer.data(),
        check_call(::pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)), attempt));
    const uint64_t end = offset + bytes.size();
    const bool is_gap = skips_zeros && end < size && bytes.find_first_not_of('\0') == std::string_view::npos;
    if (offset == 0 || (!bytes.empty() && !is_gap)) visit(offset, bytes);
    if (bytes.empty()) return;
    offset = is_gap ? std::max(end, past_holes(file, end, size)) : end;
  }
}

void read_file_pieces(const fs::path& folder, const std::function<void(const FilePiece&)>& visit) {
  for (const fs::path& path : regular_files_under(folder)) {
    const std::string attempt = "read " + path.string(), name = path.lexically_relative(folder);
    const FileDescriptor file{::open(ShortPath(path).c_str(), O_RDONLY | O_CLOEXEC), attempt};
    read_pieces(file, attempt, !is_log_path(name), [&](uint64_t offset, std::string_view bytes) {
      visit({name, offset, std::string(bytes)});
    });
  }
}

void write_file_part(HostId host, const fs::path& folder, const std::function<void(std::string_view)>& sink,
                     std::span<const FilePiece> log_ends) {
  BlockEncoder encoder;
  const auto add = [&](const Record& record) {
    encoder.add(record);
    if (encoder.plain().size() >= kPieceBytes) sink(encoder.seal());
  };
  add(PartStart{.host = host});
  read_file_pieces(folder, add);
  for (const FilePiece& end : log_ends) {
    for (size_t at = 0; at < end.bytes.size(); at += kPieceBytes)
      add(FilePiece{end.path, end.offset + at, end.bytes.substr(at, kPieceBytes)});
  }
  if (!encoder.plain().empty()) sink(encoder.seal());
}

}  // namespace skein
