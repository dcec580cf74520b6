#include "model/traffic/busy_uplinks.hh"

#include <algorithm>

#include "model/link/least_delay.hh"

namespace skein {

BusyUplinks::BusyUplinks(const Network& network, AccessLinks& links, HostId host)
    : network_(network),
      links_(links),
      host_(host),
      least_delay_(least_ground_delay(network, Nanos::max()) + least_access_delay(network.scenario())),
      is_listed_(network.terminals()) {}

void BusyUplinks::note(const Epoch& epoch, std::span<uint32_t> terminals) {
  size_t found = 0;
  for (const uint32_t terminal : terminals) {
    if ((has_tokens_ || links_.is_busy_at(terminal, epoch.end, least_delay_)) &&
        std::exchange(is_listed_[terminal], 1) == 0)
      terminals[found++] = terminal;
  }
  if (found == 0) return;
  const std::lock_guard lock{mutex_};
  listed_.insert(listed_.end(), terminals.data(), terminals.data() + found);
}

void BusyUplinks::start_epoch(const Epoch& epoch, const Give& give) {
  const Slot& slot = *epoch.slot;
  const bool starts_slot = epoch.start == slot.start;
  if (starts_slot) look_for_bursts(slot);
  if (has_tokens_ && !starts_slot) return;

  // A terminal with no satellite books nothing, so its state waits here until it has one.
  const auto stays_listed = [&](uint32_t terminal) {
    if (!has_tokens_ && !links_.is_busy_at(terminal, epoch.start, least_delay_)) return false;
    const NodeId satellite = starts_slot ? slot.satellite_of[terminal] : kNoNode;
    if (satellite == kNoNode || slot.host_of[index_of(satellite)] == host_) return true;
    if (std::optional<AccessLinks::Memory> memory = links_.release(slot, terminal))
      give(slot.host_of[index_of(satellite)], terminal, std::move(*memory));
    return false;
  };
  constexpr size_t kAhead = 16;
  size_t kept = 0;
  for (size_t at = 0; at < listed_.size(); ++at) {
    const uint32_t terminal = listed_[at], later = listed_[std::min(at + kAhead, listed_.size() - 1)];
    links_.prefetch(later);
    if (starts_slot) __builtin_prefetch(&slot.satellite_of[later]);
    if (stays_listed(terminal)) {
      listed_[kept++] = terminal;
    } else {
      is_listed_[terminal] = 0;
    }
  }
  listed_.resize(kept);
}

void BusyUplinks::take(const Slot& slot, uint32_t terminal, uint32_t since,
                       const AccessLinks::Memory& memory) {
  links_.merge(slot, terminal, since, memory);
  if (links_.is_used(terminal)) add(terminal);
}

// A change can give a link its first burst, with the tokens that it would have earned since its last packet.
// Any host may have booked that one, so each sends all that it has, and the latest counts.
void BusyUplinks::look_for_bursts(const Slot& slot) {
  if (has_tokens_ || std::exchange(version_, slot.version.number) == slot.version.number) return;
  has_tokens_ =
      std::ranges::any_of(network_.scenario().terminal_groups,
                          [](const TerminalGroup& group) { return group.settings.up.burst_bytes != 0; }) ||
      slot.version.calendar->changes().gives_an_area_a_burst();
  if (!has_tokens_ || slot.number == 0) return;
  for (uint32_t terminal = 0; terminal < network_.terminals(); ++terminal) {
    if (links_.is_used(terminal)) add(terminal);
  }
}

void BusyUplinks::add(uint32_t terminal) {
  if (std::exchange(is_listed_[terminal], 1) == 0) listed_.push_back(terminal);
}

}  // namespace skein
