#pragma once

#include "cluster/agreement/change_log.hh"
#include "cluster/run/own_part.hh"
#include "cluster/run/shard.hh"

namespace skein {

// Makes the log's changes to this host's timeline, and writes them in its part. For the run's thread.
class LiveSky final : public ChangeTarget {
 public:
  LiveSky(const RunPlan& plan, const ShardLayout& layout, Engine& engine, OwnPart& part);

  uint64_t hold(uint64_t not_before) override;
  bool is_in_run(uint64_t epoch) const override { return network_.epoch_start(epoch) < layout_.end; }
  RunTime append(const ChangeRequest& request, uint64_t epoch) override;
  void append_loss(HostId host, uint64_t epoch) override;
  uint64_t release() override;
  bool is_syncing(uint64_t ticket) const override { return part_.is_syncing(ticket); }

 private:
  RunTime add(Change change, uint64_t epoch);

  const RunPlan& plan_;
  const ShardLayout& layout_;
  const Network& network_;
  Engine& engine_;
  OwnPart& part_;
  const ChangeReader reader_;
  size_t count_;
  std::vector<Event> outages_;  // Of all the changes so far.
  std::vector<Area> areas_;
  // Since the hold began.
  std::vector<Event> events_;
  std::vector<Record> records_;
};

}  // namespace skein
