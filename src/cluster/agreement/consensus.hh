#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/host_set.hh"
#include "model/scenario/changes.hh"
#include "record/run_records.hh"

namespace skein {

// What one host brings to a decision.
struct Proposal {
  static constexpr uint64_t kTooLate = UINT64_MAX;

  HostId host{};
  uint64_t epoch = kTooLate;  // The first that it can still change. It settles no more until the decision.
  HostSet cut_off = 0;        // Peers that it has lost.
  HostSet overdue = 0;        // Those of them lost long enough ago for the others to know, had they died.
  std::vector<ChangeRequest> requests;
  HostSet kept =
      0;  // Peers that it has not lost. A second proposal only narrows this, so it may differ between hosts.
  std::vector<HostId> placement;  // If it asks for satellites to move: each one's host.
  bool can_store = true;          // Its disk takes what is written.
  SeenQueues queues;
  bool is_ending = false;     // Its run has ended or been stopped, so only losses still change the sky.
  uint32_t spare = 0;         // See ChangeTarget::spare_time().
  uint64_t first_return = 0;  // See ChangeTarget::first_return().
  // Epochs: the first whose births it can still skip, and how far it asks to, if it is behind after a loss.
  uint64_t births_held_from = 0, no_births_until = 0;
  std::optional<LoggedAnswer> answer;  // The controller's.
};

// One host's message of one round.
struct Round {
  static constexpr uint32_t kDecided = UINT32_MAX, kConfirmed = kDecided - 1, kUnstored = kDecided - 2;
  static constexpr uint32_t kRollCall = kDecided - 3;  // No part of a decision. `decision` is then its step.

  uint64_t decision = 0;
  uint32_t number = 0;              // From 1; then kDecided, and later kConfirmed or kUnstored.
  std::vector<Proposal> proposals;  // Those that it has not sent before.
};

// What is known of a decision, once it is made.
struct Confirmers {
  HostSet made = 0;    // Hosts that have made it.
  HostSet stored = 0;  // Those of them that have it on their disks.
};

// Makes a series of decisions, each a set of proposals. Two hosts that never lose each other decide the same,
// whatever other hosts and links fail. It needs links that are reliable and ordered until both ends give them
// up for good, and no leader or majority. It does no I/O and reads no clock.
//
// In each round a host passes on the proposals that are new to it, and waits for that round's message from
// every peer that it has not lost. A proposal that first reaches a host in round r has passed r others. So
// after n - 1 rounds, one that is new has passed every host.
//
// A host stops early once it has a proposal from every host that some proposer has kept. The word that a
// proposer has lost a peer travels behind all that it had from that peer, so no other proposal can reach any
// of them. A dead host therefore costs one more round while it is being noticed, and then none.
class Consensus {
 public:
  using Broadcast = std::function<void(const Round&)>;

  Consensus(HostId self, size_t hosts, Broadcast broadcast);

  void hear(HostId from, Round round);
  // Its last message must have been heard.
  void lose(HostId peer);

  bool is_deciding() const { return round_ != 0; }
  // Whether a peer has begun the next decision, and so waits for this host's proposal.
  bool is_awaited() const;
  // Requires that it is not deciding.
  void propose(Proposal proposal);
  // Goes through as many rounds as it can. Gives the decision, in the order of hosts, when it is made.
  std::optional<std::vector<Proposal>> advance();

  uint64_t decisions() const { return decisions_; }
  // Tells the peers that this host has made its next decision, and whether all up to that one are on its
  // disk.
  void confirm_next(bool is_stored);
  // The hosts that are known to have confirmed that decision, once none that is left has yet to.
  std::optional<Confirmers> confirmers_of(uint64_t decision) const;

 private:
  struct Peer {
    std::deque<Round> unread;
    uint64_t confirmed = 0, stored = 0;  // Decisions.
  };

  bool has_round_from_all();
  void take(Proposal proposal, std::vector<Proposal>& news);
  bool has_all_in_reach() const;

  const HostId self_;
  const Broadcast broadcast_;
  HostSet peers_;
  std::vector<Peer> hosts_;
  uint64_t decisions_ = 0;
  uint32_t round_ = 0;
  HostSet proposers_ = 0;
  std::vector<Proposal> proposals_;
};

}  // namespace skein
