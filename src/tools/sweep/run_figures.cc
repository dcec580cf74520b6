#include "tools/sweep/run_figures.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/csv.hh"
#include "base/long_path.hh"
#include "base/mapped_file.hh"
#include "base/text.hh"
#include "results/merge/change_log.hh"
#include "results/report/report_data.hh"
#include "results/verdict/summary.hh"
#include "tools/client/progress.hh"
#include "tools/sweep/app_measures.hh"
#include "tools/sweep/demand_measures.hh"
#include "tools/sweep/own_measures.hh"
#include "tools/sweep/pair_measures.hh"
#include "tools/sweep/user_measures.hh"

namespace skein {
namespace {

using Json = nlohmann::json;

std::string cell_of(const Json& value) {
  if (value.is_null()) return {};
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string real_mean_delay(const std::filesystem::path& flows) {
  const std::array<CsvColumn, 3> columns{{{{"delivered"}}, {{"propagation_ns"}}, {{"wait_ns"}}}};
  const MappedFile file(flows);
  double packets = 0, delay_ns = 0;
  for (CsvReader rows(file.bytes(), flows.string(), columns); rows.next();) {
    if (rows.number(0) == 0) continue;
    packets += rows.number(0);
    delay_ns += rows.number(0) * (rows.number(1) + rows.number(2));
  }
  return packets > 0 ? fmt::format("{:.0f}", delay_ns / packets) : "";
}

// It leaves out notices and hosts, which may differ between paired runs, and the drain after the run's end,
// whose length does.
std::string handovers_digest(const std::filesystem::path& handovers, double end_ns) {
  const std::array<CsvColumn, 5> columns{
      {{{"time_ns"}}, {{"endpoint"}}, {{"from"}}, {{"to"}}, {{"outage_ns"}}}};
  const MappedFile file(handovers);
  std::string cells;
  for (CsvReader rows(file.bytes(), handovers.string(), columns); rows.next() && rows.number(0) < end_ns;) {
    for (size_t column = 0; column < columns.size(); ++column) cells.append(rows.text(column)) += '\n';
  }
  return cells.empty() ? "" : fmt::format("{:016x}", XXH3_64bits(cells.data(), cells.size()));
}

std::vector<std::string> killed_in(const Json& summary) {
  std::vector<std::string> lines;
  for (const Json& app : summary.at("apps")) {
    if (app.contains("killed"))
      lines.push_back(fmt::format("{} was killed after `grace`, so its output may be cut short",
                                  cell_of(app.at("name"))));
  }
  return lines;
}

// One that was given while the run was under way, or null.
const char* command_by_hand(const std::filesystem::path& result, const Json& summary) {
  const MappedFile scenario(result / "scenario.toml");
  const std::string_view text = scenario.bytes();
  if (text.find("\nby = \"skein event\"", text.find(kChangesHeading)) != std::string_view::npos)
    return "skein event";
  std::error_code no_apps;
  for (const std::filesystem::path& folder : paths_in(result / "apps", no_apps)) {
    const std::string name = folder.filename();
    if (name.starts_with(kGuestPrefix) && is_directory(folder) &&
        std::ranges::none_of(summary.at("apps"), [&](const Json& app) { return app.at("name") == name; }))
      return "skein exec";
  }
  return nullptr;
}

std::string reasons_of(const Json& summary, std::span<const std::string> failures, const RunErrors* errors) {
  std::vector<std::string> reasons = summary.at("reasons");
  if (errors != nullptr) reasons.push_back(errors->text());
  for (const Json& app : summary.at("apps")) {
    if (app.at("failed") != true) continue;
    const std::string status = cell_of(app.at("status"));
    const std::string ending = status.empty() ? "never started" : "exited with status " + status;
    reasons.push_back(cell_of(app.at("name")) + ' ' + app.value("cause", ending));
  }
  if (!failures.empty()) reasons.push_back(first_few(failures));
  std::ranges::move(killed_in(summary), std::back_inserter(reasons));
  return fmt::format("{}", fmt::join(reasons, "; "));
}

Measurements measure_totals(const RunFigures& run) {
  namespace own = own_measures;
  Measurements measurements;
  const auto add = [&](Measure measure, std::optional<double> value) {
    if (value) measurements.emplace(std::move(measure), *value);
  };
  add(own::kMeanDelay.of(kAllPairs), run.mean_delay_ms("real"));
  add(own::kExpired.of(own::kWholeRun), run.number("real.expired"));
  add(own::kSyntheticLost.of(own::kWholeRun), run.percent_lost("synthetic"));
  add(own::kSyntheticDelay.of(own::kWholeRun), run.mean_delay_ms("synthetic"));
  add(own::kHandovers.of(own::kWholeRun), run.number("handovers.total"));
  return measurements;
}

}  // namespace

std::string RunFigures::cell(std::string_view column) const {
  const auto found = cells.find(column);
  return found == cells.end() ? "" : found->second;
}

std::string RunFigures::outcome() const {
  if (was_changed) return verdict + ", changed by hand";
  if (has_hidden_stalls) return verdict + ", stalled";
  return verdict + (exit_status == 6 ? ", app failed" : is_tolerated ? ", within tolerance" : "");
}

std::optional<double> RunFigures::number(std::string_view column) const {
  const auto found = cells.find(column);
  return found == cells.end() ? std::nullopt : parse_number(found->second);
}

std::optional<double> RunFigures::percent_lost(const std::string& kind) const {
  const double offered = number(kind + ".offered").value_or(0);
  const std::optional<double> delivered = number(kind + ".delivered");
  if (offered <= 0 || !delivered) return std::nullopt;
  return 100 * (1 - *delivered / offered);
}

std::optional<double> RunFigures::mean_delay_ms(const std::string& kind) const {
  if (number(kind + ".delivered").value_or(0) == 0) return std::nullopt;
  const std::optional<double> ns = number(kind == "real" ? "real_mean_delay_ns" : "synthetic.mean_delay_ns");
  return ns ? std::optional{*ns / 1e6} : std::nullopt;
}

// Hosts that are shut down or paused record that, so their run is not `incomplete`. But none is left up.
bool was_cut_short(const Json& summary) {
  const Json& stop = summary.at("stopped");
  return summary.at("verdict") == "incomplete" || (!stop.is_null() && stop.at("reason") == "host_loss") ||
         std::ranges::none_of(summary.at("hosts"), [](const Json& host) { return host.at("state") == "up"; });
}

bool has_lost_host(const Json& summary) {
  return std::ranges::any_of(summary.at("hosts"), [](const Json& host) { return host.at("state") != "up"; });
}

RunFigures read_figures(const std::filesystem::path& result, const NamedMeasures& named,
                        const Counting& counting, MeasurePool& pool) {
  const Json summary = read_summary(result);
  RunFigures figures{.verdict = summary.at("verdict"),
                     .exit_status = exit_status_of_json(summary.dump(), counting.strict)};
  if (counting.tolerance) figures.errors = measure_errors(result, summary, *counting.tolerance);
  figures.has_hidden_stalls = figures.errors && figures.errors->was_stalled && figures.counts();
  if (figures.has_hidden_stalls) figures.exit_status = 4;
  const bool is_decided = figures.has_hidden_stalls || (figures.verdict == "late" && !counting.strict);
  const RunErrors* const deciding = figures.errors && is_decided ? &*figures.errors : nullptr;
  figures.is_tolerated = deciding != nullptr && deciding->is_within();
  if (figures.is_tolerated) figures.exit_status = 0;
  for (const std::string_view column : kFigureColumns) {
    const size_t dot = column.find('.');
    const auto table = dot == std::string_view::npos ? summary.end() : summary.find(column.substr(0, dot));
    if (table != summary.end() && table->is_object())
      figures.cells[column] = cell_of(table->value(column.substr(dot + 1), Json{}));
  }
  figures.cells["background"] = describe_background(summary);
  figures.cells["real_mean_delay_ns"] = real_mean_delay(result / "flows.csv");
  const Json& stop = summary.at("stopped");
  figures.cells["handovers_digest"] = handovers_digest(
      result / "handovers.csv", stop.is_null() ? summary.at("duration_ns") : stop.at("time_ns"));
  figures.cells["hosts"] = std::to_string(summary.at("hosts").size());
  figures.cells["version"] = summary.at("version");
  figures.cells["run"] = summary.at("run");
  auto [measurements, unread, words, other_files, unsure, failures] =
      measure_apps(result, summary.at("offline") == true ? NamedMeasures{} : named);
  figures.cells["reasons"] = reasons_of(summary, failures, deciding);
  figures.warnings = killed_in(summary);
  for (const Json& warning : summary.value("warnings", Json::array()))
    figures.warnings.push_back(cell_of(warning));
  figures.was_cut_short = was_cut_short(summary);
  figures.has_lost_host = has_lost_host(summary);
  figures.has_failed_app = !failures.empty() || std::ranges::any_of(summary.at("apps"), [](const Json& app) {
    return app.at("failed") == true;
  });
  if (figures.has_failed_app && figures.exit_status == 0) figures.exit_status = 6;
  if (const char* const command = command_by_hand(result, summary)) {
    std::string& reasons = figures.cells["reasons"];
    reasons = fmt::format("`{}` changed this run, so it is not its arm's{}{}", command,
                          reasons.empty() ? "" : "; ", reasons);
    figures.exit_status = 5;
    figures.was_changed = true;
  }

  measurements.merge(measure_users(summary));
  measurements.merge(measure_demands(result));
  measurements.merge(measure_pairs(result, expired_left_out(summary) > 0));
  measurements.merge(measure_totals(figures));
  figures.values = pool.share(measurements);
  figures.unread = std::move(unread);
  figures.words = pool.share(words);
  figures.unsure = pool.share_unsure(unsure);
  figures.other_files = std::move(other_files);
  return figures;
}

}  // namespace skein
