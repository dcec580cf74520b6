#include "results/merge/app_files.hh"

#include <algorithm>
#include <map>

#include "base/log_gap.hh"
#include "record/mirror_index.hh"
#include "results/merge/output_file.hh"

namespace skein {

namespace fs = std::filesystem;

fs::path inside(const fs::path& folder, const fs::path& relative) {
  if (relative.is_absolute() || std::find(relative.begin(), relative.end(), "..") != relative.end())
    throw std::runtime_error("a stored file's name leads out of the result: " + relative.string());
  return folder / relative;
}

void write_piece(const fs::path& folder, const FilePiece& piece) {
  OutputFile(inside(folder, piece.path), piece.offset == 0 ? O_TRUNC : O_APPEND).write(piece.bytes);
}

// A piece counts only if it is its file's next, since two parts may have the same file. A host's own part
// comes last, since it has the ends of the logs that its disk refused.
void write_app_files(std::span<const Part> file_parts, std::span<const Part> parts, const fs::path& folder) {
  std::map<std::string, uint64_t> sizes;
  BlockDecoder decoder;
  for (const bool is_of_files : {true, false}) {
    const auto write = [&](const Record& record) {
      const auto& piece = std::get<FilePiece>(record);
      uint64_t& size = sizes[piece.path];
      const bool may_follow_zeros = is_of_files && !is_log_path(piece.path);
      if (piece.offset < size || (piece.offset > size && !may_follow_zeros)) return;
      size = piece.offset + piece.bytes.size();
      OutputFile(inside(folder, piece.path), piece.offset == 0 ? O_TRUNC : 0)
          .extend_at(piece.offset, piece.bytes);
    };
    for (const Part& part : is_of_files ? file_parts : parts) {
      if (part.files_offset)
        part.file.read_again({*part.files_offset, part.intact_bytes}, decoder, kKinds<FilePiece>, write);
    }
  }
}

void add_log_ends(std::span<const Part> parts, const fs::path& folder) {
  std::map<std::string, int64_t> shifts;  // From a piece's offset to its place in the result's log.
  BlockDecoder decoder;
  for (const Part& part : parts) {
    const auto write = [&](const Record& record) {
      const auto& piece = std::get<FilePiece>(record);
      const fs::path log = inside(folder, piece.path);
      const bool is_there = fs::is_regular_file(log);
      const uint64_t length = is_there ? fs::file_size(log) : 0;
      int64_t& shift = shifts[piece.path];
      if (!is_there || piece.offset + shift > length) {
        if (part.format < 10 || (!is_there && fs::exists(log)))
          return;  // Those keep the files that they gave.
        const std::string_view mark = piece.offset > 0 ? kLogGapMark : "";
        OutputFile(log, O_APPEND).write(mark);
        shift = static_cast<int64_t>(length + mark.size() - piece.offset);
      }
      OutputFile(log, 0).write_at(piece.offset + shift, piece.bytes);
    };
    if (part.files_offset)
      part.file.read_again({*part.files_offset, part.intact_bytes}, decoder, kKinds<FilePiece>, write);
  }
}

}  // namespace skein
