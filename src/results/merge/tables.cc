#include "results/merge/tables.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/csv_writer.hh"
#include "results/merge/change_log.hh"
#include "results/merge/output_file.hh"
#include "results/merge/parted_totals.hh"
#include "results/merge/windows.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

EpochId epoch_order(const AppliedEpoch& epoch) { return epoch.epoch; }

std::string degrees(double angle) { return fmt::format("{:.3f}", angle); }

class Tables {
 public:
  Tables(const RunHeader& header, std::span<const Part> parts, std::filesystem::path folder)
      : header_(header), cells_(header), parts_(parts), folder_(std::move(folder)) {}

  void hops(Selection selection) const {
    write<Hop>(
        "hops.csv", "id,hop,from,to,host,epoch,arrived_ns,left_ns,delay_ns\n",
        [](const Hop& hop) { return std::tuple(hop.arrived, hop.id, hop.hop); },
        [&](std::string& rows, HostId host, const Hop& hop) {
          append_row(rows, index_of(hop.id), hop.hop, cells_(hop.from), cells_(hop.to), cells_(host),
                     index_of(hop.epoch), hop.arrived, hop.left, hop.delay);
        },
        [&](const Hop& hop) { return selection.has(hop.id); });
  }

  void buckets(const Summary& summary) const {
    const auto parted = times_of_parting(parts_, summary);
    write<BucketSample>(
        "buckets.csv",
        "time_ns,span_ns,from,to,bucket,node,bucket_to,rate_bps,packets,bytes,queue_full,own_packets,backlog_"
        "ns\n",
        [](const BucketSample& one) {
          return std::tuple(one.time, one.from, one.to, one.node, one.bucket_to, one.is_own_link);
        },
        [&](std::string& rows, HostId host, const BucketSample& one) {
          if (one.time >= parted[index_of(host)]) return;
          const bool is_cell = !one.is_own_link && is_endpoint(header_, one.bucket_to);
          const Ending place{.entry = {.from = one.from},
                             .detail = is_cell ? Detail::kCell : Detail::kNone,
                             .node = one.node,
                             .bucket_to = one.bucket_to};
          append_row(rows, one.time, one.span, cells_(one.from), cells_(one.to), bucket_of(header_, place),
                     cells_(one.node), cells_(one.bucket_to), std::llround(one.rate_bps), one.packets,
                     one.bytes, one.queue_full, one.own_packets, one.backlog);
        });
  }

  void handovers(const char* name, RunTime from, RunTime until) const {
    write<Handover>(
        name, "time_ns,endpoint,from,to,outage_ns,notice_ns,cross_host\n",
        [](const Handover& handover) { return std::tuple(handover.time, handover.endpoint); },
        [&](std::string& rows, HostId /*host*/, const Handover& handover) {
          append_row(rows, handover.time, cells_(handover.endpoint), cells_(handover.from),
                     cells_(handover.to), handover.outage, handover.notice, handover.cross_host);
        },
        [&](const Handover& handover) { return from <= handover.time && handover.time < until; });
  }

  struct StandIn {
    HostId host{};
    RunTime from{};
  };

  // A lost endpoint's last notices are recorded by every host that had a reader of them, on any side.
  std::map<EndpointId, StandIn> stand_ins_for_notices() const {
    std::vector<HostFacts> facts;
    facts.reserve(parts_.size());
    for (const Part& part : parts_) facts.push_back(part.facts);
    std::map<EndpointId, StandIn> hosts;
    if (std::ranges::all_of(facts, [](const HostFacts& host) { return host.losses.empty(); })) return hosts;
    const HostGroup up = find_sides(facts, {}).largest_partition;
    const auto take = [&](const std::vector<Written<Notice>>& notices) {
      for (const auto& [host, notice] : notices) {
        if (!is_host_of(notice.endpoint, host) && (up.none() || up[index_of(host)]))
          hosts.emplace(notice.endpoint, StandIn{host, notice.due});
      }
    };
    merge_table<Notice>(
        parts_, [](const Notice& notice) { return notice.due; }, [](auto notices) { return notices; }, take,
        [](const Notice& notice) { return !notice.audience.is_copy; });
    return hosts;
  }

  bool is_host_of(EndpointId endpoint, HostId host) const {
    const std::vector<HostId>& hosts = header_.host_of_endpoint;
    return index_of(endpoint) >= hosts.size() || hosts[index_of(endpoint)] == host;
  }

  void notices() const {
    const std::map<EndpointId, StandIn> stand_ins = stand_ins_for_notices();
    write<Notice>(
        "notices.csv", "due_ns,sent_ns,endpoint,kind,at_ns,from,to,missed,false_alarm\n",
        [](const Notice& notice) { return std::tuple(notice.due, notice.endpoint); },
        [&](std::string& rows, HostId host, const Notice& notice) {
          const auto stand_in = stand_ins.find(notice.endpoint);
          const bool stands_in = stand_in != stand_ins.end() && stand_in->second.host == host;
          const bool has_ended =
              header_.format >= 8 && stand_in != stand_ins.end() && notice.due >= stand_in->second.from;
          if (notice.audience.is_copy || !(stands_in || (is_host_of(notice.endpoint, host) && !has_ended)))
            return;
          append_row(rows, notice.due, notice.missed ? kNever : notice.sent, cells_(notice.endpoint),
                     name_of(notice.kind), notice.at, cells_(notice.from), cells_(notice.to), notice.missed,
                     notice.false_alarm);
        });
  }

  void links() const {
    OutputFile file(folder_ / "links.csv");
    file.write(
        "time_ns,epoch,endpoint,satellite,elevation_deg,delay_ns,up_bps,down_bps,up_queue_ns,down_queue_ns,"
        "azimuth_deg,obstructed\n");
    const auto format = [&](const std::vector<Written<LinkSample>>& records) {
      std::string rows;
      std::optional<std::pair<EpochId, EndpointId>> last;
      for (const auto& [host, link] : records) {
        const bool repeats =
            std::exchange(last, std::pair(link.epoch, link.endpoint)) == std::pair(link.epoch, link.endpoint);
        if (!repeats || !link.is_stand_in) append_link(rows, link);
      }
      return rows;
    };
    merge_table<LinkSample>(
        parts_,
        [](const LinkSample& link) { return std::tuple(link.epoch, link.endpoint, link.is_stand_in); },
        format, [&](const std::string& rows) { file.write(rows); });
  }

  // How far hosts run past the end is chance, so of those epochs it has only the ones that hops may name.
  void epochs() const {
    KeyRange hops;
    for (const Part& part : parts_) {
      for (const Segment& segment : part.segments) hops.cover(segment.keys(kKinds<Hop>));
    }
    write<AppliedEpoch>(
        "epochs.csv", "host,epoch,due_ns,applied_ns,digest\n", &epoch_order,
        [&](std::string& rows, HostId host, const AppliedEpoch& epoch) {
          append_row(rows, cells_(host), index_of(epoch.epoch), epoch.due, epoch.applied,
                     fmt::format("{:016x}", epoch.digest));
        },
        [&](const AppliedEpoch& epoch) { return !epoch.is_after_end || to_ns(epoch.due) <= hops.last; });
  }

  void paths() const {
    write<PathSample>(
        "paths.csv", "time_ns,from,to,hop,node,lat,lon\n", [](const PathSample& path) { return path.time; },
        [&](std::string& rows, HostId /*host*/, const PathSample& path) {
          for (size_t hop = 0; hop < std::min(path.nodes.size(), path.places.size()); ++hop)
            append_row(rows, path.time, cells_(path.nodes.front()), cells_(path.nodes.back()), hop,
                       cells_(path.nodes[hop]), degrees(path.places[hop].lat_deg),
                       degrees(path.places[hop].lon_deg));
        });
  }

  // Every real packet has its row, whatever its side. The exact model may have had other hosts than the run.
  void seconds(const Summary& summary, const SyntheticSide& synthetic) const {
    std::map<std::pair<uint32_t, HostId>, SecondTotals> all;
    for (const Part& part : parts_) {
      for (SecondTotals totals : part.seconds) {
        totals.offered = totals.real_offered;
        totals.delivered = totals.real_delivered;
        totals.dropped = totals.real_dropped;
        all[{totals.second, part.facts.host}] = totals;
      }
    }
    for (const Part& part : synthetic.parts) {
      const bool is_checked = summary.exact_check.has_value();
      const RunTime until = is_checked ? kNever : counted_until(part, summary);
      const HostId host = is_checked ? std::min(part.facts.host, parts_.back().facts.host) : part.facts.host;
      for (const SecondTotals& totals : part.seconds) {
        if (RunTime{std::chrono::seconds{totals.second}} >= until) continue;
        SecondTotals& sum = all[{totals.second, host}];
        sum.offered += totals.offered - totals.real_offered;
        sum.delivered += totals.delivered - totals.real_delivered;
        sum.dropped += totals.dropped - totals.real_dropped;
      }
    }
    std::string rows = "second,host,offered,delivered,dropped,releases,late,out_of_order\n";
    for (const auto& [place, totals] : all)
      append_row(rows, place.first, cells_(place.second), totals.offered, totals.delivered, totals.dropped,
                 totals.releases, totals.late, totals.out_of_order);
    write_file(folder_ / "seconds.csv", rows);
  }

  void nodes(const Summary& summary) const {
    const uint32_t routers = header_.satellites + header_.gateways;
    NodeSums sums;
    for (const Part& part : parts_) {
      add_counts(part.real_drops.added_to({}, routers), sums);
      if (const RunTime until = counted_until(part, summary); until != kNever) {
        read_window(
            {&part, 1}, kKinds<NodeTable>, {INT64_MIN, to_ns(until)},
            [&](HostId, const Record& record) { add_counts(std::get<NodeTable>(record).nodes, sums); });
        continue;
      }
      for (const auto& [node, sum] : part.nodes) add_counts({&sum, 1}, sums);
    }
    std::string rows = "node,packets,bytes,queue_full,no_link\n";
    for (uint32_t node = 0; node < routers; ++node) {
      const NodeTotals& sum = sums.at({NodeId{node}});
      // One host may have taken back what another had counted, and was lost with it.
      const auto net = [](uint64_t count) { return std::max(static_cast<int64_t>(count), int64_t{0}); };
      append_row(rows, cells_(NodeId{node}), net(sum.packets), net(sum.bytes), sum.queue_full, sum.no_link);
    }
    write_file(folder_ / "nodes.csv", rows);
  }

  void exact_check(const Summary& summary) const {
    if (!summary.exact_check) {
      std::filesystem::remove(folder_ / "exact_check.csv");
      return;
    }
    std::string rows =
        "from,to,packets,lost,exact_lost,mean_delay_ns,exact_mean_delay_ns,agrees,second_off\n";
    for (const auto& [from, to, pair] : summary.exact_check->pairs) {
      const PairFigures &run = pair.whole().run, &exact = pair.whole().exact;
      const PairCheck::Second& worst = pair.worst_second();
      append_row(rows, csv_cell(from), csv_cell(to), run.packets(), run.lost, exact.lost, run.mean(run.delay),
                 exact.mean(exact.delay), pair.agrees(),
                 worst.agrees() ? std::nullopt : std::optional{worst.number});
    }
    write_file(folder_ / "exact_check.csv", rows);
  }

  void places() const {
    std::string rows = "node,kind,lat,lon\n";
    NodeId node{header_.satellites};
    for (const Place& place : header_.ground_places) {
      append_row(rows, cells_(node), is_endpoint(header_, node) ? "endpoint" : "gateway", place.lat_deg,
                 place.lon_deg);
      node = NodeId{index_of(node) + 1};
    }
    write_file(folder_ / "places.csv", rows);
  }

 private:
  // The time of the checkpoint whose totals the summary has.
  RunTime counted_until(const Part& part, const Summary& summary) const {
    const SyntheticTotals* const parting = part.format < 8 ? nullptr : parting_of(part, parts_, summary);
    return parting != nullptr ? parting->time : kNever;
  }

  void append_link(std::string& rows, const LinkSample& link) const {
    const bool has_satellite = link.satellite != kNoNode;
    const auto rate = [&](double bps) {
      return has_satellite || link.is_ground_link_up || header_.format < 3 ? std::optional{std::llround(bps)}
                                                                           : std::nullopt;
    };
    const auto backlog = [&](Nanos span) { return link.is_stand_in ? std::nullopt : std::optional{span}; };
    append_row(rows, index_of(link.epoch) * header_.epoch, index_of(link.epoch), cells_(link.endpoint),
               cells_(link.satellite), has_satellite ? degrees(link.elevation_deg) : "", link.delay,
               rate(link.up_bps), rate(link.down_bps), backlog(link.up_queue), backlog(link.down_queue),
               has_satellite && link.azimuth_deg >= 0 ? degrees(link.azimuth_deg) : "", link.is_obstructed);
  }

  template <typename Kind, typename Order, typename AppendRow, typename Wanted = EveryRecord>
  void write(const char* name, std::string_view heading, const Order& order, const AppendRow& append,
             const Wanted& wanted = {}) const {
    OutputFile file(folder_ / name);
    file.write(heading);
    const auto format = [&](const std::vector<Written<Kind>>& records) {
      std::string rows;
      for (const Written<Kind>& written : records) append(rows, written.host, written.record);
      return rows;
    };
    merge_table<Kind>(
        parts_, order, format, [&](const std::string& rows) { file.write(rows); }, wanted);
  }

  const RunHeader& header_;
  Cells cells_;
  std::span<const Part> parts_;
  std::filesystem::path folder_;
};

}  // namespace

void write_tables(const RunHeader& header, std::span<const Part> parts, const std::filesystem::path& folder,
                  Selection selection) {
  const Tables tables(header, parts, folder);
  if (header.record_hops && selection.has_hops()) {
    tables.hops(selection);
  } else {
    // A hops.csv left by another run would be taken for this run's.
    std::filesystem::remove(folder / "hops.csv");
  }
  tables.notices();
  tables.links();
  tables.epochs();
  tables.paths();
  tables.places();
}

void write_one_sides_tables(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                            const SyntheticSide& synthetic, const std::filesystem::path& folder) {
  const Tables tables(header, parts, folder), of_synthetic(synthetic.header, synthetic.parts, folder);
  if (header.record_buckets) {
    of_synthetic.buckets(synthetic.summary);
  } else {
    std::filesystem::remove(folder / "buckets.csv");
  }
  // The table ends where the summary's count does. Later ones may still explain a packet.
  RunTime end = kNever;
  if (summary.part_format >= 9) {
    end = std::min(RunTime{header.duration}, summary.stop ? summary.stop->time : kNever);
    tables.handovers("handovers_after_end.csv", end, kNever);
  } else {
    std::filesystem::remove(folder / "handovers_after_end.csv");
  }
  tables.handovers("handovers.csv", RunTime::min(), end);
  tables.seconds(summary, synthetic);
  of_synthetic.nodes(synthetic.summary);
  tables.exact_check(summary);
}

std::optional<EpochId> find_disputed_epoch(std::span<const Part> parts) {
  if (parts.size() < 2) return std::nullopt;
  const auto part_of = [&](HostId host) -> const Part& {
    return *std::ranges::find(parts, host, [](const Part& part) { return part.facts.host; });
  };
  const auto first_disputed =
      [&](const std::vector<Written<AppliedEpoch>>& epochs) -> std::optional<EpochId> {
    for (auto a = epochs.begin(); a != epochs.end(); ++a) {
      for (auto b = std::next(a); b != epochs.end() && b->record.epoch == a->record.epoch; ++b) {
        if (a->record.digest != b->record.digest &&
            !have_parted(part_of(a->host), part_of(b->host), a->record.epoch))
          return a->record.epoch;
      }
    }
    return std::nullopt;
  };
  std::optional<EpochId> first;
  merge_table<AppliedEpoch>(
      parts, &epoch_order, first_disputed,
      [&](std::optional<EpochId> disputed) {
        if (!first) first = disputed;
      },
      [](const AppliedEpoch& epoch) { return !epoch.is_after_end; });
  return first;
}

}  // namespace skein
