#include "model/scenario/trace_file.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/draw_keys.hh"
#include "model/scenario/endpoint_track.hh"
#include "model/scenario/file_start.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/read_obstructions.hh"
#include "model/scenario/trace_log.hh"
#include "model/scenario/trace_table.hh"
#include "model/scenario/track_end.hh"
#include "model/scenario/track_file.hh"
#include "model/scenario/undone_settings.hh"

namespace skein {
namespace {

using std::chrono::milliseconds;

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

// Endpoints that follow one file share its steps. `manner` names all else that `parse` depends on.
template <typename Parse>
BothWays read_shared(Reading& reading, Section& section, std::string_view key, const std::string& manner,
                     Nanos run_end, const Parse& parse) {
  return reading.read_file(section, key, [&](InputFile& file) {
    const auto [known, is_new] = reading.traces.try_emplace({file.name, manner});
    if (is_new) known->second = parse(file);
    reject_late_start(file, known->second.start, run_end);
    known->second.file_name = file.name;
    return known->second;
  });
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
        Flaw::kNotMilliseconds,
        fmt::format("{} is not whole; a Mahimahi trace is in whole milliseconds, not seconds", *fraction));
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
    file.reject(Flaw::kNotMilliseconds,
                "every delay is under 1 ms, which no path is; write milliseconds, not seconds");
  return {{.delay_ns = series}, {.delay_ns = series}};
}

BothWays read_table_trace(Reading& reading, Section& section, const TerminalSettings& own, Nanos run_end) {
  const Untraced up{own.up.rate_bps + own.up_noise.rate_spread_bps / 2, own.up_noise.loss};
  const Untraced down{own.down.rate_bps + own.down_noise.rate_spread_bps / 2, own.down_noise.loss};
  const LogKeys keys = read_log_keys(reading, section);
  return read_shared(reading, section, "trace",
                     fmt::format("table {} {} {} {} {} {} {}", up.rate_bps, up.loss, down.rate_bps, down.loss,
                                 fmt::underlying(keys.holes), fmt::underlying(keys.times),
                                 keys.step.value_or(Nanos{0}).count()),
                     run_end, [&](InputFile& file) { return parse_trace(file, up, down, keys); });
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

BothWays read_trace(Reading& reading, Section& section, const Endpoint& endpoint, const SharedStart& shared,
                    FileStart& start) {
  start = read_file_start(reading.scenario, section, "trace_offset", shared);
  const Nanos run_end = start.offset.time + reading.scenario.duration;
  if (!section.has_text("trace")) {
    section.forbid({"trace_holes"}, "only a table has holes; remove this");
    section.forbid(keys_of_log(), "this is for a table, and these formats repeat; remove it");
    return read_line_traces(reading, section.table("trace", {"up", "down", "delay", "delay_step"}), run_end);
  }
  BothWays trace = read_table_trace(reading, section, endpoint.settings, run_end);
  if (trace.dates) start.dated = {trace.file_name, *trace.dates};
  return trace;
}

// A measurement has its own handovers in it.
void switch_outages_off(const Reading& reading, Section& section, OutageSettings& outages) {
  if (outages.has_outages() && reading.scenario.waivers.follows(Rule::kStatedOutages)) {
    Section& stated = section.table("handover", {"outage", "overlap"});
    stated.resolve("outage", toml_string("0 ms"));
    if (outages.overlap > Nanos{0}) stated.resolve("overlap", toml_string("0 ms"));
  }
  outages = {};
}

// Returns the mean that sizes a queue while the trace has rows. Its last row holds for ever, so it is no part
// of that: it sizes the queue from then on, unless it is 0.
double size_by_rates(Reading& reading, LinkTrace& trace) {
  const StepSeries& rates = trace.rate_bps;
  const std::optional<StepSeries::Step> tail = rates.tail();
  const double mean = rates.mean();
  if (!tail || tail->value == mean) return mean;
  if (!reading.scenario.waivers.follows(Rule::kQueueOfLastRow)) {
    if (tail->start < RunTime{reading.scenario.duration}) reading.warn_if_waived(Rule::kQueueOfLastRow);
    return rates.mean(reading.scenario.duration);
  }
  if (tail->value > 0) trace.tail = tail;
  return mean > 0 ? mean : tail->value;
}

// Takes from the endpoint's settings what the trace replaces.
void follow_trace(Reading& reading, const Section& place, Section& section, BothWays both,
                  const DrawnTime& offset, Endpoint& endpoint) {
  LinkTrace &up = both.up, &down = both.down;
  const bool has_rates = !up.rate_bps.empty() || !down.rate_bps.empty();
  const bool has_delays = !up.delay_ns.empty();
  if (has_delays == down.delay_ns.empty())
    section.refuse("trace",
                   "this has a delay for one direction only; give delay, or up_delay and down_delay");
  if (!has_rates && !has_delays && up.loss.empty() && down.loss.empty()) {
    section.refuse(
        "trace",
        fmt::format("this has nothing to follow{}; give a CSV file columns of rate, delay, rtt or loss, or "
                    "name files for up, down or delay",
                    both.headings.empty() ? "" : " under " + listed_excerpts(both.headings)));
  }
  shift_trace(section, offset, both);
  if (section.has_text("trace")) cover_run(reading, section, offset, both);

  TerminalSettings& settings = endpoint.settings;
  if (has_delays) {
    section.forbid(keys_of_access_delay(), "the trace gives the delay; remove this");
    for (auto [trace, noise] : {std::pair{&up, &settings.up_noise}, std::pair{&down, &settings.down_noise}}) {
      if (trace->delay_ns.has_stand_in() && reading.scenario.waivers.follows(Rule::kOwnUntilMeasured))
        trace->own_delay = {settings.access_delay, settings.delay_spread, noise->jitter};
    }
    settings.access_delay = settings.delay_spread = settings.up_noise.jitter = settings.down_noise.jitter =
        Nanos{0};
  }
  if ((up.replaces_rate() || down.replaces_rate() || has_delays) && !section.has("handover") &&
      !place.has("handover"))
    switch_outages_off(reading, section, settings.outages);
  for (auto [trace, bucket, noise] : {std::tuple{&up, &settings.up, &settings.up_noise},
                                      std::tuple{&down, &settings.down, &settings.down_noise}}) {
    if (trace->mean_share) trace->mean_share = size_by_rates(reading, *trace);
    if (!trace->replaces_rate()) continue;
    trace->own_rate_bps = bucket->rate_bps;
    trace->own_spread_bps = noise->rate_spread_bps;
    bucket->rate_bps = std::max(size_by_rates(reading, *trace), kMinLinkRateBps);
    noise->rate_spread_bps = 0;
  }
  endpoint.up_trace = std::move(up);
  endpoint.down_trace = std::move(down);
  for (const std::string_view key :
       {"rate", "up_rate", "down_rate", "up_rate_max", "down_rate_max", "loss", "up_loss", "down_loss"}) {
    constexpr std::string_view kHidden =
        "the trace gives this throughout; use an event to replace or scale it";
    if (!section.is_typed("trace") && trace_hides(endpoint, key) &&
        note_undone(reading, section, key, kHidden))
      reading.reject(Flaw::kUndoneSetting, section, key, kHidden);
  }
}

void read_notice_gaps(Section& section, Endpoint& endpoint) {
  const auto may_have_gaps = [](const LinkTrace& trace) {
    return !trace.rate_bps.empty() || !trace.loss.empty();
  };
  if (!may_have_gaps(endpoint.up_trace) && !may_have_gaps(endpoint.down_trace) &&
      !endpoint.settings.obstructions) {
    section.refuse("notice_gaps",
                   section.has("trace")
                       ? "a trace of delays alone has no gaps; give it rates or loss, or remove this"
                       : "this is for a trace or obstructions; add trace or obstructions, or remove it");
  }
  endpoint.least_noticed_gap = section.time("notice_gaps", {Dimension::kTime, "1 ms", "60 s"});
}

Nanos orbit_span(const Scenario& scenario) {
  return scenario.time.orbit_time(RunTime{scenario.duration}) - scenario.time.orbit_time(RunTime{});
}

std::vector<Waypoint> read_track(Reading& reading, Section& section, const SharedStart& shared,
                                 FileStart& start) {
  section.forbid({"lat", "lon", "city"}, "track gives the place already; keep one or the other");
  const Nanos run_end = orbit_span(reading.scenario);
  start = read_file_start(reading.scenario, section, "track_offset", shared);
  return reading.read_file(section, "track", [&](InputFile& file) {
    FileTrack track = parse_track(file);
    // Under a frozen sky every track stands still.
    if (run_end > Nanos{0}) reject_late_start(file, track.points.front().time, start.offset.time + run_end);
    start.name = file.name;
    if (track.dates) start.dated = {file.name, *track.dates};
    return std::move(track.points);
  });
}

void start_on_track(Reading& reading, Section& section, const std::string& file_name, const DrawnTime& offset,
                    Endpoint& endpoint) {
  endpoint.place = endpoint.track.front().place;
  check_offset(section, "track_offset", offset, endpoint.track.back().time);
  cover_run(reading, section, file_name, offset.most + orbit_span(reading.scenario), endpoint.track);
  if (offset.time == Nanos{0}) return;
  for (Waypoint& point : endpoint.track) point.time -= offset.time;
  const EarthModel earth = reading.scenario.earth;
  endpoint.place = place_below(earth, site_on_track(earth, endpoint.track, Nanos{0}).position);
}

}  // namespace

// A trace that starts with no rate is judged whole, so that no seed of a sweep is refused alone.
bool trace_hides(const Endpoint& endpoint, std::string_view key) {
  const auto hides = [](const LinkTrace& trace, std::string_view what) {
    if (what == "loss") return trace.replaces_loss;
    return (what == "rate" || what == "rate_max") && trace.replaces_rate() &&
           trace.rate_bps.holds_throughout();
  };
  if (key.starts_with("up_")) return hides(endpoint.up_trace, key.substr(3));
  if (key.starts_with("down_")) return hides(endpoint.down_trace, key.substr(5));
  return hides(endpoint.up_trace, key) && hides(endpoint.down_trace, key);
}

void read_place_and_link(Reading& reading, Section& place, Section& section,
                         const TerminalSettings& inherited, const SharedStart& shared, Endpoint& endpoint) {
  FileStart track_start, trace_start;
  if (place.has("track")) {
    endpoint.track = read_track(reading, place, shared, track_start);
  } else {
    endpoint.place = read_place(place);
  }
  endpoint.settings = read_endpoint_settings(section, inherited, phase_key(reading.scenario, endpoint));
  read_obstructions(reading, section, endpoint.settings);
  if (section.has("trace")) {
    BothWays trace = read_trace(reading, section, endpoint, shared, trace_start);
    put_in_step(reading, track_start, trace_start);
    move_on(trace_start, shared);
    follow_trace(reading, place, section, std::move(trace), trace_start.offset, endpoint);
  }
  if (section.has("notice_gaps")) read_notice_gaps(section, endpoint);
  move_on(track_start, shared);
  if (!endpoint.track.empty()) start_on_track(reading, place, track_start.name, track_start.offset, endpoint);
  compare_with_other_endpoints(reading, track_start.dated ? track_start : trace_start);
}

SharedStart find_shared_start(Reading& reading, Section& place, const std::vector<Section*>& links,
                              const Endpoint& endpoint) {
  SharedStart shared{key_of_name(endpoint.name)};
  std::vector<FileStart> starts;
  if (place.has("track")) read_track(reading, place, shared, starts.emplace_back());
  for (Section* link : links)
    if (link->has("trace")) read_trace(reading, *link, endpoint, shared, starts.emplace_back());
  shared.date = common_date(std::move(starts));
  return shared;
}

// It goes by the outcome, so that hosts and replays, which read the resolved scenario, say the same.
void warn_of_traced_outages(Reading& reading) {
  if (!reading.scenario.handover.has_outages()) return;
  std::vector<std::string> names;
  for (const Endpoint& endpoint : reading.scenario.endpoints) {
    const auto replaces_link = [](const LinkTrace& trace) {
      return trace.replaces_rate() || !trace.delay_ns.empty();
    };
    if ((replaces_link(endpoint.up_trace) || replaces_link(endpoint.down_trace)) &&
        !endpoint.link.is_ground && !endpoint.settings.outages.has_outages())
      names.push_back(endpoint.name);
  }
  if (names.empty()) return;
  reading.warn(
      fmt::format("a trace of rates or delays switches off the outages at handovers of {}, as a measurement "
                  "has its own; give an endpoint handover = {{}} to keep them",
                  first_few(names, 5)));
}

}  // namespace skein
