#include "dataplane/exchange/ingress.hh"

#include <algorithm>

#include "base/errors.hh"
#include "dataplane/frame/entry_point.hh"

namespace skein {
namespace {

bool is_later(const RealHandle& a, const RealHandle& b) { return a->time > b->time; }

}  // namespace

const Slot* Ingress::look_up(RunTime time) {
  const bool is_in_sight = time < in_sight_until_ || time < cursor_.settled_until();
  const Epoch* const epoch = is_in_sight ? cursor_.try_at(time) : nullptr;
  if (epoch == nullptr) return nullptr;
  recent_until_ = cursor_.sure_until(*epoch->slot);
  return recent_ = epoch->slot.get();
}

void Ingress::route(RealHandle packet) {
  const Slot* const slot = slot_at(packet->time);
  if (slot == nullptr) {
    held_.push_back(std::move(packet));
    return std::push_heap(held_.begin(), held_.end(), is_later);
  }

  const NodeId satellite =
      owner_of(setup_.network, *slot, packet->node, slot->column_of[index_of(packet->entry.to)],
               [&] { return split_key_of(setup_.demand.connections(), packet->entry); });
  unsigned worker = 0;
  if (satellite != kNoNode) {
    if (!setup_.runs(*slot, satellite))
      return real_exits_.send_to_host(std::move(packet), slot->host_of[index_of(satellite)],
                                      Bound::kForRouter);
    worker = setup_.workers_in(*slot)[index_of(satellite)];
  }
  const RealHandle refused = exchange_.queues_of(worker).mailbox.post(std::move(packet));
  ensure(!refused, "a worker's mailbox is open");
}

RunTime Ingress::retry() {
  // No worker passes a packet's time before it has the packet.
  const RunTime progress = watermarks_.progress[0].get();
  cursor_.move_to(progress);
  recent_until_ = RunTime::min();
  in_sight_until_ = progress + kSettleAhead;

  while (!held_.empty() && slot_at(held_.front()->time) != nullptr) {
    std::pop_heap(held_.begin(), held_.end(), is_later);
    RealHandle packet = std::move(held_.back());
    held_.pop_back();
    route(std::move(packet));
  }
  return held_.empty() ? kNever : held_.front()->time;
}

EdgeIngress::EdgeIngress(const EngineSetup& setup, Timeline& timeline, Exchange& exchange,
                         Watermarks& watermarks, RealExits& real_exits)
    : network_(setup.network),
      host_(setup.host),
      is_front_(setup.is_front),
      cells_(exchange.cells),
      real_exits_(real_exits),
      watermarks_(watermarks),
      ingress_(setup, timeline, exchange, watermarks, real_exits),
      share_(watermarks.add_edge_share()) {}

void EdgeIngress::inject(RealHandle packet) noexcept {
  if (network_.meet_on_ground(packet->entry.from, packet->entry.to))
    return real_exits_.send_home(std::move(packet));
  if (packet->for_cell == ForCell::kNo) return ingress_.route(std::move(packet));
  packet->time += cells_.lag(Direction::kUp);
  real_exits_.send_to_keeper(std::move(packet));
}

void EdgeIngress::advance(const EdgeMarks& marks) noexcept {
  const RunTime held = ingress_.retry();
  const RunTime at_keepers =
      marks.into_cells == kNever ? held : std::min(held, marks.into_cells + cells_.lag(Direction::kUp));
  const auto raise = [&](Watermarks::FromEdge& to, bool is_near, RunTime latest) {
    to.gateways[share_].raise_to(std::min(is_near ? marks.at_gateways : marks.elsewhere, latest));
    to.satellites[share_].raise_to(std::min(is_near ? marks.watermark : marks.elsewhere, latest));
  };
  raise(watermarks_.edge, true, at_keepers);
  for (size_t host = 0; host < watermarks_.edge_to.size(); ++host)
    raise(watermarks_.edge_to[host], contains(marks.hosts, static_cast<HostId>(host)),
          cells_.is_split() ? at_keepers : held);
}

void EdgeIngress::read_progress(std::span<RunTime> hosts) const noexcept {
  if (is_front_) return (void)std::ranges::fill(hosts, watermarks_.progress.least());
  for (size_t host = 0; host < hosts.size(); ++host) hosts[host] = watermarks_.peer_progress[host].get();
  hosts[index_of(host_)] = watermarks_.progress.least();
}

}  // namespace skein
