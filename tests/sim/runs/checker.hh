#pragma once

#include "sim/runs/member.hh"

namespace skein::sim {

// Holds promise 5 against what the world has done to the hosts.
class LossChecker {
 public:
  LossChecker(Simulation& simulation, Member::All& hosts, std::shared_ptr<const RunHeader> header);

  // The world tells of each fault as it begins. Faults under the timeout excuse nothing.
  void note_short_fault(Nanos length) { short_faults_.emplace_back(simulation_.now(), length); }
  void note_long_fault(bool is_certain);
  // The two may lose each other from now on.
  void excuse(HostId a, HostId b);
  // `witness` must record the loss in time, if it is awake for long enough before the fault ends.
  void expect_loss(HostId witness, HostId victim, Nanos length = std::chrono::hours{1});
  // Whether the result must have it down depends on how far it has got.
  void expect_down(HostId victim, Nanos length = std::chrono::hours{1});

  void check_step();
  // Asks every running host for its status, as a client would that reaches all of them.
  void poll_status();
  void check_result();

 private:
  struct Expected {
    Nanos since{}, until{};
    HostId witness{}, victim{};
  };
  struct Shown {
    Nanos time{};
    HostId by{};
    HostSet down = 0;
    bool is_informed = false;  // Every host has had time to hear of every loss.
  };

  static bool answers_as_running(Member& host);
  bool has_noticed(const Member& witness, const Expected& fault) const;
  bool had_one_clear_fault() const;
  void check_sound_run(const Summary& summary);
  void check_sides(HostSet down);
  void check_statuses(HostSet down);

  Simulation& simulation_;
  Member::All& hosts_;
  const std::shared_ptr<const RunHeader> header_;
  // The rest of the time allowed is for the client's next question.
  Nanos recorded_within() const { return header_->host_timeout + std::chrono::milliseconds{500}; }
  Nanos shown_within() const { return HostTimeout{header_->host_timeout}.reported_within(); }
  ByHost<HostSet> excused_{};
  std::vector<Expected> expected_;
  std::vector<Expected> expected_down_;                // With no witness.
  std::vector<std::pair<Nanos, Nanos>> short_faults_;  // When, and for how long.
  unsigned long_faults_ = 0, certain_faults_ = 0;
  Nanos last_long_fault_{}, last_loss_{}, last_change_{};
  int losses_ = 0;
  ByHost<std::optional<Progress>> words_;
  bool was_blind_ = false;
  std::vector<Shown> shown_;
};

}  // namespace skein::sim
