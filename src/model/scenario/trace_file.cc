#include "model/scenario/trace_file.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.hh"
#include "base/random.hh"
#include "base/text.hh"
#include "model/scenario/drawn_time.hh"
#include "model/scenario/endpoint_track.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/timed_table.hh"
#include "model/scenario/track_file.hh"

namespace skein {
namespace {

using std::chrono::milliseconds;

// One draw serves an endpoint's trace and its track, so that equal ranges keep them in step.
DrawnTime read_offset(const Scenario& scenario, Section& section, std::string_view key) {
  if (!section.has(key)) return {};
  return read_drawn_time(section, key, {Dimension::kTime, "0 s", "365 d"},
                         key_of(scenario.seed, Purpose::kFileOffset, scenario.endpoints.size()));
}

// A range is judged by its end, so that no seed of a sweep is refused alone.
void check_offset(const Section& section, std::string_view key, const DrawnTime& offset, Nanos length) {
  if (offset.most <= length) return;
  section.refuse(key, fmt::format("the file ends at {:g} s; start no later than that", to_seconds(length)));
}

void shift_trace(const Section& section, const DrawnTime& offset, BothWays& trace) {
  Nanos length{0};
  for (LinkTrace* const way : {&trace.up, &trace.down}) {
    for (StepSeries* const series : {&way->rate_bps, &way->delay_ns, &way->loss}) {
      series->start_at(offset.time);
      length = std::max(length, series->length());
    }
  }
  check_offset(section, "trace_offset", offset, length);
}

// A file that is timed from midnight or from boot would give the run nothing but its first row.
void reject_late_start(InputFile& file, Nanos start, Nanos run_end) {
  if (start < run_end) return;
  file.reject(
      fmt::format("this starts at {:g} s, and the run is over at {:g} s; count its times from the run's "
                  "start, and check their unit",
                  to_seconds(start), to_seconds(run_end)),
      3);
}

// Endpoints that follow one file share its steps. `manner` names all else that `parse` depends on.
template <typename Parse>
BothWays read_shared(Reading& reading, Section& section, std::string_view key, const std::string& manner,
                     Nanos run_end, const Parse& parse) {
  return reading.read_file(section, key, [&](InputFile& file) {
    const auto [known, is_new] = reading.traces.try_emplace({file.name, manner});
    if (is_new) known->second = parse(file);
    reject_late_start(file, known->second.start, run_end);
    return known->second;
  });
}

// What one direction of a link has until a trace says otherwise.
struct Untraced {
  double rate_bps = 0, loss = 0;
};

BothWays parse_csv_trace(InputFile& file, Untraced up, Untraced down) {
  if (std::string_view text = plain_text(file.bytes, file.name); parse_number(trimmed(take_line(text)))) {
    throw InputError(fmt::format(
        R"({} has no header; for Mahimahi's format, write trace = {{ up = "FILE", down = "FILE" }})",
        file.name));
  }
  constexpr Range kRates{Dimension::kRate, "0 bit/s", "100 Tbit/s"};
  // Each quantity has three columns: both ways, up and down.
  TimedTable table{file,
                   {{{"rate", "bandwidth", "capacity"}, kRates},
                    {{"up_rate", "uplink", "up"}, kRates},
                    {{"down_rate", "downlink", "down"}, kRates},
                    {{"delay"}, kDelays},
                    {{"up_delay"}, kDelays},
                    {{"down_delay"}, kDelays},
                    {{"loss"}, kShares},
                    {{"up_loss"}, kShares},
                    {{"down_loss"}, kShares},
                    {{}, kDelays, false, {"rtt", "round_trip", "ping"}}}};
  constexpr size_t kRoundTrip = 9;
  const size_t delay = table.has(3) || table.has(4) || table.has(5) ? 3 : kRoundTrip;
  BothWays trace;
  for (std::optional<Nanos> last; table.next(); last = table.time()) {
    if (!last) trace.start = table.time();
    if (last == table.time()) table.fail("this time is not after the row before; give each time once");
    const auto add = [&](StepSeries& series, size_t both_ways, size_t one_way, double untraced,
                         double least_above_0) {
      std::optional<double> value = table.value(table.has(one_way) ? one_way : both_ways);
      if (!value) return;
      if (both_ways == kRoundTrip) *value /= 2;
      // The cells above were empty, and so changed nothing.
      if (series.empty() && table.time() > trace.start) {
        if (file.format > 2) {
          series.add(Nanos{0}, untraced);
        } else {
          file.warn_of_format(fmt::format("line {} also fills the empty cells above it", table.line()));
        }
      }
      series.add(table.time(), *value > 0 ? std::max(*value, least_above_0) : 0);
    };
    add(trace.up.rate_bps, 0, 1, up.rate_bps, kMinLinkRateBps);
    add(trace.down.rate_bps, 0, 2, down.rate_bps, kMinLinkRateBps);
    add(trace.up.delay_ns, delay, 4, 0, 0);
    add(trace.down.delay_ns, delay, 5, 0, 0);
    add(trace.up.loss, 6, 7, up.loss, 0);
    add(trace.down.loss, 6, 8, down.loss, 0);
  }
  return trace;
}

// Calls `visit` with the number on each line that is not blank, and a function that refuses the line.
template <typename Visit>
void for_each_number(const InputFile& file, double most, const Visit& visit) {
  std::string_view rest = plain_text(file.bytes, file.name);
  bool found = false;
  for (size_t line = 1; !rest.empty(); ++line) {
    const std::string_view text = trimmed(take_line(rest));
    if (text.empty()) continue;
    const auto refuse = [&](std::string_view problem) {
      throw InputError(fmt::format("{}:{}: {} {}", file.name, line, excerpt(text), problem));
    };
    const double number = parse_number(text).value_or(-1);
    if (number < 0 || number > most)
      refuse(fmt::format(
          R"(is not a number of milliseconds from 0 to {}; for a CSV file, write trace = "FILE")", most));
    visit(number, refuse);
    found = true;
  }
  if (!found) throw InputError(fmt::format("{} is empty; give a number of milliseconds a line", file.name));
}

// Each line is a millisecond in which 1,500 B may be sent. The last is the period, and so also millisecond 0.
BothWays parse_mahimahi(InputFile& file) {
  constexpr double kBpsPerLine = 8e3 * kFullPacketBytes;
  std::vector<std::pair<milliseconds, double>> rates{{milliseconds{0}, 0}};
  std::optional<double> fraction;
  for_each_number(file, 86'400'000, [&](double number, const auto& refuse) {
    if (!fraction && number != std::floor(number)) fraction = number;
    const milliseconds time{std::llround(number)};
    if (time < rates.back().first) refuse("is before the line above; a Mahimahi trace is in order of time");
    if (time > rates.back().first) rates.emplace_back(time, 0);
    rates.back().second += kBpsPerLine;
  });
  if (fraction)
    file.reject(
        fmt::format("{} is not whole; a Mahimahi trace is in whole milliseconds, not seconds", *fraction), 3);
  if (rates.size() == 1)
    throw InputError(fmt::format("{} lasts no time; its last line must be over 0", file.name));
  const milliseconds start = rates[rates.front().second == 0 ? 1 : 0].first;
  const milliseconds period = rates.back().first;
  rates.front().second += rates.back().second;
  StepSeries series;
  for (size_t at = 0; at + 1 < rates.size(); ++at) {
    const auto [time, rate_bps] = rates[at];
    series.add(time, rate_bps);
    if (time + milliseconds{1} < rates[at + 1].first) series.add(time + milliseconds{1}, 0);
  }
  series.repeat_after(period);
  return {{.rate_bps = series}, {.rate_bps = series}, start};
}

// Each line is the one-way delay, in milliseconds, for the next `step`.
BothWays parse_delays(InputFile& file, Nanos step) {
  StepSeries series;
  Nanos time{0};
  for_each_number(file, 10'000, [&](double number, const auto&) {
    series.add(time, std::round(number * 1e6));
    time += step;
  });
  series.repeat_after(time);
  if (series.greatest() > 0 && series.greatest() < 1e6)
    file.reject("every delay is under 1 ms, which no path is; write milliseconds, not seconds", 3);
  return {{.delay_ns = series}, {.delay_ns = series}};
}

BothWays read_table_trace(Reading& reading, Section& section, const TerminalSettings& own, Nanos run_end) {
  const Untraced up{own.up.rate_bps + own.up_noise.rate_spread_bps / 2, own.up_noise.loss};
  const Untraced down{own.down.rate_bps + own.down_noise.rate_spread_bps / 2, own.down_noise.loss};
  return read_shared(reading, section, "trace",
                     fmt::format("table {} {} {} {}", up.rate_bps, up.loss, down.rate_bps, down.loss),
                     run_end, [&](InputFile& file) { return parse_csv_trace(file, up, down); });
}

BothWays read_line_traces(Reading& reading, Section& section, Nanos run_end) {
  BothWays trace;
  const auto read_rates = [&](std::string_view key) {
    return read_shared(reading, section, key, "Mahimahi", run_end, parse_mahimahi);
  };
  if (section.has("up")) trace.up.rate_bps = read_rates("up").up.rate_bps;
  if (section.has("down")) trace.down.rate_bps = read_rates("down").down.rate_bps;
  if (!section.has("delay")) {
    section.forbid({"delay_step"}, "this describes a file of delays; add delay, or remove it");
    return trace;
  }
  const Nanos step = section.time("delay_step", {Dimension::kTime, "1 ms", "10 s"}, "10 ms");
  trace.up.delay_ns = trace.down.delay_ns =
      read_shared(reading, section, "delay", fmt::format("delays {}", step.count()), run_end,
                  [&](InputFile& file) { return parse_delays(file, step); })
          .up.delay_ns;
  return trace;
}

}  // namespace

void read_trace(Reading& reading, Section& section, Endpoint& endpoint) {
  const DrawnTime offset = read_offset(reading.scenario, section, "trace_offset");
  const Nanos run_end = offset.time + reading.scenario.duration;
  BothWays both =
      section.has_text("trace")
          ? read_table_trace(reading, section, endpoint.settings, run_end)
          : read_line_traces(reading, section.table("trace", {"up", "down", "delay", "delay_step"}), run_end);
  LinkTrace &up = both.up, &down = both.down;
  const bool has_rates = !up.rate_bps.empty() || !down.rate_bps.empty();
  const bool has_delays = !up.delay_ns.empty();
  if (has_delays == down.delay_ns.empty())
    section.refuse("trace",
                   "this has a delay for one direction only; give delay, or up_delay and down_delay");
  if (!has_rates && !has_delays && up.loss.empty() && down.loss.empty()) {
    section.refuse("trace",
                   "this has nothing to follow; give a CSV file columns of rate, delay, rtt or loss, or "
                   "name files for up, down or delay");
  }
  shift_trace(section, offset, both);
  if (section.has("notice_gaps")) {
    if (!has_rates && up.loss.empty() && down.loss.empty())
      section.refuse("notice_gaps",
                     "a trace of delays alone has no gaps; give it rates or loss, or remove this");
    endpoint.least_noticed_gap = section.time("notice_gaps", {Dimension::kTime, "1 ms", "60 s"});
  }

  TerminalSettings& settings = endpoint.settings;
  if (has_delays) {
    section.forbid({"access_delay", "access_delay_max", "access_jitter", "up_jitter", "down_jitter"},
                   "the trace gives the delay; remove this");
    settings.access_delay = settings.delay_spread = settings.up_noise.jitter = settings.down_noise.jitter =
        Nanos{0};
  }
  // A measurement has its own handovers in it.
  if ((has_rates || has_delays) && !section.has("handover")) settings.outages = {};
  for (auto [trace, bucket, noise] : {std::tuple{&up, &settings.up, &settings.up_noise},
                                      std::tuple{&down, &settings.down, &settings.down_noise}}) {
    if (!trace->loss.empty()) noise->loss_burst = Nanos{0};
    if (trace->rate_bps.empty()) continue;
    bucket->rate_bps = std::max(trace->rate_bps.mean(reading.scenario.duration), kMinLinkRateBps);
    noise->rate_spread_bps = 0;
  }
  endpoint.up_trace = std::move(up);
  endpoint.down_trace = std::move(down);
}

void read_track(Reading& reading, Section& section, Endpoint& endpoint) {
  section.forbid({"lat", "lon", "city"}, "track gives the place already; keep one or the other");
  const TimeSettings& time = reading.scenario.time;
  const Nanos run_end = time.orbit_time(RunTime{reading.scenario.duration}) - time.orbit_time(RunTime{});
  const DrawnTime offset = read_offset(reading.scenario, section, "track_offset");
  endpoint.track = reading.read_file(section, "track", [&](InputFile& file) {
    std::vector<Waypoint> track = parse_track(file);
    // Under a frozen sky every track stands still.
    if (run_end > Nanos{0}) reject_late_start(file, track.front().time, offset.time + run_end);
    return track;
  });
  endpoint.place = endpoint.track.front().place;
  check_offset(section, "track_offset", offset, endpoint.track.back().time);
  if (offset.time == Nanos{0}) return;
  for (Waypoint& point : endpoint.track) point.time -= offset.time;
  const EarthModel earth = reading.scenario.earth;
  endpoint.place = place_below(earth, site_on_track(earth, endpoint.track, Nanos{0}).position);
}

}  // namespace skein
