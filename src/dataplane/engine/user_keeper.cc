#include "dataplane/engine/user_keeper.hh"

#include "base/errors.hh"
#include "base/prefetch.hh"
#include "dataplane/peers/handoff.hh"
#include "model/link/link_outlook.hh"
#include "model/topology/cells.hh"

namespace skein {

UserKeeper::UserKeeper(Parts parts)
    : my_(std::move(parts)),
      network_(my_.setup.network),
      connections_(my_.setup.demand.connections()),
      handoff_time_(handoff_time(network_)),
      lookahead_(least_user_delay(network_)),
      follows_pairs_(std::ranges::any_of(network_.scenario().traffic,
                                         [](const Traffic& one) { return one.users && one.users->along; })),
      users_(my_.setup, my_.exchange, my_.store, my_.dispatcher.worker()),
      arriving_(my_.pools.expected_per_worker / 2, my_.pools.capacity()),
      unborn_(my_.pools.expected_per_worker / 16, my_.pools.capacity()) {
  my_.deliveries.divert_to(landings_);
}

std::span<TimedPacket> UserKeeper::end_beside_endpoints(std::span<TimedPacket> packets, const Slot& slot,
                                                        RunTime window_start) {
  if (!follows_pairs_) return packets;
  size_t others = 0;
  for (TimedPacket& one : packets) {
    const RunTime reached = window_start + Nanos{one.packet.course.offset_ns()};
    if (is_synthetic_terminal(network_, one.packet.to())) {
      packets[others++] = std::move(one);
    } else if (one.time >= slot.end &&
               LinkOutlook{my_.cursor, one.packet.course.node(), kNoNode, reached}.time_of_down(slot.end,
                                                                                                one.time)) {
      my_.fates.drop(std::move(one.packet), reached, Fate::kNoLink, Detail::kNoRoute);
    } else {
      landings_.append() = std::move(one);
    }
  }
  return packets.first(others);
}

void UserKeeper::run(const Epoch& epoch, const BirthSupply& births) {
  const RunTime start = arriving_.now();
  if (start == epoch.start && births.gaps().cover(start)) users_.pause_until(epoch.end);
  deliver_arrivals();
  const std::span<const Newborn> newborn = users_.run(start, epoch, births.stop_time());
  my_.fates.totals.synthetic.offered += newborn.size();
  for (const Newborn& one : newborn) bear(one, *epoch.slot, start + kWindow);
  book_uplinks(epoch);
  my_.dispatcher.send_from_gateways(at_gateways_, *epoch.slot);
  at_gateways_.clear();
  // What the next two windows will read first.
  arriving_.peek(0, [&](std::span<Packet> packets) {
    for (const Packet& packet : packets) __builtin_prefetch(&my_.pools.buffers[packet.buffer()], 1);
  });
  arriving_.peek(1, [](std::span<const Packet> packets) { prefetch_all(packets); });
}

void UserKeeper::deliver_arrivals() {
  BufferPool& buffers = my_.pools.buffers;
  const RunTime start = arriving_.now();
  arriving_.turn([&](std::span<Packet> packets) {
    for (Packet& packet : packets) {
      const Identity& identity = buffers[packet.buffer()];
      const uint32_t offset_ns = packet.course.offset_ns();
      if (connections_.has_flow(identity.flow)) users_.arrive(identity, offset_ns);
      my_.deliveries.add_for_good(std::move(packet), start + Nanos{offset_ns});
    }
  });
}

[[gnu::always_inline]] inline void UserKeeper::bear(const Newborn& newborn, const Slot& slot,
                                                    RunTime window_end) {
  const auto& [identity, from, end, bytes, ground_delay] = newborn;
  const NodeId to = follows_pairs_ ? connections_.flow(connections_.part_of(identity.flow)).to : end;
  if (from == kNoNode) return my_.fates.count_end(identity, Fate::kNoLink, identity.born, 0);
  const bool is_at_router = network_.is_router(from);
  const uint32_t column = slot.column_of[index_of(to)];
  std::optional<Packet> packet =
      my_.fates.admit(identity, to, bytes, {is_at_router ? from : NodeId{}, column, 0});
  if (!packet) return;
  if (is_at_router) {
    const RunTime arrival = identity.born + ground_delay;
    if (arrival >= my_.dispatcher.present_until() || network_.is_satellite(from))
      return my_.dispatcher.add(std::move(*packet), arrival, nullptr);
    prefetch_port(slot, from, column);
    TimedPacket& one = at_gateways_.append();
    one.packet = std::move(*packet);
    one.time = arrival;
    return;
  }
  if (cell_of(network_, from)) return my_.send_up_from_cell(std::move(*packet));
  if (identity.born >= window_end) return unborn_.add(std::move(*packet), identity.born);
  Climber& climber = climbers_.append();
  climber.packet = std::move(*packet);
  climber.identity = identity;
  climber.terminal = network_.terminal_of(from);
  climber.bytes = bytes;
}

// An uplink takes its terminal's packets by time, and then by flow.
void UserKeeper::book_uplinks(const Epoch& epoch) {
  unborn_.turn([&](std::span<Packet> packets) {
    for (Packet& packet : packets) {
      const Identity& identity = my_.pools.buffers[packet.buffer()];
      const uint32_t terminal = network_.terminal_of(my_.setup.demand.flow(identity.flow).from);
      const uint32_t bytes = my_.fates.bytes_of(packet);
      my_.store.uplinks.prefetch(terminal);
      packet.course.aim_at(epoch.slot->column_of[index_of(packet.to())]);
      climbers_.append() = {std::move(packet), identity, terminal, bytes};
    }
  });
  if (climbers_.size() == 0) return;
  const auto turn = [](const Climber& one) { return std::pair{one.identity.born, one.identity.flow}; };
  if (!std::ranges::is_sorted(climbers_, {}, turn)) std::ranges::sort(climbers_, {}, turn);

  Climber* const linked = climbers_.begin();
  terminals_.clear();
  for (Climber& one : climbers_) {
    const NodeId satellite = epoch.slot->satellite_of[one.terminal];
    if (satellite == kNoNode) {
      my_.fates.drop_on_ground(std::move(one.packet), one.identity.born, Fate::kNoLink);
      continue;
    }
    one.packet.course.move_to(satellite);
    terminals_.append() = one.terminal;
    if (Climber& place = linked[terminals_.size() - 1]; &place != &one) place = std::move(one);
  }
  my_.store.uplinks.refresh_all(epoch, terminals_);
  my_.store.uplinks.book_all(
      my_.cursor, epoch, terminals_.size(),
      [=](size_t at) {
        return AccessLinks::Entrant{linked[at].terminal, linked[at].bytes, linked[at].identity.born};
      },
      [=](size_t at) {
        const Identity& it = linked[at].identity;
        return Passenger{it.born, it.flow, it.word, linked[at].packet.to(), 0, it.born};
      },
      [&](size_t at, std::optional<Booking> booking) {
        Packet packet = std::move(linked[at].packet);
        if (!booking) return my_.fates.set_aside(std::move(packet));
        if (booking->fate != Fate::kDelivered)
          return my_.fates.drop_on_ground(std::move(packet), linked[at].identity.born, booking->fate);
        packet.course.count_hop();
        my_.dispatcher.send(std::move(packet), booking->arrival, *epoch.slot);
      });
  climbers_.clear();
}

void UserKeeper::send_landings(const Slot& slot) {
  BufferPool& buffers = my_.pools.buffers;
  const uint16_t* const keepers = connections_.keepers_of_terminals();
  const RunTime start = arriving_.now() - kWindow, soonest = start + lookahead_;
  // This window has booked the packets that waited for their handoffs. And after the run's end, a satellite
  // may have sunk lower than any lookahead allows for.
  const bool may_be_sooner = (slot.number > 0 && start == slot.start + handoff_time_) ||
                             start >= RunTime{network_.scenario().duration};
  const RunTime floor = may_be_sooner ? soonest : RunTime{};
  const size_t cells = network_.scenario().cells.size();

  for (const TimedPacket& one : landings_) {
    const void* const buffer = &buffers[one.packet.buffer()];
    const NodeId to = one.packet.to();
    __builtin_prefetch(is_synthetic_terminal(network_, to) ? keepers + network_.terminal_of(to) : buffer);
  }
  // A terminal's keeper gets all its packets, so their buffers need not be read here.
  size_t at_routers = 0;
  for (TimedPacket& one : landings_) {
    if (!is_synthetic_terminal(network_, one.packet.to())) {
      landings_[at_routers++] = std::move(one);
    } else if (const uint16_t keeper = keepers[network_.terminal_of(one.packet.to())];
               keeper == Connections::kNoKeeper) {
      my_.deliveries.add_for_good(std::move(one.packet), one.time);
    } else if (keeper < cells) {
      take(std::move(one.packet), one.time);
    } else {
      send_to_keeper(std::move(one.packet), std::max(one.time, floor), keeper, soonest);
    }
  }
  const std::span<TimedPacket> others{landings_.begin(), at_routers};
  for (const TimedPacket& one : others) {
    const uint32_t flow = buffers[one.packet.buffer()].flow;
    if (connections_.has_flow(flow))
      __builtin_prefetch(&connections_.all()[connections_.part_of(flow).connection]);
  }
  for (TimedPacket& one : others) {
    const uint32_t flow = buffers[one.packet.buffer()].flow;
    if (!connections_.has_flow(flow)) {
      my_.deliveries.add_for_good(std::move(one.packet), one.time);
      continue;
    }
    const Connections::Part part =
        connections_.as_landed(connections_.part_of(flow), one.packet.to(), one.packet.course.node());
    const UserConnection& connection = connections_.all()[part.connection];
    send_to_keeper(std::move(one.packet), one.time + connections_.ground_delay(part),
                   part.is_ack ? connection.senders_keeper : connection.receivers_keeper, soonest);
  }
  landings_.clear();
}

// A packet that broke the lookahead would mostly still come in time, so digests would seldom show it.
[[gnu::always_inline]] inline void UserKeeper::send_to_keeper(Packet packet, RunTime due, uint32_t keeper,
                                                              RunTime soonest) {
  ensure(due >= soonest, "a packet is sent to its keeper a whole lookahead before it is due");
  HostId host = my_.setup.placement.hosts == 1 ? my_.setup.host : my_.exchange.keeper_of(keeper, due);
  if (const Nanos slack = network_.scenario().background.slack; host != my_.setup.host && slack > Nanos{0}) {
    my_.pools.buffers[packet.buffer()].note_parking();
    host = my_.exchange.keeper_of(keeper, due += slack);
  }
  if (host != my_.setup.host) {
    my_.fates.hand_to_host(std::move(packet), due, entry_point_of_cell(network_, keeper), host,
                           my_.post.to_host(host));
  } else if (const unsigned worker = my_.exchange.cells.worker_of(keeper);
             worker != my_.dispatcher.worker()) {
    TimedPacket& posted = my_.post.to_keeper(worker).append(due);
    posted.packet = std::move(packet);
    posted.time = due;
  } else {
    take(std::move(packet), due);
  }
}

void UserKeeper::add_to(Census& census) {
  for (TimingWheel* wheel : {&arriving_, &unborn_})
    wheel->show_all([&](const Packet& packet) { census.add(packet); });
  for (const TimedPacket& one : landings_) census.add(one.packet);
}

}  // namespace skein
