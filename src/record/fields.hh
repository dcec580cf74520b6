#pragma once

#include <tuple>

#include "record/host_facts.hh"

// The order of each record's fields on disk. A new field goes at the end of its record's list: older readers
// skip it, and newer ones give it its default. So a new field of Entry goes at the end of both Entry's list
// and Ending's, and one of ReleaseCounts at the end of Totals'. A type that is kept in a vector cannot grow.
namespace skein {

inline auto fields(Entry& r) {
  return std::tie(r.id, r.from, r.to, r.protocol, r.src_port, r.dst_port, r.bytes, r.sent, r.ttl, r.lag,
                  r.fragment, r.ecn, r.too_big, r.traffic_class, r.tie);
}
inline auto fields(Ending& r) {
  Entry& e = r.entry;
  return std::tie(e.id, e.from, e.to, e.protocol, e.src_port, e.dst_port, e.bytes, e.sent, r.fate, r.detail,
                  r.node, r.due, r.released, r.hops, r.propagation, r.wait, e.ttl, e.lag, r.jitter, r.slip,
                  r.bucket_to, e.fragment, e.ecn, e.too_big, r.joined, r.over_trace, r.drop_rule,
                  e.traffic_class, r.delivered_class, r.is_rough, e.tie);
}
inline auto fields(Hop& r) {
  return std::tie(r.id, r.hop, r.from, r.to, r.epoch, r.arrived, r.left, r.delay);
}
inline auto fields(BucketSample& r) {
  return std::tie(r.time, r.span, r.from, r.to, r.node, r.bucket_to, r.rate_bps, r.packets, r.bytes,
                  r.queue_full, r.own_packets, r.backlog, r.is_own_link);
}
inline auto fields(LumpError& /*r*/) { return std::tie(); }
inline auto fields(Handover& r) {
  return std::tie(r.time, r.endpoint, r.from, r.to, r.outage, r.notice, r.cross_host);
}
inline auto fields(Notice& r) {
  return std::tie(r.endpoint, r.kind, r.missed, r.false_alarm, r.due, r.sent, r.at, r.from, r.to,
                  r.audience.is_read, r.audience.is_awaited, r.audience.is_copy);
}
inline auto fields(LinkSample& r) {
  return std::tie(r.epoch, r.endpoint, r.satellite, r.elevation_deg, r.delay, r.up_bps, r.down_bps,
                  r.up_queue, r.down_queue, r.is_stand_in, r.azimuth_deg, r.is_obstructed,
                  r.is_ground_link_up);
}
inline auto fields(AppliedEpoch& r) {
  return std::tie(r.epoch, r.due, r.applied, r.digest, r.late, r.handovers, r.cross_host_handovers,
                  r.is_after_end, r.unplaced);
}
inline auto fields(FateCounts& r) {
  return std::tie(r.offered, r.delivered, r.queue_full, r.no_link, r.host_lost);
}
inline auto fields(ReleaseCounts& r) {
  return std::tie(r.total, r.early, r.late, r.out_of_order, r.max_late);
}
inline auto fields(Totals& r) {
  static_assert(sizeof(Totals) == 8 * (29 + 4 * kMaxHosts), "a new field of Totals needs a place on disk");
  return std::tie(r.synthetic, r.real, r.synthetic_hops, r.synthetic_delay_ns, r.synthetic_delay_ns_high,
                  r.synthetic_digest, r.real_late, r.emulator_drops, r.releases, r.synthetic_sent,
                  r.synthetic_received, r.real_sent, r.real_received, r.in_flight, r.real_late_drops,
                  r.real_slipped, r.synthetic_skipped, r.synthetic_looped, r.synthetic_dead_next_hop,
                  r.real_late_at_endpoints, r.real_late_in_bursts);
}
inline auto fields(Checkpoint& r) { return std::tuple_cat(std::tie(r.time), fields(r.totals)); }
inline auto fields(NodeTotals& r) { return std::tie(r.node, r.packets, r.bytes, r.queue_full, r.no_link); }
inline auto fields(Place& r) { return std::tie(r.lat_deg, r.lon_deg); }
inline auto fields(AppPlace& r) { return std::tie(r.name, r.endpoint); }
inline auto fields(RunHeader& r) {
  return std::tie(r.run, r.start_unix_ns, r.offline, r.hosts, r.host_of_satellite, r.host_of_endpoint, r.name,
                  r.version, r.seed, r.duration, r.epoch, r.record_hops, r.record_pcap, r.satellites,
                  r.gateways, r.endpoints, r.terminals, r.node_names, r.ground_places, r.sync, r.replay_of,
                  r.warnings, r.replay_stop, r.record_buckets, r.host_timeout, r.user_entries, r.record_loads,
                  r.has_controller, r.fleets, r.apps, r.least_sample, r.allows_lead, r.background.sample,
                  r.background.lead, r.background.slack, r.unused, r.demand_ends, r.background.hot);
}
inline auto fields(DemandRow& r) {
  DemandTally& t = r.tally;
  return std::tie(r.entry, r.from, r.to, r.rate_bps, r.start, r.stop, t.delivered, t.queue_full, t.no_link,
                  t.dropped_bytes, t.delivered_bytes, t.delay_us, t.delay_rest_ns, t.distance_m,
                  t.least_delay, t.most_delay, t.bins);
}
inline auto fields(DemandRows& r) { return std::tie(r.first, r.rows); }
inline auto fields(UserEntry& r) {
  return std::tie(r.entry, r.model, r.from, r.to, r.flows, r.start, r.stop);
}
inline auto fields(Playback& r) { return std::tie(r.connection, r.runs_dry_ms); }
inline auto fields(UserSecond& r) {
  UserTally& t = r.tally;
  return std::tie(r.second, r.entry, t.sent, t.received, t.marked, t.found_lost, t.confirmed_bytes,
                  t.timeouts, t.round_trips, t.round_trips_us, t.objects_begun, t.objects, t.objects_us,
                  t.video_kbps, t.stalls, t.stalls_ms, t.first_bin, t.bins, r.playbacks);
}
inline auto fields(NodeTable& r) { return std::tie(r.nodes, r.time); }
inline auto fields(PeerLoss& r) { return std::tie(r.peer, r.time, r.cause, r.terminals_served); }
inline auto fields(Stop& r) { return std::tie(r.reason, r.time, r.message, r.is_after_work); }
inline auto fields(AppExit& r) {
  return std::tie(r.name, r.endpoint, r.status, r.failed, r.killed, r.never_started, r.start_late, r.cause);
}
inline auto fields(Doubt& r) { return std::tie(r.reason); }
inline auto fields(NotStored& r) { return std::tie(r.cause, r.folder, r.digests); }
inline auto fields(Usage& r) { return std::tie(r.startup, r.wall, r.cpu, r.peak_rss_bytes, r.clock_error); }
inline auto fields(Platform& r) {
  return std::tie(r.kernel, r.congestion_controls, r.stand_in_control, r.forces_blocking);
}
inline auto fields(PathSample& r) { return std::tie(r.time, r.nodes, r.places); }
inline auto fields(AppliedChange& r) { return std::tie(r.epoch, r.text); }
inline auto fields(LoggedAnswer& r) {
  return std::tie(r.holds_from, r.is_late, r.is_last, r.rows, r.known, r.put_off_until);
}
inline auto fields(LinkLoad& r) {
  LinkTally& t = r.tally;
  return std::tie(r.from, r.to, r.rate_bps, t.packets, t.bytes, t.drops, t.dropped_bytes, r.queue);
}
inline auto fields(FlowLoad& r) { return std::tie(r.from, r.to, r.bytes, r.key.flow, r.key.takes_likeliest); }
inline auto fields(LinkLoads& r) { return std::tie(r.start, r.end, r.links, r.flows); }
inline auto fields(Waits& r) {
  return std::tie(r.time, r.span, r.for_workers, r.for_edge, r.for_link_state, r.for_peer, r.behind,
                  r.busiest_load, r.mean_load, r.stolen, r.crowded, r.self_made, r.stolen_from_threads,
                  r.lead_left, r.task_load, r.absent, r.queued, r.threads);
}
inline auto fields(Move& r) { return std::tie(r.time, r.first, r.count, r.from, r.to); }
inline auto fields(Takeover& r) { return std::tuple_cat(fields(r.move), std::tie(r.lost, r.back)); }
inline auto fields(TakenDown& r) { return std::tie(r.host, r.time); }
inline auto fields(HostStall& r) { return std::tie(r.time, r.length); }
inline auto fields(Outvoted& r) { return std::tie(r.hosts); }
inline auto fields(PartStart& r) { return std::tie(r.format, r.host); }
inline auto fields(Capture& r) { return std::tie(r.endpoint, r.time, r.packet); }
inline auto fields(FilePiece& r) { return std::tie(r.path, r.offset, r.bytes); }
inline auto fields(FilePatch& r) { return std::tie(r.path, r.offset, r.bytes); }
inline auto fields(FilesLook& r) {
  return std::tie(r.number, r.time, r.untold, r.is_remade, r.follows_renames);
}
inline auto fields(FileState& r) { return std::tie(r.path, r.size, r.copy, r.is_mixed, r.has_arrived); }
inline auto fields(FileOutdated& r) { return std::tie(r.path, r.before_look); }
inline auto fields(FileTime& r) { return std::tie(r.path, r.modified_unix_ns); }
inline auto fields(FileMove& r) { return std::tie(r.path, r.inode, r.is_arrival); }
inline auto fields(LostRecords& r) { return std::tie(r.count); }
inline auto fields(EntryRound& r) { return std::tie(r.is_open, r.whole_until); }
inline auto fields(PartEnd& r) { return std::tie(r.time); }
inline auto fields(Seconds::Range& r) { return std::tie(r.first, r.last); }
inline auto fields(Seconds& r) { return std::tie(r.ranges); }
inline auto fields(HostFacts& r) {
  return std::tie(r.host, r.latest, r.usage, r.losses, r.stops, r.apps, r.not_stored, r.lost_records,
                  r.epochs_applied, r.epochs_late, r.handovers, r.cross_host_handovers, r.late_releases,
                  r.late_packets, r.late_epochs, r.ended, r.end, r.platform, r.notices_late, r.late_notices,
                  r.waits, r.late_waits, r.moves, r.taken_down, r.outvoted, r.stalls, r.takeovers,
                  r.most_unplaced, r.answers, r.answers_late, r.late_answers, r.notices_read,
                  r.notices_awaited, r.full, r.doubts);
}

// The greatest value that a reader accepts.
template <typename Enum>
inline constexpr uint64_t kGreatest = UINT64_MAX;
template <>
inline constexpr uint64_t kGreatest<HostId> = kMaxHosts - 1;
template <>
inline constexpr uint64_t kGreatest<Fate> = index_of(Fate::kHostLost);
template <>
inline constexpr uint64_t kGreatest<Detail> = index_of(Detail::kDeadNextHop);
template <>
inline constexpr uint64_t kGreatest<DropRule> = index_of(DropRule::kDualPi2);
template <>
inline constexpr uint64_t kGreatest<TrafficClass> = index_of(TrafficClass::kUnknown);
template <>
inline constexpr uint64_t kGreatest<FileState::Copy> = index_of(FileState::Copy::kNoRoom);
template <>
inline constexpr uint64_t kGreatest<Sync> = index_of(Sync::kLoose);
template <>
inline constexpr uint64_t kGreatest<Notice::Kind> = index_of(Notice::Kind::kCancelled);
template <>
inline constexpr uint64_t kGreatest<Stop::Reason> = index_of(Stop::Reason::kAppEnded);

}  // namespace skein
