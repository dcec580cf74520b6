#include "dataplane/peers/transit.hh"

#include <algorithm>
#include <iterator>

namespace skein {
namespace {

void raise_mark(std::atomic<RunTime>& mark, RunTime time) {
  for (RunTime known = mark; known < time && !mark.compare_exchange_weak(known, time);) {
  }
}

}  // namespace

void Transit::send(std::vector<Queues> outgoing) {
  for (size_t host = 0; host < outgoing.size(); ++host) {
    if (outgoing[host].empty()) continue;
    Peer& peer = peers_[host];
    const std::lock_guard lock{peer.mutex};
    if (!peer.is_lost) std::ranges::move(outgoing[host], std::back_inserter(peer.outgoing));
  }
}

void Transit::close(HostSet to, Cargo cargo, RunTime time) {
  for (const HostId host : hosts_in(to))
    raise_mark(peers_[index_of(host)].closed_here[index_of(cargo)], time);
}

bool Transit::has_come(HostSet from, Cargo cargo, RunTime slot_start) const {
  for (; from != 0; from &= from - 1) {
    if (peers_[index_of(lowest_of(from))].closed_there[index_of(cargo)].load() <= slot_start) return false;
  }
  return true;
}

Transit::Queues Transit::take(Cargo cargo, uint32_t epoch) {
  const std::lock_guard lock{arrivals_mutex_};
  auto& [by_epoch, taken] = arrivals_[index_of(cargo)];
  taken = std::max(taken, epoch);
  Queues all;
  while (!by_epoch.empty() && by_epoch.begin()->first <= epoch) {
    std::ranges::move(by_epoch.begin()->second, std::back_inserter(all));
    by_epoch.erase(by_epoch.begin());
  }
  return all;
}

void Transit::lose(HostId peer) {
  Peer& lost = peers_[index_of(peer)];
  const std::lock_guard lock{lost.mutex};
  lost.is_lost = true;
  lost.outgoing.clear();
  for (std::atomic<RunTime>& mark : lost.closed_there) mark = kNever;
}

CargoMarks Transit::closed(HostId to) const {
  const Marks& marks = peers_[index_of(to)].closed_here;
  return {marks[0].load(), marks[1].load()};
}

bool Transit::append(HostId to, std::string& frame) {
  Peer& peer = peers_[index_of(to)];
  const std::lock_guard lock{peer.mutex};
  while (!peer.outgoing.empty() && frame.size() < kFullFrame) {
    QueueState& next = peer.outgoing.front();
    if (next.bytes.size() - peer.bytes_sent > kFullFrame) {
      append_queue({.cargo = next.cargo,
                    .of = next.of,
                    .epoch = next.epoch,
                    .number = next.number,
                    .bytes = next.bytes.substr(peer.bytes_sent, kFullFrame),
                    .goes_on = true},
                   frame);
      peer.bytes_sent += kFullFrame;
    } else {
      next.bytes.erase(0, std::exchange(peer.bytes_sent, 0));
      append_queue(next, frame);
      peer.outgoing.pop_front();
    }
  }
  return peer.outgoing.empty();
}

bool Transit::receive(const Network& network, HostId from, Queues queues, const CargoMarks& marks) {
  const auto is_closed = [&](const QueueState& state) {
    return index_of(state.cargo) < marks.size() &&
           has_come(only(from), state.cargo, network.epoch_start(state.epoch));
  };
  if (std::ranges::any_of(queues, is_closed)) return false;
  if (!queues.empty()) {
    const std::lock_guard lock{arrivals_mutex_};
    std::string& first_bytes = peers_[index_of(from)].first_bytes;
    for (QueueState& state : queues) {
      if (!first_bytes.empty()) state.bytes = std::exchange(first_bytes, {}) + state.bytes;
      if (state.goes_on) {
        first_bytes = std::move(state.bytes);
        continue;
      }
      Arrivals& arrivals = arrivals_[index_of(state.cargo)];
      if (state.epoch <= arrivals.taken) ++late_;
      arrivals.by_epoch[state.epoch].push_back(std::move(state));
    }
  }
  for (size_t cargo = 0; cargo < marks.size(); ++cargo)
    raise_mark(peers_[index_of(from)].closed_there[cargo], marks[cargo]);
  return true;
}

}  // namespace skein
