#pragma once

#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "cluster/archive/spool.hh"
#include "cluster/run/output_feed.hh"
#include "cluster/run/peers.hh"

namespace skein {

// Chooses the hosts that mirror this host's part, and makes a new mirror for each one that ends. A new one
// has a connection and a number of its own, even on a host of the run, and starts from the part's first byte.
class OwnMirrors {
 public:
  OwnMirrors(const RunHeader& header, HostId host, const Cluster& cluster, const Credentials& credentials,
             Replicator& replicator, Peers& peers, Spool& spool);

  // Both are as at the start.
  size_t count() const { return count_; }
  bool has_another_disk() const { return has_another_disk_; }

  // Passes the part's next bytes to the mirrors and to the spool. Thread-safe.
  void append(std::string_view bytes);
  // Between these two calls, the folder is mirrored too, and mirrors are made anew.
  void start(const std::filesystem::path& output);
  void stop();

 private:
  struct Mirror {
    HostId holder;  // A position in the cluster file.
    HostId number;  // As the MirrorFeed knows it.
  };

  Mirror add_outsider(HostId holder, std::shared_ptr<Connection> connection);
  // The best host for one more mirror, if one is wanted.
  std::optional<HostId> next_holder(HostSet tried) const;
  void renew(const std::stop_token& stop);
  void make_mirror(HostId holder);
  void send_from_the_start(HostId number, const std::stop_token& stop);
  // Goes on from `sent`, and returns whether the mirror has joined. Throws what the disk does.
  bool send_from_disk(HostId number, uint64_t& sent, const std::stop_token& stop);
  // Has append() go on from what was sent, if the spool still has the rest in memory.
  bool join(HostId number, uint64_t sent);

  const Cluster& cluster_;
  const Credentials& credentials_;
  Replicator& replicator_;
  Peers& peers_;
  Spool& spool_;
  size_t count_ = 0;
  bool has_another_disk_ = false;

  std::mutex appending_;
  std::vector<HostId> up_to_date_;  // Guarded by appending_.
  std::atomic<uint64_t> appended_ = 0;

  // Only the thread uses these while it runs.
  MirrorTerms next_terms_;
  std::vector<Mirror> mirrors_;
  std::optional<OutputFeed> output_;
  std::vector<std::jthread> resending_;
  std::jthread renewing_;
};

}  // namespace skein
