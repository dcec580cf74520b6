#include "dataplane/engine/cell_keeper.hh"

#include "model/topology/cells.hh"

namespace skein {

CellKeeper::CellKeeper(const Parts& parts)
    : my_(parts),
      network_(parts.setup.network),
      plan_(parts.exchange.cells),
      cursor_(parts.timeline, EpochCursor::Needs::kLinks),
      has_members_(index_of(network_.terminal_node(network_.terminals())) / kNodesInBlock + 1),
      by_number_(network_.scenario().cells.size()) {
  for (uint32_t number = 0; number < by_number_.size(); ++number) {
    for (const uint32_t terminal : members_of(network_, number))
      has_members_[index_of(network_.terminal_node(terminal)) / kNodesInBlock] = 1;
  }
}

// Before each epoch, so that a lost host's cell has its members' links recorded even if no packet comes.
void CellKeeper::make_own_cells(RunTime time) {
  for (uint32_t number = 0; number < by_number_.size(); ++number) {
    if (my_.exchange.keeper_of(number, time) == my_.setup.host &&
        plan_.worker_of(number) == my_.dispatcher.worker())
      cell(number);
  }
}

CellKeeper::Kept& CellKeeper::cell(uint32_t number) {
  if (by_number_[number] == nullptr) [[unlikely]] {
    const Beam::Context context{network_, my_.setup.demand,   cursor_, my_.setup.recorder, *this,
                                memory_,  plan_.least_delay()};
    by_number_[number] = &cells_.emplace_back(context, number, done_until_);
  }
  return *by_number_[number];
}

CellKeeper::Kept& CellKeeper::cell_with(NodeId member) { return cell(cell_of(network_, member).value()); }

std::span<TimedPacket> CellKeeper::send_down(std::span<TimedPacket> packets, EpochCursor& cursor,
                                             const Slot& slot, RunTime window_start) {
  if (my_.users != nullptr) packets = my_.users->end_beside_endpoints(packets, slot, window_start);
  if (by_number_.empty()) return packets;
  const uint8_t* const has_members = has_members_.data();
  size_t others = 0;
  for (TimedPacket& one : packets) {
    if (has_members[index_of(one.packet.to()) / kNodesInBlock] == 0 ||
        !send_to_cell(one, cursor, slot, window_start))
      packets[others++] = std::move(one);
  }
  return packets.first(others);
}

[[gnu::noinline]] bool CellKeeper::send_to_cell(TimedPacket& one, EpochCursor& cursor, const Slot& slot,
                                                RunTime window_start) {
  const std::optional<uint32_t> number = cell_of(network_, one.packet.to());
  if (!number) return false;
  const RunTime due = one.time + plan_.lag(Direction::kDown);
  const HostId host = my_.exchange.keeper_of(*number, due);
  if (one.time >= slot.end &&
      LinkOutlook{cursor, one.packet.course.node(), one.packet.to(), one.time, {}}.is_cut(slot.end,
                                                                                          one.time)) {
    const RunTime reached = window_start + Nanos{one.packet.course.offset_ns()};
    my_.fates.drop(std::move(one.packet), reached, Fate::kNoLink, Detail::kNone);
  } else if (host != my_.setup.host) {
    my_.fates.hand_to_host(std::move(one.packet), due, entry_point_of_cell(network_, *number), host,
                           my_.post.to_host(host));
  } else if (const unsigned worker = plan_.worker_of(*number); worker != my_.dispatcher.worker()) {
    my_.post.to_keeper(worker).append(due) = {std::move(one.packet), due};
  } else {
    take_down(std::move(one.packet), due);
  }
  return true;
}

void CellKeeper::take_birth(Packet packet) {
  const Identity& identity = my_.buffers[packet.buffer()];
  const NodeId member = my_.setup.demand.flow(identity.flow).from;
  if (my_.users != nullptr && !cell_of(network_, member))
    return my_.users->take_birth(std::move(packet), identity.born);
  const uint32_t bytes = my_.fates.bytes_of(packet);
  cell_with(member).up.offer(std::move(packet), identity, network_.terminal_of(member), bytes, identity.born);
}

void CellKeeper::take_down(Packet packet, RunTime due) {
  if (my_.users != nullptr &&
      !(is_synthetic_terminal(network_, packet.to()) && cell_of(network_, packet.to())))
    return my_.users->take(std::move(packet), due);
  const Identity& identity = my_.buffers[packet.buffer()];
  const uint32_t bytes = my_.fates.bytes_of(packet);
  const NodeId member = packet.to();
  cell_with(member).down.offer(std::move(packet), identity, network_.terminal_of(member), bytes,
                               due - plan_.lag(Direction::kDown));
}

void CellKeeper::take_down(std::span<TimedPacket> packets) {
  if (by_number_.empty()) {
    for (TimedPacket& one : packets) my_.users->take(std::move(one.packet), one.time);
  } else {
    for (TimedPacket& one : packets) take_down(std::move(one.packet), one.time);
  }
}

void CellKeeper::take(RealHandle packet) {
  const bool is_up = std::exchange(packet->for_cell, ForCell::kNo) == ForCell::kUp;
  packet->reached = packet->time - plan_.lag(is_up ? Direction::kUp : Direction::kDown);
  packet->time = std::max(packet->reached, packet->joins_cell);
  if (is_up) packet->node = packet->entry.from;
  Kept& kept = cell_with(is_up ? packet->entry.from : packet->entry.to);
  (is_up ? kept.up : kept.down).offer(std::move(packet));
}

void CellKeeper::run(RunTime end) {
  const RunTime until = std::max(done_until_, end - plan_.lag(Direction::kDown));
  if (until >= next_epoch_) {
    make_own_cells(until);
    next_epoch_ = network_.epoch_start(network_.epoch_at(until) + 1);
  }
  done_until_ = until;
  for (Kept& kept : cells_) {
    kept.up.run_until(end - plan_.lag(Direction::kUp));
    kept.down.run_until(done_until_);
  }
  // A beam is still in the epoch that ends at `done_until_`.
  cursor_.move_to(done_until_ - Nanos{1});
}

void CellKeeper::lose(Direction direction, CellPacket packet, RunTime time, Fate fate, Detail detail) {
  if (packet.packet) {
    packet.packet->time = time;
    return my_.real_exits.drop(std::move(packet.packet), fate, detail);
  }
  if (direction == Direction::kUp || packet.route.satellite == kNoNode)
    return my_.fates.drop_on_ground(std::move(packet.synthetic), time, fate);
  packet.synthetic.course.move_to(packet.route.satellite);
  my_.fates.drop(std::move(packet.synthetic), time, fate, detail);
}

void CellKeeper::land(Direction direction, CellPacket packet, RunTime arrival) {
  if (!packet.packet) {
    packet.synthetic.course.move_to(packet.route.satellite);
    packet.synthetic.course.count_hop();
    if (packet.label.ecn == Ecn::kCe) my_.buffers[packet.synthetic.buffer()].mark();
    if (direction == Direction::kDown) return my_.deliveries.add(std::move(packet.synthetic), arrival);
    return my_.dispatcher.add(std::move(packet.synthetic), arrival, nullptr);
  }
  if (direction == Direction::kDown) {
    packet.packet->node = packet.route.satellite;
    packet.packet->for_cell = ForCell::kLanded;
    return my_.real_exits.send_home(std::move(packet.packet));
  }
  const bool expires = packet.packet->hops >= packet.packet->entry.hop_limit();
  std::optional<Packet> onward = my_.real_exits.wrap(std::move(packet.packet));
  if (expires) onward = my_.real_exits.expire(std::move(*onward), arrival, arrival);
  if (onward) my_.dispatcher.add(std::move(*onward), arrival, nullptr);
}

void CellKeeper::sample(Direction direction, const LinkSample& link, Nanos backlog) {
  const auto [half, is_first] = half_samples_.try_emplace({link.epoch, link.endpoint});
  LinkSample& sample = half->second;
  const Nanos up_queue = direction == Direction::kUp ? backlog : sample.up_queue;
  if (direction == Direction::kDown) {
    sample = link;
    sample.down_queue = backlog;
  }
  sample.up_queue = up_queue;
  if (is_first) return;
  const uint32_t number = cell_of(network_, network_.endpoint_node(link.endpoint)).value();
  if (my_.exchange.keeper_of(number, network_.epoch_start(index_of(link.epoch))) == my_.setup.host &&
      !my_.exchange.is_lost(my_.setup.placement.host_of_endpoint[index_of(link.endpoint)]))
    my_.setup.recorder.write(sample);
  half_samples_.erase(half);
}

void CellKeeper::finish() {
  for (Kept& kept : cells_) {
    kept.up.finish();
    kept.down.finish();
  }
}

void CellKeeper::add_to(Census& census) const {
  for (const Kept& kept : cells_) {
    for (const Beam* beam : {&kept.up, &kept.down})
      beam->show_all([&](const Packet& packet) { census.add(packet); });
  }
}

}  // namespace skein
