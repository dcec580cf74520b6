#pragma once

#include "cluster/store/disk.hh"
#include "sim/core/process.hh"

namespace skein::sim {

// A machine's disk. It promises no more than POSIX does: a file's bytes outlive a power cut once the file is
// synced, and its name once its folder is.
class Drive {
 public:
  explicit Drive(Simulation& simulation);

  // For one process at a time. Each call may let other fibers run.
  std::unique_ptr<Disk> mount(Process& process);

  // These three are for a machine whose process has been killed.
  // Each unsynced name stays or goes by itself, and unsynced bytes are cut short or garbled.
  void lose_power();
  void wipe();
  void roll_back();

  // For roll_back. Without one, it wipes.
  void take_snapshot();
  // As if every file had been copied here by a program.
  void copy_every_file() { renew_identities(*root_); }
  void set_full(bool full) { full_ = full; }
  void slow_syncs_by(Nanos span) { extra_sync_time_ = span; }
  // Flips a bit, if there is such a file. Only a program that does so changes the file's times.
  void damage(const std::string& path, bool is_by_program = false);

  // As `cp -n` does, with the bytes given to it: writes the first half, and returns what writes the rest.
  std::function<void()> begin_copy(const std::string& path, const std::string& bytes);

  std::string bytes_of(const std::string& path) const { return find(path)->bytes; }
  std::vector<std::string> files_under(const std::string& folder) const;
  // Whether the file, undamaged, would outlive a power cut now.
  bool keeps(const std::string& path) const;

  // Called with the new path.
  std::function<void(const std::string&)> before_rename = [](const std::string&) {},
                                          on_rename = before_rename;
  std::function<void(const std::string& path, size_t bytes)> on_read = [](const std::string&, size_t) {};
  // Grows whenever something may have ceased to be kept.
  uint64_t losses() const { return losses_; }

 private:
  struct Node;
  using Entries = std::map<std::string, std::shared_ptr<Node>, std::less<>>;
  struct Node {
    Entries entries, synced_entries;
    std::string bytes;
    uint64_t identity = 0;
    size_t synced = 0;
    Nanos changed{};
    std::optional<size_t> damaged;  // At which byte.
  };
  class Mount;
  class File;

  std::shared_ptr<Node> find(std::string_view path, Entries Node::*names = &Node::entries) const;
  static void renew_identities(Node& node);
  std::shared_ptr<Node> after_power_cut(const Node& node);

  Simulation& simulation_;
  std::shared_ptr<Node> root_, snapshot_;
  bool full_ = false;
  Nanos extra_sync_time_{0};
  uint64_t files_made_ = 0, losses_ = 0;
};

}  // namespace skein::sim
