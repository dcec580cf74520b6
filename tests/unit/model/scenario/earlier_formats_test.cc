// What every format makes of the samples in tests/data/earlier-formats.toml.
#include "base/text.hh"
#include "model/scenario/section.hh"
#include "model/scenario/support.hh"
#include "model/topology/slot.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

std::string told_time(RunTime time) {
  return time == kNever ? "never" : fmt::format("{} s", to_seconds(time.time_since_epoch()));
}

std::string told_series(std::string_view name, const StepSeries& series) {
  if (series.empty()) return "";
  std::string text = fmt::format("  {} from {}:", name, told_time(series.measured_from()));
  RunTime time{};
  for (int step = 0; step < 3 && time != kNever; ++step) {
    text += fmt::format(" {} until {};", series.at(time).value, told_time(series.at(time).end));
    time = series.at(time).end;
  }
  return text + '\n';
}

std::string told_endpoint(const Endpoint& endpoint) {
  std::string text;
  for (const auto& [time, place, altitude_m] : endpoint.track) {
    text += fmt::format("  at {}: {}, {}, {:g} m\n", told_time(RunTime{time}), place.lat_deg, place.lon_deg,
                        altitude_m);
  }
  if (endpoint.settings.up.management.spares_short_flows) text += "  spares short flows\n";
  return text + told_series("up rate", endpoint.up_trace.rate_bps) +
         told_series("up delay", endpoint.up_trace.delay_ns);
}

std::string told_scenario(const Scenario& scenario) {
  std::string text;
  for (const Gateway& gateway : scenario.gateways)
    text += fmt::format("  gateway {}: {}, {}\n", gateway.name, gateway.place.lat_deg, gateway.place.lon_deg);
  for (const TerminalGroup& group : scenario.terminal_groups) {
    for (const auto& [place, weight] : group.places)
      text += fmt::format("  weight {}: {}, {}\n", weight, place.lat_deg, place.lon_deg);
  }
  for (const Endpoint& endpoint : scenario.endpoints) text += told_endpoint(endpoint);
  for (const App& app : scenario.apps) text += fmt::format("  application {}\n", app.name);
  for (const Event& event : scenario.events) {
    const bool is_routed_to =
        event.down && event.names == std::vector<std::string>{"b"} && routes_to_down_endpoints(scenario);
    text += fmt::format("  event from {} until {}{}{}{}\n", told_time(event.at), told_time(event.until),
                        event.ends_exactly ? " exactly" : "", event.times_again ? ", times queues again" : "",
                        is_routed_to ? ", still routed to" : "");
  }
  const std::string own = fmt::format("format {}", scenario.format);
  for (std::string warning : scenario.warnings) {
    if (const size_t at = warning.find(own); at != std::string::npos)
      warning.replace(at, own.size(), "format N");
    text += fmt::format("  warning: {}\n", warning);
  }
  return text;
}

// The sample is stored first, and then opened.
std::string meaning_in(int format, const ScenarioBundle& sample, std::string_view shows) try {
  const ScenarioBundle stored = resolve_bundle(sample, {{fmt::format("format={}", format)}}).bundle;
  std::string text = told_scenario(load_bundle(stored));
  for (std::string_view rest = stored.at("scenario.toml"); !rest.empty() && !shows.empty();) {
    if (const std::string_view line = take_line(rest); line.starts_with(shows))
      text += fmt::format("  {}\n", line);
  }
  return text;
} catch (const InputError& error) {
  return fmt::format("  refused: {}\n", error.what());
}

TEST(EarlierFormats, EachReadsEverySampleAsItAlwaysHas) {
  const toml::table all = toml::parse_file(source_folder() + "/tests/data/earlier-formats.toml");
  for (const auto& [name, node] : *all["samples"].as_table()) {
    const toml::table& sample = *node.as_table();
    const auto text_of = [&](std::string_view key) { return sample[key].value_or(std::string{}); };
    const std::string own = all["scenarios"][text_of("scenario")].value_or(text_of("scenario"));
    const ScenarioBundle bundle{
        {"scenario.toml", fmt::format("{}duration = '10 s'\n{}\n[[endpoints]]\nname = 'b'\nlat = 45\nlon = 5",
                                      kOneShell, own)},
        {"f", text_of("f")},
        {"g", text_of("g")}};
    std::string means, last;
    for (int format = 1; format <= kScenarioFormat; ++format) {
      const std::string meaning = meaning_in(format, bundle, text_of("shows"));
      if (std::exchange(last, meaning) != meaning)
        means += fmt::format("from format {}\n{}", format, meaning);
    }
    EXPECT_EQ(means, text_of("means")) << name << " now means:\n" << means;
  }
}

// The other rules for element files are in format_test.cc.
TEST(EarlierFormats, OnlyTheFirstObeysAGridThatItsFileContradicts) {
  const std::string stored = source_folder() + "/tests/unit/model/scenario/format-1/scenario.toml";
  EXPECT_THAT(refusal_of([&] { load_scenario(stored, {{"format=2"}}); }),
              testing::HasSubstr("form 2 planes of 4"));
}

}  // namespace
}  // namespace skein
