#include "apps/api/unannounced.hh"

#include <algorithm>

#include "model/topology/cells.hh"
#include "model/topology/epoch.hh"

namespace skein {
namespace {

// How closely an event that starts or ends with a change of link bears on it.
enum class Bearing : uint8_t { kNone, kMaySwayCell, kDirect };

Bearing bearing_of(const Network& network, const PlannedEvent& planned, uint64_t now,
                   const LinkChange& change) {
  if (!planned.changes_links()) return Bearing::kNone;
  const NodeId endpoint = network.endpoint_node(change.endpoint);
  const std::optional<uint32_t> cell = cell_of(network, endpoint);
  // Events name no synthetic terminal, and the nodes past those stand for areas.
  const auto shares_choice = [&](NodeId node) {
    return node == endpoint ||
           (cell && network.terminal_of(node) < network.endpoints() && cell_of(network, node) == cell);
  };
  if (shares_choice(planned.node)) {
    const bool is_direct = planned.node == endpoint || planned.handover_to != kNoNode;
    return is_direct ? Bearing::kDirect : Bearing::kMaySwayCell;
  }
  if (!network.is_satellite(planned.node) || (planned.other != kNoNode && !shares_choice(planned.other)))
    return Bearing::kNone;
  if (planned.node == (planned.first_epoch == now ? change.from : change.next.satellite))
    return Bearing::kDirect;
  return cell ? Bearing::kMaySwayCell : Bearing::kNone;
}

}  // namespace

// Terminals move unprompted only as a stretch starts. At any other time some event is the cause.
bool is_unannounced(const Network& network, const Epoch& epoch, const LinkChange& change) {
  const Calendar& calendar = *epoch.slot->version.calendar;
  const uint64_t now = index_of(epoch.id);
  Bearing announced = Bearing::kNone, unannounced = Bearing::kNone;
  for (const PlannedEvent* planned : calendar.events_at(now)) {
    Bearing& closest = planned->event->announced ? announced : unannounced;
    closest = std::max(closest, bearing_of(network, *planned, now, change));
  }
  if (unannounced != Bearing::kMaySwayCell) return unannounced == Bearing::kDirect;
  return announced != Bearing::kDirect && now != calendar.stretch_start(now);
}

}  // namespace skein
