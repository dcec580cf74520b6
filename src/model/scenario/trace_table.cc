#include "model/scenario/trace_table.hh"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/limits.hh"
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
           {.names = {"icmp_seq"}, .range = kShares, .is_spare = true}},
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

  BothWays read(Untraced up, Untraced down, bool holes_are_outages) {
    BothWays trace;
    const size_t delay = delay_column();
    std::array<TraceLane, 6> lanes{{{&trace.up.rate_bps, kRates, kRates + 1, up.rate_bps},
                                    {&trace.down.rate_bps, kRates, kRates + 2, down.rate_bps},
                                    {&trace.up.delay_ns, delay, kOneWayDelays + 1},
                                    {&trace.down.delay_ns, delay, kOneWayDelays + 2},
                                    {&trace.up.loss, kLosses, kLosses + 1, up.loss},
                                    {&trace.down.loss, kLosses, kLosses + 2, down.loss}}};
    HoleFinder holes;
    if (table_.has(kPingNumber)) table_.count_as_used(table_.heading(kPingNumber));
    for (std::optional<Nanos> last; table_.next(); last = table_.time()) {
      if (!last) trace.start = table_.time();
      if (last == table_.time()) table_.fail("this time is not after the row before; give each time once");
      has_round_trip_ = false;
      uint8_t filled = 0;
      for (TraceLane& lane : lanes)
        filled = static_cast<uint8_t>(2 * filled + (add(lane, trace.start) ? 1 : 0));
      const bool has_value = filled != 0;
      const bool is_down = std::ranges::any_of(lanes, &TraceLane::is_down);
      using Row = HoleFinder::Row;
      const bool lacks_ping = has_value && delay == kRoundTrip && !has_round_trip_;
      holes.add({table_.time(), table_.line(),
                 !has_value ? Row::kEmpty
                 : is_down  ? Row::kDown
                            : Row::kWorking,
                 lacks_ping, parse_number(table_.text(kPingNumber)), true, has_working_way(lanes), filled});
      if (has_value && !is_down && delay == kRoundTrip && !trace.up.delay_ns.empty()) note_round_trip();
    }
    for (LinkTrace* const way : {&trace.up, &trace.down}) way->replaces_loss = way->loss.holds_throughout();
    if (lanes[0].has_shares) trace.up.mean_share = trace.up.rate_bps.mean();
    if (lanes[1].has_shares) trace.down.mean_share = trace.down.rate_bps.mean();
    const std::vector<Hole> unanswered =
        trace.up.delay_ns.empty() ? std::vector<Hole>{} : holes_of_pings(holes);
    if (holes_are_outages && !unanswered.empty() && file_.applies(Rule::kHolesOfPings)) {
      trace.up.loss = with_outages(trace.up.loss, up.loss, unanswered);
      trace.down.loss = with_outages(trace.down.loss, down.loss, unanswered);
    } else {
      warn_of_unanswered(unanswered);
    }
    report();
    if (const double longest = std::max(trace.up.delay_ns.greatest(), trace.down.delay_ns.greatest());
        longest > 0 && longest < 1e6)
      file_.warn("every delay is under 1 ms, which no path is; check their unit");
    trace.dates = table_.dates();
    // Any other table may have a row only where something changes.
    std::optional<Nanos> pace = holes_are_outages || (delay == kRoundTrip && !trace.up.delay_ns.empty())
                                    ? holes.hidden_pace()
                                    : std::nullopt;
    if (pace && !file_.applies(Rule::kPaceOfLossyLogs)) pace.reset();
    trace.holes = std::make_shared<const std::vector<Hole>>(holes_of_rows(holes, pace));
    for (const ColumnSurvey& column : table_.survey()) trace.headings.push_back(column.heading);
    return trace;
  }

 private:
  std::vector<Hole> holes_of_pings(const HoleFinder& finder) {
    const bool is_dated = table_.dates().has_value();
    std::vector<Hole> as_due = finder.holes_of_pings(is_dated, true),
                      plain = finder.holes_of_pings(is_dated, false);
    const bool may_differ = file_.follows(Rule::kHolesOfPings) && as_due != plain;
    return may_differ && file_.applies(Rule::kPingsAsDue) ? std::move(as_due) : std::move(plain);
  }

  std::vector<Hole> holes_of_rows(HoleFinder& finder, std::optional<Nanos> pace) {
    const bool is_dated = table_.dates().has_value();
    std::vector<Hole> found = finder.holes(is_dated, pace);
    if (const std::optional<Nanos> own = found.empty() ? std::nullopt : finder.merged_pace()) {
      if (std::vector<Hole> fewer = finder.holes(is_dated, own);
          fewer.size() < found.size() && file_.applies(Rule::kPaceOfMergedLogs)) {
        found = std::move(fewer);
        pace = own;
      }
    }
    finder.heed_working_ways();
    std::vector<Hole> all = finder.holes(is_dated, pace);
    return all.size() > found.size() && file_.applies(Rule::kHolesOfOneWay) ? std::move(all)
                                                                            : std::move(found);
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

  void report() {
    if (hides_column_) file_.applies(Rule::kBothWaysColumn);
    if (no_replies_.empty()) return;
    const std::string trips = fmt::format("round trips of 0 (lines {})", first_few(no_replies_));
    if (file_.applies(Rule::kUnansweredPings, trips))
      file_.warn(trips + " had no reply, and are read as empty cells");
  }

  InputFile& file_;
  TimedTable table_;
  bool follows_both_ways_ = file_.follows(Rule::kBothWaysColumn), hides_column_ = false;
  std::optional<bool> reads_rows_alone_;  // Known once that makes a difference.
  // The lines whose round trip is 0, and those that have other values but none.
  std::vector<std::string> no_replies_, unanswered_;
  size_t answered_ = 0;
  bool has_round_trip_ = false;  // In this row.
};

}  // namespace

BothWays parse_csv_trace(InputFile& file, Untraced up, Untraced down, bool holes_are_outages) {
  BothWays trace = TraceRows{file}.read(up, down, holes_are_outages);
  if (holes_are_outages) {
    trace.up.loss = with_outages(trace.up.loss, up.loss, *trace.holes);
    trace.down.loss = with_outages(trace.down.loss, down.loss, *trace.holes);
  }
  return trace;
}

}  // namespace skein
