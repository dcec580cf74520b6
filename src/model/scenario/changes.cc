#include "model/scenario/changes.hh"

#include <fmt/format.h>

#include <set>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/held_times.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/load.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/sample.hh"

namespace skein {
namespace {

constexpr std::string_view kLossOf = "the loss of ", kCatchingUp = "catching up after a loss";
constexpr std::string_view kNoBirthsUntil = "no_births_until";

Words change_keys() {
  Words keys = event_keys();
  keys.insert(keys.end(), {"known", "by", "for", "satellites", "settled", kNoBirthsUntil});
  return keys;
}

constexpr Range kSpans{Dimension::kTime, "1 ms", "24 h"};
// A host may be lost in the grace of the longest run.
constexpr Range kKnownTimes{Dimension::kTime, "1 ms", "1445 min"};

double seconds_of(RunTime time) { return to_seconds(time.time_since_epoch()); }
std::string toml_time(RunTime time) { return fmt::format("\"{} ms\"", to_ns(time) / 1'000'000); }

// One entry of the log.
struct Entry {
  Section* section = nullptr;
  std::vector<Event> events;  // All with the same times.
  bool keeps_length = false;  // If it is put off. Otherwise it keeps its end.
  bool is_settled = false;    // A run has chosen its time.

  RunTime known() const { return events.front().known; }
  RunTime at() const { return events.front().at; }
  RunTime until() const { return events.front().until; }

  RunTime first_chance(QueueHorizon& horizon, SeenQueues seen = {}) const {
    RunTime first{};
    for (const Event& event : events) first = std::max(first, horizon.first_chance(event, seen));
    return first;
  }

  // Once its time is fixed.
  void note_reach(const Waivers& waivers) {
    for (Event& event : events)
      event.times_again = waivers.follows(Rule::kGroupsTimedAgain) &&
                          (event.is_for_lost_host || event.at >= event.known + kChangeReach);
  }

  void put_off(RunTime time) {
    RunTime end = until();
    if (keeps_length && end != kNever) end += time - at();
    if (end <= time) end = time + std::chrono::milliseconds{1};
    for (Event& event : events) move_event({section, &event}, time, end);
  }
};

std::vector<Event> read_outage(Section& section, RunTime known) {
  Words others = event_keys();
  std::ranges::replace(others, std::string_view{"at"}, "for");
  std::erase(others, "until");
  section.forbid(others, "a change with satellites takes only known, at, until and by");
  const RunTime start = section.has("at") ? RunTime{section.time("at", kRunTimes)} : known;
  const RunTime end = section.has("until") ? RunTime{section.time("until", kKnownTimes)} : kNever;
  if (end <= start) section.refuse("until", fmt::format("it must be after {:g} s", seconds_of(start)));
  std::vector<Event> events;
  for (std::string& name : section.texts("satellites")) {
    Event& event = events.emplace_back();
    event.where = section.origin("satellites");
    event.at = start;
    event.until = end;
    event.names = {std::move(name)};
    event.down = true;
  }
  return events;
}

BirthGap read_birth_gap(Section& section) {
  Words others = change_keys();
  std::erase_if(others,
                [](std::string_view key) { return key == "known" || key == "by" || key == kNoBirthsUntil; });
  section.forbid(others, "a change with no_births_until takes only known and by");
  const RunTime known{section.time("known", kKnownTimes)};
  if (!section.has("by") || section.text("by") != kCatchingUp)
    section.refuse(kNoBirthsUntil,
                   "only a run that has lost a host writes this; give traffic a start and a stop");
  const RunTime until{section.time(kNoBirthsUntil, kKnownTimes)};
  if (until <= known)
    section.refuse(kNoBirthsUntil, fmt::format("it must be after {:g} s", seconds_of(known)));
  return {known, until};
}

Entry read_change(const Reading& reading, Section& section) {
  const RunTime known{section.time("known", kKnownTimes)};
  // A lost host's satellites are gone, whatever was queued for them.
  const bool is_loss = section.has("by") && section.text("by").starts_with(kLossOf);
  Entry entry{&section, section.has("satellites") ? read_outage(section, known)
                                                  : std::vector{read_event(reading, section, known)}};
  entry.is_settled = (section.has("settled") && section.flag("settled", false)) || is_loss;
  if (entry.at() < known) {
    section.refuse("at",
                   fmt::format("that is too soon: the change is known only from {:g} s", seconds_of(known)));
  }
  if (section.has("for")) {
    section.forbid({"until"}, "for is given too; keep one of the two");
    entry.events.front().until = entry.at() + section.time("for", kSpans);
  }
  entry.keeps_length = section.has("for") || reading.scenario.waivers.follows(Rule::kTimesAsWritten);
  for (Event& event : entry.events) {
    event.known = known;
    event.is_for_lost_host = is_loss;
  }
  return entry;
}

// Whether the time comes after the epoch from which the entry would hold.
bool is_after(RunTime time, const Entry& entry, const Scenario& scenario) {
  return time - scenario.time.epoch >= entry.at();
}

// A run's own entries come last in its log, and are left out of the times of those that it began with.
void put_off_entries(Reading& reading, std::vector<Entry>& entries) {
  QueueHorizon horizon{reading.scenario};
  std::vector<Entry*> order;
  order.reserve(entries.size());
  for (Entry& entry : entries) order.push_back(&entry);
  const auto is_settled = [](const Entry* entry) { return entry->is_settled; };
  for (auto first = order.begin(); first != order.end();) {
    const auto end = std::find_if(first + 1, order.end(), is_settled);
    std::ranges::stable_sort(first + (is_settled(*first) ? 1 : 0), end, {}, &Entry::known);
    first = end;
  }

  const Waivers& waivers = reading.scenario.waivers;
  const bool keeps_times = !waivers.follows(Rule::kChangesWait);
  size_t count = 0;
  std::string first;
  bool may_hold_sooner = false;
  for (Entry* entry : order) {
    const RunTime time = entry->is_settled ? entry->at() : entry->first_chance(horizon);
    const bool is_too_soon = is_after(time, *entry, reading.scenario);
    if (is_too_soon && count++ == 0)
      first = fmt::format("the one at {}, until {:g} s", entry->section->origin("known"), seconds_of(time));
    may_hold_sooner |= is_too_soon && entry->events.front().area && time > entry->known() + kChangeReach;
    if (is_too_soon && !keeps_times) entry->put_off(time);
    entry->note_reach(waivers);
    for (const Event& event : entry->events) horizon.add(event, is_too_soon && !keeps_times);
  }
  if (count == 0) return;
  reading.warn(
      fmt::format("changes: {} of {} {} for packets that were queued before they are known, such as {}",
                  count, entries.size(), keeps_times ? waivers.warning(Rule::kChangesWait) : "wait", first));
  if (may_hold_sooner && !keeps_times) reading.warn_if_waived(Rule::kGroupsTimedAgain);
}

// One run's entries are in the order in which they became known.
void number_generations(std::vector<Entry>& entries) {
  uint32_t generation = 0;
  RunTime latest{};
  for (Entry& entry : entries) {
    if (entry.is_settled && entry.known() < latest) {
      ++generation;
      latest = {};
    }
    latest = std::max(latest, entry.known());
    for (Event& event : entry.events) event.generation = entry.is_settled ? generation : 0;
  }
}

// With --set the last one wins, but whoever names two nodes means both.
void refuse_repeated_keys(const ChangeRequest& request) {
  std::set<std::string_view> seen;
  for (const std::string_view setting : request.keys) {
    const std::string_view key = trimmed(setting.substr(0, setting.find('=')));
    if (!seen.insert(key).second)
      throw InputError(fmt::format("{} is given twice; make an event for each", excerpt(key)));
  }
}

// A request is read as a scenario's first change, with --set. Whoever made it has seen neither.
std::string as_for_request(std::string problem) {
  for (const std::string_view noise : {"--set ", "the change:1: ", " in changes.0", "changes.0."}) {
    if (const size_t at = problem.find(noise); at != std::string::npos) problem.erase(at, noise.size());
  }
  return problem;
}

}  // namespace

void read_changes(Reading& reading) {
  std::vector<Entry> entries;
  for (Section* section : reading.top.tables("changes", change_keys(), kMaxChanges)) {
    if (section->has(kNoBirthsUntil)) {
      reading.scenario.birth_gaps.push_back(read_birth_gap(*section));
    } else {
      entries.push_back(read_change(reading, *section));
    }
  }
  std::vector<Event>& events = reading.scenario.events;
  std::vector<WrittenEvent> written;
  for (size_t at = 0; at < events.size(); ++at) written.push_back({reading.events[at], &events[at]});
  for (Entry& entry : entries) {
    for (Event& event : entry.events) written.push_back({entry.section, &event, entry.is_settled});
  }
  hold_times(reading, written);
  if (!entries.empty()) put_off_entries(reading, entries);
  number_generations(entries);
  for (Entry& entry : entries) std::ranges::move(entry.events, std::back_inserter(events));
  std::ranges::stable_sort(events, {}, &Event::known);
}

struct ChangeReader::Context {
  explicit Context(const Scenario& scenario) : horizon(scenario), lump_rules(scenario) {}

  toml::table nothing;
  Section top{nothing, "", {}};
  ScenarioBundle no_files;
  Inputs inputs{no_files};
  Reading reading{top, inputs};
  QueueHorizon horizon;
  LumpRules lump_rules;
  std::map<std::vector<std::string>, std::vector<Event>> written;  // By subject.
};

ChangeReader::ChangeReader(const Scenario& scenario) : context_(std::make_unique<Context>(scenario)) {
  Reading& reading = context_->reading;
  reading.scenario = scenario;
  reading.scenario.terminal_groups = {};
  for (Event& event : std::exchange(reading.scenario.events, {})) {
    event.at -= event.at_rounding;
    event.until -= event.until_rounding;
    context_->written[subject_of(event)].push_back(std::move(event));
  }
  for (const Gateway& gateway : scenario.gateways) reading.gateways.add(gateway.name, "");
  for (uint32_t number = 0; number < scenario.endpoints.size(); ++number) {
    const Endpoint& endpoint = scenario.endpoints[number];
    reading.endpoints.add(endpoint.name, "");
    if (!reading.endpoints.find(endpoint.own_name()))
      reading.endpoints.add_alias(endpoint.own_name(), "", number);
  }
  for (const Cell& cell : scenario.cells) reading.cells.add(cell.name, "");
}

ChangeReader::~ChangeReader() = default;

Change ChangeReader::read(const ChangeRequest& request, RunTime known, SeenQueues seen) const try {
  refuse_repeated_keys(request);
  const std::string text = fmt::format("known = {}\nby = {}\n", toml_time(known), toml_string(request.by));
  toml::table scenario;
  toml::array& changes = *scenario.emplace<toml::array>("changes").first->second.as_array();
  changes.push_back(stack_layers(text, "the change", request.keys));
  const toml::table& table = *changes.back().as_table();
  Section top{scenario, "", {"changes"}};
  Section& section = *top.tables("changes", change_keys(), 1).front();
  for (const std::string_view key : {"known", "by", "settled", "no_births_until"}) {
    if (table.contains(key) && typed_value(*table.get(key)))
      section.refuse(key, "the run fills this in; leave it out");
  }
  for (const std::string_view key : {"at", "until"}) {
    if (trimmed(table[key].value_or(std::string_view{})).starts_with('+'))
      section.refuse(key, "times count from the run's start, not from now; leave out the +");
  }
  Entry entry = read_change(context_->reading, section);
  context_->lump_rules.least_with(entry.events.front()).require(context_->reading.scenario.background.sample);
  const bool has_length = section.has("for") || section.has("at");
  entry.keeps_length &= has_length;
  Event written = entry.events.front();
  for (Event& event : entry.events)
    hold_times_in_run(context_->reading.scenario, {&section, &event}, has_length);
  Change change;
  if (!entry.is_settled) {
    const RunTime time = entry.first_chance(context_->horizon, seen);
    change.is_put_off = is_after(time, entry, context_->reading.scenario);
    if (change.is_put_off && !section.has("for") && entry.until() <= time) {
      section.refuse("until", fmt::format("that is too soon: with the packets that may be queued, the change "
                                          "can hold only from {:g} s",
                                          seconds_of(time)));
    }
    if (change.is_put_off) entry.put_off(time);
    // One that is to start as soon as it can has no time of its own to keep.
    if (change.is_put_off || !section.has("at")) {
      written = entry.events.front();
    } else if (const auto others = context_->written.find(subject_of(written));
               others != context_->written.end()) {
      check_beside(context_->reading.scenario, {&section, &written}, others->second);
    }
    written.where = fmt::format("{:g} s", seconds_of(written.at));
    change.written = std::move(written);
    section.resolve("settled", "true");
  }
  entry.note_reach(context_->reading.scenario.waivers);
  change.events = std::move(entry.events);
  for (Event& event : change.events) event.where = "the change";
  change.text = section.resolved();
  return change;
} catch (const InputError& error) {
  throw InputError(as_for_request(error.what()));
}

RunTime ChangeReader::first_handover(RunTime known) const { return context_->horizon.first_handover(known); }

void ChangeReader::note(const Change& made) {
  if (made.written) {
    std::vector<Event>& others = context_->written[subject_of(*made.written)];
    const RunTime past = made.written->known - rounding_reach(context_->reading.scenario.time.epoch);
    std::erase_if(others,
                  [=](const Event& one) { return (one.until == kNever ? one.at : one.until) < past; });
    others.push_back(*made.written);
  }
  for (const Event& event : made.events) {
    context_->horizon.add(event, made.is_put_off);
    context_->lump_rules.note(event);
  }
}

ChangeOutcome wait_for_outcome(std::future<ChangeOutcome>& outcome) {
  try {
    return outcome.get();
  } catch (const std::future_error&) {
    return {.problem = "the run has ended"};
  }
}

ChangeRequest take_down(std::string_view host, const std::vector<std::string>& satellites, RunTime until) {
  std::vector<std::string> quoted;
  std::ranges::transform(satellites, std::back_inserter(quoted), toml_string);
  ChangeRequest request{fmt::format("{}{}", kLossOf, host),
                        {fmt::format("satellites=[{}]", fmt::join(quoted, ", "))}};
  if (until != kNever) request.keys.push_back("until=" + toml_time(until));
  return request;
}

std::string change_text_of(BirthGap gap) {
  return fmt::format("\n[[changes]]\nknown = {}\nby = \"{}\"\n{} = {}\n", toml_time(gap.from), kCatchingUp,
                     kNoBirthsUntil, toml_time(gap.until));
}

bool is_loss_of_host(std::string_view change_text) {
  const auto is_by = [&](std::string_view who) {
    return change_text.find(fmt::format("\nby = \"{}", who)) != std::string_view::npos;
  };
  return is_by(kLossOf) || is_by(kCatchingUp);
}

}  // namespace skein
