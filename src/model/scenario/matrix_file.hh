#pragma once

#include <functional>

#include "base/input_file.hh"
#include "model/scenario/demand_matrix.hh"

namespace skein {

// What a name in a matrix stands for.
struct FoundEnd {
  DemandMatrix::End end;
  uint32_t terminals = 0;
};
// Throws InputError, which need not say where the name is.
using FindEnd = std::function<FoundEnd(std::string_view name)>;

// Reads a table as people and spreadsheets save it. Throws InputError with the line and the cause.
DemandMatrix parse_matrix(InputFile& file, const FindEnd& find_end);

}  // namespace skein
