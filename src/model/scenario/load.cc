#include "model/scenario/load.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/default_heirs.hh"
#include "model/scenario/event_rounding.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/migration.hh"
#include "model/scenario/read_background.hh"
#include "model/scenario/read_lead.hh"
#include "model/scenario/read_slack.hh"
#include "model/scenario/read_study.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/sample.hh"
#include "model/scenario/undone_settings.hh"

namespace skein {
namespace {

constexpr const char* kScenarioEntry = "scenario.toml";

// A later format may have keys that are unknown here, so this comes before any is refused.
void refuse_later_format(const toml::table& table) {
  if (table["format"].value_or(0) <= kScenarioFormat) return;
  throw InputError(fmt::format("{}: format: this skein reads scenarios up to format {}; use a later release",
                               origin_of(*table.get("format")), kScenarioFormat));
}

void warn_of_late_starts(Reading& reading) {
  const Scenario& scenario = reading.scenario;
  const RunTime end{scenario.duration};
  const auto warn = [&](std::string_view what, const auto& entries, const auto& is_late) {
    if (const auto late = std::ranges::count_if(entries, is_late); late > 0) {
      reading.warn(fmt::format("{}: {} of {} would start only once the run's {:g} s are over", what, late,
                               entries.size(), to_seconds(scenario.duration)));
    }
  };
  warn("apps", scenario.apps, [&](const App& app) { return RunTime{app.start} >= end; });
  // An entry with a matrix has its earliest span of time there, and the others after the last entry.
  const size_t listed =
      scenario.traffic.empty()
          ? 0
          : std::ranges::max_element(scenario.traffic, {}, &Traffic::listed_as)->listed_as + 1;
  warn("traffic", std::span{scenario.traffic}.first(listed),
       [&](const Traffic& traffic) { return traffic.start >= end; });
  warn("events", scenario.events, [&](const Event& event) { return event.at >= end; });
}

Nanos read_host_timeout(Section& top) {
  return top.time("host_timeout", {Dimension::kTime, "0.2 s", "60 s"}, "2 s");
}

void read_run(Section& top, Scenario& scenario, const std::filesystem::path& file) {
  const std::string stem = file.stem().string();
  scenario.name =
      read_name(top, "name", NameUse::kLabel, name_problem(stem, NameUse::kLabel) ? "scenario" : stem);
  scenario.seed = static_cast<uint64_t>(top.integer("seed", 0, INT64_MAX, 1));
  scenario.duration = top.time("duration", {Dimension::kTime, "1 ms", "24 h"}, "60 s");
  scenario.stop_on_host_loss = top.choice("on_host_loss", {"continue", "stop"}) == 1;
  scenario.host_timeout = read_host_timeout(top);
  scenario.grace = top.time("grace", {Dimension::kTime, "0 s", "5 min"}, "2 s");
}

// `scaled_by` is what --scale has already done to the rates, so that a stored scenario warns too.
void warn_of_slowed_links(Reading& reading) {
  constexpr double kLargeShare = 0.1;
  Section& top = reading.top;
  const double scale = reading.scale * (top.has("scaled_by") ? top.number("scaled_by", 0, 1e100) : 1);
  top.resolve("scaled_by", scale == 1 ? "" : fmt::format("{:#}", scale));
  const Scenario& scenario = reading.scenario;
  if (scale >= 1 || scenario.endpoints.size() < 2) return;
  double slowest_bps = std::min(scenario.satellite.rate_bps, scenario.isl.rate_bps);
  if (!scenario.gateways.empty()) slowest_bps = std::min(slowest_bps, scenario.gateway.bucket.rate_bps);
  // The terminals' traffic may all meet on one link, and nothing limits that between servers.
  double real_bps = std::ranges::count_if(scenario.endpoints, &Endpoint::is_server) > 1 ? slowest_bps : 0;
  for (const Endpoint& endpoint : scenario.endpoints)
    if (!endpoint.is_server() && !endpoint.link.is_ground) real_bps += endpoint.settings.top_rate_bps();
  if (real_bps < kLargeShare * slowest_bps) return;
  reading.warn(
      fmt::format("--scale {:g} slows shared links to {:g} Mbit/s, of which real traffic can take {:.0f}%, "
                  "so its delay and "
                  "loss are those of the thinner links, and not of the scenario as written",
                  scale, slowest_bps / 1e6, 100 * std::min(real_bps / slowest_bps, 1.0)));
}

bool has_demands_table(const Scenario& scenario, Section& record) {
  const bool has_matrix =
      std::ranges::any_of(scenario.traffic, [](const Traffic& one) { return one.matrix != nullptr; });
  return (record.has("demands") ? record.flag("demands", false) : has_matrix) && scenario.demands > 0;
}

void read_record(Reading& reading, Section& section) {
  Scenario& scenario = reading.scenario;
  scenario.record_hops = section.flag("hops", false);
  scenario.record_buckets = section.flag("buckets", false);
  scenario.record_pcap = section.flag("pcap", false);
  scenario.control.records_loads = section.has("loads") && section.flag("loads", false);
  scenario.has_demands_table = has_demands_table(scenario, section);
  scenario.record_demands =
      scenario.has_demands_table && scenario.background.sample == 1 && !scenario.background.has_slack();
}

LoadedScenario load(std::string_view bytes, const std::filesystem::path& file, Inputs inputs,
                    const Overrides& overrides, const std::string& rounding = {}) {
  if (!(overrides.scale >= 1e-9 && overrides.scale <= 1e9)) {
    throw InputError(
        fmt::format("--scale {} will not do; write a positive number, like 0.25", overrides.scale));
  }
  std::vector<std::string> sets = overrides.sets;
  for (const auto& [key, value] : overrides.background)
    sets.push_back(fmt::format("background.{}={}", key, value));
  UsesOfVariables uses;
  toml::table table = stack_layers(plain_text(bytes, file.string()), file.string(), sets, overrides.varied,
                                   overrides.arm, &uses);
  refuse_later_format(table);
  Section top{table, "", {"format",   "name",      "seed",         "duration", "grace",     "on_host_loss",
                          "arms",     "checks",    "tolerance",    "end_with", "presets",   "time",
                          "earth",    "shells",    "satellite",    "isl",      "gateway",   "terminal",
                          "gateways", "terminals", "endpoints",    "apps",     "traffic",   "handover",
                          "notices",  "events",    "record",       "endpoint", "changes",   "cells",
                          "pops",     "fibre",     "host_timeout", "routing",  "scaled_by", "background"}};
  Reading reading{top, inputs, overrides.scale, overrides.congestion_control};
  reading.variables = std::move(uses);
  reading.has_real_packets = overrides.has_real_packets;
  reading.digest_of_image = overrides.digest_of_image;
  reading.scenario.format =
      static_cast<int>(top.integer("format", 1, kScenarioFormat, implied_format(table)));
  reading.scenario.waivers = waivers_of(reading.scenario.format);
  migrate_defaults(table, reading.scenario.format);
  read_run(top, reading.scenario, file);
  for (const auto step : {read_sky, read_links, read_ground, migrate_endpoints, read_cells, read_apps,
                          read_traffic, size_least_queues, read_background, prepare_sample, read_events,
                          read_route_tables, read_changes, read_routing})
    step(reading);
  read_record(reading, top.table("record", {"hops", "buckets", "loads", "demands", "pcap"}));
  check_lead(reading);
  check_slack(reading);
  read_study(reading);
  require_heirs_of_defaults(reading, table);
  require_uses_of_variables(reading);
  warn_of_late_starts(reading);
  warn_of_slowed_links(reading);
  top.for_unread_keys([&](const Section& section, std::string_view key) {
    reading.reject(Flaw::kIdleSetting, section, key,
                   "beside the other settings this has no effect; remove it");
  });

  restore_rounding(rounding, reading.scenario);
  reading.scenario.reading_bytes = inputs.reading_bytes();
  LoadedScenario loaded{std::move(reading.scenario), inputs.take_copies()};
  loaded.bundle[kScenarioEntry] = top.resolved();
  if (std::string text = rounding_text(loaded.scenario.events); !text.empty())
    loaded.bundle[kRoundingEntry] = std::move(text);
  return loaded;
}

bool is_of_result(const std::filesystem::path& file) {
  std::error_code unknown;
  return std::filesystem::exists(file.parent_path() / "summary.json", unknown);
}

}  // namespace

ScenarioFile::ScenarioFile(const std::filesystem::path& file)
    : path_(file),
      bytes_(read_input_file(file, is_of_result(file) ? kMaxResultScenarioBytes : kMaxScenarioBytes)) {}

std::vector<std::string> ScenarioFile::arms() const {
  return arms_in(plain_text(bytes_, path_.string()), path_.string());
}

LoadedScenario ScenarioFile::load(const Overrides& overrides) const try {
  LoadedScenario loaded = skein::load(bytes_, path_, Inputs{path_.parent_path()}, overrides);
  if (!is_of_result(path_) && loaded.bundle.at(kScenarioEntry).size() > kMaxResolvedBytes) {
    throw InputError(fmt::format(
        "{}: with every setting written out, this passes the limit of {} MB; use fewer or shorter entries",
        path_.string(), kMaxResolvedBytes / 1'000'000));
  }
  return loaded;
} catch (const InputError& error) {
  if (overrides.arm.empty()) throw;
  throw InputError(fmt::format("arm {}: {}", excerpt(overrides.arm), error.what()));
}

LoadedScenario load_scenario(const std::filesystem::path& file, const Overrides& overrides) {
  return ScenarioFile(file).load(overrides);
}

LoadedScenario resolve_bundle(const ScenarioBundle& bundle, const Overrides& overrides) {
  const auto text = bundle.find(kScenarioEntry);
  if (text == bundle.end()) throw InputError("the saved scenario has no scenario.toml");
  const auto rounding = bundle.find(kRoundingEntry);
  return load(text->second, kScenarioEntry, Inputs{bundle}, overrides,
              rounding == bundle.end() ? "" : rounding->second);
}

Scenario load_bundle(const ScenarioBundle& bundle) { return resolve_bundle(bundle).scenario; }

Nanos host_timeout_of(const ScenarioBundle& bundle) {
  const toml::table whole = stack_layers(bundle.at(kScenarioEntry), kScenarioEntry, {}, {});
  toml::table part;
  if (const toml::node* const value = whole.get("host_timeout")) part.insert("host_timeout", *value);
  Section top{part, "", {"host_timeout"}};
  return read_host_timeout(top);
}

Scenario scenario_from_toml(std::string_view text, const Overrides& overrides) {
  return resolve_bundle({{kScenarioEntry, std::string{text}}}, overrides).scenario;
}

}  // namespace skein
