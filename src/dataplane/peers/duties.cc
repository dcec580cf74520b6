#include "dataplane/peers/duties.hh"

#include <algorithm>
#include <utility>

namespace skein {

Duties::Duties(unsigned hosts, const Exchange& exchange, const Watermarks& watermarks)
    : exchange_(exchange), watermarks_(watermarks), on_duty_until_(hosts) {
  for (uint32_t cell = 0; cell < exchange.cells.keepers(); ++cell)
    keepers_ |= only(exchange.cells.host_of(cell, 0));
}

void Duties::note(const Epoch& epoch) {
  const HostSet all = first_hosts(on_duty_until_.size());
  HostSet on_duty = 0;
  if (const Slot& slot = *epoch.slot; epoch.start == slot.start) {
    with_satellites_ = 0;
    for (const HostId host : slot.host_of) with_satellites_ |= only(host);
    // Every host then sends every uplink that it has ever booked: see busy_uplinks.cc.
    const bool has_bursts = slot.version.calendar->changes().gives_an_area_a_burst();
    if (std::exchange(has_bursts_, has_bursts) != has_bursts) on_duty = all;
  }
  // Any host may get the cells of one that is down.
  if (std::ranges::any_of(hosts_in(keepers_), [&](HostId host) { return exchange_.is_going_down(host); }))
    keepers_ = all;
  on_duty |= with_satellites_ | keepers_;
  for (const HostId host : hosts_in(on_duty)) on_duty_until_[index_of(host)] = epoch.end;
  off_duty_ = all & ~on_duty;
  noted_until_ = epoch.end;
}

HostSet Duties::resting() const {
  HostSet resting = 0;
  for (HostSet left = off_duty_; left != 0; left &= left - 1) {
    const size_t host = index_of(lowest_of(left));
    if (watermarks_.peer_empty_at[host].get() > on_duty_until_[host]) resting |= only(lowest_of(left));
  }
  return resting;
}

}  // namespace skein
