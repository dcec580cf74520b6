#pragma once

#include "cluster/run/run_life.hh"
#include "sim/changes/toy_sky.hh"

namespace skein::sim {

class Member;

// In place of a shard: packets that wander between hosts and are released by the run's clock, as the edge
// releases them. It checks promise 1 at each release, against true time.
class ToyWork final : public RunWork {
 public:
  ToyWork(Simulation& simulation, Member& host, const RunRules& rules);

  bool has_begun() const { return zero_.has_value(); }
  void note_pause(Nanos length) {
    if (now() > RunTime{} && length > HostStall::kShortest * 11 / 10) long_pauses_.push_back({now(), length});
  }
  // Those that the result must have.
  const std::vector<HostStall>& long_pauses() const { return long_pauses_; }
  HostSet recorded_losses() const { return recorded_losses_; }

  AgreedStart start_after(Nanos lead) const override;
  void begin(const AgreedStart& start) override;
  RunTime now() const override { return std::max(clock(), RunTime{}); }
  RunTime progress() override;
  Totals totals() override { return totals_; }
  HostFacts facts() override;
  std::vector<EpochDigest> take_digests() override { return {}; }
  bool keep_records(RunTime end) override;
  void record(const Stop& stop) override { facts_.absorb(stop); }
  void record(const News::Loss& loss) override;
  void lose(HostId /*peer*/) override {}
  ToySky& sky() override { return sky_; }
  std::optional<MoveRequest> better_placement(std::span<const Progress> /*hosts*/) override {
    if (!simulation_.chance(0.01)) return std::nullopt;
    return MoveRequest{{static_cast<HostId>(simulation_.below(hosts_))}};
  }
  void stop_traffic(RunTime time) override { traffic_ends_ = time; }
  void stop_applications() override;
  bool applications_have_ended() const override { return simulation_.now() >= applications_end_; }
  void close_entry() override {}
  bool is_entry_closed() const override { return true; }
  Nanos longest_hop() override { return {}; }
  bool is_empty() override { return totals_.in_flight == 0 && now() >= traffic_ends_; }
  void fence() override { moves_packets_ = false; }
  bool is_fenced() const override;
  std::vector<HostStall> record_stalls() override;
  void finish(RunTime end, RunTime first_stop) override;
  bool save_part() override;

 private:
  struct Packet {
    HostId entered_on{};
    Nanos born{};  // In true time.
    Nanos delay{};
    RunTime due{};
    uint32_t hops_left = 0;
  };

  RunTime clock() const;
  void later(Nanos delay, std::function<void()> work);
  void offer();
  void take(Packet packet);
  void forward(Packet packet);
  void release_at(RunTime time, const Packet& packet);

  Simulation& simulation_;
  Member& host_;
  const size_t hosts_;
  std::optional<Nanos> zero_;
  RunTime traffic_ends_;
  Nanos applications_end_{};
  bool moves_packets_ = true;
  std::vector<Packet> before_start_;
  ToySky sky_{simulation_, [this] { return now(); }, traffic_ends_};
  std::vector<HostStall> long_pauses_;
  RunTime progress_{};
  Nanos progress_at_{};
  Totals totals_;
  HostFacts facts_;
  HostSet recorded_losses_ = 0;
};

}  // namespace skein::sim
