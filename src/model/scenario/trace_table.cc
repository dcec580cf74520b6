#include "model/scenario/trace_table.hh"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/migration_holes.hh"
#include "model/scenario/migration_pings.hh"
#include "model/scenario/ping_output.hh"
#include "model/scenario/timed_table.hh"

namespace skein {
namespace {

// Each quantity has three columns: both ways, up and down.
enum TraceColumn : uint8_t { kRates = 0, kOneWayDelays = 3, kLosses = 6, kRoundTrip = 9, kPingNumber };

const Subjects kLinks{
    "links", {}, {"id",          "name",   "direction", "dir",     "link",   "terminal",  "dish",
                  "device",      "client", "probe",     "prb",     "host",   "node",      "target",
                  "destination", "dest",   "dst",       "src",     "source", "interface", "iface",
                  "flow",        "stream", "site",      "station", "user"}};

TimedTable open_trace_table(InputFile& file) {
  if (std::string_view text = plain_text(file.bytes, file.name); parse_number(trimmed(take_line(text)))) {
    throw InputError(fmt::format(
        R"({} has no header; for Mahimahi's format, write trace = {{ up = "FILE", down = "FILE" }})",
        file.name));
  }
  refuse_other_format(file, "a table, or what ping -D prints");
  const auto rates = [](Words names) {
    return TimedTable::Column{.names = std::move(names),
                              .range = {Dimension::kRate, "0 bit/s", "100 Tbit/s"},
                              .other_range = Range{Dimension::kFraction, "0 %", "1000 %"}};
  };
  return {file,
          {rates({"rate", "bandwidth", "capacity"}),
           rates({"up_rate", "uplink", "up"}),
           rates({"down_rate", "downlink", "down"}),
           {{"delay"}, kDelays},
           {{"up_delay"}, kDelays},
           {{"down_delay"}, kDelays},
           {{"loss"}, kShares},
           {{"up_loss"}, kShares},
           {{"down_loss"}, kShares},
           {{"rtt", "round_trip", "ping"}, kDelays},
           {.names = {"icmp_seq", "seq", "seqno"}, .range = kShares, .is_spare = true}},
          kLinks};
}

// One quantity in one direction. In each row, its own cell wins over that for both ways.
struct TraceLane {
  StepSeries* series = nullptr;
  size_t both_ways = 0, one_way = 0;
  double untraced = 0;
  bool has_had_own = false;
  std::optional<double> latest;
  bool has_shares = false;  // In place of rates.

  bool is_down() const { return both_ways == kRates ? latest == 0.0 : both_ways == kLosses && latest == 1.0; }
};

// Whether there is a direction that is not down, and has a rate, a loss or a delay of its own. Lanes
// alternate between the two.
bool has_working_way(std::span<const TraceLane> lanes) {
  std::array<bool, 2> is_told{}, is_down{};
  for (size_t at = 0; at < lanes.size(); ++at) {
    const TraceLane& lane = lanes[at];
    is_told[at % 2] |=
        lane.has_had_own || (lane.latest && (lane.both_ways == kRates || lane.both_ways == kLosses));
    is_down[at % 2] |= lane.is_down();
  }
  return (is_told[0] && !is_down[0]) || (is_told[1] && !is_down[1]);
}

class TraceRows {
 public:
  explicit TraceRows(InputFile& file) : file_(file), table_(open_trace_table(file)) {}

  BothWays read(Untraced up, Untraced down, const LogKeys& keys) {
    BothWays trace;
    const size_t delay = delay_column();
    std::array<TraceLane, 6> lanes{{{&trace.up.rate_bps, kRates, kRates + 1, up.rate_bps},
                                    {&trace.down.rate_bps, kRates, kRates + 2, down.rate_bps},
                                    {&trace.up.delay_ns, delay, kOneWayDelays + 1},
                                    {&trace.down.delay_ns, delay, kOneWayDelays + 2},
                                    {&trace.up.loss, kLosses, kLosses + 1, up.loss},
                                    {&trace.down.loss, kLosses, kLosses + 2, down.loss}}};
    if (table_.has(kPingNumber)) table_.count_as_used(table_.heading(kPingNumber));
    log_.has_round_trips = delay == kRoundTrip;
    log_.others.resize(lanes.size());
    for (std::optional<Nanos> last; table_.next(); last = table_.time()) {
      if (!last) trace.start = table_.time();
      // Replies may arrive together.
      if (last == table_.time() && (!as_stated_ || !table_.is_filled(kPingNumber)))
        table_.fail("this time is not after the row before; give each time once");
      has_round_trip_ = false;
      uint8_t filled = 0;
      for (TraceLane& lane : lanes)
        filled = static_cast<uint8_t>(2 * filled + (add(lane, trace.start) ? 1 : 0));
      note_row(lanes, filled);
      if (!as_stated_) note_earlier_row(lanes, filled);
    }
    std::erase_if(log_.others, [](const std::vector<Sample>& column) { return column.empty(); });
    for (LinkTrace* const way : {&trace.up, &trace.down}) way->replaces_loss = way->loss.holds_throughout();
    if (lanes[0].has_shares) trace.up.mean_share = trace.up.rate_bps.mean();
    if (lanes[1].has_shares) trace.down.mean_share = trace.down.rate_bps.mean();
    trace.dates = table_.dates();
    for (const ColumnSurvey& column : table_.survey()) trace.headings.push_back(column.heading);
    if (as_stated_) {
      report(trace);
      read_as_log(file_, std::move(log_), keys, trace);
    } else {
      read_as_earlier_log(up, down, keys, delay == kRoundTrip, trace);
    }
    return trace;
  }

 private:
  // `filled` has a bit for each lane that the row has a value for, with the first lane's highest.
  void note_row(std::span<const TraceLane> lanes, uint8_t filled) {
    const Sample row{table_.time(), table_.line()};
    if (log_.count++ == 0) log_.first = row;
    log_.last = row;
    Ping ping{row};
    for (size_t at = 0; at < lanes.size(); ++at) {
      if ((filled >> (lanes.size() - 1 - at) & 1) == 0) continue;
      if (lanes[at].one_way == kOneWayDelays + 1) {
        ping.up_ns = lanes[at].latest;
      } else if (lanes[at].one_way == kOneWayDelays + 2) {
        ping.down_ns = lanes[at].latest;
      } else {
        log_.others[at].push_back(row);
      }
    }
    const double flight_ns = ping.up_ns.value_or(0) + ping.down_ns.value_or(0);
    ping.flight = Nanos{std::llround(table_.text(kOneWayDelays).empty() ? flight_ns : flight_ns / 2)};
    const std::string_view text = table_.text(kPingNumber);
    if (const double number = parse_number(text).value_or(-1);
        number >= 0 && number < 1e10 && number == std::floor(number)) {
      ping.number = std::llround(number);
    } else if (as_stated_ && !text.empty()) {
      table_.fail(fmt::format("{} is not a sequence number; write a whole number", excerpt(text)));
    }
    if (ping.number || ping.is_answered()) log_.pings.front().rows.push_back(ping);
  }

  void note_earlier_row(std::span<const TraceLane> lanes, uint8_t filled) {
    const TraceLane& delays = lanes[2];
    const bool has_value = filled != 0, is_down = std::ranges::any_of(lanes, &TraceLane::is_down);
    using Row = HoleFinder::Row;
    const bool lacks_ping = has_value && delays.both_ways == kRoundTrip && !has_round_trip_;
    earlier_.add({table_.time(), table_.line(),
                  !has_value ? Row::kEmpty
                  : is_down  ? Row::kDown
                             : Row::kWorking,
                  lacks_ping, parse_number(table_.text(kPingNumber)), true, has_working_way(lanes), filled});
    if (has_value && !is_down && delays.both_ways == kRoundTrip && !delays.series->empty()) note_round_trip();
  }

  // It warns if the present rules would refuse the file, or find other holes in it.
  void read_as_earlier_log(Untraced up, Untraced down, const LogKeys& keys, bool has_round_trips,
                           BothWays& trace) {
    const bool are_outages = keys.holes == LogKeys::Holes::kOutage, is_dated = trace.dates.has_value();
    const bool has_delays = !trace.up.delay_ns.empty();
    std::vector<Hole> found =
        has_delays ? earlier_holes_of_pings(file_, earlier_, is_dated) : std::vector<Hole>{};
    if (are_outages && !found.empty() && file_.applies(Rule::kHolesOfPings)) {
      trace.up.loss = with_outages(trace.up.loss, up.loss, found);
      trace.down.loss = with_outages(trace.down.loss, down.loss, found);
    } else {
      warn_of_unanswered(found);
    }
    report(trace);
    trace.holes = std::make_shared<const std::vector<Hole>>(
        earlier_holes_of_rows(file_, earlier_, is_dated, are_outages || (has_round_trips && has_delays)));
    std::ranges::copy(*trace.holes, std::back_inserter(found));
    join_holes(found);
    BothWays present = trace;
    bool differs = true;
    try {
      read_as_log(file_, std::move(log_), keys, present);
      const auto span_of = [](const Hole& hole) { return std::pair{hole.start, hole.end}; };
      differs = (are_outages || (present.is_log && keys.holes != LogKeys::Holes::kHold)) &&
                !std::ranges::equal(found, *present.holes, {}, span_of, span_of);
    } catch (const InputError&) {
      present.end.reset();
    }
    if (differs) file_.applies(Rule::kLogsAsStated);
    std::tie(trace.is_log, trace.end, trace.period) = std::tie(present.is_log, present.end, present.period);
  }

  size_t delay_column() {
    const std::array delays{kOneWayDelays + 0U, kOneWayDelays + 1U, kOneWayDelays + 2U};
    if (std::ranges::any_of(delays, [&](size_t column) { return table_.is_filled(column); }))
      return kOneWayDelays;
    if (follows_both_ways_ || std::ranges::none_of(delays, [&](size_t column) { return table_.has(column); }))
      return kRoundTrip;
    hides_column_ = table_.is_filled(kRoundTrip);
    return kOneWayDelays;
  }

  std::optional<double> value_for(TraceLane& lane) {
    if (!table_.text(lane.one_way).empty()) {
      lane.has_had_own = true;
      return table_.value(lane.one_way);
    }
    if (lane.has_had_own && !table_.text(lane.both_ways).empty()) {
      if (!reads_rows_alone_)
        reads_rows_alone_ = file_.applies(Rule::kRowsByThemselves, fmt::to_string(table_.line()));
      if (reads_rows_alone_ == false) return std::nullopt;
    }
    if (!follows_both_ways_ && table_.has(lane.one_way)) {
      hides_column_ = hides_column_ || !table_.text(lane.both_ways).empty();
      return std::nullopt;
    }
    const std::optional<double> value = table_.value(lane.both_ways);
    if (!value || lane.both_ways != kRoundTrip) return value;
    // That is how loggers write a ping that had no reply.
    if (*value == 0 && lane.one_way == kOneWayDelays + 1)
      no_replies_.push_back(fmt::to_string(table_.line()));
    return *value == 0 && file_.follows(Rule::kUnansweredPings) ? std::nullopt : std::optional{*value / 2};
  }

  // Whether the row has a value for `lane`.
  bool add(TraceLane& lane, Nanos start) {
    const std::optional<double> value = value_for(lane);
    if (!value) return false;
    has_round_trip_ |= lane.both_ways == kRoundTrip;
    const bool is_share = lane.both_ways == kRates && table_.last_dimension() == Dimension::kFraction;
    if (std::exchange(lane.has_shares, is_share) != is_share && lane.latest)
      table_.fail("one direction has both rates and shares of its own rate; keep to one of the two");
    // Nothing has changed the link so far.
    if (lane.series->empty() &&
        (table_.time() > start ||
         (start > Nanos{0} && file_.applies(Rule::kOwnUntilMeasured, fmt::to_string(table_.line()))))) {
      if (is_share) {
        lane.series->add(start, 1);
      } else if (file_.applies(Rule::kEmptyFirstCells, fmt::to_string(table_.line()))) {
        lane.series->stand_in(lane.untraced, table_.time());
      }
    }
    lane.series->add(
        table_.time(),
        *value > 0 ? std::max(*value, lane.both_ways == kRates && !is_share ? kMinLinkRateBps : 0) : 0);
    lane.latest = value;
    return true;
  }

  void note_round_trip() {
    if (table_.text(kRoundTrip).empty()) {
      unanswered_.push_back(fmt::to_string(table_.line()));
    } else {
      ++answered_;
    }
  }

  void warn_of_unanswered(std::span<const Hole> holes) {
    // If most rows have none, round trips may have been measured less often, so only their holes tell.
    if (unanswered_.size() > answered_) {
      unanswered_.clear();
      for (const Hole& hole : holes) unanswered_.push_back(fmt::format("from {}", hole.line + 1));
    }
    if (!unanswered_.empty()) {
      file_.warn(
          fmt::format("rows that have no round trip keep the one before (lines {}); if the link was down, "
                      "give them a loss of 1",
                      first_few(unanswered_)));
    }
  }

  void report(const BothWays& trace) {
    if (hides_column_) file_.applies(Rule::kBothWaysColumn);
    const std::string trips = fmt::format("round trips of 0 (lines {})", first_few(no_replies_));
    if (!no_replies_.empty() && file_.applies(Rule::kUnansweredPings, trips))
      file_.warn(trips + " had no reply, and are read as empty cells");
    if (const double longest = std::max(trace.up.delay_ns.greatest(), trace.down.delay_ns.greatest());
        longest > 0 && longest < 1e6)
      file_.warn("every delay is under 1 ms, which no path is; check their unit");
  }

  InputFile& file_;
  TimedTable table_;
  bool as_stated_ = file_.follows(Rule::kLogsAsStated);
  LogRows log_;
  HoleFinder earlier_;
  bool follows_both_ways_ = file_.follows(Rule::kBothWaysColumn), hides_column_ = false;
  std::optional<bool> reads_rows_alone_;  // Known once that makes a difference.
  // The lines whose round trip is 0, and those that have other values but none.
  std::vector<std::string> no_replies_, unanswered_;
  size_t answered_ = 0;
  bool has_round_trip_ = false;  // In this row.
};

BothWays trace_of_pings(InputFile& file, std::vector<PingRun> runs, LogKeys keys) {
  if (keys.times == PingTimes::kSending)
    throw InputError(fmt::format("{}: ping -D gives times of arrival; remove trace_times", file.name));
  keys.times = PingTimes::kArrival;
  LogRows log{.pings = std::move(runs), .has_round_trips = true};
  Nanos origin{0};
  bool has_replies = false;
  for (PingRun& run : log.pings) {
    for (Ping& ping : run.rows) {
      if (log.count == 0) origin = ping.time;
      ping.time -= origin;
      if (log.count++ == 0) log.first = ping;
      log.last = ping;
      has_replies = has_replies || ping.is_answered();
    }
  }
  if (!has_replies)
    throw InputError(fmt::format("{}: no ping was answered, so it has no delay to follow", file.name));
  BothWays trace;
  trace.dates = {OrbitTime{origin}, OrbitTime{origin + log.last.time}, true};
  read_as_log(file, std::move(log), keys, trace);
  return trace;
}

BothWays read_log_or_table(InputFile& file, Untraced up, Untraced down, const LogKeys& keys) {
  std::optional<std::vector<PingRun>> runs;
  if (file.follows(Rule::kLogsAsStated))
    runs = file.follows(Rule::kProbes) ? read_ping_output(file) : read_earlier_ping_output(file);
  return runs ? trace_of_pings(file, std::move(*runs), keys) : TraceRows{file}.read(up, down, keys);
}

// Whether Rule::kProbes would give a file that is read without it other holes or another length.
bool has_other_probes(InputFile file, Untraced up, Untraced down, const LogKeys& keys,
                      const BothWays& trace) {
  file.waivers.rules.erase(Rule::kProbes);
  try {
    const BothWays present = read_log_or_table(file, up, down, keys);
    return present.period != trace.period || *present.holes != *trace.holes;
  } catch (const InputError&) {
    return true;
  }
}

}  // namespace

BothWays parse_trace(InputFile& file, Untraced up, Untraced down, const LogKeys& keys) {
  BothWays trace = read_log_or_table(file, up, down, keys);
  if (file.follows(Rule::kLogsAsStated) && !file.follows(Rule::kProbes) &&
      has_other_probes(file, up, down, keys, trace))
    file.applies(Rule::kProbes);
  if (keys.holes == LogKeys::Holes::kOutage) {
    trace.up.loss = with_outages(trace.up.loss, up.loss, holes_of_way(*trace.holes, true));
    trace.down.loss = with_outages(trace.down.loss, down.loss, holes_of_way(*trace.holes, false));
  }
  return trace;
}

}  // namespace skein
