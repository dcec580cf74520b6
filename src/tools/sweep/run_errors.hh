#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "model/scenario/study.hh"
#include "record/late_share.hh"

namespace skein {

// The emulator's errors in one run, held against the scenario's tolerance.
struct RunErrors {
  Tolerance tolerance;
  LateShare over;  // Real packets with more than the tolerated error.
  Nanos p99{0}, worst{0};
  std::string excess;        // Why the run is not within the tolerance. Empty if it is.
  bool was_stalled = false;  // Stalls alone put it beyond. They may be too brief for its verdict.

  bool is_within() const { return excess.empty(); }
  // Such as "within the tolerance: 3 of 900 real packets were over 5 ms late, the worst by 7.20 ms".
  std::string text() const;
};

// `summary` is that of the result in the folder.
RunErrors measure_errors(const std::filesystem::path& result, const nlohmann::json& summary,
                         const Tolerance& tolerance);

// As `skein run --json` prints them.
nlohmann::json errors_as_json(const RunErrors& errors);
RunErrors errors_from_json(const nlohmann::json& json);

}  // namespace skein
