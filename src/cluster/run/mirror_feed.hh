#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string_view>

#include "cluster/mesh/mesh.hh"
#include "cluster/run/outside_mirror.hh"

namespace skein {

struct MirrorLimits {
  // For each holder. That is 2 Gbit/s of captures for as long as a peer may be paused.
  size_t most_behind = size_t{512} << 20;
  // For a holder that takes nothing while it is waited for.
  Nanos patience = std::chrono::seconds{30};
};

// Sends this host's part to the hosts that mirror it. A holder that falls too far behind gets no more, since
// a mirror with a gap would be worse than a short one. It stays in the run. Thread-safe.
class MirrorFeed {
 public:
  // With `may_wait`, no packet is on time or late, so the part's writer can be made to wait for a holder.
  MirrorFeed(Mesh& mesh, bool may_wait, MirrorLimits limits = {})
      : mesh_(mesh), limits_(limits), may_wait_(may_wait) {}

  // For a holder that is not reached through the mesh, before anything is sent to it.
  void add_outsider(const Credentials& credentials, const HostSpec& holder, const MirrorTerms& terms,
                    std::shared_ptr<Connection> connection);
  // What is sent to them afterwards is dropped.
  void part_with_outsiders();

  void send(HostId holder, std::string_view bytes);
  // OutsideMirror::round_trip, for an outsider.
  std::optional<Nanos> round_trip(HostId holder, const std::stop_token& stop) {
    return about(holder).outsider->round_trip(stop);
  }
  // Applications' output may be sent only while the holder is keeping up.
  bool is_keeping_up(HostId holder) const;
  // It is lost, or has been given up.
  bool has_ended(HostId holder) const;
  // It has taken no output for some seconds, though that is sent every second.
  bool is_silent(HostId holder) const;
  // For one thread a holder. Waits until the holder has the bytes, and returns how long that took; or
  // nothing, if it gets no more or the wait is stopped.
  std::optional<Nanos> send_output(HostId holder, std::string_view bytes, const std::stop_token& stop);
  // The holder calls the first when the bytes come, and their sender then the second.
  void acknowledge_output(HostId sender);
  void hear_output_taken(HostId holder);
  void dismiss_output();
  // For the end of a run. Returns once all is on its way; and from now on send() may wait.
  void catch_up();
  // The part is saved, so its mirrors can go.
  void dismiss();

 private:
  struct Holder {
    std::unique_ptr<OutsideMirror> outsider;
    std::atomic<bool> is_given_up = false;
    std::atomic<int> looks_in_vain = 0;              // For its answer to the output that was sent last.
    std::chrono::steady_clock::time_point taken_at;  // Guarded by taking_.
  };

  // The first call for a holder adds it.
  Holder& about(HostId holder) const;
  std::vector<HostId> holders() const;

  // These four go through the mesh, or to an outsider.
  void pass_on(HostId holder, std::string message);
  size_t backlog(HostId holder) const;
  void drop_backlog(HostId holder);
  bool is_lost(HostId holder) const;

  // False if the holder has been given up.
  bool post(HostId holder, std::string message);
  void wait_for(HostId holder, size_t most_behind);
  void give_up(HostId holder, std::string_view why);

  Mesh& mesh_;
  const MirrorLimits limits_;
  std::atomic<bool> may_wait_;
  std::mutex posting_;  // So that nothing follows what give_up() has dropped.

  std::mutex taking_;
  std::condition_variable_any taken_;

  mutable std::mutex listing_;
  mutable std::map<HostId, Holder> holders_;  // Guarded by listing_. None is ever removed.
};

}  // namespace skein
