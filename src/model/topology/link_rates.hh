#pragma once

#include "model/scenario/traced_rates.hh"
#include "model/topology/epoch.hh"

namespace skein {

// A network with the events that are known at some point of a run; by default, all of its scenario's.
struct KnownNetwork {
  KnownNetwork(const Network& whole) : KnownNetwork(whole, whole.calendar()) {}  // NOLINT: implicit.
  KnownNetwork(const Network& of, const Calendar& known) : network(of), calendar(known) {}

  const Network& network;
  const Calendar& calendar;
};

// The `until` of settings that hold up to that epoch.
TickTime limiter_end(const Network& network, uint64_t end_epoch);

// Each kind of bucket's limiter in an epoch, with events applied. It may be an epoch that is not built yet.

// A satellite's own bucket.
Limiter satellite_limiter(KnownNetwork known, uint64_t epoch, NodeId satellite);
// Between two satellites.
BucketChanges::Settings isl_settings(KnownNetwork known, uint64_t epoch, NodeId a, NodeId b);
Limiter isl_limiter(KnownNetwork known, uint64_t epoch, NodeId a, NodeId b);

// The discipline of a link between routers, or with `from` as `to` of a satellite's own bucket.
Management router_management(const Network& network, const Epoch& epoch, NodeId from, NodeId to);
Management cell_management(const Network& network, const Epoch& epoch, uint32_t cell);

// Whether a gateway's or terminal's rate follows from where satellites are, or which of them it has.
bool rate_follows_the_sky(KnownNetwork known, NodeId station);

// These take satellites' positions and terminals' satellites from `sky`, which is not read unless
// rate_follows_the_sky(). If `sky` is an earlier epoch than `epoch`, its positions are used as they are.
Limiter antenna_limiter(KnownNetwork known, uint64_t epoch, const Epoch* sky, NodeId gateway,
                        NodeId satellite);
Limiter terminal_limiter(KnownNetwork known, uint64_t epoch, const Epoch* sky, uint32_t terminal,
                         Direction direction);

// What events and the slot's draws make of one direction of a terminal's link to `satellite`.
BucketChanges::Settings terminal_changes(KnownNetwork known, uint64_t epoch, uint32_t terminal,
                                         NodeId satellite, Direction direction);
// The loss that events give a terminal's link at one instant of a slot. Within an epoch an endpoint's may
// end, but none begins. So it need not be asked for in an epoch that starts with none.
struct EventLoss {
  std::optional<double> share;
  RunTime until = kNever;
};
EventLoss event_loss(const Network& network, const Slot& slot, uint32_t terminal, RunTime time);
// The part of its `added_delay` that is the slot's draw, and no event's.
Nanos drawn_delay(const Network& network, uint64_t epoch, uint32_t terminal);
// What a link that awaits its trace's first delay has besides its settings, or else 0.
Nanos delay_before_trace(const Network& network, const Epoch& epoch, uint32_t terminal);
// The same for such a link, in either direction. Neither has its jitter.
Nanos own_delay_of(const Network& network, uint64_t epoch, uint32_t terminal, const LinkTrace& trace);
// The rates that an endpoint's link follows in place of its usual one, from when they were measured: none if
// it has no trace of them, or an event sets the rate.
std::optional<TracedRates> traced_rates(const Network& network, uint32_t terminal, Direction direction,
                                        const BucketChanges::Settings& settings);
// A terminal's mean rate in an epoch, with those settings and its satellite at `look`.
double terminal_rate_bps(const Network& network, const Epoch& epoch, uint32_t terminal, Direction direction,
                         const BucketChanges::Settings& settings, const Look& look);

}  // namespace skein
