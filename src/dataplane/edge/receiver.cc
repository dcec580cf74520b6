#include "dataplane/edge/receiver.hh"

#include "dataplane/access/packet_entry.hh"
#include "dataplane/io/next_hop.hh"
#include "dataplane/packet/ip_packet.hh"

namespace skein {
namespace {

// A turn empties the ring unless that takes longer, so that one application's burst holds up no release for
// long. A limit on frames would be one on the share's rate, since a busy thread gives it few turns.
constexpr Nanos kLongestReading = std::chrono::microseconds{100};
// Booking is a link's delay ahead of its time, and costs less in batches.
constexpr Nanos kTurnEvery = std::chrono::microseconds{50};
constexpr Nanos kAuditEvery = std::chrono::milliseconds{50};
// Packets hold buffers until a stalled host has caught up. So past both of these, frames may be left to wait.
constexpr Nanos kLongestLead = std::chrono::milliseconds{100};
constexpr uint32_t kMostReadAhead = 32'768;

}  // namespace

Receiver::Receiver(const Setup& setup, StationShare share, FileDescriptor socket, EndpointLinks::Setup links,
                   std::deque<Transmitter>& transmitters)
    : setup_(setup),
      share_(share),
      log_(setup.network, setup.stations, setup.host, share.remainder, setup.last_entries_folder),
      ring_(std::move(socket), share, setup.stations.size(), setup.keeping, log_.file()),
      transmitters_(transmitters),
      links_(std::move(links)),
      reader_(ring_, setup.sandbox, share, setup.clock) {}

void Receiver::close_entry() {
  Entrance expected = Entrance::kOpen;
  if (!entrance_.compare_exchange_strong(expected, Entrance::kClosing)) return;
  while (entrance_ != Entrance::kClosed && !is_broken() && !try_turn(setup_.clock.now()))
    std::this_thread::yield();
}

void Receiver::finish() {
  retire();
  links_.abandon();
}

bool Receiver::is_listening(RunTime now) const noexcept {
  return now >= RunTime{} && entrance_ == Entrance::kOpen;
}

bool Receiver::is_called(RunTime now) const noexcept {
  return is_behind_.load(std::memory_order_relaxed) || last_turn() <= now - kTurnEvery;
}

RunTime Receiver::turn(RunTime now) {
  if (!setup_.fence.is_open(now)) links_.abandon();
  const RunTime entered = receive(now);
  const std::span<RealHandle> landing = links_.advance(entered);
  for (const RealHandle& packet : landing) {
    packet->prefetch_fields();
    __builtin_prefetch(packet->payload.data(), 1);
  }
  for (RealHandle& packet : landing) transmit(std::move(packet));
  is_behind_.store(is_listening(now) && ring_.has_frame() && !is_far_ahead(), std::memory_order_relaxed);
  return kNever;
}

// Returns the time before which nothing more will enter.
RunTime Receiver::receive(RunTime now) {
  if (entrance_ == Entrance::kClosing) {
    read_ring(ring_.most_waiting(), now);
    audit_ring();
    entrance_ = Entrance::kClosed;
  }
  if (!is_listening(now)) return std::max(now, reader_.watermark());

  if (now >= next_audit_) {
    audit_ring();
    log_.note_time(setup_.clock.now());
    next_audit_ = now + kAuditEvery;
  }
  if (reader_.watermark() - kLongestLead <= links_.least_progress()) read_ahead_ = 0;
  while (!is_far_ahead() && read_ring(Admission::Batch::kMost, now) &&
         setup_.clock.now() < now + kLongestReading) {
  }
  return reader_.watermark();
}

bool Receiver::is_far_ahead() const {
  return read_ahead_ >= kMostReadAhead && !links_.has_buffers_to_spare();
}

// False if the ring had fewer.
bool Receiver::read_ring(uint64_t most, RunTime since) {
  for (; most > 0; --most) {
    const std::optional<RingReader::TimedFrame> timed = reader_.next(since);
    if (!timed) break;
    enter(*timed);
    ring_.pop();
    ++read_ahead_;
  }
  admitted_.flush();
  return most == 0;
}

void Receiver::enter(const RingReader::TimedFrame& timed) {
  const PacketRing::Frame& frame = timed.frame;
  const EndpointId endpoint = setup_.stations.endpoint_at(frame.station);
  const NodeId from = setup_.network.endpoint_node(endpoint);
  // A question that gets no answer is lost as any other frame for the next hop is.
  if (std::string answer = next_hops_answer(frame.ethernet);
      !answer.empty() && transmitter_of(frame.station).post_answer(from, std::move(answer)))
    return;

  if (setup_.pcap != nullptr && !frame.packet.empty())
    setup_.pcap->capture(endpoint, timed.sent, frame.packet);

  const auto admit = [&](std::string_view bytes, size_t size) {
    Entry entry = describe_entry(setup_.network, from, bytes, size, timed.sent);
    entry.lag = timed.lag;
    ties_.number(entry);
    log_.add(entry, ring_.oldest_number());
    admitted_.add(entry, bytes, reader_.count_seen());
  };
  const std::vector<std::string> fragments =
      fragments_for_path(setup_.network, from, frame.packet, frame.bytes);
  if (fragments.empty()) admit(frame.packet, frame.bytes);
  for (const std::string& fragment : fragments) admit(fragment, fragment.size());
}

// The ring knows how many frames it lost, and the veths how many each station sent. Once the ring has been
// emptied of all that the veths had counted, a station's shortfall is its loss.
void Receiver::audit_ring() {
  if (!reader_.has_overflowed()) {
    audited_until_ = reader_.watermark();
    return;
  }
  const std::vector<uint64_t> sent = setup_.sandbox.frames_sent();
  read_ring(ring_.most_waiting(), reader_.watermark());
  account_for(reader_.overflows(sent));
}

void Receiver::account_for(const std::vector<RingReader::Loss>& losses) const {
  const RunTime now = setup_.clock.now();
  for (const auto& [station, frames] : losses) {
    for (uint64_t left = frames; left > 0; --left)
      setup_.admission.miss(setup_.stations.endpoint_at(station), now);
  }
}

void Receiver::transmit(RealHandle packet) {
  const uint32_t station = setup_.stations.station_of(packet->entry.to);
  if (const NodeId sender = packet->entry.from; setup_.network.is_router(sender))
    setup_.router_names.introduce(setup_.network, sender, setup_.sandbox, station);

  const auto routers_passed = static_cast<uint8_t>(packet->hops - 1);
  set_ttl({packet->payload.data(), packet->entry.bytes}, packet->entry.ttl - routers_passed);
  transmitter_of(station).post(std::move(packet));
}

Transmitter& Receiver::transmitter_of(uint32_t station) const {
  return transmitters_[share_.place_of(station) % transmitters_.size()];
}

}  // namespace skein
