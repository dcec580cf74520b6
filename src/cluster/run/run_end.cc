#include <fmt/format.h>

#include "cluster/run/local_work.hh"
#include "results/merge/demands_table.hh"

namespace skein {

using namespace std::chrono_literals;

// By the end, the applications may have taken every thread that the machine allows.
void LocalWork::stand_by_to_stop_applications() {
  apps_ending_ = std::async(std::launch::async, [this, grace = grace_.emplace().get_future()]() mutable {
    return shard_->stop_applications(grace.get());
  });
}

void LocalWork::give_grace(Nanos grace) {
  if (control_) control_->stop();
  if (grace_) grace_->set_value(grace);
  grace_.reset();
}

void LocalWork::stop_applications() { give_grace(layout_->network.scenario().grace); }

bool LocalWork::applications_have_ended() const {
  return apps_ending_.wait_for(0s) == std::future_status::ready && (!control_ || control_->has_ended());
}

// Not on this thread: a packet that enters may wait for an epoch that this thread is holding.
void LocalWork::close_entry() {
  entry_closed_at_ = now();
  entry_closing_ = std::async(std::launch::async, [this] { shard_->close_entry(); });
}

bool LocalWork::is_entry_closed() const {
  return entry_closing_.wait_for(0s) == std::future_status::ready && !shard_->has_packets_to_replay();
}

// Long queues can take minutes to drain, and nobody is left to see them do so in real time.
void LocalWork::hurry_long_drain() {
  constexpr Nanos kInRealTime = 5s, kStride = 200ms;
  if (!plan_.offline && progress() - kInRealTime > entry_closed_at_ && is_entry_closed())
    peers_.mesh().skip_to(progress() + kStride);
}

void LocalWork::fence() {
  shard_->fence();
  give_grace(0s);
}

std::vector<HostStall> LocalWork::record_stalls() {
  std::vector<HostStall> stalls = shard_->take_stalls();
  if (peers_.mesh().clock().is_skipping()) return {};
  for (const HostStall& stall : stalls) part_.writer().append(stall);
  return stalls;
}

void LocalWork::finish(RunTime end, RunTime first_stop) {
  control_.reset();
  await_no_answers();
  PartWriter& writer = part_.writer();
  std::vector<FilePiece> unwritten;
  try {
    for (AppOutcome& app : apps_ending_.valid() ? apps_ending_.get() : std::vector<AppOutcome>{}) {
      app.excuse_exit_from(first_stop);
      writer.append(AppExit{app.name, app.endpoint, app.status, app.failed, app.killed, app.never_started,
                            app.start_late, app.cause});
      unwritten.insert(unwritten.end(), app.unwritten.begin(), app.unwritten.end());
      if (app.lost_output)
        writer.append(
            NotStored{fmt::format("some output of {} is missing: {}", app.name, app.lost_output.message())});
      if (app.may_be_cut)
        writer.append(
            NotStored{fmt::format("some output of {} may be missing: it made its pipe non-blocking, filled "
                                  "it, and wrote no more. Redirect it to a file in $SKEIN_OUT",
                                  app.name)});
    }
    if (const std::error_code refusal = shard_->keep_scratch())
      writer.append(NotStored{"some scratch files are missing: " + refusal.message()});
    entry_closing_.valid() ? entry_closing_.get() : shard_->close_entry();
    failures_.check();
  } catch (const std::exception& error) {
    writer.append(Stop{Stop::Reason::kFailed, now(), cause_of(error)});
  }
  shard_->finish_paths(writer);
  shard_->finish();
  for (const std::string& reason : shard_->doubts()) writer.append(Doubt{reason});
  record_seconds(end);
  if (const Scenario& scenario = layout_->network.scenario(); scenario.record_demands)
    record_demands(scenario, shard_->engine().take_demands(),
                   std::bind_front(&PartWriter::append_all, &writer));
  finished_at_ = plan_.offline ? std::max(end, writer.facts().latest.time) : now();
  writer.append(Checkpoint{finished_at_, totals()});
  record_node_counts(finished_at_, /*is_last=*/true);
  part_.save_app_files(unwritten);
  peers_.mirror_feed().catch_up();
}

bool LocalWork::save_part() {
  record_usage();
  return part_.close(finished_at_);
}

}  // namespace skein
