#include "dataplane/edge/replay_edge.hh"

#include "dataplane/access/packet_entry.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Packets enter this far ahead of the workers, so that no host waits for another's edge.
constexpr Nanos kAhead = 10ms;

}  // namespace

ReplayEdge::ReplayEdge(const ReplayEdgeSetup& setup, StationShare share)
    : setup_(setup),
      stations_(setup.network, setup.placement, setup.host),
      share_(share),
      accounts_(setup.host, setup.recorder),
      feed_(setup.entries, [this](const Entry& entry) { return enters_here(entry); }),
      links_({.network = setup.network,
              .placement = setup.placement,
              .timeline = setup.timeline,
              .pool = setup.pool,
              .accounts = accounts_,
              .recorder = setup.recorder,
              .engine = setup.open_engine_port(),
              .edge = *this,
              .endpoints = stations_.endpoints_of(share)}),
      answers_(setup.open_engine_port()),
      notices_(
          std::in_place, ApiSetup{setup.network, setup.timeline, clock_, setup.recorder},
          stations_.endpoints_of(share), [](EndpointId, std::string_view) {},
          NoticePublisher::Pace::kStepped) {}

// The engine passes a router's message on to that router's host.
bool ReplayEdge::enters_here(const Entry& entry) const {
  const Network& network = setup_.network;
  if (network.is_router(entry.from))
    return setup_.host == setup_.placement.front.value_or(HostId{0}) && share_.remainder == 0;
  return setup_.placement.host_of_endpoint[network.terminal_of(entry.from)] == setup_.host &&
         stations_.station_of(entry.from) % share_.divisor == share_.remainder;
}

// The answer, if there was one, is among the recorded packets.
RealHandle ReplayEdge::expire(RealHandle packet, RunTime /*answered*/) noexcept {
  accounts_.expire(*packet);
  return nullptr;
}

Totals ReplayEdge::totals(RunTime second) const {
  const std::scoped_lock lock{mutex_};
  const auto kept = seconds_.find(second);
  return kept == seconds_.end() ? accounts_.totals() : seconds_.erase(seconds_.begin(), kept)->second;
}

RunTime ReplayEdge::turn(RunTime now) {
  if (is_closed_) feed_.close();
  for (RunTime second = std::chrono::floor<std::chrono::seconds>(entered_) + 1s; second <= now + kAhead;
       second += 1s) {
    advance_to(second);
    const std::scoped_lock lock{mutex_};
    seconds_.emplace(second, accounts_.totals());
  }
  advance_to(std::max(entered_, now + kAhead));
  is_spent_ = record_handovers(now) && feed_.is_spent();
  return kNever;
}

void ReplayEdge::advance_to(RunTime time) {
  entered_ = time;
  while (const std::optional<Entry> entry = feed_.take_before(entered_)) enter(*entry);
  answers_.advance({entered_});
  for (RealHandle& due : links_.advance(entered_)) {
    const RealHandle packet = std::move(due);
    if (const Detail refusal = feed_.refusal_of(packet->entry.id); refusal != Detail::kNone) {
      accounts_.drop(*packet, Fate::kNoLink, refusal);
    } else {
      accounts_.deliver(*packet, packet->time);
    }
  }
}

void ReplayEdge::enter(Entry entry) {
  entry.lag = 0ns;
  entry.too_big = is_too_big(setup_.network, entry);
  RealHandle packet = accounts_.admit(setup_.pool, entry);
  if (!packet) return;
  if (!setup_.network.is_router(entry.from)) return links_.enter(std::move(packet));
  packet->node = entry.from;
  packet->time = entry.sent;
  if (entry.to == kNoNode) return accounts_.drop(*packet, Fate::kNoLink, Detail::kNoRoute);
  answers_.inject(std::move(packet));
}

// The clock stops at each notice, so that it is recorded as sent on time. Returns whether it got there.
bool ReplayEdge::record_handovers(RunTime until) {
  if (!notices_) return true;
  const bool is_last = until >= setup_.end && feed_.is_spent();
  while (clock_.time <= (is_last ? setup_.end : until)) {
    const RunTime next = notices_->advance();
    if (std::exchange(clock_.time, next) == next) return false;
  }
  if (is_last) notices_.reset();
  return true;
}

}  // namespace skein
