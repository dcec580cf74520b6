#include "cluster/archive/output_mirror.hh"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/cores.hh"
#include "base/files.hh"
#include "cluster/archive/revisions.hh"
#include "cluster/transport/connection.hh"

namespace skein {
namespace {

constexpr std::chrono::seconds kBetweenSyncs{1};
constexpr std::chrono::milliseconds kBetweenTries{50};
constexpr size_t kMostUnkept = 16 << 20, kRenewedBlock = 128 << 10;
// A host's files get a sixteenth of the disk's free room. Standard output and error may go on to twice that.
constexpr uint64_t kRoomPerShare = 16;
// A file may be this many times what is left of the share, so the largest stop first, and leave some over.
constexpr uint64_t kSizePerSpare = 4;
// With less room than this the disk counts as full, which may pass.
constexpr uint64_t kLeastRoom = 1 << 20;
// A new edition is not worth its syncs for less.
constexpr uint64_t kLeastWaste = 4 << 20;

}  // namespace

void OutputMirror::Edition::add(const Record& record) {
  index.take(record);
  encoder.add(record);
}

uint64_t OutputMirror::Edition::stored(uint64_t weight) const {
  const uint64_t taken = length + encoder.plain().size();
  return static_cast<uint64_t>(static_cast<double>(weight) * static_cast<double>(taken + 1) /
                               static_cast<double>(index.weight() + 1));
}

OutputMirror::OutputMirror(Store& store, std::string run, HostId host, HostId holder)
    : store_(store), run_(std::move(run)), host_(host), holder_(holder), edition_{next_key()} {
  thread_ = std::thread([this] {
    name_and_pin_thread("output-mirror", {});
    try {
      write_until_closed();
    } catch (const std::exception& error) {
      spdlog::error("cannot write {}: {}", key().name, error.what());
      error_ = std::current_exception();
      const std::lock_guard lock(mutex_);
      closed_ = true;
    }
  });
}

ObjectKey OutputMirror::next_key() { return {run_, output_name(host_, holder_, ++editions_)}; }

void OutputMirror::append(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  if (closed_) return;
  waiting_ += bytes;
  changed_.notify_all();
}

bool OutputMirror::is_behind() const {
  const std::lock_guard lock(mutex_);
  return closed_ || waiting_.size() >= kMostUnkept;
}

void OutputMirror::sync_soon() {
  const std::lock_guard lock(mutex_);
  is_sync_wanted_ = true;
  changed_.notify_all();
}

void OutputMirror::seal() {
  close();
  if (error_) {
    edition_.writer.reset();
    std::rethrow_exception(error_);
  }
  if (edition_.writer) edition_.writer->seal(true);
}

void OutputMirror::discard() {
  close();
  if (edition_.writer) edition_.writer->discard();
}

void OutputMirror::write_until_closed() {
  Deadline next_sync = after(kBetweenSyncs);
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, next_sync, [&] { return closed_ || is_sync_wanted_ || !waiting_.empty(); });
    const std::string bytes = std::exchange(waiting_, {});
    const bool sync = std::exchange(is_sync_wanted_, false) || std::chrono::steady_clock::now() >= next_sync;
    is_last = closed_;
    lock.unlock();

    // What room is left on a disk that is filling is for the records.
    while ((room_ = store_.room()) < std::max(kLeastRoom, 2 * edition_.length)) {
      if (edition_.writer) edition_.writer->sync();
      if (!wait_a_moment()) return;
    }
    if (!edition_.writer) edition_.writer = store_.stream(key());
    incoming_.take(bytes, [&](const Record& record) { take(record); });
    if (!sync) continue;
    edition_.writer->sync();
    next_sync = after(kBetweenSyncs);
  }
}

void OutputMirror::take(const Record& record) {
  const auto* const piece = std::get_if<FilePiece>(&record);
  const auto* const patch = std::get_if<FilePatch>(&record);
  if (piece != nullptr && piece->offset != FilePiece::kRemoved &&
      !admits(piece->path, piece->offset == 0 ? Step::kNewVersion : Step::kPiece, piece->bytes.size()))
    return;
  if (patch != nullptr && !admits(patch->path, Step::kPatch, patch->bytes.size())) return;
  edition_.add(record);
  if (std::holds_alternative<FilesLook>(record)) end_turn();
}

// A file that is refused keeps what it has, until a new version fits. The sender's next FileState has its
// size.
bool OutputMirror::admits(const std::string& path, Step step, uint64_t bytes) {
  const bool is_new_version = step == Step::kNewVersion;
  const auto found = edition_.index.files().find(path);
  const bool is_known = found != edition_.index.files().end();
  if (is_known && !is_new_version && found->second.copy == FileState::Copy::kNoRoom) return false;
  const uint64_t own = is_known ? found->second.weight : 0;
  const uint64_t size = (is_new_version ? 0 : edition_.stored(own)) + bytes;
  const uint64_t used = edition_.stored(edition_.index.live_weight() - own) + size;
  const uint64_t share = (room_ + edition_.length) / kRoomPerShare * (is_log_path(path) ? 2 : 1);
  if (used <= share && size <= kSizePerSpare * (share - used)) return true;
  // It may have taken some of that instant's patches.
  edition_.add(FileState{.path = path, .copy = FileState::Copy::kNoRoom, .is_mixed = step == Step::kPatch});
  return false;
}

void OutputMirror::end_turn() {
  const std::string block = edition_.encoder.seal();
  for (std::string_view rest = block; !rest.empty();) {
    const std::string_view some = rest.substr(0, kMaxBlock);
    try {
      edition_.writer->append(some);
      rest.remove_prefix(some.size());
    } catch (const std::system_error& error) {
      if (!is_disk_full(error) || !wait_a_moment()) throw;
    }
  }
  edition_.length += block.size();
  const uint64_t least_waste = std::min(kLeastWaste, room_ / kRoomPerShare);
  const MirrorIndex& index = edition_.index;
  const uint64_t needed = index.live_weight() + index.aside_weight();
  if (edition_.length >= 2 * renewed_length_ && index.weight() >= needed + least_waste) renew();
}

// The old edition goes only once the new one is synced. One that breaks off has no look, and so never counts.
void OutputMirror::renew() {
  Edition next{next_key()};
  try {
    next.writer = store_.stream(next.key);
    const auto write_block = [&] {
      const std::string block = next.encoder.seal();
      next.writer->append(block);
      next.length += block.size();
    };
    const auto read_old = [&](const RecordVisitor& visit) {
      PartStream old;
      edition_.writer->read_back([&](std::string_view bytes) {
        old.take(bytes, visit);
        return true;
      });
    };
    edition_.index.visit_latest(read_old, [&](const Record& record) {
      if (next.encoder.plain().size() >= kRenewedBlock) write_block();
      next.add(record);
    });
    write_block();
    next.writer->sync();
    std::swap(edition_, next);
  } catch (const std::runtime_error& error) {
    spdlog::warn("{} keeps its replaced versions for now: {}", key().name, error.what());
  }
  if (next.writer) next.writer->discard();
  renewed_length_ = edition_.length;
}

bool OutputMirror::wait_a_moment() {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, kBetweenTries, [&] { return closed_; });
}

void OutputMirror::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
}

}  // namespace skein
