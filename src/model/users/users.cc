#include "model/users/users.hh"

#include "model/routing/ground_routes.hh"
#include "model/topology/logarithm.hh"
#include "model/traffic/user_ends.hh"
#include "model/users/shared_path.hh"

namespace skein {
namespace {

// Each of the four octaves below the longest is as likely.
Nanos draw_reaction(Random& random) {
  constexpr uint32_t kOctaves = 4, kHalfNs = Users::kLongestReaction.count() / 2;
  const uint32_t drawn = random.below(kOctaves * kHalfNs);
  return Nanos{(kHalfNs + drawn / kOctaves) >> (drawn % kOctaves)};
}

}  // namespace

Users::Users(const Network& network, const Demand& demand, ConnectionEnds& ends)
    : tallies(network.scenario().traffic.size()),
      playbacks(tallies.size()),
      network_(network),
      demand_(demand),
      connections_(demand.connections()),
      ends_(ends) {
  const Scenario& scenario = network.scenario();
  for (const Traffic& traffic : scenario.traffic) {
    entries_.push_back({traffic.users ? &*traffic.users : nullptr,
                        key_of(scenario.seed, Purpose::kUsers, entries_.size()),
                        std::min(traffic.stop, RunTime{scenario.duration})});
  }
}

void Users::stop_at(RunTime time) {
  for (EntryState& entry : entries_) entry.stop = std::min(entry.stop, time);
}

// It does not depend on how many users the other entries have.
uint64_t Users::key_of_user(uint32_t connection, uint32_t entry) const {
  return key_of(entries_[entry].key, connection - connections_.first_of_entry(entry));
}

void Users::start_sender(uint32_t connection, RunTime time) {
  ConnectionEnds::Sending& end = ends_.sending[connection] = {.connection = connections_.all()[connection]};
  const uint32_t entry = end.connection.entry;
  const UserSettings& settings = *entries_[entry].settings;
  const RunTime start = std::max(time, network_.scenario().traffic[entry].start);
  end.deadline = settings.backs_off()
                     ? end.application.first_time(settings, key_of_user(connection, entry), start)
                     : millis_from(start);
}

void Users::start_receiver(uint32_t connection) {
  ends_.receiving[connection] = {.connection = connections_.all()[connection]};
}

void Users::reconnect_sender(uint32_t connection, RunTime time) {
  ConnectionEnds::Sending& end = ends_.sending[connection];
  end.tcp = {};
  end.application.lose_connection();
  end.deadline = std::max(end.application.is_fetching() ? 0 : end.deadline, millis_from(time));
}

void Users::close_sender(uint32_t connection) {
  ConnectionEnds::Sending& end = ends_.sending[connection];
  end.application.count_stall(millis_from(entries_[end.connection.entry].stop),
                              tallies[end.connection.entry]);
  if (end.application.runs_dry() != kNoDeadline)
    playbacks[end.connection.entry].push_back({connection, Playback::kClosed});
}

// Adds a packet that lacks only its birth and its word.
[[gnu::always_inline]] inline Newborn& Users::address(uint32_t connection, const UserConnection& ends,
                                                      bool is_ack, const Slot& slot) {
  const UserSettings& settings = *entries_[ends.entry].settings;
  Newborn& packet = newborn.append();
  packet.from = is_ack ? ends.to : ends.from;
  packet.to = is_ack ? ends.from : ends.to;
  packet.bytes = is_ack ? kAckBytes : kDataPacketBytes;
  packet.ground_delay = settings.ground_delay;
  const auto satellite_of = [&](NodeId end) { return satellite_of_end(network_, slot, settings, end); };
  uint32_t way = 0;
  if (ends.pop != UserConnection::kNoPop) {
    const bool is_from_pop = network_.is_router(packet.from);
    way = best_fibre(network_, slot, settings, ends.pop, satellite_of(is_from_pop ? packet.to : packet.from),
                     is_from_pop);
    const Fibre& fibre = network_.scenario().pops[ends.pop].fibres[way];
    (is_from_pop ? packet.from : packet.to) = network_.gateway_node(fibre.gateway);
    packet.ground_delay += fibre.delay;
  }
  if (settings.along && !network_.is_router(packet.from)) packet.from = satellite_of(packet.from);
  packet.identity.flow = connections_.number_of({connection, way, is_ack});
  return packet;
}

// Sends what the window allows, and sets the timer again.
void Users::send(uint32_t connection, RunTime now, const Slot& slot, bool must_send) {
  ConnectionEnds::Sending& end = ends_.sending[connection];
  end.deadline = millis_from(now + end.tcp.patience());
  if (!must_send && !end.tcp.may_send()) return;
  if (now < paused_until_) [[unlikely]] {
    end.deadline = millis_from(paused_until_);
    return;
  }
  Random random{key_of_user(connection, end.connection.entry) + static_cast<uint64_t>(to_ns(now))};
  // They leave back to back, as Linux's do. Spread out, they would meet a full queue less often than real
  // ones.
  const RunTime leaves = now + draw_reaction(random);
  do {
    end.last_birth = std::max(leaves, end.last_birth + Nanos{1});
    Newborn& packet = address(connection, end.connection, false, slot);
    packet.identity.born = end.last_birth;
    packet.identity.word = end.tcp.send(now);
    if (packet.identity.is_headers_only()) packet.bytes = kAckBytes;
    ++tallies[end.connection.entry].sent;
  } while (end.tcp.may_send());
}

void Users::wake(uint32_t connection, const Epoch& epoch) {
  ConnectionEnds::Sending& end = ends_.sending[connection];
  const uint32_t entry = end.connection.entry;
  const UserSettings& settings = *entries_[entry].settings;
  const RunTime now = time_at(end.deadline);
  if (now >= entries_[entry].stop || now < paused_until_) {
    end.deadline = now < paused_until_ ? millis_from(paused_until_) : kNoDeadline;
    return;
  }
  if (!settings.backs_off()) return offer_load(connection, epoch);
  if (end.tcp.is_done()) {
    end.application.begin(settings, key_of_user(connection, entry), end.deadline, end.tcp, tallies[entry]);
  } else if (!end.tcp.may_send()) {
    end.tcp.expire(settings.control);
    ++tallies[entry].timeouts;
  }
  send(connection, now, *epoch.slot, true);
}

// A millisecond of a Poisson process.
void Users::offer_load(uint32_t connection, const Epoch& epoch) {
  ConnectionEnds::Sending& end = ends_.sending[connection];
  const uint32_t number = end.connection.entry;
  EntryState& entry = entries_[number];
  if (std::exchange(entry.gap_until, epoch.end) != epoch.end) {
    const auto [from, to] = entry.settings->along.value();
    const double bps =
        entry.settings->busy / entry.settings->flows *
        narrowest_shared_bps(network_, epoch, network_.terminal_node(from), network_.terminal_node(to));
    entry.mean_gap_ns = bps > 0 ? 8e9 * mean_packet_bytes(network_.scenario().traffic[number]) / bps : 0;
  }
  const RunTime now = time_at(end.deadline++);
  if (entry.mean_gap_ns == 0) return;
  const auto span_ns = static_cast<double>((std::min(time_at(end.deadline), entry.stop) - now).count());
  Random random{key_of(key_of_user(connection, number), end.deadline)};
  const auto gap_ns = [&] { return std::max(0.0, -portable_log(1 - random.uniform())) * entry.mean_gap_ns; };
  double since_ns = gap_ns();
  while (since_ns < span_ns) {
    end.last_birth = std::max(now + Nanos{static_cast<int64_t>(since_ns)}, end.last_birth + Nanos{1});
    Newborn& packet = address(connection, end.connection, false, *epoch.slot);
    packet.identity.word = 0;
    packet.identity.born = end.last_birth;
    packet.bytes = demand_.packet_bytes(packet.identity);
    ++tallies[number].sent;
    since_ns += gap_ns();
  }
}

void Users::take_data(uint32_t connection, uint32_t word, RunTime now, const Epoch& epoch) {
  ConnectionEnds::Receiving& end = ends_.receiving[connection];
  const EntryState& entry = entries_[end.connection.entry];
  UserTally& tally = tallies[end.connection.entry];
  ++tally.received;
  tally.marked += word & Identity::kMarked;
  if (now >= entry.stop || !entry.settings->backs_off()) return;
  for (int answers = end.tcp.take(word, now); answers > 0; --answers) {
    end.last_birth = std::max(now, end.last_birth + Nanos{1});
    Newborn& packet = address(connection, end.connection, true, *epoch.slot);
    packet.identity.born = end.last_birth;
    packet.identity.word = end.tcp.acknowledge();
  }
}

void Users::take_acknowledgement(uint32_t connection, uint32_t word, RunTime now, const Epoch& epoch) {
  ConnectionEnds::Sending& end = ends_.sending[connection];
  const uint32_t entry = end.connection.entry;
  const UserSettings& settings = *entries_[entry].settings;
  if (now >= entries_[entry].stop) return;
  const tcp::TcpSender::News news = end.tcp.take(word, now, settings.control);
  if (!news.is_progress) return;
  UserTally& tally = tallies[entry];
  tally.confirmed_bytes += uint64_t{news.confirmed} * kPayloadBytes;
  tally.found_lost += news.lost;
  tally.round_trips += news.round_trip > Nanos{0} ? 1 : 0;
  tally.round_trips_us += static_cast<uint64_t>(news.round_trip.count()) / 1000;
  if (!end.tcp.is_done()) return send(connection, now, *epoch.slot, false);
  const uint64_t key = key_of_user(connection, entry);
  tally.confirmed_bytes -= end.application.padding(settings, key);
  end.deadline = end.application.finish(settings, key, now, tally);
  if (end.application.runs_dry() != kNoDeadline)
    playbacks[entry].push_back({connection, end.application.runs_dry()});
}

}  // namespace skein
