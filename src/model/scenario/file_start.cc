#include "model/scenario/file_start.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "base/random.hh"

namespace skein {
namespace {

bool overlap(const DateSpan& a, const DateSpan& b) { return a.first <= b.last && b.first <= a.last; }

bool may_differ_by_zone(const DateSpan& a, const DateSpan& b) {
  return a.has_zone != b.has_zone && std::chrono::abs(a.first - b.first) >= std::chrono::minutes{30};
}

bool have_like_offsets(const FileStart& a, const FileStart& b) {
  return a.is_given == b.is_given && a.offset.time == b.offset.time;
}

// Clocks that are this near agree, as far as a vehicle's place goes.
constexpr Nanos kSameMoment = std::chrono::seconds{1};

}  // namespace

// One draw serves an endpoint's traces and its track, so that equal ranges keep them in step.
FileStart read_file_start(const Scenario& scenario, Section& section, std::string_view key,
                          const SharedStart& shared) {
  if (!section.has(key)) return {};
  return {read_drawn_time(section, key, {Dimension::kTime, "0 s", "365 d"},
                          key_of(scenario.seed, Purpose::kFileOffset, shared.key)),
          true};
}

std::optional<OrbitTime> common_date(std::vector<FileStart> starts) {
  std::erase_if(starts, [](const FileStart& start) { return !start.dated; });
  std::optional<OrbitTime> latest;
  for (const FileStart& one : starts) {
    const DateSpan& own = one.dated.value().dates;
    for (const FileStart& other : starts) {
      const DateSpan& dates = other.dated.value().dates;
      if (!have_like_offsets(one, other) || !overlap(own, dates) || may_differ_by_zone(own, dates))
        return std::nullopt;
    }
    latest = std::max(latest, std::optional{own.first + one.offset.time});
  }
  return latest;
}

void move_on(FileStart& start, const SharedStart& shared) {
  if (!start.dated || !shared.date) return;
  const Nanos lead = *shared.date - (start.dated->dates.first + start.offset.time);
  start.offset.time += lead;
  start.offset.most += lead;
}

void put_in_step(Reading& reading, FileStart& track, FileStart& trace) {
  if (!track.dated || !trace.dated) return;
  const bool start_alike = have_like_offsets(track, trace);
  if (start_alike && overlap(track.dated->dates, trace.dated->dates) && reading.scenario.time.dilation != 1) {
    InputFile file{trace.dated->name, {}, reading.scenario.waivers};
    file.reject(
        Flaw::kOutOfStep,
        fmt::format("this was recorded with {}, but a track follows time.dilation and a trace does not; set "
                    "time.dilation = 1, or trace_offset alone to let them part",
                    track.dated->name));
    reading.warn(std::move(file.warnings.front()));
  }
  if (track.dated->dates.first == trace.dated->dates.first) return;
  const bool track_is_first = track.dated->dates.first < trace.dated->dates.first;
  FileStart &early = track_is_first ? track : trace, &late = track_is_first ? trace : track;
  const DateSpan &first = early.dated->dates, &second = late.dated->dates;
  const Nanos lead = second.first - first.first;
  InputFile file{late.dated->name, {}, reading.scenario.waivers};
  const std::string apart = fmt::format("this starts {:g} s after {}", to_seconds(lead), early.dated->name);
  if (!start_alike) {
    if (std::chrono::abs(lead + late.offset.time - early.offset.time) >= kSameMoment)
      file.warn(apart + ", and their offsets do not put them in step; give both the same offset, or none");
  } else if (!overlap(first, second)) {
    file.warn(apart + ", which has ended by then, so each counts from its own first row");
  } else if (file.applies(Rule::kDatesInStep, apart)) {
    if (may_differ_by_zone(first, second)) {
      file.reject(Flaw::kOutOfStep,
                  apart + ", but only one has a time zone; give both their zones, or set trace_offset alone");
    }
    file.warn(apart + ", so the run starts that far into the earlier file, to keep their dates in step");
    early.offset.time += lead;
    early.offset.most += lead;
  }
  for (std::string& warning : file.warnings) reading.warn(std::move(warning));
}

void compare_with_other_endpoints(Reading& reading, const FileStart& start) {
  if (!start.dated) return;
  DatedFile own = *start.dated;
  own.dates.first += start.offset.time;
  if (!reading.first_dated) reading.first_dated = own;
  const DatedFile& other = *reading.first_dated;
  const Nanos apart = std::chrono::abs(own.dates.first - other.dates.first);
  if (start.is_given || own.name == other.name || apart < kSameMoment || !overlap(own.dates, other.dates))
    return;
  reading.warn(
      fmt::format("{}: by their dates this is {:g} s out of step with {}, since each endpoint counts from "
                  "its own first row; set track_offset or trace_offset",
                  own.name, to_seconds(apart), other.name));
}

// A range is judged by its end, so that no seed of a sweep is refused alone.
void check_offset(const Section& section, std::string_view key, const DrawnTime& offset, Nanos length) {
  if (offset.most <= length) return;
  section.refuse(key, fmt::format("the file ends at {:g} s; start no later than that", to_seconds(length)));
}

// A file that is timed from midnight or from boot would give the run nothing but its first row.
void reject_late_start(InputFile& file, Nanos start, Nanos run_end) {
  if (start < run_end) return;
  file.reject(
      Flaw::kLateStart,
      fmt::format("this starts at {:g} s, and the run is over at {:g} s; count its times from the run's "
                  "start, and check their unit",
                  to_seconds(start), to_seconds(run_end)));
}

FileEnd read_file_end(Section& section, std::string_view key) {
  if (!section.has(key)) return FileEnd::kUnstated;
  return section.choice(key, {"hold", "repeat"}) == 0 ? FileEnd::kHold : FileEnd::kRepeat;
}

void reject_early_end(Reading& reading, const std::string& file_name, std::string_view key, Nanos end,
                      Nanos run_end) {
  reading.reject(
      Flaw::kEarlyEnd,
      fmt::format(
          R"({}: this ends at {:g} s, and the run needs it until {:g} s; shorten the run, or set {} = "hold" or "repeat")",
          file_name, to_seconds(end), to_seconds(run_end), key));
}

}  // namespace skein
