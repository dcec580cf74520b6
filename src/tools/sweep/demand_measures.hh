#pragma once

#include <filesystem>
#include <set>

#include "model/scenario/scenario.hh"
#include "tools/sweep/measure.hh"

namespace skein {

// Of a matrix, only so many demands have measures of their own: those with the greatest rates.
inline constexpr size_t kMeasuredDemands = 20;

// Of each traffic entry in a result's demands.csv, if it has one, and of a matrix's largest demands.
Measurements measure_demands(const std::filesystem::path& result);

// The subjects that those will have.
std::set<std::string> subjects_of_demands(const Scenario& scenario);

}  // namespace skein
