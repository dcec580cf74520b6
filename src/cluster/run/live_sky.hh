#pragma once

#include "cluster/agreement/change_log.hh"
#include "cluster/run/answer_gate.hh"
#include "cluster/run/own_part.hh"
#include "cluster/run/shard.hh"
#include "cluster/run/skip_allowance.hh"
#include "model/placement/owners.hh"

namespace skein {

// Makes the log's changes to this host's timeline, and writes them in its part. For the run's thread.
class LiveSky final : public ChangeTarget {
 public:
  LiveSky(const RunPlan& plan, const ShardLayout& layout, HostId self, const RunClock& clock, Engine& engine,
          OwnPart& part);

  uint64_t hold(uint64_t not_before) override;
  uint64_t first_for_requests() const override {
    return plan_.offline || network_.endpoints() == 0
               ? 0
               : network_.epoch_at(std::max(clock_.now(), RunTime{})) + 1;
  }
  uint64_t hold_births() override;
  bool is_in_run(uint64_t epoch) const override { return network_.epoch_start(epoch) < layout_.end; }
  bool is_before_grace_ends(uint64_t epoch) const override;
  SeenQueues seen_queues() const override;
  RunTime append(const ChangeRequest& request, uint64_t epoch, SeenQueues queues) override;
  uint32_t spare_time() const override;
  uint64_t first_return() const override;
  void append_loss(HostId host, uint64_t epoch, uint64_t back, std::span<const double> spare) override;
  uint64_t end_of_arrears() const override;
  void skip_births(uint64_t first, uint64_t until, uint64_t epoch) override;
  void note_outvoted(HostSet hosts) override { part_.append_durably(Outvoted{hosts}); }
  void move(const std::vector<HostId>& placement, uint64_t epoch) override;
  void steer(const LoggedAnswer& answer, uint64_t epoch) override;
  uint64_t release() override;
  bool is_synced(uint64_t ticket) const override { return part_.is_synced(ticket); }
  bool can_store() const override { return part_.can_store(); }

  AnswerGate& answers() { return answers_; }
  // Each satellite's host once the latest move has happened, and when that is.
  const std::vector<HostId>& placement() const { return owners_.latest(); }
  RunTime placed_at() const { return network_.epoch_start(owners_.latest_epoch()); }
  // Writes down the moves that have happened before `time`.
  void record_moves(RunTime time);
  // The share of its threads' time that this host has lately had work for.
  void note_load(double load) { load_ = load; }
  // Call it before the engine stops waiting for that peer.
  void note_loss(HostId peer);
  // Call it often.
  // Until these are down, no hold leaves long for building.
  void expect_loss(HostSet hosts) { lost_ |= hosts; }
  HostSet taken_down() const { return taken_down_; }
  void note_pace();
  // No packet takes longer over one hop, under the scenario and the changes so far.
  Nanos longest_hop();

 private:
  RunTime drawn_once_agreed() const;
  void place_from(uint64_t epoch);
  RunTime add(Change change, uint64_t epoch);

  const RunPlan& plan_;
  const ShardLayout& layout_;
  const Network& network_;
  const HostId self_;
  const RunClock& clock_;
  Engine& engine_;
  OwnPart& part_;
  ChangeReader reader_;
  size_t count_;
  std::vector<Event> outages_;  // Of all the changes so far.
  std::vector<Event> made_;     // Their other events.
  std::optional<Nanos> longest_hop_;
  std::vector<Area> areas_;
  Owners owners_;
  std::vector<RunTime> heard_until_, back_at_;  // For each host that is lost.
  double load_ = 0;
  RunTime skipped_until_{};
  HostSet lost_ = 0, taken_down_ = 0;
  SkipAllowance allowance_;
  AnswerGate answers_{plan_, network_, engine_.timeline()};
  // Since the hold began.
  std::vector<Event> events_;
  std::vector<Record> records_;
};

}  // namespace skein
