#include "tools/client/watcher.hh"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "tools/client/cluster_results.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

constexpr int kMostSurveys = 3;

}  // namespace

std::vector<std::string> runs_among(const std::vector<Reply>& replies) {
  std::set<std::string> runs;
  for (const Reply& reply : replies) {
    if (reply.status && !reply.status->is_idle() && reply.status->state != Status::State::kLeft)
      runs.insert(reply.status->run);
  }
  return {runs.begin(), runs.end()};
}

void refuse_several(const std::vector<std::string>& runs) {
  if (runs.size() > 1) {
    throw InputError(
        fmt::format("several runs are under way; choose one with --run: {}", fmt::join(runs, ", ")));
  }
}

std::optional<Status> Watcher::poll(const std::function<void()>& on_wait) {
  if (std::optional<Status> status = ask_present_host(timeout_.client_patience())) return status;

  for (int tries = 1;; ++tries) {
    std::optional<Status> status = survey(on_wait);
    if (!status) return std::nullopt;
    run_ = status->run;
    timeout_ = {status->host_timeout};
    out_of_reach_ = status->out_of_reach;
    others_.take_survey(run_, replies_);
    // Waiting for a silent host has made that status stale, and it had no word from any other side.
    const Nanos patience = tries < kMostSurveys ? timeout_.client_patience() : HostDirectory::kAnswerWithin;
    try {
      channel_ = directory_.connect(host_, patience);
    } catch (const WireError&) {
      channel_.reset();
    }
    if (std::optional<Status> fresh = ask_present_host(patience)) return fresh;
    passed_on_ = 0;
    if (status->out_of_reach.empty() || tries == kMostSurveys) return status;
  }
}

std::optional<Status> Watcher::survey(const std::function<void()>& on_wait) {
  std::optional<Status> status = choose_host(timeout_.client_patience() * 2 / 3);
  const auto answered = [](const Reply& reply) { return reply.status.has_value(); };
  if (!status && !std::all_of(replies_.begin(), replies_.end(), answered)) {
    if (on_wait && !up_side_of(run_, replies_).empty()) on_wait();
    status = choose_host(HostDirectory::kAnswerWithin);
  }
  directory_.require_answer(replies_);
  return status;
}

std::optional<Status> Watcher::ask_present_host(Nanos patience) {
  if (!channel_) return std::nullopt;
  try {
    Status status = ask_with_other_sides(patience);
    const auto is_going = [&] { return is_ours(status) && status.is_running(); };
    // It has heard nothing earlier by which to tell a slow side from a dead one.
    if (is_going() && counted_.empty() && others_.wait_for_silent_ones(directory_, status))
      status = ask_status(patience);
    if (const std::optional<size_t> better = is_going() ? better_host(status) : std::nullopt) {
      channel_ = directory_.connect(*better, patience);
      host_ = *better;
      out_of_reach_.clear();
      status = ask_with_other_sides(patience);
    }
    if (is_going()) {
      counted_ = status.counted;
      return status;
    }
  } catch (const WireError&) {
  }
  channel_.reset();
  return std::nullopt;
}

// One that is up, if this one is not. Or one that still reaches a host which neither this one nor the client
// does.
std::optional<size_t> Watcher::better_host(const Status& status) {
  if (const std::optional<size_t> up = others_.host_that_is_up(directory_, status)) return up;
  const std::vector<std::string> before = std::exchange(out_of_reach_, status.out_of_reach);
  const auto is_newly_unseen = [&](const std::string& name) {
    return std::ranges::count(before, name) == 0 &&
           others_.is_silent(index_of(directory_.cluster().find(name)));
  };
  if (std::ranges::none_of(status.out_of_reach, is_newly_unseen)) return std::nullopt;
  const std::vector<Reply> peers = in_parallel(directory_.size(), [&](size_t host) {
    return host == host_ || others_.is_silent(host)
               ? Reply{}
               : directory_.ask(host, timeout_.client_patience() * 2 / 3, run_);
  });
  std::optional<size_t> best;
  size_t fewest = status.out_of_reach.size();
  for (size_t host = 0; host < peers.size(); ++host) {
    const std::optional<Status>& peer = peers[host].status;
    if (!peer || !is_ours(*peer) || !peer->is_running() || peer->out_of_reach.size() >= fewest) continue;
    best = host;
    fewest = peer->out_of_reach.size();
  }
  return best;
}

Status Watcher::ask_with_other_sides(Nanos patience) {
  const Status status = ask_status(patience);
  return is_ours(status) && others_.ask_after(directory_, status) ? ask_status(patience) : status;
}

Status Watcher::ask_status(Nanos patience) {
  const AskStatus request{run_, others_.words(), counted_};
  const Reply reply{channel_->ask<Status>(request, patience)};
  passed_on_ = 0;
  for (const Progress& word : request.others) passed_on_ |= only(word.facts.host);
  others_.take(host_, reply);
  return reply.status.value();
}

// Of those that are running it, the first that reaches most; failing that, one that is starting the run or
// has left it.
std::optional<Status> Watcher::choose_host(Nanos patience) {
  // Once some hosts have finished the run, the rest get one full wait.
  const bool is_last_call = patience == HostDirectory::kAnswerWithin && !up_side_of(run_, replies_).empty();
  replies_ = is_last_call ? directory_.call_roll(run_) : directory_.survey(patience, run_);
  if (run_.empty()) refuse_several(runs_among(replies_));
  std::optional<Status> chosen;
  for (size_t host = 0; host < replies_.size(); ++host) {
    const std::optional<Status>& status = replies_[host].status;
    if (!status || !is_ours(*status)) continue;
    if (chosen && chosen->is_running() &&
        (!status->is_running() || status->out_of_reach.size() >= chosen->out_of_reach.size()))
      continue;
    chosen = status;
    host_ = host;
  }
  return chosen;
}

void Watcher::ask_to_stop() {
  try {
    if (channel_) channel_->ask<Done>(AskStop{run_}, timeout_.client_patience());
  } catch (const WireError&) {
    channel_.reset();
  }
}

ScenarioBundle Watcher::bundle() {
  ClusterResults results(directory_, std::vector{host_});
  return read_bundle(results, run_);
}

}  // namespace skein
