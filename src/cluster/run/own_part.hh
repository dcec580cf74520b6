#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "cluster/archive/app_folder.hh"
#include "cluster/run/live_feed.hh"
#include "cluster/run/own_mirrors.hh"
#include "cluster/run/peers.hh"
#include "record/part_writer.hh"

namespace skein {

// This host's part of the result, on its way to the local disk and to the mirrors.
class OwnPart {
 public:
  OwnPart(const RunPlan& plan, HostId host, Archive& archive, Peers& peers);

  PartWriter& writer() { return writer_; }
  LiveFeed& live() { return live_; }

  // The first call makes it, and throws NotSaved if it cannot.
  std::filesystem::path app_folder();

  // Until now nothing was stored, so that a run that fails to start leaves no part.
  void open(const RunHeader& header, const Cluster& cluster, const Credentials& credentials);
  // For what must outlive a power cut: it is synced at once, not within the second. Returns a ticket.
  uint64_t append_durably(std::span<const Record> records);
  void append_durably(const Record& record) { append_durably({&record, 1}); }
  bool is_synced(uint64_t ticket) const { return spool_->is_synced(ticket); }
  bool can_store() const { return !spool_->is_refused(); }
  // Before the peers are disconnected.
  void stop_following_output() {
    if (mirrors_) mirrors_->stop();
  }
  // Saves the applications' files, or records why not. Call it once they have all ended.
  // `log_ends` are what the disk refused of their standard output and error.
  void save_app_files(const std::vector<FilePiece>& log_ends);
  // Ends the part, and returns whether it is saved.
  bool close(RunTime time);

 private:
  void sink(std::string_view bytes);
  void record_fault(const std::string& cause);

  HostId host_;
  size_t hosts_;
  ObjectKey key_;
  Archive& archive_;
  Peers& peers_;

  Spool::Limits spool_limits_;

  std::optional<AppFolder> apps_;
  std::mutex opening_;
  std::string held_;
  std::atomic<uint64_t> part_bytes_ = 0;
  std::optional<Spool> spool_;
  std::optional<OwnMirrors> mirrors_;
  LiveFeed live_;
  PartWriter writer_;
};

}  // namespace skein
