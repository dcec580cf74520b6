#pragma once

#include <exception>
#include <map>
#include <span>
#include <string>

#include "base/host_timeout.hh"
#include "cluster/agreement/consensus.hh"

namespace skein {

struct MoveRequest {
  std::vector<HostId> placement;  // Each satellite's host.
  uint64_t not_before = 0;        // An epoch. Every later change waits for it too.
};

// A change is sound, but the run would be over before it could hold.
class TooLate : public std::exception {};

// This host's sky, as the log changes it. A simulator stands in for it.
class ChangeTarget {
 public:
  virtual ~ChangeTarget() = default;

  // Settles no epoch from the one returned, which is `not_before` or later, until release().
  virtual uint64_t hold(uint64_t not_before) = 0;
  // Applications keep time even while the packets stand still, so what is asked for now holds no sooner.
  virtual uint64_t first_for_requests() const { return 0; }
  // The same as hold(), for births. On a host that is behind the clock, that epoch may be much earlier.
  virtual uint64_t hold_births() = 0;
  // Whether a change can begin in that epoch. The answer is the same on every host.
  virtual bool is_in_run(uint64_t epoch) const = 0;
  // The same for a host's loss, which is routed round for as long as applications may be sending.
  virtual bool is_before_grace_ends(uint64_t epoch) const = 0;
  // Of this host. append() is given what holds of them all.
  virtual SeenQueues seen_queues() const = 0;
  // Adds to the log, and returns when the change holds. Throws InputError or TooLate, on every host or none.
  virtual RunTime append(const ChangeRequest& request, uint64_t epoch, SeenQueues queues) = 0;
  // How much more work this host could do, in any unit that all share. 0 if it should be given none.
  virtual uint32_t spare_time() const = 0;
  // The first epoch in which satellites that go down now could be back with no wait for its routes.
  virtual uint64_t first_return() const = 0;
  // Takes that host's satellites down, and calls off its moves that have not happened by then. The others
  // take them over in proportion to `spare`, and run them from `back`, unless `spare` is empty.
  virtual void append_loss(HostId host, uint64_t epoch, uint64_t back, std::span<const double> spare) = 0;
  // The epoch up to which births should be skipped, for this host to make up the time that a loss cost it.
  // 0 if no loss is recent, or enough are skipped already.
  virtual uint64_t end_of_arrears() const = 0;
  // From `first` up to `until`, by a decision that holds from `epoch`.
  virtual void skip_births(uint64_t first, uint64_t until, uint64_t epoch) = 0;
  // A majority has these hosts' losses in its log, or changes that it made without them. It is not called
  // once the host is open to nothing.
  virtual void note_outvoted(HostSet hosts) = 0;
  // Gives satellites these hosts, from that epoch on.
  virtual void move(const std::vector<HostId>& placement, uint64_t epoch) = 0;
  // Takes the controller's answer, by a decision whose changes hold from `epoch`.
  virtual void steer(const LoggedAnswer& answer, uint64_t epoch) = 0;
  // Also starts to sync what was added, and returns a ticket for that. Ticket 0 needs no sync.
  virtual uint64_t release() = 0;
  // Whether all that was added up to that ticket is on the disk.
  virtual bool is_synced(uint64_t ticket) const = 0;
  // False while the disk is full or has failed, which may be for ever.
  virtual bool can_store() const = 0;
};

// What may still change the sky. A host passes through these in order.
enum class Openness : uint8_t { kToAll, kToLosses, kToNothing };

// Keeps this host's log of changes the same as that of every peer that it has not lost: users' requests,
// which hosts are down, where satellites move, which births are skipped, and the controller's answers. It
// does no I/O and never waits.
class ChangeLog {
 public:
  using Answer = std::function<void(const ChangeOutcome&)>;

  ChangeLog(HostId self, size_t hosts, bool routes_round_losses, ChangeTarget& target, TellPeers broadcast,
            HostTimeout timeout = {});
  ~ChangeLog();

  // `answer` is called once, from step() or the destructor.
  void request(ChangeRequest request, Answer answer);
  // It is made only by a majority, if every host that is up takes part, and it names no other.
  void ask_to_move(MoveRequest move) { move_ = std::move(move); }
  // It needs no majority, since nobody is told that it holds. Each side of a partition has its own
  // controller.
  void ask_to_steer(LoggedAnswer answer) { steering_ = std::move(answer); }
  void hear(HostId from, Round round) { consensus_.hear(from, std::move(round)); }
  void hear(HostId from, Confirmation confirmation) { consensus_.hear(from, confirmation); }
  void lose(HostId peer, Nanos now);

  void step(Nanos now, Openness openness);
  // Whether a decision that may change something is under way.
  bool is_holding() const { return is_holding_; }
  HostSet up() const { return up_; }
  // For a host that leaves the run. It ends any hold, and makes no more decisions.
  void abandon();

 private:
  struct Waiting {
    ChangeRequest request;
    Answer answer;
    ChangeOutcome outcome;
    uint64_t decision = 0;
    HostSet must_confirm = 0;  // Hosts that might make a change that this one did not.
  };

  const char* own_objection(Openness openness) const;
  void propose(Nanos now, Openness openness);
  bool must_catch_up(Nanos now) const;
  void carry_out(const std::vector<Proposal>& proposals);
  bool can_move(const std::vector<HostId>& placement, HostSet proposers, uint64_t epoch) const;
  void take_losses(const std::vector<Proposal>& proposals, uint64_t epoch);
  ChangeOutcome make(const ChangeRequest& request, uint64_t epoch, SeenQueues queues);
  void confirm_synced();
  bool is_majority(Confirmers confirmers) const;
  void note_outvoted();
  void answer_confirmed();
  ChangeOutcome answer_to(const Waiting& waiting, Confirmers confirmers) const;
  HostSet overdue_at(Nanos now) const;

  const HostId self_;
  const HostSet all_;
  const bool routes_round_losses_;
  const Nanos only_the_link_after_;
  ChangeTarget& target_;
  Consensus consensus_;
  HostSet up_;    // Those that the log has not taken down.
  HostSet kept_;  // This host, and the peers that it has not lost.
  uint64_t last_epoch_ = 0, last_return_ = 0, last_ticket_ = 0;
  uint64_t takeovers_end_ = 0;  // The epoch after the latest loss.
  bool is_holding_ = false, is_abandoned_ = false;
  std::map<HostId, Nanos> lost_at_;
  Nanos proposed_at_{};
  HostSet new_losses_ = 0, proposed_overdue_ = 0;
  std::deque<uint64_t>
      unconfirmed_;  // The target's ticket for each decision that this host has yet to confirm.
  std::map<uint64_t, HostSet> losses_to_confirm_;  // By decision: all that were down after it.
  MoveRequest move_;                               // To be proposed.
  std::optional<LoggedAnswer> steering_;           // Likewise.
  std::deque<Waiting> asked_, proposed_, decided_;
};

}  // namespace skein
