#include "record/file_part.hh"

#include <fcntl.h>

#include <algorithm>

#include "base/file_descriptor.hh"
#include "base/long_path.hh"
#include "record/block.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = size_t{128} << 10;

void allow_owner(const fs::path& path, fs::file_status status, fs::perms needed) {
  std::error_code not_the_owner;
  if ((status.permissions() & needed) != needed)
    fs::permissions(ShortPath(path).get(), needed, fs::perm_options::add, not_the_owner);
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

void read_file_pieces(const fs::path& folder, const std::function<void(const FilePiece&)>& visit) {
  std::string buffer(kPieceBytes, '\0');
  for (const fs::path& path : regular_files_under(folder)) {
    const std::string attempt = "read " + path.string();
    const FileDescriptor file{::open(ShortPath(path).c_str(), O_RDONLY | O_CLOEXEC), attempt};
    FilePiece piece{.path = path.lexically_relative(folder)};
    do {
      const ssize_t count = check_call(::read(file.get(), buffer.data(), buffer.size()), attempt);
      piece.bytes.assign(buffer, 0, static_cast<size_t>(count));
      if (count > 0 || piece.offset == 0) visit(piece);
      piece.offset += piece.bytes.size();
    } while (!piece.bytes.empty());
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
