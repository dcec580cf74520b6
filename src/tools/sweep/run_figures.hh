#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "tools/sweep/app_measures.hh"
#include "tools/sweep/run_errors.hh"

namespace skein {

// The table's columns after the seed, the varied settings and the verdict. A name with a dot is a key of
// summary.json.
inline constexpr std::array<std::string_view, 26> kFigureColumns{"real.offered",
                                                                 "real.delivered",
                                                                 "real.queue_full",
                                                                 "real.no_link",
                                                                 "real.host_lost",
                                                                 "real.late",
                                                                 "real_mean_delay_ns",
                                                                 "synthetic.offered",
                                                                 "synthetic.delivered",
                                                                 "synthetic.queue_full",
                                                                 "synthetic.no_link",
                                                                 "synthetic.host_lost",
                                                                 "synthetic.mean_delay_ns",
                                                                 "synthetic.digest",
                                                                 "releases.late",
                                                                 "handovers.total",
                                                                 "handovers_digest",
                                                                 "hosts",
                                                                 "run",
                                                                 "folder",
                                                                 "reasons",
                                                                 "real.expired",
                                                                 "version",
                                                                 "background",
                                                                 "exact_check.most_delay_off_ns",
                                                                 "exact_check.most_loss_off"};

// One run, as the table shows it.
struct RunFigures {
  std::string verdict = "not_run";
  int exit_status = 5;                            // As `skein run` would have ended, but for the tolerance.
  std::map<std::string_view, std::string> cells;  // By column. A missing one is unknown.
  std::vector<MeasuredValue> values;              // What arms are compared on.
  // As in AppMeasurements.
  std::vector<std::string> unread, other_files;
  std::vector<MeasuredValue> words;
  std::vector<const UnsureNumber*> unsure;
  std::vector<std::string> warnings;                   // The run's own, and applications that were killed.
  bool was_cut_short = false, has_failed_app = false;  // By its status, or by a report in its files.
  bool has_lost_host = false;
  bool was_changed = false;         // By a command, while it ran.
  bool had_other_files = false;     // It has a result, but no figures.
  std::optional<RunErrors> errors;  // If the scenario has a tolerance.
  bool is_tolerated = false;        // It is late, but within that.
  bool has_hidden_stalls = false;   // Its verdict would let it count, but it was stalled beyond that.

  // Whether it goes into the comparison of arms.
  bool counts() const { return exit_status == 0; }
  // Whether it ran as planned. If not, it is done again when its sweep resumes.
  bool is_whole() const { return !was_cut_short && !has_lost_host && !was_changed; }
  bool has_result() const { return cells.contains("folder") || had_other_files; }
  // The verdict, and whether an application failed or the tolerance was needed.
  std::string outcome() const;
  std::string cell(std::string_view column) const;
  std::optional<double> number(std::string_view column) const;
  // `kind` is "real" or "synthetic". Nothing if there were no such packets.
  std::optional<double> percent_lost(const std::string& kind) const;
  std::optional<double> mean_delay_ms(const std::string& kind) const;
};

// Whether a fault of its hosts ended the run early, by its summary.json.
bool was_cut_short(const nlohmann::json& summary);
bool has_lost_host(const nlohmann::json& summary);

// Which runs count, besides those that are valid.
struct Counting {
  bool strict = false;  // None.
  std::optional<Tolerance> tolerance;
};

// Reads a result's files. It leaves the `folder` cell out.
RunFigures read_figures(const std::filesystem::path& result, const NamedMeasures& named,
                        const Counting& counting, MeasurePool& pool);

}  // namespace skein
