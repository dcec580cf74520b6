#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/agreement/messages.hh"

namespace skein {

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
  Consensus(HostId self, size_t hosts, TellPeers broadcast);

  void hear(HostId from, Round round);
  void hear(HostId from, Confirmation confirmation);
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
  const TellPeers broadcast_;
  HostSet peers_;
  std::vector<Peer> hosts_;
  uint64_t decisions_ = 0;
  uint32_t round_ = 0;
  HostSet proposers_ = 0;
  std::vector<Proposal> proposals_;
};

}  // namespace skein
