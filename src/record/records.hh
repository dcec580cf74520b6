#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/fate.hh"
#include "base/ids.hh"
#include "base/time.hh"

// What a host writes down during a run. The result is the merge of every host's records.
namespace skein {

// A real packet's number: the host where it entered in the low 6 bits, and a count from 1 above them.
enum class PacketId : uint64_t {};
constexpr PacketId packet_id(HostId host, uint64_t count) {
  return PacketId{count * kMaxHosts + index_of(host)};
}

// IPv4's type of service, or IPv6's traffic class: six bits of DSCP, then two of ECN. It is unknown in parts
// before format 5, and for a packet that skein had no room to read.
enum class TrafficClass : uint16_t { kUnknown = 256 };
constexpr TrafficClass traffic_class_of(uint8_t dscp, uint8_t ecn) {
  return static_cast<TrafficClass>(dscp << 2 | ecn);
}
constexpr std::optional<uint8_t> dscp_of(TrafficClass field) {
  return field == TrafficClass::kUnknown ? std::nullopt : std::optional<uint8_t>(index_of(field) >> 2);
}
constexpr std::optional<uint8_t> ecn_of(TrafficClass field) {
  return field == TrafficClass::kUnknown ? std::nullopt : std::optional<uint8_t>(index_of(field) & 3);
}

// Written where a real packet enters, before it goes anywhere. The packet carries a copy.
struct Entry {
  PacketId id{};
  NodeId from = kNoNode;  // An endpoint, or the router that sent an ICMP message.
  NodeId to = kNoNode;    // kNoNode if the address is nobody's. A fleet, if it found no member.
  uint8_t protocol = 0;   // The IP protocol number.
  uint16_t src_port = 0, dst_port = 0;
  uint16_t bytes = 0;
  RunTime sent{};
  uint8_t ttl = 0;  // As sent.
  // Differs among the packets that have one `from` and one `sent`, so that each has its own draws. It is
  // always 0 before part format 10.
  uint32_t tie = 0;
  // It entered at `sent`, the edge's watermark, this long after the kernel had stamped it.
  Nanos lag{0};
  bool fragment = false;  // The first one too.
  bool ecn = false;       // Its sender understands ECN, so FQ-CoDel marks it in place of dropping it.
  bool too_big = false;   // For its path's MTU. Its first router drops it.
  TrafficClass traffic_class = TrafficClass::kUnknown;  // As sent.

  // The engine drops it, with Detail::kTtl, at the router that it reaches by this many hops.
  uint8_t hop_limit() const { return too_big ? 1 : ttl; }
};

// Written where a real packet ends.
struct Ending {
  Entry entry;
  Fate fate = Fate::kDelivered;
  Detail detail = Detail::kNone;
  NodeId node = kNoNode;  // Where.
  RunTime due{};          // The model's time of delivery, or of the drop.
  RunTime released{};     // When it was really handed over. Only for a delivered packet.
  uint8_t hops = 0;
  // For a delivered packet, due - sent = propagation + wait. Fixed delays count as propagation.
  Nanos propagation{0}, wait{0};
  Nanos jitter{0};  // The part of `wait` that is not queueing.
  Nanos slip{0};    // How far an earlier release's loose order put it back, in all.
  // If a bucket dropped it: the far end of that link from `node`, or `node` for a router's own bucket.
  NodeId bucket_to = kNoNode;
  uint8_t joined = 0;   // How many TCP segments its receiver was given as one, with it. 0 if it came alone.
  Nanos over_trace{0};  // How much longer its route took than the delay that a trace gave it.
  DropRule drop_rule = DropRule::kNone;
  TrafficClass delivered_class = TrafficClass::kUnknown;  // As its receiver got it.
  bool is_rough = false;  // Under a lead, it met a queue whose synthetic packets the front was not given.

  // How long after the model's time its applications saw it. Of a dropped packet, only the lag is known.
  Nanos lateness() const { return entry.lag + (fate == Fate::kDelivered ? released - due : Nanos{0}); }
  // What loose order did to a packet's fate is not known, so a slip of any size counts.
  bool is_late() const { return lateness() > kLateAfter || slip > Nanos{0}; }
};

// With record.hops, written as a real packet is booked on a link.
struct Hop {
  PacketId id{};
  uint8_t hop = 0;  // From 1.
  NodeId from{}, to{};
  EpochId epoch{};
  RunTime arrived{}, left{};  // At and from `from`.
  Nanos delay{0};
};

// With record.buckets: a bucket in one epoch, for one pair of endpoints whose packets use it.
struct BucketSample {
  RunTime time{};  // The epoch's start, or when the first real packet came.
  Nanos span{0};   // From then to the epoch's end.
  NodeId from{}, to{};
  NodeId node{}, bucket_to{};  // As in Ending.
  double rate_bps = 0;
  // What came to it, real and synthetic, and how many of those were dropped, and were the pair's.
  uint64_t packets = 0, bytes = 0, queue_full = 0, own_packets = 0;
  Nanos backlog{0};          // The greatest that any met.
  bool is_own_link = false;  // An endpoint's. Any other that has one as `bucket_to` is its cell's.
};

struct Handover {
  RunTime time{};
  EndpointId endpoint{};
  NodeId from = kNoNode, to = kNoNode;
  Nanos outage{0};
  RunTime notice = kNever;  // When the `planned` notice was sent.
  bool cross_host = false;
};

struct Notice {
  enum class Kind : uint8_t { kPlanned, kDone, kCancelled };
  EndpointId endpoint{};
  Kind kind = Kind::kPlanned;
  bool missed = false;  // A `planned` that notices.miss withheld.
  bool false_alarm = false;
  RunTime due{}, sent{}, at{};
  NodeId from = kNoNode, to = kNoNode;
  // All are false in a run that has no applications.
  struct Audience {
    bool is_read = false;     // Some program had the stream open.
    bool is_awaited = false;  // The scenario shows that one was meant to.
    bool is_copy = false;     // For an endpoint with `notices_of`. The notice has another record too.
  } audience;
};

// One endpoint in one epoch.
struct LinkSample {
  EpochId epoch{};
  EndpointId endpoint{};
  NodeId satellite = kNoNode;
  double elevation_deg = 0;
  Nanos delay{0};
  double up_bps = 0, down_bps = 0;
  Nanos up_queue{0}, down_queue{0};  // The backlog at the epoch's start.
  // From the host of a cell's member, in case the cell's own host is lost. It has no backlogs.
  bool is_stand_in = false;
  double azimuth_deg = -1;         // Parts before format 6 have none.
  bool is_obstructed = false;      // At the epoch's start.
  bool is_ground_link_up = false;  // It then has rates, though no satellite.
};

// Written once all of a host's workers have applied an epoch. From the run's end on, only with record.hops.
struct AppliedEpoch {
  EpochId epoch{};
  RunTime due{}, applied{};
  uint64_t digest = 0;
  bool late = false;                                 // It was not built in time.
  uint64_t handovers = 0, cross_host_handovers = 0;  // At its start, in the whole constellation.
  bool is_after_end = false;                         // It then counts in no total.
  uint64_t unplaced = 0;                             // Terminals for which no satellite had room.
};

struct FateCounts {
  uint64_t offered = 0, delivered = 0, queue_full = 0, no_link = 0, host_lost = 0;

  uint64_t dropped() const { return queue_full + no_link + host_lost; }
  uint64_t ended() const { return delivered + dropped(); }
  // Counts one packet, as offered too.
  void add(Fate fate);
  FateCounts& operator+=(const FateCounts& other);
};

struct ReleaseCounts {
  uint64_t total = 0, early = 0, late = 0, out_of_order = 0;
  Nanos max_late{0};
};

// Running totals of one host's engine, or of its edge. A packet is offered on one host and may end on
// another.
struct Totals {
  FateCounts synthetic, real;
  uint64_t synthetic_hops = 0;
  uint64_t synthetic_delay_ns = 0, synthetic_delay_ns_high = 0;  // Over delivered packets: a 128-bit sum.
  uint64_t synthetic_digest = 0;                                 // A wrapping sum, so hosts' digests add.
  uint64_t real_late = 0;
  uint64_t emulator_drops = 0;  // Among queue_full: packets that skein itself had no room for.
  ReleaseCounts releases;
  // Packets, real and synthetic, that this host handed to and took from each other host.
  std::array<uint64_t, kMaxHosts> synthetic_sent{}, synthetic_received{}, real_sent{}, real_received{};
  uint64_t in_flight = 0;          // Buffers held now. What is left after draining has leaked.
  uint64_t real_late_drops = 0;    // Among real_late: those that were not delivered.
  uint64_t real_slipped = 0;       // Among real_late: those that loose order touched.
  uint64_t synthetic_skipped = 0;  // Births that were left out after a loss, and so are not offered.
  uint64_t synthetic_looped = 0, synthetic_dead_next_hop = 0;  // Among no_link, by Detail.
  // Among real_late: those that waited longer for their endpoints' cores than for skein, and others that
  // waited for a transmitter that was busy all the while.
  uint64_t real_late_at_endpoints = 0, real_late_in_bursts = 0;

  Totals& operator+=(const Totals& other);
};

// A host's totals as they stood at `time`: written at each whole second of run time, and at the end.
struct Checkpoint {
  RunTime time{};
  Totals totals;
};

// One router's totals on one host.
struct NodeTotals {
  NodeId node{};
  uint64_t packets = 0, bytes = 0, queue_full = 0, no_link = 0;

  static constexpr std::array kCounts{&NodeTotals::packets, &NodeTotals::bytes, &NodeTotals::queue_full,
                                      &NodeTotals::no_link};
};

}  // namespace skein
