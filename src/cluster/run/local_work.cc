#include "cluster/run/local_work.hh"

#include <spdlog/spdlog.h>

#include "base/core_times.hh"

namespace skein {

// Offline, the engine runs on past the end for as long as it is left to, which means nothing.
RunTime LocalWork::now() const {
  const RunTime time = std::max(RunTime{}, shard_->now());
  return plan_.offline ? std::min(time, RunTime{header_.duration}) : time;
}

void LocalWork::lose(HostId peer) {
  sky_->note_loss(peer);
  shard_->lose(peer);
}

Effort LocalWork::take_effort() {
  Effort effort = shard_->engine().take_effort();
  if (!peers_.mesh().is_one_machine())
    effort.stolen = stolen_time(plan_.cores.empty() ? affinity_.original() : plan_.cores);
  else if (plan_.hosts.size() > 1)
    effort.crowded = core_waits_.read();
  return effort;
}

bool LocalWork::keep_records(RunTime end) {
  failures_.check();
  sky_->record_moves(progress());  // Even after a stop, since packets still drain through the moved planes.
  sky_->note_pace();
  shard_->end_notices_of(sky_->taken_down() & ~only(self_));
  hurry_long_drain();
  while (const std::optional<LoggedAnswer> answer = sky_->answers().take_recorded(progress()))
    part_.writer().append(*answer);
  const bool recorded = record_seconds(end);
  shard_->sample_live(part_.live());
  return recorded;
}

std::optional<MoveRequest> LocalWork::better_placement(std::span<const Progress> hosts) {
  if (plan_.no_moves || !layout_->placement.cutter) return std::nullopt;
  // With slack, a move would make a table's packets fare by the machine's speed.
  if (plan_.replay && !control_) return std::nullopt;
  if (!balance_) {
    balance_.emplace(plan_, *layout_,
                     Circumstances{.offline = plan_.offline || layout_->placement.front,
                                   .is_light = is_light(layout_->demand),
                                   .share_a_machine = peers_.mesh().is_one_machine(),
                                   .has_slack = layout_->network.scenario().background.has_slack()});
  }
  try {
    return balance_->look(hosts, sky_->placement(), sky_->placed_at(),
                          shard_->engine().timeline().rebuild_time());
  } catch (const std::system_error& error) {
    if (!is_lack_of_threads(error)) throw;
    return std::nullopt;  // The applications have taken them all, so this move is left out.
  }
}

bool LocalWork::record_seconds(RunTime end) {
  record_waits(end);
  record_loads(end);
  for (const UserSecond& second : shard_->engine().take_user_seconds()) part_.writer().append(second);
  std::optional<RunTime> recorded;
  for (const Checkpoint& checkpoint : shard_->engine().take_checkpoints()) {
    if (plan_.offline && checkpoint.time >= end) break;
    part_.writer().append(Checkpoint{checkpoint.time, shard_->with_edge(checkpoint.totals, checkpoint.time)});
    record_usage();
    recorded = checkpoint.time;
  }
  if (recorded) record_node_counts(*recorded, /*is_last=*/false);
  return recorded.has_value();
}

// With a lead they are the background's. They wait for the checkpoint that has the same packets, so that a
// part that breaks off counts no more at its routers than in its totals.
void LocalWork::record_node_counts(RunTime time, bool is_last) {
  Engine& engine = shard_->engine();
  const RunTime counted = header_.background.has_lead() ? std::max(time, engine.workers_progress()) : time;
  node_counts_.push_back({engine.take_node_counts(), counted});
  for (; !node_counts_.empty() && (is_last || node_counts_.front().time <= time); node_counts_.pop_front())
    part_.writer().append(std::move(node_counts_.front()));
}

void LocalWork::record_waits(RunTime end) {
  std::vector<Waits> seconds = shard_->engine().take_waits();
  if (!seconds.empty()) sky_->note_load(seconds.back().mean_load);
  if (!steal_) steal_.emplace(plan_.cores.empty() ? affinity_.original() : plan_.cores, layout_->threads);
  steal_->add_to(seconds);
  if (crowding_) crowding_->add_to(seconds);
  for (const Waits& second : seconds)
    if (!plan_.offline || RunTime{std::chrono::seconds{second.second()}} < end) part_.writer().append(second);
}

void LocalWork::record_usage() { part_.writer().append(meter_.read(peers_.mesh().clock().error_bound())); }

void LocalWork::record(const Stop& stop) {
  if (stop.reason == Stop::Reason::kFenced || stop.reason == Stop::Reason::kFailed)
    spdlog::error("run {}: this host is leaving it: {}", plan_.run, stop.message);
  part_.append_durably(stop);
}

void LocalWork::record(const News::Loss& loss) {
  spdlog::warn("run {}: lost {}: {}", plan_.run, plan_.hosts[index_of(loss.peer)], loss.why);
  part_.append_durably(PeerLoss{loss.peer, now(), loss.why, shard_->terminals_served_by(loss.peer)});
}

}  // namespace skein
