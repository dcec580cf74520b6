#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/thread_failures.hh"
#include "cluster/mesh/mesh.hh"
#include "cluster/run/core_affinity.hh"
#include "cluster/run/shard.hh"
#include "cluster/run/usage.hh"
#include "record/no_recorder.hh"

namespace skein {

// One host's part in a rehearsal: the run's own placement, threads, engine and mesh, in exact order, under
// the scenario's heaviest traffic. It has no endpoints, and writes nothing. It goes on until it is destroyed.
class Rehearsal final : private MeshEvents {
 public:
  Rehearsal(const Cluster& cluster, const Credentials& credentials, AskRehearsal request);
  ~Rehearsal() override;

  // Any thread.
  const std::string& id() const { return request_.plan.run; }
  void adopt(Caller& caller) { mesh_->adopt(caller); }

  // Returns once every host has built its share. These two throw once a host has failed or is lost.
  void start();
  Rehearsed report();

 private:
  void message(HostId from, std::string_view message) override;
  void lost(HostId /*peer*/, std::string_view /*why*/) override {}
  void left(HostId /*peer*/) override {}
  void paused() override {}
  void records(HostId /*from*/, std::string_view /*message*/) override {}
  void records_ended(HostId /*peer*/) override {}

  template <typename Message>
  std::vector<Message> exchange(const Message& own);
  void check_peers() const;

  ThreadFailures failures_;
  const AskRehearsal request_;
  const MeshSettings settings_;
  CoreAffinity affinity_;
  const Cores cores_;
  UsageMeter meter_{Nanos{0}};
  Nanos cpu_before_{0}, worked_before_{0}, stolen_before_{0};

  std::mutex mutex_;
  std::condition_variable heard_;
  std::vector<std::deque<std::string>> inboxes_;

  Fence fence_;
  std::optional<ShardLayout> layout_;
  NoRecorder recorder_;
  std::optional<Engine> engine_;
  std::optional<Mesh> mesh_;
};

}  // namespace skein
