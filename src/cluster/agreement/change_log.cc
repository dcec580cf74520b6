#include "cluster/agreement/change_log.hh"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/errors.hh"
#include "results/verdict/largest_partition.hh"

namespace skein {
namespace {

using Kind = ChangeOutcome::Kind;

constexpr Nanos kBetweenSkips = std::chrono::milliseconds{50};
// Keeps a round's message small.
constexpr size_t kMostRequestsAtOnce = 256;
constexpr const char* kEnding = "the run is ending";
constexpr const char* kOutnumbered =
    "this host has lost too many of the others, which may be going on without it";
constexpr const char* kUnknown =
    "this host lost touch with the others while they agreed; the result's scenario.toml will show whether "
    "the change was made";
constexpr const char* kNoRoom = "too many hosts' disks are full or have failed, so no change can be stored";
constexpr const char* kNotStored =
    "the change was made, but too many hosts' disks are full or have failed, so the result may lack it";

// Why hosts refuse every request, if only `side` take part and only `storing` of those can write. The result
// follows the log that most hosts have on their disks.
const char* objection(HostSet side, HostSet storing, HostSet all) {
  if (!outnumbers(side, all & ~side)) return kOutnumbered;
  return outnumbers(storing, all & ~storing) ? nullptr : kNoRoom;
}

// Those that did not propose are down. Of a broken link between two that did, the result's rule says which
// end is, from all the links that are broken by now. A host never comes back, so it is taken down only
// once one of its own links to the side that is up is overdue.
HostSet still_up(HostSet up, const std::vector<Proposal>& proposals) {
  HostSet proposers = 0;
  std::vector<HostGroup> cut_off(kMaxHosts);
  for (const Proposal& proposal : proposals) {
    proposers |= only(proposal.host);
    cut_off[index_of(proposal.host)] = proposal.cut_off;
  }
  up &= proposers;
  const HostSet side = find_sides(up, cut_off).largest_partition.to_ullong();
  for (const Proposal& proposal : proposals) {
    if (contains(side, proposal.host)) up &= ~proposal.overdue;
    if ((proposal.overdue & side) != 0) up &= ~only(proposal.host);
  }
  return up;
}

// For ChangeTarget::append_loss(). Only the side that is sure to give the result takes satellites over.
std::vector<double> spare_times(const std::vector<Proposal>& proposals, HostSet up, HostSet all) {
  if (!outnumbers(up, all & ~up)) return {};
  const bool has_any = std::ranges::any_of(
      proposals, [&](const Proposal& proposal) { return contains(up, proposal.host) && proposal.spare > 0; });
  std::vector<double> spare(std::popcount(all));
  for (const Proposal& proposal : proposals) {
    if (contains(up, proposal.host)) spare[index_of(proposal.host)] = has_any ? proposal.spare : 1;
  }
  return spare;
}

}  // namespace

ChangeLog::ChangeLog(HostId self, size_t hosts, bool routes_round_losses, ChangeTarget& target,
                     TellPeers broadcast, HostTimeout timeout)
    : self_(self),
      all_(first_hosts(hosts)),
      routes_round_losses_(routes_round_losses),
      only_the_link_after_(timeout.only_the_link_after()),
      target_(target),
      consensus_(self, hosts, std::move(broadcast)),
      up_(all_),
      kept_(all_) {}

ChangeLog::~ChangeLog() { abandon(); }

void ChangeLog::request(ChangeRequest request, Answer answer) {
  asked_.push_back({std::move(request), std::move(answer)});
}

void ChangeLog::lose(HostId peer, Nanos now) {
  consensus_.lose(peer);
  kept_ &= ~only(peer);
  if (lost_at_.emplace(peer, now).second) new_losses_ |= only(peer);
}

HostSet ChangeLog::overdue_at(Nanos now) const {
  HostSet overdue = 0;
  for (const auto& [peer, time] : lost_at_) overdue |= now - time >= only_the_link_after_ ? only(peer) : 0;
  return overdue;
}

// A host cannot tell a dead peer from one across a partition, so even those lost long ago count against it.
const char* ChangeLog::own_objection(Openness openness) const {
  if (openness != Openness::kToAll || is_abandoned_) return kEnding;
  return objection(kept_, target_.can_store() ? kept_ : kept_ & ~only(self_), all_);
}

void ChangeLog::step(Nanos now, Openness openness) {
  if (const char* const refusal = own_objection(openness)) {
    for (const Waiting& waiting : std::exchange(asked_, {})) waiting.answer({Kind::kRefused, {}, refusal});
  }
  if (is_abandoned_) return;
  if (openness != Openness::kToAll) steering_.reset();
  const HostSet overdue = overdue_at(now);
  for (;;) {
    const bool has_requests = !asked_.empty() || steering_;
    if (!consensus_.is_deciding()) {
      const bool must_recover =
          routes_round_losses_ && openness != Openness::kToNothing &&
          (((new_losses_ | (overdue & ~proposed_overdue_)) & up_) != 0 || must_catch_up(now));
      if (!must_recover && !has_requests && move_.placement.empty() && !consensus_.is_awaited()) break;
      propose(now, openness);
    }
    const std::optional<std::vector<Proposal>> decision = consensus_.advance();
    if (!decision) break;
    carry_out(*decision);
  }
  confirm_synced();
  if (openness != Openness::kToNothing) note_outvoted();
  answer_confirmed();
}

bool ChangeLog::must_catch_up(Nanos now) const {
  return up_ != all_ && now >= proposed_at_ + kBetweenSkips && contains(up_, self_) &&
         target_.end_of_arrears() != 0;
}

void ChangeLog::propose(Nanos now, Openness openness) {
  const bool is_open = openness != Openness::kToNothing;
  new_losses_ = 0;
  proposed_at_ = now;
  proposed_overdue_ = overdue_at(now);
  is_holding_ = is_open;
  MoveRequest move = std::exchange(move_, {});
  const uint64_t not_before =
      std::max({last_epoch_, move.not_before, asked_.empty() ? 0 : target_.first_for_requests()});
  Proposal proposal{.epoch = is_open ? target_.hold(not_before) : Proposal::kTooLate,
                    .cut_off = all_ & ~kept_,
                    .overdue = proposed_overdue_,
                    .placement = std::move(move.placement),
                    .can_store = target_.can_store(),
                    .is_ending = openness != Openness::kToAll,
                    .spare = target_.spare_time(),
                    .answer = std::exchange(steering_, std::nullopt)};
  if (is_open) {
    proposal.no_births_until = target_.end_of_arrears();
    proposal.births_held_from = target_.hold_births();
    proposal.queues = target_.seen_queues();
    proposal.first_return = target_.first_return();
  }
  for (; !asked_.empty() && proposed_.size() < kMostRequestsAtOnce; asked_.pop_front()) {
    proposal.requests.push_back(asked_.front().request);
    proposed_.push_back(std::move(asked_.front()));
  }
  consensus_.propose(std::move(proposal));
}

// All that it does to the target follows from the proposals and from earlier decisions.
void ChangeLog::carry_out(const std::vector<Proposal>& proposals) {
  uint64_t epoch = 0;
  HostSet proposers = 0, storing = 0;
  SeenQueues queues{.joined_before = kNever};
  for (const Proposal& proposal : proposals) {
    epoch = std::max(epoch, proposal.epoch);
    queues = {std::min(queues.joined_before, proposal.queues.joined_before),
              std::max(queues.leave_by, proposal.queues.leave_by)};
    proposers |= only(proposal.host);
    if (proposal.can_store) storing |= only(proposal.host);
  }
  const bool takes_losses = epoch != Proposal::kTooLate && target_.is_before_grace_ends(epoch);
  const bool is_ending = std::ranges::any_of(proposals, &Proposal::is_ending);
  const bool is_in_run = takes_losses && target_.is_in_run(epoch) && !is_ending;
  const HostSet up = up_;
  if (takes_losses) {
    last_epoch_ = epoch;
    if (routes_round_losses_) take_losses(proposals, epoch);
    for (const Proposal& proposal : proposals) {
      if (is_in_run && can_move(proposal.placement, proposers, epoch))
        target_.move(proposal.placement, epoch);
    }
  }
  const char* const refusal = is_in_run ? objection(proposers, storing, all_) : kEnding;
  // No satellite goes down in a run that stops on a loss, but the hosts that took no part lack these changes.
  if (!routes_round_losses_ && refusal == nullptr && proposers != all_)
    losses_to_confirm_[consensus_.decisions() - 1] = all_ & ~proposers;
  for (const Proposal& proposal : proposals) {
    for (const ChangeRequest& request : proposal.requests) {
      const ChangeOutcome outcome =
          refusal != nullptr ? ChangeOutcome{Kind::kRefused, {}, refusal} : make(request, epoch, queues);
      if (proposal.host != self_) continue;
      Waiting& waiting = decided_.emplace_back(std::move(proposed_.front()));
      proposed_.pop_front();
      waiting.outcome = outcome;
      if (outcome.kind == Kind::kRefused) waiting.must_confirm = all_;
      // It may be valid in another side's epoch. Hosts that are long gone must not hide the user's mistake.
      if (outcome.kind == Kind::kInvalid) waiting.must_confirm = up | proposers;
      waiting.decision = consensus_.decisions() - 1;
    }
  }
  for (const Proposal& proposal : proposals) {
    if (proposal.answer && !is_ending) target_.steer(*proposal.answer, epoch);
  }
  // A decision that adds nothing is stored only once those before it are.
  if (std::exchange(is_holding_, false)) last_ticket_ = std::max(last_ticket_, target_.release());
  unconfirmed_.push_back(last_ticket_);
}

bool ChangeLog::can_move(const std::vector<HostId>& placement, HostSet proposers, uint64_t epoch) const {
  return !placement.empty() && (up_ & ~proposers) == 0 && outnumbers(up_, all_ & ~up_) &&
         epoch >= takeovers_end_ &&
         std::ranges::all_of(placement, [this](HostId host) { return contains(up_, host); });
}

void ChangeLog::take_losses(const std::vector<Proposal>& proposals, uint64_t epoch) {
  const HostSet before = std::exchange(up_, still_up(up_, proposals));
  if (up_ != before) {
    const std::vector<double> spare = spare_times(proposals, up_, all_);
    last_return_ = std::max({last_return_, epoch + 1,
                             std::ranges::max_element(proposals, {}, &Proposal::first_return)->first_return});
    for (const HostId host : hosts_in(before & ~up_)) target_.append_loss(host, epoch, last_return_, spare);
    losses_to_confirm_[consensus_.decisions() - 1] = all_ & ~up_;
    takeovers_end_ = epoch + 1;
  }
  uint64_t first = 0, until = 0;
  for (const Proposal& proposal : proposals) {
    first = std::max(first, proposal.births_held_from);
    if (contains(up_, proposal.host)) until = std::max(until, proposal.no_births_until);
  }
  if (up_ != all_ && until > first && target_.is_in_run(first)) target_.skip_births(first, until, epoch);
}

ChangeOutcome ChangeLog::make(const ChangeRequest& request, uint64_t epoch, SeenQueues queues) {
  try {
    return {Kind::kMade, target_.append(request, epoch, queues)};
  } catch (const TooLate&) {
    return {Kind::kRefused, {}, kEnding};
  } catch (const InputError& error) {
    return {Kind::kInvalid, {}, error.what()};
  }
}

// An answer must outlast a power cut on every host. A disk that refuses is not waited for.
void ChangeLog::confirm_synced() {
  for (; !unconfirmed_.empty(); unconfirmed_.pop_front()) {
    const bool is_stored = target_.is_synced(unconfirmed_.front());
    if (!is_stored && target_.can_store()) return;
    consensus_.confirm_next(is_stored);
  }
}

bool ChangeLog::is_majority(Confirmers confirmers) const {
  return outnumbers(up_ & kept_, all_ & ~confirmers.made);
}

// Proposals show no majority: they may date from before the fault, and their hosts decide otherwise.
void ChangeLog::note_outvoted() {
  for (; !losses_to_confirm_.empty(); losses_to_confirm_.erase(losses_to_confirm_.begin())) {
    const auto [decision, down] = *losses_to_confirm_.begin();
    const std::optional<Confirmers> confirmers = consensus_.confirmers_of(decision);
    if (!confirmers) return;
    if (is_majority(*confirmers)) target_.note_outvoted(down);
  }
}

// This host may have decided on a request that has reached nobody else yet, and could still die with it. So
// it answers only if its side outnumbers all the hosts that may lack the decision. A refusal needs every
// host: one that was cut off may have had the request, but not the proposal that made it too late.
ChangeOutcome ChangeLog::answer_to(const Waiting& waiting, Confirmers confirmers) const {
  const HostSet side = up_ & kept_, unconfirmed = all_ & ~confirmers.made;
  if (!is_majority(confirmers) || (waiting.must_confirm & unconfirmed) != 0)
    return {Kind::kUncertain, {}, kUnknown};
  if (waiting.outcome.kind == Kind::kMade && !outnumbers(side & confirmers.stored, all_ & ~confirmers.stored))
    return {Kind::kUncertain, {}, kNotStored};
  return waiting.outcome;
}

void ChangeLog::answer_confirmed() {
  for (; !decided_.empty(); decided_.pop_front()) {
    const Waiting& waiting = decided_.front();
    const std::optional<Confirmers> confirmers = consensus_.confirmers_of(waiting.decision);
    if (!confirmers) return;
    waiting.answer(answer_to(waiting, *confirmers));
  }
}

void ChangeLog::abandon() {
  is_abandoned_ = true;
  if (std::exchange(is_holding_, false)) target_.release();
  for (const Waiting& waiting : std::exchange(asked_, {})) waiting.answer({Kind::kRefused, {}, kEnding});
  for (std::deque<Waiting>* unanswered : {&decided_, &proposed_}) {
    for (const Waiting& waiting : std::exchange(*unanswered, {}))
      waiting.answer({Kind::kUncertain, {}, kUnknown});
  }
}

}  // namespace skein
