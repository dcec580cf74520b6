#include "model/scenario/held_times.hh"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <map>
#include <optional>

#include "base/errors.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/row_spans.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr double kMostChange = 0.05;
// The usual epoch and its divisors, so that a time which fits that one fits them all.
constexpr std::array<Nanos, 9> kEpochChoices{100ms, 50ms, 25ms, 20ms, 10ms, 5ms, 4ms, 2ms, 1ms};
// No run lasts longer, and a scenario can name no later time.
constexpr RunTime kLatestTime{24h};

bool is_near(double held, double written) { return std::fabs(held - written) <= kMostChange * written; }
bool is_near(Nanos held, Nanos written) {
  return is_near(static_cast<double>(held.count()), static_cast<double>(written.count()));
}

std::string in_ms(double ns) { return fmt::format("{:.9g} ms", ns / 1e6); }
std::string in_ms(Nanos span) { return in_ms(static_cast<double>(span.count())); }

std::string exact_toml(Nanos time) {
  return time % 1ms == 0ns ? fmt::format("\"{} ms\"", time / 1ms) : fmt::format("\"{} ns\"", time.count());
}

RunTime up_to_epoch(RunTime time, Nanos epoch) {
  return RunTime{(time.time_since_epoch() + epoch - 1ns) / epoch * epoch};
}

struct HeldSpan {
  RunTime at{}, until = kNever;

  bool operator==(const HeldSpan&) const = default;
};

// Both ends go up to an epoch, so events that touch still do.
HeldSpan rounded_up(const Event& event, Nanos epoch) {
  const RunTime at = up_to_epoch(event.at, epoch);
  return {at, event.until == kNever ? kNever : std::max(up_to_epoch(event.until, epoch), at + epoch)};
}

// A scenario with some epoch.
class EpochTrial {
 public:
  // What that epoch would change, and where it was written.
  struct Misfit {
    const Section* section = nullptr;  // Null for a table's row. `problem` then starts with its place.
    std::string_view key;
    std::string problem;
  };
  using Verdict = std::optional<Misfit>;

  EpochTrial(const Scenario& scenario, Nanos epoch) : scenario_(scenario), epoch_(epoch) {}

  HeldSpan held(const Event& event) const {
    const HeldSpan span = rounded_up(event, epoch_);
    if (event.until == kNever) return span;
    const Nanos length = event.until - event.at;
    if (event.ends_exactly) return {span.at, span.at + length};
    if (is_after_run(event.until) || is_near(span.until - span.at, length)) return span;
    return {span.at, span.at + std::max<int64_t>((length + epoch_ / 2) / epoch_, 1) * epoch_};
  }

  // In orbit time, as the calendar counts it.
  Nanos whole_epochs(Nanos orbit_span, double least) const {
    const double epoch_ns = scenario_.time.dilation * static_cast<double>(epoch_.count());
    const double epochs = std::round(static_cast<double>(orbit_span.count()) / epoch_ns);
    return Nanos{std::llround(std::max(epochs, least) * epoch_ns)};
  }

  Verdict of_slot(const Section& handover) const {
    const double dilation = scenario_.time.dilation;
    const Nanos slot = scenario_.handover.slot;
    if (dilation == 0 || is_near(whole_epochs(slot, 1), slot)) return {};
    const auto in_run_time = [&](Nanos span) { return in_ms(static_cast<double>(span.count()) / dilation); };
    return Misfit{&handover, "slot",
                  fmt::format("at a time.dilation of {:g} a slot is {} of the run, but would last {}",
                              dilation, in_run_time(slot), in_run_time(whole_epochs(slot, 1)))};
  }

  Verdict of_length(const WrittenEvent& written) const {
    const Event& event = *written.event;
    const HeldSpan span = held(event);
    if (is_after_run(event.until) || is_near(span.until - span.at, event.until - event.at)) return {};
    return Misfit{written.section, written.section->has("for") ? "for" : "until",
                  fmt::format("this event of {} would last {}", in_ms(event.until - event.at),
                              in_ms(span.until - span.at))};
  }

  Verdict of_start(const WrittenEvent& written) const {
    if (is_after_run(written.event->at) || !is_after_run(held(*written.event).at)) return {};
    return Misfit{written.section, "at", "this event would start only once the run is over"};
  }

  // Two events that set one thing on one subject keep their order, and still touch or are still apart. The
  // second gives the first its length if it replaces that for good.
  Verdict of_pair(const WrittenEvent& first, const WrittenEvent& second, std::string_view first_name,
                  std::string_view second_name) const {
    const Event &a = *first.event, &b = *second.event;
    const bool is_a_over = a.until <= b.at;
    const Nanos written = b.at - (is_a_over ? a.until : a.at);
    const Nanos gap = held(b).at - (is_a_over ? held(a).until : held(a).at);
    const bool is_length = a.until == kNever && b.until == kNever && !a.down;
    if (is_after_run(b.at) || (is_length || written == 0ns ? is_near(gap, written) : gap > 0ns)) return {};
    return Misfit{second.section, "at",
                  fmt::format("{} comes {} after the {} of {}, but would come {} after it", second_name,
                              in_ms(written), is_a_over ? "end" : "start", first_name, in_ms(gap))};
  }

  // Both ends of a row's span go up to an epoch.
  bool keeps_span(RunTime from, RunTime until) const {
    if (is_after_run(up_to_epoch(std::min(from, kLatestTime), kEpochChoices.back()))) return true;
    const RunTime start = up_to_epoch(from, epoch_);
    return !is_after_run(start) &&
           (is_after_run(until) || is_near(up_to_epoch(until, epoch_) - start, until - from));
  }

  Verdict of_rows(const RowSpans& spans) const {
    for (const auto& [ends, name] : spans) {
      const auto [from, until] = ends;
      if (keeps_span(from, until)) continue;
      const RunTime start = up_to_epoch(from, epoch_);
      if (is_after_run(start)) return Misfit{.problem = name + " would start only once the run is over"};
      return Misfit{.problem = fmt::format("{} is for {}, but would last {}", name, in_ms(until - from),
                                           in_ms(up_to_epoch(until, epoch_) - start))};
    }
    return {};
  }

 private:
  bool is_after_run(RunTime time) const { return time >= RunTime{scenario_.duration}; }

  const Scenario& scenario_;
  Nanos epoch_;
};

using EventPair = std::pair<const WrittenEvent*, const WrittenEvent*>;

// Each event, and the next that sets the same thing on the same subject.
std::vector<EventPair> successions(std::span<const WrittenEvent> events) {
  std::vector<const WrittenEvent*> order;
  for (const WrittenEvent& written : events) {
    if (!written.is_settled) order.push_back(&written);
  }
  std::ranges::stable_sort(order, {}, [](const WrittenEvent* written) { return written->event->at; });
  constexpr size_t kSettings = Event::kBucketSettings + 2;
  std::map<std::vector<std::string>, std::array<const WrittenEvent*, kSettings>> latest;
  std::vector<EventPair> pairs;
  for (const WrittenEvent* written : order) {
    const Event& event = *written->event;
    std::array<bool, kSettings> sets{};
    std::ranges::copy(event.bucket_settings(), sets.begin());
    sets[Event::kBucketSettings] = event.down;
    sets.back() = !event.handover_to.empty();
    auto& of_subject = latest[subject_of(event)];
    for (size_t setting = 0; setting < kSettings; ++setting) {
      if (!sets[setting]) continue;
      if (const WrittenEvent* before = std::exchange(of_subject[setting], written))
        pairs.emplace_back(before, written);
    }
  }
  return pairs;
}

template <typename Judge>
std::optional<Nanos> longest_epoch_that_fits(const Judge& misfit_at) {
  const auto found = std::ranges::find_if(kEpochChoices, [&](Nanos epoch) { return !misfit_at(epoch); });
  return found == kEpochChoices.end() ? std::nullopt : std::optional{*found};
}

[[noreturn]] void refuse_misfit(const EpochTrial::Misfit& misfit, Nanos epoch, std::string_view remedy) {
  const std::string problem =
      fmt::format("{}, as time.epoch is {}; {}", misfit.problem, in_ms(epoch), remedy);
  if (misfit.section == nullptr) throw InputError(problem);
  misfit.section->refuse(misfit.key, problem);
}

// Those that some epoch would change. If that flaw is waived, it warns and gives none.
RowSpans rows_to_keep(Reading& reading) {
  const Scenario& scenario = reading.scenario;
  const EpochTrial present{scenario, scenario.time.epoch};
  RowSpans spans = spans_of_rows(scenario, [&](RunTime from, RunTime until) {
    const auto keeps = [&](Nanos epoch) { return EpochTrial{scenario, epoch}.keeps_span(from, until); };
    return !present.keeps_span(from, until) || !std::ranges::all_of(kEpochChoices, keeps);
  });
  if (!scenario.waivers.flaws.contains(Flaw::kRoundedRow)) return spans;
  if (const EpochTrial::Verdict misfit = present.of_rows(spans))
    reading.warn(fmt::format("{}, as time.epoch is {}", misfit->problem, in_ms(scenario.time.epoch)));
  return {};
}

constexpr const char* kGiveMultiple = "give a multiple of that";

template <typename Judge>
[[noreturn]] void refuse_in_run(const EpochTrial::Misfit& misfit, Nanos epoch, const Judge& misfit_at,
                                const std::string& remedy = kGiveMultiple) {
  const std::optional<Nanos> fitting = longest_epoch_that_fits(misfit_at);
  refuse_misfit(misfit, epoch,
                fitting
                    ? fmt::format("{}, or start the run with time.epoch = \"{}\"", remedy, in_ms(*fitting))
                    : remedy);
}

constexpr std::string_view kNoEpochFits = "no epoch is shorter than 1 ms, so make it a whole number of those";

void hold_event(const EpochTrial& trial, Nanos epoch, const WrittenEvent& written) {
  Event& event = *written.event;
  const HeldSpan span = trial.held(event);
  if (span.at >= kLatestTime) return;
  if (const RunTime known = up_to_epoch(event.known, epoch); known != event.known) {
    event.known = known;
    written.section->resolve("known", exact_toml(known.time_since_epoch()));
  }
  const RunTime at = event.at, until = event.until;
  move_event(written, span.at, span.until);
  event.at_rounding = event.at - at;
  event.until_rounding = event.until - until;
}

void hold_slots(const EpochTrial& trial, Reading& reading) {
  if (reading.scenario.time.dilation == 0) return;
  HandoverSettings& handover = reading.scenario.handover;
  const Nanos slot = trial.whole_epochs(handover.slot, 1);
  const Nanos phase = trial.whole_epochs(handover.phase % handover.slot, 0);
  // Past these a scenario cannot state it. The calendar comes to the same epochs from what was written.
  if (slot < 1ms || slot > 365 * 24h) return;
  if (slot != handover.slot) reading.handover->resolve("slot", exact_toml(slot));
  if (phase != handover.phase % slot) {
    reading.handover->resolve("phase", exact_toml(phase));
    handover.phase = phase;
  }
  handover.slot = slot;
}

}  // namespace

void move_event(const WrittenEvent& written, RunTime at, RunTime until) {
  Section& section = *written.section;
  Event& event = *written.event;
  if (until != kNever && at < kLatestTime) until = std::min(until, std::max(kLatestTime, event.until));
  if (at != event.at) section.resolve("at", exact_toml(at.time_since_epoch()));
  if (section.has("for")) {
    if (until - at != event.until - event.at) section.resolve("for", exact_toml(until - at));
  } else if (until != event.until) {
    section.resolve("until", exact_toml(until.time_since_epoch()));
  }
  event.at = at;
  event.until = until;
  event.at_rounding = event.until_rounding = 0ns;
}

void hold_times(Reading& reading, std::span<const WrittenEvent> events) {
  Scenario& scenario = reading.scenario;
  Nanos& epoch = scenario.time.epoch;
  const std::vector<EventPair> pairs = successions(events);
  const RowSpans rows = rows_to_keep(reading);
  const auto misfit_at = [&](Nanos length) -> EpochTrial::Verdict {
    const EpochTrial trial{scenario, length};
    EpochTrial::Verdict misfit = trial.of_slot(*reading.handover);
    for (auto one = events.begin(); one != events.end() && !misfit; ++one) {
      misfit = trial.of_length(*one);
      if (!misfit && !one->is_settled) misfit = trial.of_start(*one);
    }
    for (auto pair = pairs.begin(); pair != pairs.end() && !misfit; ++pair)
      misfit =
          trial.of_pair(*pair->first, *pair->second, "the event at " + pair->first->event->where, "this");
    return misfit ? misfit : trial.of_rows(rows);
  };
  const EpochTrial::Verdict misfit = misfit_at(epoch);

  if (!scenario.waivers.follows(Rule::kTimesAsWritten)) {
    const auto differs = [&, trial = EpochTrial{scenario, epoch}](const WrittenEvent& written) {
      return trial.held(*written.event) != rounded_up(*written.event, epoch);
    };
    if (misfit || std::ranges::any_of(events, differs))
      reading.warn_if_waived(Rule::kTimesAsWritten, in_ms(epoch));
    const auto may_take_endpoint_down = [&](const WrittenEvent& written) {
      const Event& event = *written.event;
      return event.down &&
             (event.ends_exactly || (event.area && event.area->group.empty() && !scenario.endpoints.empty()));
    };
    if (std::ranges::any_of(events, may_take_endpoint_down))
      reading.warn_if_waived(Rule::kRoutesToDownEndpoints);
    for (const WrittenEvent& written : events) written.event->ends_exactly = false;
    return;
  }
  if (misfit) {
    const std::optional<Nanos> fitting = longest_epoch_that_fits(misfit_at);
    if (!fitting) refuse_misfit(misfit_at(kEpochChoices.back()).value(), kEpochChoices.back(), kNoEpochFits);
    if (reading.time->has("epoch"))
      refuse_misfit(*misfit, epoch, fmt::format("set time.epoch = \"{}\", or leave it out", in_ms(*fitting)));
    epoch = *fitting;
    reading.time->resolve("epoch", exact_toml(epoch));
  }
  const EpochTrial trial{scenario, epoch};
  for (const WrittenEvent& written : events) hold_event(trial, epoch, written);
  hold_slots(trial, reading);
}

Nanos rounding_reach(Nanos epoch) { return std::chrono::ceil<Nanos>(epoch / kMostChange); }

void check_beside(const Scenario& scenario, const WrittenEvent& change, std::vector<Event>& others) {
  if (!scenario.waivers.follows(Rule::kTimesAsWritten)) return;
  const Event& event = *change.event;
  const Nanos epoch = scenario.time.epoch;
  const auto is_nearby = [&](RunTime time) {
    const Nanos distance = std::min(std::chrono::abs(time - event.at), std::chrono::abs(time - event.until));
    return time != kNever && distance <= rounding_reach(epoch);
  };
  std::vector<WrittenEvent> events;
  for (Event& other : others) {
    if (is_nearby(other.at) || is_nearby(other.until)) events.push_back({change.section, &other});
  }
  events.push_back(change);
  const std::vector<EventPair> pairs = successions(events);
  const auto misfit_at = [&](Nanos length) -> EpochTrial::Verdict {
    for (const auto& [first, second] : pairs) {
      if (first->event != &event && second->event != &event) continue;
      const bool is_first = first->event == &event;
      const std::string other = "the event at " + (is_first ? second : first)->event->where;
      if (auto misfit = EpochTrial{scenario, length}.of_pair(*first, *second, is_first ? "this" : other,
                                                             is_first ? other : "this"))
        return misfit;
    }
    return {};
  };
  const bool is_on_epochs = rounded_up(event, epoch) == HeldSpan{event.at, event.until};
  if (const EpochTrial::Verdict misfit = misfit_at(epoch))
    refuse_in_run(*misfit, epoch, misfit_at, is_on_epochs ? "leave more time between them" : kGiveMultiple);
}

void hold_times_in_run(const Scenario& scenario, const WrittenEvent& change, bool has_length) {
  Event& event = *change.event;
  const Nanos epoch = scenario.time.epoch;
  if (!scenario.waivers.follows(Rule::kTimesAsWritten)) {
    event.ends_exactly = false;
    return;
  }
  if (!has_length) {
    if (!event.ends_exactly) move_event(change, event.at, rounded_up(event, epoch).until);
    return;
  }
  const auto misfit_at = [&](Nanos length) { return EpochTrial{scenario, length}.of_length(change); };
  if (const EpochTrial::Verdict misfit = misfit_at(epoch)) refuse_in_run(*misfit, epoch, misfit_at);
  hold_event(EpochTrial{scenario, epoch}, epoch, change);
}

}  // namespace skein
