#include "cluster/agreement/consensus.hh"

#include <algorithm>
#include <utility>

namespace skein {

Consensus::Consensus(HostId self, size_t hosts, TellPeers broadcast)
    : self_(self),
      broadcast_(std::move(broadcast)),
      peers_(first_hosts(hosts) & ~only(self)),
      hosts_(hosts) {}

void Consensus::hear(HostId from, Round round) {
  if (round.decision >= decisions_) hosts_[index_of(from)].unread.push_back(std::move(round));
}

void Consensus::hear(HostId from, Confirmation confirmation) {
  Peer& peer = hosts_[index_of(from)];
  peer.confirmed = confirmation.decision + 1;
  if (confirmation.is_stored) peer.stored = peer.confirmed;
}

// What it has decided ahead of this host goes unread, and so confirms nothing.
void Consensus::lose(HostId peer) {
  peers_ &= ~only(peer);
  uint64_t& confirmed = hosts_[index_of(peer)].confirmed;
  confirmed = std::min(confirmed, decisions_);
}

bool Consensus::is_awaited() const {
  return std::ranges::any_of(hosts_in(peers_),
                             [this](HostId peer) { return !hosts_[index_of(peer)].unread.empty(); });
}

void Consensus::propose(Proposal proposal) {
  proposal.host = self_;
  proposal.kept = peers_;
  proposers_ = only(self_);
  proposals_ = {std::move(proposal)};
  broadcast_(Round{decisions_, round_ = 1, proposals_});
}

bool Consensus::has_round_from_all() {
  return std::ranges::none_of(hosts_in(peers_),
                              [this](HostId peer) { return hosts_[index_of(peer)].unread.empty(); });
}

void Consensus::take(Proposal proposal, std::vector<Proposal>& news) {
  if (index_of(proposal.host) >= hosts_.size()) return;
  if (contains(proposers_, proposal.host)) {
    HostSet& kept = std::ranges::find(proposals_, proposal.host, &Proposal::host)->kept;
    if ((kept & ~proposal.kept) == 0) return;
    kept &= proposal.kept;
  } else {
    proposers_ |= only(proposal.host);
    proposals_.push_back(proposal);
  }
  news.push_back(std::move(proposal));
}

bool Consensus::has_all_in_reach() const {
  return std::ranges::all_of(proposals_,
                             [this](const Proposal& each) { return (each.kept & ~proposers_) == 0; });
}

// The message that says a host has decided also stands for its next round. Only a host that stops early has
// a next round, and then that message completes its peers' sets too.
std::optional<std::vector<Proposal>> Consensus::advance() {
  while (is_deciding() && has_round_from_all()) {
    std::vector<Proposal> news;
    for (const HostId peer : hosts_in(peers_)) {
      std::deque<Round>& unread = hosts_[index_of(peer)].unread;
      for (Proposal& proposal : unread.front().proposals) take(std::move(proposal), news);
      unread.pop_front();
    }
    take({.host = self_, .kept = peers_}, news);
    if (++round_ < hosts_.size() && !has_all_in_reach()) {
      broadcast_(Round{decisions_, round_, std::move(news)});
      continue;
    }
    broadcast_(Round{decisions_, round_, std::move(news), /*has_decided=*/true});
    round_ = 0;
    ++decisions_;
    for (Peer& peer : hosts_)
      std::erase_if(peer.unread, [this](const Round& round) { return round.decision < decisions_; });
    std::ranges::sort(proposals_, {}, &Proposal::host);
    return std::exchange(proposals_, {});
  }
  return std::nullopt;
}

void Consensus::confirm_next(bool is_stored) {
  const Confirmation confirmation{hosts_[index_of(self_)].confirmed, is_stored};
  hear(self_, confirmation);
  broadcast_(confirmation);
}

std::optional<Confirmers> Consensus::confirmers_of(uint64_t decision) const {
  Confirmers confirmers;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (decision >= hosts_[host].confirmed) continue;
    confirmers.made |= only(static_cast<HostId>(host));
    if (decision < hosts_[host].stored) confirmers.stored |= only(static_cast<HostId>(host));
  }
  if (((peers_ | only(self_)) & ~confirmers.made) != 0) return std::nullopt;
  return confirmers;
}

}  // namespace skein
