#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.hh"
#include "dataplane/edge/station_map.hh"
#include "record/records.hh"

namespace skein {

// The latest entries of one ring, in memory that its keeper shares. An entry takes some milliseconds to reach
// the host's disk, so if the host dies the keeper writes these down, and then the frames that were never
// read: see record/last_entries.hh. For one thread at a time.
class EntryLog {
 public:
  // With no `folder`, nothing is ever written down.
  EntryLog(const Network& network, const StationMap& stations, HostId host, uint32_t ring,
           const std::filesystem::path& folder);

  int file() const { return file_.get(); }

  // Before the entry goes anywhere else. `frame` is its frame's number in the ring.
  void add(const Entry& entry, uint64_t frame) noexcept;
  // Now and then, from the run's start on.
  void note_time(RunTime now) noexcept;

  // For the keeper, which is given file().
  static RingKeeper::Epilogue prepare_epilogue(int file);

 private:
  struct Shared;

  FileDescriptor file_;
  std::shared_ptr<Shared> shared_;  // May be null.
};

}  // namespace skein
