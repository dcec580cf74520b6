#pragma once

#include <filesystem>
#include <future>

#include "base/folder_lock.hh"
#include "base/ids.hh"
#include "cluster/archive/log_ends.hh"
#include "cluster/store/replicator.hh"

namespace skein {

// The host that makes the result needs room for every host's part, twice over.
constexpr uint64_t room_for_result(size_t hosts, uint64_t part_bytes) { return 2 * hosts * part_bytes; }

// Where one host's applications write during one run: unsaved/RUN.HOST/apps, in the store's folder. The files
// are deleted only once the store has them as an object. The folder is locked while its host is using it.
class AppFolder {
 public:
  AppFolder(Store& store, LogEnds& waiting, std::string run, HostId host);
  // Without keep(), does what rescue_app_folders would.
  ~AppFolder();

  std::filesystem::path path() const;

  // So that an application that fills the disk leaves room for the records that say so. Mirrors are no
  // help if their disks fill too.
  void set_space_aside() const;
  // Moves the files into the store, and has `replicator`, if there is one, copy them to hosts that are left
  // with `spare` bytes. If this disk cannot take them, those hosts still may. If none does, it throws, and
  // they stay. Either way it frees the disk space that was set aside. Returns false if only one host of a
  // cluster has them. The ends of logs that the disk refused go with the files, or wait for their rescue.
  bool keep(Replicator* replicator, uint64_t spare, const std::vector<FilePiece>& log_ends);
  // If that has thrown: what the files' rescue must find for them to be whole. See NotStored.
  std::vector<uint64_t> digests(const std::vector<FilePiece>& log_ends) const;

 private:
  Store& store_;
  LogEnds& waiting_;
  const std::string run_;
  const HostId host_;
  const std::filesystem::path holder_;
  std::unique_ptr<FolderLock> lock_;
  bool was_tried_ = false;
  std::future<void> freeing_;
};

// Moves into the store the files of hosts that died, or that had no room for them. What this disk cannot take
// is offered to other hosts, if there is a `replicator`. What still cannot be moved stays, and is described
// in the answer.
std::vector<std::string> rescue_app_folders(Store& store, Replicator* replicator = nullptr,
                                            LogEnds* waiting = nullptr);

}  // namespace skein
