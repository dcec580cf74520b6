#include "cluster/run/own_part.hh"

#include <spdlog/spdlog.h>

#include "cluster/archive/revisions.hh"
#include "record/block.hh"

namespace skein {
namespace {

// In real time a wait would cost records, so it is better to give up on the disk and leave them to the
// mirrors.
Spool::Limits limits_of_spool(bool has_mirrors, bool offline) {
  if (offline) return {has_mirrors ? Spool::WhenFull::kWaitUnlessStalled : Spool::WhenFull::kWait};
  return {has_mirrors ? Spool::WhenFull::kGiveUp : Spool::WhenFull::kWait, 4 * Spool::kMaxWaiting};
}

// The shortest go first. Returns whether all did.
bool append_what_fits(PartWriter& writer, std::vector<FilePiece> ends, uint64_t room) {
  constexpr size_t kStep = 64 << 10;
  std::ranges::stable_sort(ends, {}, [](const FilePiece& end) { return end.bytes.size(); });
  BlockEncoder scales;
  for (const FilePiece& end : ends) {
    for (size_t at = 0; at < end.bytes.size(); at += kStep) {
      const FilePiece piece{end.path, end.offset + at, end.bytes.substr(at, kStep)};
      scales.add(piece);
      const size_t stored = scales.seal().size();
      if (stored > room) return false;
      room -= stored;
      writer.append(piece);
    }
  }
  return true;
}

}  // namespace

OwnPart::OwnPart(const RunPlan& plan, HostId host, Archive& archive, Peers& peers)
    : host_(host),
      hosts_(plan.hosts.size()),
      key_{plan.run, part_name(host)},
      archive_(archive),
      peers_(peers),
      spool_limits_(limits_of_spool(archive.is_replicated() && hosts_ > 1, plan.offline)),
      writer_({.host = host,
               .sink = [this](std::string_view bytes) { sink(bytes); },
               .observe = [this](const Record& record) { live_.observe(record); },
               .make_tally = [this] { return live_.make_tally(); }}) {}

// Not made at once: only a host that has joined the others can make them hear of its failure.
std::filesystem::path OwnPart::app_folder() {
  if (!apps_) {
    apps_.emplace(archive_.store(), archive_.log_ends(), key_.run, host_);
    apps_->set_space_aside();
  }
  return apps_->path();
}

void OwnPart::open(const RunHeader& header, const Cluster& cluster, const Credentials& credentials) {
  {
    const std::lock_guard lock(opening_);
    spool_.emplace(archive_.store(), key_, spool_limits_);
    // Hosts that share one store gain nothing from mirrors: what the kernel has outlives a process.
    if (archive_.is_replicated() && cluster.hosts.size() > 1)
      mirrors_.emplace(header, host_, cluster, credentials, *archive_.replicator(), peers_, *spool_);
  }
  append_durably(header);
  if (mirrors_) mirrors_->start(app_folder());
}

uint64_t OwnPart::append_durably(std::span<const Record> records) {
  writer_.append_all(records);
  return spool_->sync_soon();
}

void OwnPart::save_app_files(const std::vector<FilePiece>& log_ends) {
  stop_following_output();
  bool are_stored = true;
  try {
    if (apps_->keep(archive_.replicator(), room_for_result(hosts_, part_bytes_), log_ends))
      return peers_.mirror_feed().dismiss_output();
  } catch (const std::exception& error) {
    append_durably(NotStored{error.what(), apps_->path(), apps_->digests(log_ends)});
    are_stored = false;
  }
  // The records may find room where the files did not. From here on a slow mirror is waited for.
  peers_.mirror_feed().catch_up();
  // Every host's part and mirrors may be on this disk, and half of its room stays for their last records.
  const size_t copies = 1 + (mirrors_ ? mirrors_->count() : 0);
  const bool is_mirrored_apart = mirrors_ && mirrors_->has_another_disk();
  const uint64_t room = archive_.store().room() / (2 * hosts_ * copies);
  if (!append_what_fits(writer_, log_ends, is_mirrored_apart ? UINT64_MAX : room) && !are_stored)
    writer_.append(NotStored{"the end of what applications printed is missing: the disk is full"});
}

bool OwnPart::close(RunTime time) {
  try {
    writer_.close(time);
    spool_->seal(false);
    return archive_.save({key_}).saved;
  } catch (const std::exception& error) {
    spdlog::error("cannot keep this host's part of the result: {}", error.what());
    record_fault(error.what());
    return false;
  }
}

// A part that the disk cut short cannot record the cause, so that goes into a small object of its own, if the
// disk will take it.
void OwnPart::record_fault(const std::string& cause) {
  BlockEncoder encoder;
  encoder.add(PartStart{.host = host_});
  encoder.add(NotStored{cause});
  try {
    archive_.store().put({key_.run, fault_name(host_)}, encoder.seal());
  } catch (const std::exception& error) {
    spdlog::error("cannot record that either: {}", error.what());
  }
}

void OwnPart::sink(std::string_view bytes) {
  const std::lock_guard lock(opening_);
  held_ += bytes;
  part_bytes_ += bytes.size();
  if (!spool_) return;
  mirrors_ ? mirrors_->append(held_) : spool_->append(held_);
  held_.clear();
}

}  // namespace skein
