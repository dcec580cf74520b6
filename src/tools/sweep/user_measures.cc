#include "tools/sweep/user_measures.hh"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tools/sweep/own_measures.hh"

namespace skein {

// An entry is named as --set names it, so that it stays one subject in a sweep over its model or its sides.
Measurements measure_users(const nlohmann::json& summary) {
  Measurements measurements;
  if (!summary.contains("users")) return measurements;
  for (const auto& entry : summary.at("users")) {
    const std::string subject = fmt::format("traffic.{}", entry.at("entry").get<uint32_t>());
    for (const own_measures::OfUsers& figure : own_measures::kOfUsers) {
      if (!entry.contains(figure.key) || !entry.at(figure.key).is_number()) continue;
      measurements[{subject, Measure::Kind::kWholeRun, figure.name, figure.unit}] =
          entry.at(figure.key).get<double>() * figure.factor;
    }
  }
  return measurements;
}

}  // namespace skein
