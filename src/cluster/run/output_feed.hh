#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

#include "base/run_clock.hh"
#include "cluster/run/mirror_feed.hh"
#include "cluster/run/output_pace.hh"
#include "record/file_tail.hh"

namespace skein {

// Sends what this host's applications write to the hosts that mirror its part, on threads of its own, until
// it is destroyed. It sends a holder 10 MiB a second at most, and yields to records and frames.
class OutputFeed {
 public:
  OutputFeed(HostId host, const std::filesystem::path& folder, MirrorFeed& mirrors, const RunClock& clock);
  // Sends each holder one more turn, at once.
  ~OutputFeed();

  // It is sent every file from its start. For one thread at a time.
  void add(HostId holder, bool is_remade);

 private:
  void watch(const std::stop_token& stop);
  void feed(HostId holder, FileTail tail, const std::stop_token& stop);
  // Over one turn, or as much longer as the network needs, unless it is stopped.
  void send_evenly(HostId holder, std::string_view bytes, OutputPace& pace, const std::stop_token& stop);

  const HostId host_;
  const std::filesystem::path folder_;
  MirrorFeed& mirrors_;
  const RunClock& clock_;
  FolderWatch watch_;
  std::mutex mutex_;
  std::condition_variable_any looked_;
  std::shared_ptr<const FolderLook> look_ = std::make_shared<FolderLook>();  // Guarded by mutex_.
  uint64_t turns_ = 0;                                                       // Likewise.
  std::vector<std::jthread> feeders_;
  std::jthread watcher_;
};

}  // namespace skein
