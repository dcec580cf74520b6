#include "tools/sweep/attempts.hh"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/errors.hh"

namespace skein {

Attempts::Attempts(std::string_view stored) try {
  if (stored.empty()) return;
  for (const nlohmann::json& each : nlohmann::json::parse(stored)) {
    all_.push_back(
        {each.at("run"), each.at("verdict"), each.at("reasons"), each.at("counts"), each.at("has_result")});
    if (each.contains("errors")) all_.back().errors = errors_from_json(each.at("errors"));
  }
} catch (const nlohmann::json::exception& error) {
  throw InputError(error.what());
}

std::string Attempts::stored() const {
  nlohmann::json list = nlohmann::json::array();
  for (const Attempt& each : all_) {
    list.push_back({{"run", each.run},
                    {"verdict", each.verdict},
                    {"reasons", each.reasons},
                    {"counts", each.counts},
                    {"has_result", each.has_result}});
    if (each.errors) list.back()["errors"] = errors_as_json(*each.errors);
  }
  return list.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void Attempts::note(const RunFigures& figures) {
  const Attempt attempt{figures.cell("run"),  figures.verdict, figures.cell("reasons"), figures.counts(),
                        figures.has_result(), figures.errors,  figures.cell("folder")};
  const auto known = attempt.run.empty() ? all_.end() : std::ranges::find(all_, attempt.run, &Attempt::run);
  if (known == all_.end()) {
    all_.push_back(attempt);
  } else {
    *known = attempt;
  }
}

void Attempts::place(const std::string& run, const std::string& folder) {
  for (Attempt& each : all_) {
    if (each.folder == folder) each.folder.clear();
    if (each.run == run) each.folder = folder;
  }
}

bool Attempts::has(const std::string& run) const { return std::ranges::count(all_, run, &Attempt::run) > 0; }

size_t Attempts::results() const {
  return static_cast<size_t>(std::ranges::count_if(all_, &Attempt::has_result));
}

}  // namespace skein
