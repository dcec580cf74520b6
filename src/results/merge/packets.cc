#include "results/merge/packets.hh"

#include <fmt/format.h>

#include <mutex>

#include "base/csv_writer.hh"
#include "model/topology/fleets.hh"
#include "results/merge/delays.hh"
#include "results/merge/error_histogram.hh"
#include "results/merge/exact_endings.hh"
#include "results/merge/flows.hh"
#include "results/merge/output_file.hh"
#include "results/merge/packet_join.hh"
#include "results/merge/windows.hh"

namespace skein {
namespace {

constexpr Kinds kPacketKinds = kKinds<Entry, Ending>;
constexpr std::string_view kHeading =
    "id,from,to,protocol,src_port,dst_port,bytes,sent_ns,due_ns,released_ns,fate,detail,node,hops,"
    "propagation_ns,wait_ns,jitter_ns,bucket,bucket_to,ttl,lag_ns,slip_ns,fragment,ecn,joined,"
    "off_ns,exact_fate,drop_rule,dscp,delivered_dscp,delivered_ecn";

// What one window adds up to. Its memory serves for a later one, since fresh pages cost as much as the work.
struct Window {
  void start(const PacketTally& none) {
    tally = none;
    pairs.clear();
    checks.clear();
    errors.clear();
    flows.clear();
    delays.clear();
    rows.clear();
  }

  Flows flows;
  PacketJoin packets, exact_packets;
  std::vector<Ending> in_exact_model;  // In the order of `packets`.
  PacketTally tally;                   // Without its pairs.
  TallyMap<NodePair, LateShare> pairs;
  TallyMap<std::tuple<NodeId, NodeId, uint32_t>, PairDifference> checks;  // By pair and second.
  std::vector<Nanos> errors;
  Delays delays;
  std::string rows;
};

class SpareWindows {
 public:
  explicit SpareWindows(Flows no_flows) : no_flows_(std::move(no_flows)) {}

  Window take() {
    const std::scoped_lock lock(mutex_);
    if (spare_.empty()) return {.flows = no_flows_};
    Window window = std::move(spare_.back());
    spare_.pop_back();
    return window;
  }
  void give(Window window) {
    const std::scoped_lock lock(mutex_);
    spare_.push_back(std::move(window));
  }

 private:
  const Flows no_flows_;
  std::mutex mutex_;
  std::vector<Window> spare_;
};

bool has_ties(const RunHeader& header) { return header.format >= 10; }

void append_packet(std::string& rows, const RunHeader& header, const Cells& cells, const Ending& packet,
                   const Ending* exact) {
  const bool has_other_fate = exact && !has_same_fate(packet, *exact);
  const Entry& entry = packet.entry;
  const bool known = packet.detail != Detail::kUnconfirmed;
  const auto if_known = [&](auto value) { return known ? std::optional(value) : std::nullopt; };
  const auto if_recorded = [&](auto value) { return header.format > 1 ? value : std::nullopt; };
  append_row(
      rows, index_of(entry.id), cells(entry.from), cells(entry.to), entry.protocol, entry.src_port,
      entry.dst_port, entry.bytes, entry.sent, if_known(packet.due),
      packet.fate == Fate::kDelivered ? packet.released : kNever, name_of(packet.fate),
      name_of(packet.detail), cells(packet.node), if_known(packet.hops), if_known(packet.propagation),
      if_known(packet.wait), if_recorded(if_known(packet.jitter)), bucket_of(header, packet),
      cells(packet.bucket_to == packet.node && packet.detail != Detail::kCell ? kNoNode : packet.bucket_to),
      if_recorded(std::optional(entry.ttl)), if_recorded(std::optional(entry.lag)),
      if_recorded(if_known(packet.slip)), if_recorded(std::optional<int>(entry.fragment)),
      if_recorded(std::optional<int>(ecn_of(entry.traffic_class).value_or(entry.ecn))),
      if_recorded(if_known(packet.joined)),
      if_recorded(exact && !has_other_fate ? std::optional(packet.due - exact->due) : std::nullopt),
      has_other_fate ? name_of(exact->fate) : std::string_view{}, name_of(packet.drop_rule),
      dscp_of(entry.traffic_class), dscp_of(packet.delivered_class), ecn_of(packet.delivered_class));
  if (has_ties(header)) {
    rows.back() = ',';
    append_row(rows, entry.tie);
  }
  if (header.background.has_lead()) rows.replace(rows.size() - 1, 1, packet.is_rough ? ",1\n" : ",0\n");
}

// Once a packet's error is known, it no longer matters whether the packet slipped.
bool is_late(const Ending& packet, const Ending* exact) {
  if (!exact) return packet.is_late();
  const Nanos off = packet.due - exact->due;
  return !has_same_fate(packet, *exact) ||
         std::max({packet.lateness(), std::chrono::abs(off), off + packet.lateness()}) > kLateAfter;
}

void count(Window& window, const RunHeader& header, const Ending& packet, const Ending* exact) {
  PacketTally& tally = window.tally;
  tally.fates.add(packet.fate);
  tally.notes.add(packet);
  if (packet.detail == Detail::kEmulator) ++tally.emulator_drops;
  if (packet.detail == Detail::kUnconfirmed) ++tally.unconfirmed;
  if (is_endpoint(header, packet.entry.from))
    tally.last_packet[endpoint_index(header, packet.entry.from)] = packet.entry.id;
  const bool late = is_late(packet, exact);
  if (late) ++tally.late;
  if (packet.lateness() > kLateAfter) ++tally.unpunctual;
  if (tally.proof && exact) tally.proof->add(header, packet, *exact);
  if (packet.slip > Nanos{0}) ++tally.slipped;
  if (is_endpoint(header, packet.entry.from) && is_endpoint(header, packet.entry.to))
    window.pairs.at({packet.entry.from, packet.entry.to}).add(packet, late);
  if (packet.fate != Fate::kDelivered) {
    if (late) ++tally.late_drops;
    return;
  }
  window.errors.push_back(packet.lateness());
  if (packet.released < packet.due) ++tally.early;
}

void read_exact_model(Window& window, std::span<const Part> exact, KeyRange keys) {
  PacketTally ignored;
  window.in_exact_model.clear();
  window.exact_packets.join(exact, keys, ignored,
                            [&](const Ending& packet) { window.in_exact_model.push_back(packet); });
}

void check(Window& window, const RunHeader& header, const Ending& packet, size_t place, RunTime stop) {
  const Entry& entry = packet.entry;
  if (place >= window.in_exact_model.size() || window.in_exact_model[place].entry.id != entry.id)
    throw std::runtime_error(fmt::format("the exact model has no packet {}", index_of(entry.id)));
  const Ending& exact = window.in_exact_model[place];
  if (is_checked(header, packet, exact, stop))
    window.checks.at({entry.from, entry.to, second_of(entry.sent)}).add(packet, exact, stop);
}

void add(PacketTally& sum, const PacketTally& later) {
  sum.fates += later.fates;
  sum.notes.add(later.notes);
  for (auto count : {&PacketTally::late, &PacketTally::early, &PacketTally::late_drops, &PacketTally::slipped,
                     &PacketTally::emulator_drops, &PacketTally::unconfirmed, &PacketTally::unentered,
                     &PacketTally::repeats, &PacketTally::unpunctual})
    sum.*count += later.*count;
  if (sum.proof) *sum.proof += later.proof.value();
  for (size_t endpoint = 0; endpoint < sum.last_packet.size(); ++endpoint)
    if (later.last_packet[endpoint]) sum.last_packet[endpoint] = later.last_packet[endpoint];
}

// Writes packets.csv and flows.csv window by window, and delays.csv at the end.
class PacketFiles {
 public:
  PacketFiles(const std::filesystem::path& folder, const Cells& cells, Flows no_flows,
              const RunHeader& header)
      : cells_(cells),
        packets_(folder / "packets.csv"),
        flows_(folder / "flows.csv"),
        delays_(folder / "delays.csv"),
        open_flows_(std::move(no_flows)) {
    packets_.write(kHeading);
    packets_.write(has_ties(header) ? ",tie" : "");
    packets_.write(header.background.has_lead() ? ",rough\n" : "\n");
    flows_.write(Flows::kHeading);
  }

  void add(const Window& window, Selection selection) {
    selection.is_whole() ? packets_.write_through(window.rows) : packets_.write(window.rows);
    all_delays_.add(window.delays);
    open_flows_.add(window.flows);
    flows_.write(open_flows_.take_rows(cells_, false));
  }
  void finish() {
    flows_.write(open_flows_.take_rows(cells_, true));
    delays_.write(Delays::kHeading);
    delays_.write(all_delays_.rows(cells_));
  }

 private:
  const Cells& cells_;
  OutputFile packets_, flows_, delays_;
  Flows open_flows_;
  Delays all_delays_;
};

// Empty if no host has any.
std::vector<Part> with_last_entries(std::span<const Part> parts) {
  std::vector<Part> all;
  for (const Part& part : parts) std::ranges::copy(part.last_entries, std::back_inserter(all));
  if (!all.empty()) std::ranges::copy(parts, std::back_inserter(all));
  return all;
}

Nanos run_length(std::span<const Part> parts) {
  RunTime last{};
  for (const Part& part : parts) last = std::max(last, part.facts.latest.time);
  return last.time_since_epoch();
}

}  // namespace

PacketTally merge_packets(const RunHeader& header, std::span<const Part> parts, const Part* proof,
                          std::span<const Part> exact_parts, const std::filesystem::path* folder,
                          Selection selection) {
  const Cells cells(header);
  const Nanos interval = flow_interval(std::min(header.duration, run_length(parts)));
  const RunTime known_until = exact_until(header, parts);
  PacketTally none{.last_packet = std::vector<std::optional<PacketId>>(header.endpoints)};
  if (proof != nullptr) none.proof.emplace();
  const std::vector<Part> completed = with_last_entries(parts);
  if (!completed.empty()) parts = completed;
  SpareWindows spares(Flows(interval, header.format));
  const auto merge_window = [&](KeyRange keys) {
    Window window = spares.take();
    window.start(none);
    const ExactEndings exact_endings(known_until, proof, keys);
    if (!exact_parts.empty()) read_exact_model(window, exact_parts, keys);
    size_t place = 0;
    window.packets.join(parts, keys, window.tally, [&](const Ending& packet) {
      if (!exact_parts.empty())
        check(window, header, packet, place++, exact_parts.front().header.value().replay_stop);
      const Ending* const exact = exact_endings.of(packet);
      count(window, header, packet, exact);
      if (folder == nullptr) return;
      if (selection.has(packet.entry.id)) append_packet(window.rows, header, cells, packet, exact);
      if (!is_endpoint(header, packet.entry.from) ||
          !(is_endpoint(header, packet.entry.to) || is_fleet(packet.entry.to)))
        return;
      window.flows.add(packet);
      window.delays.add(packet);
    });
    return window;
  };

  PacketTally tally = none;
  ErrorHistogram errors;
  std::optional<PacketFiles> files;
  if (folder != nullptr) files.emplace(*folder, cells, Flows(interval, header.format), header);
  const auto take = [&](Window window) {
    add(tally, window.tally);
    for (const auto& [ends, share] : window.pairs) tally.pairs[ends] += share;
    for (const auto& [key, some] : window.checks) {
      const auto [from, to, second] = key;
      tally.checks[{from, to}].add(second, some);
    }
    for (const Nanos error : window.errors) {
      errors.add(error);
      tally.worst_error = std::max(tally.worst_error, error);
    }
    if (files) files->add(window, selection);
    spares.give(std::move(window));
  };
  in_order(cut_windows(parts, kPacketKinds), merge_window, take,
           files ? "writing packets" : "counting packets");
  if (files) files->finish();
  tally.error_p99 = errors.percentile(99);
  return tally;
}

}  // namespace skein
