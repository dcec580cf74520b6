#include "record/mirror_index.hh"

#include "record/overloaded.hh"

namespace skein {
namespace {

constexpr uint64_t kRecordWeight = 16;

}  // namespace

bool is_log_path(std::string_view path) {
  return path.find('/') == std::string_view::npos && (path.ends_with(".out") || path.ends_with(".err"));
}

void MirrorIndex::take(const Record& record) {
  ++records_;
  weight_ += kRecordWeight;
  const auto take_piece = [&](const FilePiece& piece) {
    weight_ += piece.path.size() + piece.bytes.size();
    if (piece.offset == 0 || piece.offset == FilePiece::kRemoved) forget(piece.path);
    if (piece.offset == FilePiece::kRemoved) return;
    MirroredFile& file = entry(piece.path);
    if (piece.offset == 0) file.version = records_;
    file.bytes += piece.bytes.size();
    weigh(file, kRecordWeight + piece.path.size() + piece.bytes.size());
  };
  const auto take_patch = [&](const FilePatch& patch) {
    weight_ += patch.path.size() + patch.bytes.size();
    MirroredFile& file = entry(patch.path);
    if (file.patches.insert_or_assign(patch.offset, records_).second)
      weigh(file, kRecordWeight + patch.path.size() + patch.bytes.size());
  };
  const auto take_move = [&](const FileMove& move) {
    weight_ += move.path.size();
    if (move.is_arrival) {
      forget(move.path);
      if (auto moved = moving_.extract(move.inode)) files_[move.path] = std::move(moved.mapped());
    } else if (auto moved = files_.extract(move.path)) {
      moving_[move.inode] = std::move(moved.mapped());
    }
  };
  const auto take_state = [&](const FileState& state) {
    weight_ += state.path.size();
    MirroredFile& file = entry(state.path);
    file.host_bytes = state.size;
    if (file.copy != FileState::Copy::kNoRoom) file.copy = state.copy;
  };
  std::visit(Overloaded{take_piece, take_patch, take_move, take_state,
                        [&](const PartStart& start) { start_ = start; },
                        [&](const FilesLook& look) { look_ = look; }, [](const auto&) {}},
             record);
}

MirroredFile& MirrorIndex::entry(const std::string& path) {
  const auto [found, is_new] = files_.try_emplace(path);
  if (is_new) weigh(found->second, kRecordWeight + path.size());  // For its FileState.
  return found->second;
}

void MirrorIndex::forget(const std::string& path) {
  if (const auto file = files_.extract(path)) live_weight_ -= file.mapped().weight;
}

void MirrorIndex::weigh(MirroredFile& file, uint64_t weight) {
  file.weight += weight;
  live_weight_ += weight;
}

void MirrorIndex::visit_latest(const Source& source, const RecordVisitor& visit) const {
  std::map<uint64_t, const std::string*> paths;  // By version.
  for (const auto& [path, file] : files_) {
    if (file.version != 0) paths[file.version] = &path;
  }
  MirrorIndex then;
  // Null if what is now at that path is gone in the end.
  const auto latest_name = [&](const std::string& path) -> const std::string* {
    const auto file = then.files_.find(path);
    const auto found = file == then.files_.end() ? paths.end() : paths.find(file->second.version);
    return found == paths.end() ? nullptr : found->second;
  };

  visit(start_);
  source([&](const Record& record) {
    then.take(record);
    if (const auto* const piece = std::get_if<FilePiece>(&record)) {
      if (const std::string* const name = latest_name(piece->path))
        visit(FilePiece{*name, piece->offset, piece->bytes});
    } else if (const auto* const patch = std::get_if<FilePatch>(&record)) {
      const std::string* const name = latest_name(patch->path);
      if (name != nullptr && files_.at(*name).patches.at(patch->offset) == then.records_)
        visit(FilePatch{*name, patch->offset, patch->bytes});
    }
  });
  for (const auto& [path, file] : files_) visit(FileState{path, file.host_bytes, file.copy});
  visit(look_);
}

}  // namespace skein
