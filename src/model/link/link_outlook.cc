#include "model/link/link_outlook.hh"

#include "model/link/link_end.hh"
#include "model/topology/link_rates.hh"

namespace skein {

Limiter LinkOutlook::limiter_at(TickTime time, RunTime sky_time) {
  const uint64_t epoch = network_.epoch_at(std::chrono::floor<Nanos>(time));
  const KnownNetwork known{network_, *calendar_};
  if (to_ == kNoNode) return satellite_limiter(known, epoch, from_);
  const auto [satellite, station] = std::minmax(from_, to_);
  if (network_.is_satellite(station)) return isl_limiter(known, epoch, from_, to_);
  const Epoch* const sky = rate_follows_the_sky(known, station) ? &sky_at(sky_time) : nullptr;
  if (network_.is_router(station)) return antenna_limiter(known, epoch, sky, station, satellite);
  return terminal_limiter(known, epoch, sky, network_.terminal_of(station),
                          station == from_ ? Direction::kUp : Direction::kDown);
}

QueueLimit LinkOutlook::queue_at(TickTime time) {
  const RunTime whole = std::chrono::floor<Nanos>(time);
  const uint64_t epoch = network_.epoch_at(whole);
  const Scenario& scenario = network_.scenario();
  const BucketChanges& changes = calendar_->changes();
  if (to_ == kNoNode) return changes.in(epoch, scenario.satellite, {from_, kNoNode}).bucket.queue;
  const BucketChanges::Subject link = std::minmax(from_, to_);
  if (network_.is_satellite(link.second))
    return isl_settings({network_, *calendar_}, epoch, from_, to_).bucket.queue;
  if (!network_.is_router(link.second)) return terminal_settings_at(whole).bucket.queue;
  return changes.in(epoch, scenario.gateway.bucket, {link.second, kNoNode}, link).bucket.queue;
}

// The sky is read only if it matters which satellite the terminal has.
BucketChanges::Settings LinkOutlook::terminal_settings_at(RunTime time) {
  const NodeId node = std::max(from_, to_);
  const uint32_t terminal = network_.terminal_of(node);
  const uint64_t epoch = network_.epoch_at(time);
  const Direction direction = node == from_ ? Direction::kUp : Direction::kDown;
  const LinkTrace* const trace = network_.trace(terminal, direction);
  const bool reads_sky = trace != nullptr && trace->mean_share
                             ? rate_follows_the_sky({network_, *calendar_}, node)
                             : calendar_->changes().changes_a_link_of(node);
  BucketChanges::Settings settings = terminal_changes(
      {network_, *calendar_}, epoch, terminal,
      reads_sky ? sky_at(std::max(time, now_)).slot->satellite_of[terminal] : kNoNode, direction);
  if (reads_sky) settings.end_epoch = epoch + 1;
  return settings;
}

// A ground link's satellite only gives its direction.
bool LinkOutlook::is_cut_off(RunTime slot_end, RunTime leaves) const {
  const auto [low, high] = std::minmax(from_, to_);
  return calendar_->is_cut_off(network_.is_ground_link(high) ? high : low, high, network_.epoch_at(slot_end),
                               network_.epoch_at(leaves));
}

bool LinkOutlook::is_cut(RunTime slot_end, RunTime leaves) {
  if (leaves < slot_end) return false;
  if (is_cut_off(slot_end, leaves)) return true;

  if (const NodeId station = std::max(from_, to_); !network_.is_router(station)) {
    if (any_end_loses_queue(network_)) return is_replaced(slot_end, leaves);
    return network_.terminal_settings(network_.terminal_of(station)).outages.drops() &&
           meets_outage(slot_end, leaves);
  }
  if (!any_end_loses_queue(network_)) return false;
  for (RunTime time = slot_end; time <= std::min(leaves, now_ + kLongestQueueWait);
       time = sky_at(time).slot->end) {
    if (sky_at(time).slot->find_link(from_, to_) == kNoSuchLink) return true;
  }
  return false;
}

std::optional<RunTime> LinkOutlook::time_of_down(RunTime slot_end, RunTime leaves) const {
  const auto is_down_by = [&](RunTime time) {
    return time >= slot_end &&
           calendar_->is_down(from_, network_.epoch_at(slot_end), network_.epoch_at(time));
  };
  if (!is_down_by(leaves)) return std::nullopt;
  return first_time(slot_end, leaves, is_down_by);
}

// It reads no slot before `leaves`, since the cursor may have given those up.
Detail LinkOutlook::why_lost(RunTime slot_end, RunTime leaves) {
  if (is_in_tail(leaves)) return Detail::kNoRoute;
  if (leaves < slot_end) return Detail::kHandover;
  if (is_cut_off(slot_end, leaves)) return Detail::kNoRoute;
  const NodeId station = std::max(from_, to_);
  if (network_.is_router(station)) return Detail::kHandover;
  const Slot& slot = *sky_at(leaves).slot;
  const uint32_t terminal = network_.terminal_of(station);
  const bool is_stranded = slot.satellite_of[terminal] == kNoNode ||
                           (terminal < network_.endpoints() && slot.stranded_at[terminal] >= slot_end);
  return is_stranded ? Detail::kNoRoute : Detail::kHandover;
}

bool LinkOutlook::is_replaced(RunTime slot_end, RunTime time) {
  if (time < slot_end) return false;
  const uint32_t terminal = network_.terminal_of(std::max(from_, to_));
  return network_.epoch_start(sky_at(time).slot->linked_since[terminal]) >= slot_end;
}

bool LinkOutlook::meets_outage(RunTime slot_end, RunTime time) {
  const uint32_t terminal = network_.terminal_of(std::max(from_, to_));
  return is_replaced(slot_end, time) && (network_.terminal_settings(terminal).outages.overlap == Nanos{0} ||
                                         sky_at(time).slot->outage_end(terminal) > slot_end);
}

}  // namespace skein
