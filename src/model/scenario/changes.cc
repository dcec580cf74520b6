#include "model/scenario/changes.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/load.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

constexpr std::string_view kLossOf = "the loss of ";

Words change_keys() {
  Words keys = event_keys();
  keys.insert(keys.end(), {"known", "by", "for", "satellites"});
  return keys;
}

std::vector<Event> read_outage(Section& section, RunTime known) {
  section.forbid(event_keys(), "a change with satellites takes only known and by");
  section.forbid({"for"}, "a change with satellites takes only known and by");
  std::vector<Event> events;
  for (std::string& name : section.texts("satellites")) {
    Event& event = events.emplace_back();
    event.where = section.origin("satellites");
    event.at = event.known = known;
    event.names = {std::move(name)};
    event.down = true;
  }
  return events;
}

std::vector<Event> read_change(const Reading& reading, Section& section) {
  const RunTime known{section.time("known", {Dimension::kTime, "1 ms", "24 h"})};
  if (section.has("by")) section.text("by");
  if (section.has("satellites")) return read_outage(section, known);
  Event event = read_event(reading, section, known);
  event.known = known;
  if (event.at < known) {
    section.refuse("at", fmt::format("that is too soon: the change is known only from {:g} s",
                                     to_seconds(known.time_since_epoch())));
  }
  if (section.has("for")) {
    section.forbid({"until"}, "for is given too; keep one of the two");
    event.until = event.at + section.time("for", {Dimension::kTime, "1 ms", "24 h"});
  }
  return {std::move(event)};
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
  std::vector<Event>& events = reading.scenario.events;
  for (Section* section : reading.top.tables("changes", change_keys(), kMaxChanges)) {
    for (Event& event : read_change(reading, *section)) events.push_back(std::move(event));
  }
  std::ranges::stable_sort(events, {}, &Event::known);
}

struct ChangeReader::Context {
  toml::table nothing;
  Section top{nothing, "", {}};
  ScenarioBundle no_files;
  Inputs inputs{no_files};
  Reading reading{top, inputs};
};

ChangeReader::ChangeReader(const Scenario& scenario) : context_(std::make_unique<Context>()) {
  Reading& reading = context_->reading;
  reading.scenario = scenario;
  reading.scenario.terminal_groups = {};
  reading.scenario.events = {};
  for (const Gateway& gateway : scenario.gateways) reading.gateways.add(gateway.name, "");
  for (const Endpoint& endpoint : scenario.endpoints) reading.endpoints.add(endpoint.name, "");
}

ChangeReader::~ChangeReader() = default;

Change ChangeReader::read(const ChangeRequest& request, RunTime known) const try {
  const std::string text =
      fmt::format("known = \"{} ms\"\nby = {}\n", to_ns(known) / 1'000'000, toml_string(request.by));
  toml::table scenario;
  toml::array& changes = *scenario.emplace<toml::array>("changes").first->second.as_array();
  changes.push_back(stack_layers(text, "the change", request.keys));
  const toml::table& table = *changes.back().as_table();
  Section top{scenario, "", {"changes"}};
  Section& section = *top.tables("changes", change_keys(), 1).front();
  for (const std::string_view key : {"known", "by"}) {
    if (typed_value(*table.get(key))) section.refuse(key, "the run fills this in; leave it out");
  }
  Change change{.events = read_change(context_->reading, section)};
  for (Event& event : change.events) event.where = "the change";
  change.text = section.resolved();
  return change;
} catch (const InputError& error) {
  throw InputError(as_for_request(error.what()));
}

ChangeOutcome wait_for_outcome(std::future<ChangeOutcome>& outcome) {
  try {
    return outcome.get();
  } catch (const std::future_error&) {
    return {.problem = "the run has ended"};
  }
}

ChangeRequest take_down(std::string_view host, const std::vector<std::string>& satellites) {
  std::vector<std::string> quoted;
  std::ranges::transform(satellites, std::back_inserter(quoted), toml_string);
  return {fmt::format("{}{}", kLossOf, host), {fmt::format("satellites=[{}]", fmt::join(quoted, ", "))}};
}

bool is_loss_of_host(std::string_view change_text) {
  return change_text.find(fmt::format("\nby = \"{}", kLossOf)) != std::string_view::npos;
}

}  // namespace skein
