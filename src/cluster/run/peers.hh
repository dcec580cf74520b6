#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <optional>

#include "cluster/mesh/mesh.hh"
#include "cluster/protocol/protocol.hh"
#include "cluster/run/mirror_feed.hh"
#include "cluster/run/mirror_intake.hh"
#include "cluster/run/run_ports.hh"

namespace skein {

// The other hosts of a run, over the mesh. It keeps their mirrors, and queues their other messages for the
// run's thread. Every call is thread-safe.
class Peers final : public RunTransport, private MeshEvents {
 public:
  Peers(const Credentials& credentials, const MeshSettings& settings, Archive& archive);

  Mesh& mesh() { return *mesh_; }
  const Mesh& mesh() const { return *mesh_; }
  // Ends every connection at once. Afterwards only save_mirrors may be called.
  void disconnect() {
    mesh_.reset();
    feed_->part_with_outsiders();
  }
  void save_mirrors() { intake_.mirrors().save(); }

  void broadcast(const PeerMessage& message) override;
  void cut(HostId peer, std::string_view why) override { mesh_->cut(peer, why); }
  HostSet out_of_reach() const override { return mesh_->suspected() | mesh_->lost(); }
  HostSet reset_peers() const override { return mesh_->reset_peers(); }
  RunTime peers_progress() const override { return mesh_->peers_progress(); }
  bool was_paused() const override { return mesh_->was_paused(); }
  void leave(Nanos patience) override { mesh_->leave(after(patience)); }
  void send_to_mirror(HostId holder, std::string_view bytes) { feed_->send(holder, bytes); }
  MirrorFeed& mirror_feed() { return *feed_; }

  // Whether some peer is left that has not said that its disk is stalled.
  bool has_peer_with_disk() const;

  // Tells the others this host's power, and returns every host's. Throws KnockOn if one is lost first.
  std::vector<HostPower> exchange_powers(HostPower own);

  // Passes it to the run's thread.
  std::future<ChangeOutcome> request_change(ChangeRequest request);
  // Returns early for a start, a stop, a loss or anything to do with a change.
  News wait_for_news(Nanos longest);
  // Makes that return early too.
  void wake_run();

 private:
  void message(HostId from, std::string_view message) override;
  void lost(HostId peer, std::string_view why) override;
  void left(HostId /*peer*/) override {}
  void paused() override {}
  void records(HostId from, std::string_view message) override;
  void records_ended(HostId /*peer*/) override { intake_.mirrors().sync_soon(); }

  void take(HostId from, PeerMessage message);
  void wake();

  MirrorIntake intake_;  // Used by the mesh's thread for records until disconnect().

  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_urgent_ = false;
  News news_;
  const HostId self_;
  std::vector<std::optional<HostPower>> powers_;

  std::atomic<HostSet> stalled_ = 0;

  std::optional<MirrorFeed> feed_;  // The mesh's threads use it, so it goes last.
  std::optional<Mesh> mesh_;
};

}  // namespace skein
