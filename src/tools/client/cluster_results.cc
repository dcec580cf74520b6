#include "tools/client/cluster_results.hh"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

#include "base/remark.hh"
#include "cluster/archive/archive.hh"
#include "cluster/store/replicator.hh"
#include "cluster/store/tls_network.hh"
#include "tools/client/other_sides.hh"

namespace skein {
namespace {

class HostFellSilent : public NotSaved {
 public:
  using NotSaved::NotSaved;
};

bool is_silence(const std::runtime_error& error) {
  return dynamic_cast<const HostFellSilent*>(&error) != nullptr ||
         dynamic_cast<const WireError*>(&error) != nullptr;
}

ClusterResults::Call calls_through(HostDirectory directory) {
  return [directory = std::move(directory)](size_t host, const ControlMessage& request, const auto& hear) {
    try {
      const std::unique_ptr<ControlChannel> channel = directory.connect(host);
      channel->send(request);
      for (bool is_answered = false; !is_answered;) {
        ControlMessage message = directory.receive_while_alive(*channel);
        if (const auto* const done = std::get_if<WorkDone>(&message)) {
          WorkWatch::report(*done);
        } else {
          is_answered = hear(std::move(message));
        }
      }
    } catch (const Refused&) {
      throw;
    } catch (const WireError& silence) {
      throw HostFellSilent(silence.what());
    }
  };
}

std::vector<size_t> those_that_answered(const std::vector<Reply>& replies) {
  std::vector<size_t> hosts;
  for (size_t host = 0; host < replies.size(); ++host) {
    if (replies[host].status) hosts.push_back(host);
  }
  return hosts;
}

// Of two answers about one run, the one that is worth more.
bool is_better(const StoredRun& a, const StoredRun& b) {
  const auto worth = [](const StoredRun& run) {
    return std::tuple{run.saved, run.standing == Standing::kFixed, run.disks, run.copies};
  };
  return worth(a) > worth(b);
}

HostSet reach_of(const Listing& listing) {
  return first_hosts(listing.sight.hosts) & ~listing.sight.unreached;
}

// Adds what another host knows of the same runs.
void improve(Listing& listing, const Listing& other) {
  const bool are_apart = (reach_of(listing) & reach_of(other)) == 0;
  listing.sight.widen(other.sight);
  for (StoredRun& run : listing.runs) {
    const auto theirs = std::ranges::find(other.runs, run.run, &StoredRun::run);
    if (theirs == other.runs.end()) continue;
    const bool add_up = are_apart && run.standing == Standing::kFixed &&
                        theirs->standing == Standing::kFixed && run.usual().id == theirs->usual().id;
    if (add_up) {
      run.copies = std::min<uint32_t>(run.copies + theirs->copies, kWantedCopies);
      run.disks = std::max(run.disks, theirs->disks);  // The sides may share a file server.
      run.saved |= is_saved(run.copies, std::popcount(reach_of(listing)), listing.sight.hosts);
    } else if (is_better(*theirs, run)) {
      run = *theirs;
    }
  }
}

// Adds the runs that only another side has.
void add_further_runs(Listing& listing, const Listing& other) {
  for (const StoredRun& run : other.runs) {
    if (std::ranges::count(listing.runs, run.run, &StoredRun::run) > 0) continue;
    const auto is_later = [&](const StoredRun& each) { return each.order > run.order; };
    listing.runs.insert(std::ranges::find_if(listing.runs, is_later), run);
  }
}

}  // namespace

ClusterResults::ClusterResults(const HostDirectory& directory, std::vector<size_t> hosts)
    : ClusterResults(calls_through(directory), std::move(hosts), system_scheduler()) {
  for (const HostSpec& host : directory.cluster().hosts) roll_.push_back(roll_entry(host));
}

ClusterResults::ClusterResults(const HostDirectory& directory, const std::vector<Reply>& replies)
    : ClusterResults(directory, those_that_answered(replies)) {
  directory.require_answer(replies);
  replies_ = replies;
}

void ClusterResults::try_hosts(const std::vector<size_t>& hosts, const std::function<bool(size_t)>& attempt) {
  std::exception_ptr first_failure;
  bool is_mistake = false, is_first_round = true;
  for (std::vector<size_t> left = hosts, silent;; scheduler_.sleep(kAskAgainAfter)) {
    std::string delay;
    for (const size_t host : std::exchange(left, {})) {
      try {
        if (!attempt(host)) continue;
        const auto served = std::ranges::find(hosts_, host);
        std::rotate(hosts_.begin(), served, served + 1);
        return;
      } catch (const CatchingUp& refusal) {
        left.push_back(host);
        delay = refusal.what();
      } catch (const std::runtime_error& error) {
        if (is_silence(error)) silent.push_back(host);
        if (first_failure) continue;
        first_failure = std::current_exception();
        is_mistake = dynamic_cast<const InputError*>(&error) != nullptr;
      }
    }
    if (is_mistake) break;
    if (left.empty()) {
      left = those_back(std::exchange(silent, {}), std::exchange(is_first_round, false));
      if (left.empty()) break;
      continue;
    }
    // A simulation has no user.
    if (!roll_.empty() && !std::exchange(has_told_of_wait_, true))
      remark("skein: waiting, since {}\n", delay);
  }
  if (first_failure) std::rethrow_exception(first_failure);
}

// The client's network may have come back just before the roll call. But a host that answers that and
// nothing else gets only one more chance.
std::vector<size_t> ClusterResults::those_back(std::vector<size_t> silent, bool is_first_round) {
  if (outage_ == nullptr || silent.empty()) return {};
  const OutageWait::Outcome outcome = outage_->wait();
  if (!outcome.was_cut_off && !is_first_round) return {};
  std::erase_if(silent, [&](size_t host) { return std::ranges::count(outcome.answering, host) == 0; });
  return silent;
}

template <typename Answer>
Answer ClusterResults::ask(size_t host, const ControlMessage& request) {
  Answer answer;
  silent_.insert(host);
  call_(host, request, [&](ControlMessage message) {
    silent_.erase(host);
    answer = ControlChannel::expect<Answer>(std::move(message));
    return true;
  });
  if constexpr (std::is_same_v<Answer, Listing>) {
    size_t most = 0;  // In any host's file. That of `cluster down` also has former hosts.
    for (const Reply& reply : replies_)
      most = std::max<size_t>(most, reply.status ? reply.status->hosts_in_file : 0);
    most = std::min(most, replies_.size());
    if (host < replies_.size() && replies_[host].counts_too_few(most)) {
      for (StoredRun& run : answer.runs) run.saved &= is_saved(run.copies, hosts_.size(), most);
    }
  }
  return answer;
}

template <typename Answer>
Answer ClusterResults::ask_any(const ControlMessage& request) {
  Answer answer;
  try_hosts(hosts_, [&](size_t host) {
    answer = ask<Answer>(host, request);
    return true;
  });
  return answer;
}

std::vector<Listing> ClusterResults::list_beyond(const StoreSight& sight,
                                                 const std::vector<std::string>& running) {
  std::vector<Listing> sides;
  HostSet unreached = sight.unreached;
  for (const size_t host : hosts_) {
    if (!contains(unreached, static_cast<HostId>(host))) continue;
    try {
      unreached &= sides.emplace_back(ask<Listing>(host, AskList{running})).sight.unreached;
    } catch (const std::runtime_error&) {
      // It stays among the hosts that did not answer.
    }
  }
  return sides;
}

// A host lists only what it reaches. A run that any side has removed is gone: it goes as soon as they meet.
Listing ClusterResults::list(const std::vector<std::string>& running) {
  auto first = ask_any<Listing>(AskList{running});
  std::vector<Listing> sides = list_beyond(first.sight, running);
  sides.insert(sides.begin(), std::move(first));
  std::ranges::stable_sort(sides, {},
                           [](const Listing& side) { return std::popcount(side.sight.unreached); });
  Listing all = sides.front();
  for (const Listing& other : std::span(sides).subspan(1)) {
    std::ranges::copy(other.removed, std::back_inserter(all.removed));
    improve(all, other);
    add_further_runs(all, other);
  }
  std::erase_if(all.runs,
                [&](const StoredRun& each) { return std::ranges::count(all.removed, each.run) > 0; });
  return all;
}

Listing ClusterResults::list_one(const std::string& run) { return ask_any<Listing>(AskListOne{run}); }

std::string ClusterResults::last(const std::vector<std::string>& running, bool to_remove) {
  return ask_any<LastRun>(AskLast{running, to_remove}).run;
}

// One side of a partition may refuse, and another remove the run. The user must then hear of the removal.
void ClusterResults::remove(const std::string& run) {
  std::exception_ptr partly;
  try {
    try_hosts(hosts_, [&](size_t host) {
      try {
        ask<Done>(host, AskRemove{run, roll_});
        return true;
      } catch (const std::runtime_error& error) {
        if (!partly && std::string_view{error.what()}.find(kPartlyRemoved) != std::string_view::npos)
          partly = std::current_exception();
        throw;
      }
    });
  } catch (const std::runtime_error&) {
    std::rethrow_exception(partly ? partly : std::current_exception());
  }
}

// A host that is cut off from some that this client reaches, or whose disk is full, cannot save as well as
// another might.
Listing ClusterResults::best_answer(const std::vector<size_t>& hosts, const ControlMessage& request) {
  const bool wants_draft = std::holds_alternative<AskDraft>(request);
  std::optional<Listing> best;
  try {
    try_hosts(hosts, [&](size_t host) {
      auto listing = ask<Listing>(host, request);
      if (wants_draft && (listing.runs.empty() || listing.runs[0].standing == Standing::kDraft) && !best) {
        best = std::move(listing);
        return true;
      }
      if (listing.runs.size() != 1 || listing.runs[0].revisions.empty())
        throw WireError("an answer has no result");
      if (!best || is_better(listing.runs[0], best->runs[0])) best = std::move(listing);
      return best->runs[0].saved;
    });
  } catch (const std::runtime_error&) {
    if (!best) throw;
  }
  return best.value();
}

Listing ClusterResults::ask_best_placed(const std::vector<size_t>& hosts,
                                        const std::function<ControlMessage(uint32_t)>& request) {
  try {
    return best_answer(hosts, request(std::min<uint32_t>(kWantedCopies, hosts_.size())));
  } catch (const std::runtime_error&) {
    return best_answer(hosts, request(0));
  }
}

Listing ClusterResults::settle(const std::string& run, bool or_draft) {
  Listing listing = ask_best_placed(hosts_, [&](uint32_t least_hosts) {
    return AskSettle{run, least_hosts, or_draft};
  });
  for (const Listing& side : list_beyond(listing.sight, {})) {
    if (std::ranges::count(side.removed, run) > 0) refuse_missing(run);
    listing.sight.widen(side.sight);
  }
  return listing;
}

Listing ClusterResults::adopt(const std::string& run) {
  best_answer(hosts_, AskAdopt{run, roll_});
  return settle(run, false);
}

Listing ClusterResults::keep_revision(const std::string& run, const std::string& revision) {
  return best_answer(hosts_, AskKeepRevision{run, revision});
}

Listing ClusterResults::add_check(const std::string& run, const std::string& replay) {
  return best_answer(hosts_, AskAddCheck{run, replay});
}

Listing ClusterResults::conclude(const std::string& run) {
  for (;; scheduler_.sleep(kAskAgainAfter)) {
    if (Listing listing = draft_of_up_side(run); !listing.runs.empty())
      return commit(run, std::move(listing));
  }
}

// A host may write the revision and then fall silent. So the next is offered the same one, never a new draft.
Listing ClusterResults::commit(const std::string& run, Listing listing) {
  if (listing.runs[0].standing != Standing::kDraft) return listing;
  return best_answer(hosts_, AskCommit{run, listing.runs[0].revisions.at(0)});
}

void ClusterResults::leave_to_hosts(const std::string& run) {
  try {
    ask_any<Done>(AskLeaveToHosts{run});
  } catch (const std::runtime_error&) {
    return;  // The run is then as one whose client has died.
  }
}

// After a partition each side can only give its own account of the run. So the side that is up drafts the
// result, however few copies it can make. If it cannot, as on a full disk, another host may, but only one
// that has that side up too. The rest count only once the whole side is silent.
Listing ClusterResults::draft_of_up_side(const std::string& run) {
  const auto request = [&](uint32_t least_hosts) { return AskDraft{run, least_hosts}; };
  const std::vector<size_t> side = up_side_of(run, replies_);
  if (side.empty()) return ask_best_placed(hosts_, request);
  try {
    return ask_best_placed(side, request);
  } catch (const std::runtime_error&) {
    std::vector<size_t> others = hosts_;
    std::erase_if(others, [&](size_t host) { return std::ranges::count(side, host) > 0; });
    if (others.empty()) throw;
    Listing listing = ask_best_placed(others, request);
    if (listing.runs.empty() || listing.runs[0].standing != Standing::kDraft) return listing;
    const nlohmann::json hosts = nlohmann::json::parse(listing.runs[0].revisions.at(0).summary).at("hosts");
    const auto is_up = [&](size_t host) {
      return hosts.at(index_of(replies_[host].status->word.facts.host)).at("state") == "up";
    };
    const auto is_silent = [&](size_t host) { return silent_.contains(host); };
    if (std::ranges::any_of(side, is_up) || std::ranges::all_of(side, is_silent)) return listing;
    throw;
  }
}

void ClusterResults::read(const ObjectKey& key, const std::function<void(std::string_view)>& take) {
  read_pieces(AskObject{key}, take);
}

std::string ClusterResults::excerpt(const ObjectKey& key, uint64_t bytes, PacketId packet) {
  std::string excerpt;
  read_pieces(AskExcerpt{key, bytes, packet}, [&](std::string_view piece) { excerpt += piece; });
  return excerpt;
}

// Every copy has the same bytes, so a second host takes over where the first failed.
void ClusterResults::read_pieces(const ControlMessage& request,
                                 const std::function<void(std::string_view)>& take) {
  size_t taken = 0;
  try_hosts(hosts_, [&](size_t host) {
    size_t offset = 0;
    call_(host, request, [&](ControlMessage message) {
      if (std::holds_alternative<Done>(message)) return true;
      const auto piece = ControlChannel::expect<Piece>(std::move(message));
      offset += piece.bytes.size();
      if (offset <= taken) return false;
      take(std::string_view(piece.bytes).substr(piece.bytes.size() - (offset - taken)));
      taken = offset;
      return false;
    });
    return true;
  });
}

}  // namespace skein
