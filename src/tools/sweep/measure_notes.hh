#pragma once

#include <span>

#include "tools/sweep/run_figures.hh"

namespace skein {

// The same runs, with each measure in one unit wherever its units can be converted.
std::vector<RunFigures> in_common_units(std::vector<RunFigures> figures, MeasurePool& pool);

// The same runs, in which a number is also unsure if only some of an arm's runs that count have it. The runs
// go round that many `arms`.
std::vector<RunFigures> doubting_lacks(std::vector<RunFigures> figures, size_t arms, MeasurePool& pool);
// The same runs, with no value of a number that is unsure in any run that counts. A mean of the others would
// be one of the runs in which nothing went wrong.
std::vector<RunFigures> without_unsure(std::vector<RunFigures> figures);
// Each such number once, with a line that suits every run.
std::vector<const UnsureNumber*> unsure_numbers(std::span<const RunFigures> figures);

// A sentence for each thing in applications' files that the means leave out or keep apart.
std::vector<std::string> notes_on_measures(std::span<const RunFigures> figures);
// A sentence for each of the runs' warnings, but for those that are `known`.
std::vector<std::string> notes_on_runs(std::span<const RunFigures> figures,
                                       const std::set<std::string>& known = {});

}  // namespace skein
