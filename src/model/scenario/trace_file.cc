#include "model/scenario/trace_file.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.hh"
#include "base/random.hh"
#include "base/text.hh"
#include "model/scenario/drawn_time.hh"
#include "model/scenario/endpoint_track.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/place_file.hh"
#include "model/scenario/timed_table.hh"

namespace skein {
namespace {

using std::chrono::milliseconds;

struct BothWays {
  LinkTrace up, down;
};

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

BothWays parse_csv_trace(InputFile& file, const TerminalSettings& own, Nanos run_end) {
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
                    {{"down_loss"}, kShares}}};
  BothWays trace;
  std::optional<Nanos> start;
  while (table.next()) {
    if (!start) start = table.time();
    const auto add = [&](StepSeries& series, size_t both_ways, size_t one_way, double untraced,
                         double least_above_0) {
      const std::optional<double> value = table.value(table.has(one_way) ? one_way : both_ways);
      if (!value) return;
      // The cells above were empty, and so changed nothing.
      if (series.empty() && table.time() > *start) {
        if (file.format > 2) {
          series.add(Nanos{0}, untraced);
        } else {
          file.warn_of_format(fmt::format("line {} also fills the empty cells above it", table.line()));
        }
      }
      series.add(table.time(), *value > 0 ? std::max(*value, least_above_0) : 0);
    };
    add(trace.up.rate_bps, 0, 1, own.up.rate_bps + own.up_noise.rate_spread_bps / 2, kMinLinkRateBps);
    add(trace.down.rate_bps, 0, 2, own.down.rate_bps + own.down_noise.rate_spread_bps / 2, kMinLinkRateBps);
    add(trace.up.delay_ns, 3, 4, 0, 0);
    add(trace.down.delay_ns, 3, 5, 0, 0);
    add(trace.up.loss, 6, 7, own.up_noise.loss, 0);
    add(trace.down.loss, 6, 8, own.down_noise.loss, 0);
  }
  reject_late_start(file, start.value(), run_end);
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
StepSeries parse_mahimahi(InputFile& file, Nanos run_end) {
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
  if (rates.front().second == 0) reject_late_start(file, rates[1].first, run_end);
  const milliseconds period = rates.back().first;
  rates.front().second += rates.back().second;
  StepSeries series;
  for (size_t at = 0; at + 1 < rates.size(); ++at) {
    const auto [time, rate_bps] = rates[at];
    series.add(time, rate_bps);
    if (time + milliseconds{1} < rates[at + 1].first) series.add(time + milliseconds{1}, 0);
  }
  series.repeat_after(period);
  return series;
}

// Each line is the one-way delay, in milliseconds, for the next `step`.
StepSeries parse_delays(InputFile& file, Nanos step) {
  StepSeries series;
  Nanos time{0};
  for_each_number(file, 10'000, [&](double number, const auto&) {
    series.add(time, std::round(number * 1e6));
    time += step;
  });
  series.repeat_after(time);
  if (series.greatest() > 0 && series.greatest() < 1e6)
    file.reject("every delay is under 1 ms, which no path is; write milliseconds, not seconds", 3);
  return series;
}

BothWays read_line_traces(Reading& reading, Section& section, Nanos run_end) {
  BothWays trace;
  const auto parse_rates = [&](InputFile& file) { return parse_mahimahi(file, run_end); };
  if (section.has("up")) trace.up.rate_bps = reading.read_file(section, "up", parse_rates);
  if (section.has("down")) trace.down.rate_bps = reading.read_file(section, "down", parse_rates);
  if (!section.has("delay")) {
    section.forbid({"delay_step"}, "this describes a file of delays; add delay, or remove it");
    return trace;
  }
  const Nanos step = section.time("delay_step", {Dimension::kTime, "1 ms", "10 s"}, "10 ms");
  trace.up.delay_ns = trace.down.delay_ns =
      reading.read_file(section, "delay", [&](InputFile& file) { return parse_delays(file, step); });
  return trace;
}

// What is wrong with going from one row of a track to the next, if anything.
std::optional<std::string> doubtful_leg(const Waypoint& from, const Waypoint& to) {
  // In m/s. A made-up track may outrun any vehicle, so the first is well past a rocket's.
  constexpr double kTopSpeed = 20'000, kAirlinerSpeed = 400;
  constexpr double kGpsErrorM = 1000;
  const auto position = [](const Waypoint& point) {
    return site_at(EarthModel::kWgs84, point.place).position;
  };
  const Vec3 step = position(to) - position(from);
  const double metres = std::sqrt(dot(step, step)), seconds = to_seconds(to.time - from.time);
  const auto is_null = [](const Waypoint& point) {
    return point.place.lat_deg == 0 && point.place.lon_deg == 0;
  };
  const bool may_have_no_fix = is_null(from) || is_null(to);
  if (metres < kGpsErrorM + seconds * (may_have_no_fix ? kAirlinerSpeed : kTopSpeed)) return std::nullopt;
  return fmt::format("is {:.0f} km from the row before, in {:g} s; {}", metres / 1e3, seconds,
                     may_have_no_fix ? "remove the rows at 0, 0, where a GPS had no fix"
                                     : "remove the row that is wrong, or check the times' unit");
}

std::vector<Waypoint> parse_track(InputFile& file, Nanos run_end) {
  TimedTable table{file,
                   {{{"lat", "latitude"}, kLatitudes, true},
                    {{"lon", "longitude", "lng", "long"}, {Dimension::kAngle, "-180 deg", "360 deg"}, true},
                    {{"altitude", "alt", "height", "elevation"}, {Dimension::kLength, "-500 m", "100 km"}}}};
  std::vector<Waypoint> track;
  bool has_doubt = false;
  while (table.next()) {
    const LatLon place{table.value(0).value(), wrap_longitude(table.value(1).value())};
    const Waypoint next{table.time(), place,
                        table.value(2).value_or(track.empty() ? 0 : track.back().altitude_m)};
    if (!track.empty()) {
      if (const std::optional<std::string> doubt = doubtful_leg(track.back(), next); doubt && !has_doubt) {
        file.reject(fmt::format("line {} {}", table.line(), *doubt), 3);
        has_doubt = true;
      }
      const auto up = [](LatLon where) { return site_at(EarthModel::kWgs84, where).up; };
      if (dot(up(place), up(track.back().place)) < 0)
        table.fail("this is over 10,000 km from the row before; add a row between them");
    }
    track.push_back(next);
  }
  // Under a frozen sky every track stands still.
  if (run_end > Nanos{0}) reject_late_start(file, track.front().time, run_end);
  return track;
}

}  // namespace

void read_trace(Reading& reading, Section& section, Endpoint& endpoint) {
  const DrawnTime offset = read_offset(reading.scenario, section, "trace_offset");
  const Nanos run_end = offset.time + reading.scenario.duration;
  const auto parse_table = [&](InputFile& file) { return parse_csv_trace(file, endpoint.settings, run_end); };
  BothWays both =
      section.has_text("trace")
          ? reading.read_file(section, "trace", parse_table)
          : read_line_traces(reading, section.table("trace", {"up", "down", "delay", "delay_step"}), run_end);
  auto& [up, down] = both;
  const bool has_rates = !up.rate_bps.empty() || !down.rate_bps.empty();
  const bool has_delays = !up.delay_ns.empty();
  if (has_delays == down.delay_ns.empty())
    section.refuse("trace",
                   "this has a delay for one direction only; give delay, or up_delay and down_delay");
  if (!has_rates && !has_delays && up.loss.empty() && down.loss.empty()) {
    section.refuse("trace",
                   "this has nothing to follow; give a CSV file columns of rate, delay or loss, or "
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
    return parse_track(file, run_end > Nanos{0} ? offset.time + run_end : run_end);
  });
  endpoint.place = endpoint.track.front().place;
  check_offset(section, "track_offset", offset, endpoint.track.back().time);
  if (offset.time == Nanos{0}) return;
  for (Waypoint& point : endpoint.track) point.time -= offset.time;
  const EarthModel earth = reading.scenario.earth;
  endpoint.place = place_below(earth, site_on_track(earth, endpoint.track, Nanos{0}).position);
}

}  // namespace skein
