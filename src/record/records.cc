#include "record/records.hh"

#include <algorithm>

namespace skein {
namespace {

void add(ReleaseCounts& sum, const ReleaseCounts& other) {
  sum.total += other.total;
  sum.early += other.early;
  sum.late += other.late;
  sum.out_of_order += other.out_of_order;
  sum.max_late = std::max(sum.max_late, other.max_late);
}

}  // namespace

void FateCounts::add(Fate fate) {
  ++offered;
  ++*std::array{&delivered, &queue_full, &no_link, &host_lost}[index_of(fate)];
}

FateCounts& FateCounts::operator+=(const FateCounts& other) {
  offered += other.offered;
  delivered += other.delivered;
  queue_full += other.queue_full;
  no_link += other.no_link;
  host_lost += other.host_lost;
  return *this;
}

Totals& Totals::operator+=(const Totals& other) {
  synthetic += other.synthetic;
  real += other.real;
  synthetic_hops += other.synthetic_hops;
  const bool carry =
      __builtin_add_overflow(synthetic_delay_ns, other.synthetic_delay_ns, &synthetic_delay_ns);
  synthetic_delay_ns_high += other.synthetic_delay_ns_high + (carry ? 1 : 0);
  synthetic_digest += other.synthetic_digest;
  real_late += other.real_late;
  real_late_drops += other.real_late_drops;
  real_late_at_endpoints += other.real_late_at_endpoints;
  real_late_in_bursts += other.real_late_in_bursts;
  real_slipped += other.real_slipped;
  synthetic_skipped += other.synthetic_skipped;
  synthetic_looped += other.synthetic_looped;
  synthetic_dead_next_hop += other.synthetic_dead_next_hop;
  emulator_drops += other.emulator_drops;
  add(releases, other.releases);
  for (unsigned host = 0; host < kMaxHosts; ++host) {
    synthetic_sent[host] += other.synthetic_sent[host];
    synthetic_received[host] += other.synthetic_received[host];
    real_sent[host] += other.real_sent[host];
    real_received[host] += other.real_received[host];
  }
  in_flight += other.in_flight;
  return *this;
}

}  // namespace skein
