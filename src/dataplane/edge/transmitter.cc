#include "dataplane/edge/transmitter.hh"

#include <mutex>

#include "apps/sandbox/lan.hh"

namespace skein {
namespace {

// A few sends. A transmitter that is behind then lets its thread see to the others.
constexpr Nanos kLongestTurn = std::chrono::microseconds{40};
// A packet that the kernel refuses is offered again, and is late if that takes long. Packets are dropped only
// when their station has taken none for a while.
constexpr Nanos kRetryAfter = std::chrono::microseconds{100},
                kLongestRefusal = std::chrono::milliseconds{500};
// How stale the transmitter's knowledge of a station may be: of its interface, and of what it has taken.
constexpr Nanos kLookEvery = std::chrono::microseconds{125};
// Only a flood of questions leaves so many answers waiting, and one that gets none asks again.
constexpr size_t kMostAnswers = 1024;

// Segments that are already late are joined, which helps to catch up. No others are: the receiver answers a
// run with one acknowledgement, so its traffic would depend on how busy the host is.
SegmentRun first_run_of(const std::deque<RealHandle>& ready, RunTime now) {
  SegmentRun run{ready.front()->bytes()};
  while (run.size() < ready.size() && now - ready[run.size()]->time > kLateAfter &&
         run.extend(ready[run.size()]->bytes())) {
  }
  return run;
}

}  // namespace

Transmitter::Transmitter(const Setup& setup, StationShare share, Sandbox& sandbox)
    : setup_(setup),
      share_(share),
      posted_(setup.pool),
      timers_(share.size_among(setup.stations.size())),
      lan_rows_(setup.accounts) {
  for (size_t place = 0; place < share.size_among(setup.stations.size()); ++place) {
    destinations_.emplace_back(sandbox, share.station_at(place));
    if (!sandbox.is_steered()) destinations_.back().sender.stamp_sends();
  }
}

void Transmitter::post(RealHandle packet) noexcept {
  if (const RealHandle refused = posted_.post(std::move(packet)))
    setup_.accounts.drop(*refused, Fate::kHostLost);
}

bool Transmitter::post_answer(NodeId asker, std::string frame) {
  const std::lock_guard lock{answers_mutex_};
  if (answers_.size() >= kMostAnswers) return false;
  answers_.emplace_back(asker, std::move(frame));
  has_answers_ = true;
  return true;
}

void Transmitter::finish() {
  retire();
  posted_.close([this](RealHandle packet) { keep(std::move(packet)); });
  Accounts::Deliveries deliveries{setup_.accounts, setup_.pool};
  for (const size_t place : std::exchange(with_untaken_, {}))
    record_releases(destinations_[place], destinations_[place].untaken.size(), deliveries);
  abandon();
}

bool Transmitter::is_called(RunTime /*now*/) const noexcept {
  return posted_.has_packets() || has_answers_.load(std::memory_order_relaxed) ||
         (due() != kNever && setup_.fence.is_closed());
}

RunTime Transmitter::turn(RunTime now) {
  posted_.drain([this](RealHandle packet) { keep(std::move(packet)); });
  if (setup_.fence.is_closed()) abandon();
  // Before the sends, which their cores cannot have taken by the end of this turn.
  if (setup_.sandbox.is_steered()) record_taken();
  const RunTime end = now + kLongestTurn;
  while (timers_.first().time <= now && now < end && release_to(timers_.first().place, now))
    now = setup_.clock.now();
  if (has_answers_.load(std::memory_order_relaxed)) send_answers();
  if (!setup_.sandbox.is_steered()) record_taken();
  if (lan_rows_.due() <= now) lan_rows_.look(now);
  return std::min({timers_.first().time, with_untaken_.empty() ? kNever : now + kLookEvery, lan_rows_.due()});
}

void Transmitter::keep(RealHandle packet) {
  // Its time was worked out on another machine's clock, which may be behind this one.
  const HostId entered_on = packet->entered_on;
  const Nanos hold = entered_on == setup_.host ? Nanos{0} : setup_.clock.lead_over(entered_on);
  // If this clock is the one that is behind, the packet was sent that much earlier than it seems.
  packet->entry.lag += setup_.clock.lag_behind(entered_on);
  const size_t place = share_.place_of(setup_.stations.station_of(packet->entry.to));
  destinations_[place].queue.push(std::move(packet), hold);
  refresh(place);
}

// The kernel counts these among a station's sends, so they are noted as sends of no packet.
void Transmitter::send_answers() {
  std::unique_lock lock{answers_mutex_};
  const auto answers = std::exchange(answers_, {});
  has_answers_ = false;
  lock.unlock();
  for (const auto& [asker, frame] : answers) {
    const uint32_t station = setup_.stations.station_of(asker);
    const size_t place = share_.place_of(station);
    const PacketSender& sender = destinations_[place].sender;
    const auto system_now = std::chrono::system_clock::now();
    const RunTime now = setup_.clock.now();
    if (!sender.send_frame(station, frame)) {
      destinations_[place].asked_in.reset();
      if (refusal_by_interface(place, frame.size(), now) == Detail::kNone)
        setup_.accounts.turn_away({.from = asker, .sent = now});
      continue;
    }
    const RunTime written = time_handed_over(sender, now, system_now);
    await_taking(place, {0, PacketSender::kLeastOverhead + frame.size(), written, written});
  }
}

// One send. False if nothing may be released.
bool Transmitter::release_to(size_t place, RunTime due_by) {
  Destination& destination = destinations_[place];
  std::deque<RealHandle>& ready = destination.queue.ready(due_by, SegmentRun::kMostSegments);
  SegmentRun run = first_run_of(ready, due_by);
  DeviceGate::Verdict verdict = judge_arrival(place, run.first(), due_by);
  lan_rows_.follow(verdict.possible_searches);
  // First, so that any error is toward later.
  const auto system_now = setup_.sandbox.is_steered() ? std::chrono::system_clock::time_point{}
                                                      : std::chrono::system_clock::now();
  const RunTime now = setup_.clock.now();
  if (!setup_.fence.is_open(now)) return false;
  destination.served = now;
  if (verdict.is_withheld()) {
    setup_.accounts.drop(*ready.front(), Fate::kNoLink, verdict.refusal);
    ready.pop_front();
    destination.refusing_since = kNever;
  } else if (send_or_send_first(place, run)) {
    note_send(place, ready, run, time_handed_over(destination.sender, now, system_now), std::move(verdict));
    destination.refusing_since = kNever;
  } else {
    retry_or_drop(destination, ready, now);
  }
  refresh(place);
  return true;
}

// Kernels differ in what they take joined. If this one refuses the run, that becomes its first packet alone.
bool Transmitter::send_or_send_first(size_t place, SegmentRun& run) {
  const Destination& destination = destinations_[place];
  const auto send = [&] {
    return destination.sender.send(share_.station_at(place), destination.interface.hardware_address, run);
  };
  if (send()) return true;
  return std::exchange(run, SegmentRun{run.first()}).size() > 1 && send();
}

DeviceGate::Verdict Transmitter::judge_arrival(size_t place, std::string_view packet, RunTime now) {
  // Only this host knows whether anything has been attached.
  if (is_for_lan(packet) && !setup_.sandbox.has_lan(share_.station_at(place))) return {Detail::kNoRoute};
  const Detail own = refusal_by_interface(place, packet.size(), now);
  if (own != Detail::kNone) return {own};
  return destinations_[place].devices.judge(packet, interfaces_version_, now);
}

// Applications may change their interface at any time. News of a change comes a little after it, so a kernel
// that would drop a packet in silence is asked before every send.
Detail Transmitter::refusal_by_interface(size_t place, size_t bytes, RunTime now) {
  Destination& destination = destinations_[place];
  const auto refusal = [&] { return refusal_by(destination.interface, bytes); };
  if (now >= next_news_) {
    interfaces_version_ = setup_.sandbox.interfaces_version();
    next_news_ = now + kLookEvery;
  }
  if (!setup_.sandbox.reports_drops() || destination.asked_in != interfaces_version_ ||
      refusal() != Detail::kNone) {
    destination.interface = setup_.sandbox.interface_of(share_.station_at(place));
    destination.asked_in = interfaces_version_;
  }
  return refusal();
}

// The send's start is too soon, since this thread may have been kept from its core on the way to the veth.
// Its end is too late if the station's network stack ran inside it.
RunTime Transmitter::time_handed_over(const PacketSender& sender, RunTime began,
                                      std::chrono::system_clock::time_point system_began) const {
  const RunTime ended = setup_.clock.now();
  if (setup_.sandbox.is_steered()) return ended;
  const std::optional<Nanos> span = sender.time_to_veth(system_began);
  return span ? std::min(began + *span, ended) : ended;
}

void Transmitter::note_send(size_t place, std::deque<RealHandle>& ready, const SegmentRun& run,
                            RunTime written, DeviceGate::Verdict verdict) {
  const RunTime idle_since = std::max(std::exchange(last_written_, written), ready.front()->time);
  if (written - idle_since > kLateAfter / 2) stalled_until_ = written;
  await_taking(
      place, {run.size(), PacketSender::kLeastOverhead + run.bytes(), written, written, std::move(verdict)});
  for (size_t left = run.size(); left > 0; --left, ready.pop_front())
    destinations_[place].unrecorded.push_back(std::move(ready.front()));
}

void Transmitter::await_taking(size_t place, Send send) {
  Destination& destination = destinations_[place];
  if (destination.untaken.empty()) with_untaken_.push_back(place);
  ++destination.uncounted;
  destination.untaken.push_back(std::move(send));
}

void Transmitter::retry_or_drop(Destination& destination, std::deque<RealHandle>& ready, RunTime now) {
  destination.asked_in.reset();
  destination.refusing_since = std::min(destination.refusing_since, now);
  if (now - destination.refusing_since < kLongestRefusal) {
    destination.served += kRetryAfter;
    return;
  }
  setup_.accounts.drop(*ready.front(), Fate::kQueueFull, Detail::kEmulator);
  ready.pop_front();
}

void Transmitter::record_taken() {
  if (with_untaken_.empty()) return;
  Accounts::Deliveries deliveries{setup_.accounts, setup_.pool};
  std::erase_if(with_untaken_, [&](size_t place) {
    Destination& destination = destinations_[place];
    record_releases(destination, count_taken(place), deliveries);
    return destination.untaken.empty();
  });
}

// The kernel says only how many bytes still wait. They are those of the newest sends, since all go through
// one core's queue, and a send counts as waiting for as long as it may be among them.
size_t Transmitter::count_taken(size_t place) {
  std::deque<Send>& untaken = destinations_[place].untaken;
  if (!setup_.sandbox.is_steered()) return untaken.size();
  const RunTime now = setup_.clock.now();
  const size_t waiting = destinations_[place].sender.bytes_waiting();
  size_t still_waiting = 0, bytes = 0;
  for (auto send = untaken.rbegin(); send != untaken.rend(); ++send, ++still_waiting) {
    bytes += send->least_bytes;
    if (bytes > waiting) break;
  }
  if (still_waiting > 0 && now - untaken[untaken.size() - still_waiting].written >= kLookEvery)
    still_waiting = count_in_backlog(place, still_waiting);
  const size_t taken = untaken.size() - still_waiting;
  for (size_t at = taken; at < untaken.size(); ++at) untaken[at].released = now;
  return taken;
}

// Bytes also wait in an ingress queue that an application has set up, and that time is its own. So after a
// wait that could matter, the station is asked how many sends its core has taken.
size_t Transmitter::count_in_backlog(size_t place, size_t most) {
  uint32_t& uncounted = destinations_[place].uncounted;
  const auto left = static_cast<int32_t>(uncounted - setup_.sandbox.frames_taken(share_.station_at(place)));
  // The count is off if an application has injected frames, or taken its interface down over some.
  return uncounted = static_cast<uint32_t>(std::clamp(left, 0, static_cast<int32_t>(most)));
}

void Transmitter::record_releases(Destination& destination, size_t sends, Accounts::Deliveries& deliveries) {
  for (; sends > 0; --sends, destination.untaken.pop_front()) {
    const Send& send = destination.untaken.front();
    const auto joined = static_cast<uint8_t>(send.packets > 1 ? send.packets : 0);
    for (size_t left = send.packets; left > 0; --left, destination.unrecorded.pop_front()) {
      const RealPacket& packet = *destination.unrecorded.front();
      const RunTime released = std::min(send.released, std::max(packet.time, setup_.clock.skips_from()));
      if (setup_.pcap != nullptr) {
        const EndpointId endpoint = setup_.stations.endpoint_at(setup_.stations.station_of(packet.entry.to));
        setup_.pcap->capture(endpoint, released, packet.bytes());
      }
      setup_.accounts.note_why_late(packet, stalled_until_, send.written, released);
      RealHandle& handle = destination.unrecorded.front();
      send.verdict.search || send.verdict.is_provisional
          ? lan_rows_.add({std::move(handle), &destination.devices, send.verdict, released, joined})
          : deliveries.add(std::move(handle), released, joined);
    }
  }
}

// Stations that are behind take turns, so that one's bulk flow does not delay the others.
void Transmitter::refresh(size_t place) {
  const Destination& destination = destinations_[place];
  timers_.set(place, std::max(destination.queue.next_release(), destination.served));
}

void Transmitter::abandon() {
  // The edge's destructor comes here again, when the clock may have gone.
  if (lan_rows_.due() != kNever) lan_rows_.end(setup_.clock.now());
  while (timers_.first().time != kNever) {
    const size_t place = timers_.first().place;
    std::deque<RealHandle>& all = destinations_[place].queue.ready(kNever, SIZE_MAX);
    for (; !all.empty(); all.pop_front()) setup_.accounts.drop(*all.front(), Fate::kHostLost);
    refresh(place);
  }
}

}  // namespace skein
