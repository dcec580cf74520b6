#pragma once

#include <optional>

#include "base/csv.hh"
#include "model/scenario/heading.hh"

namespace skein {

// The headings that a column of quantities may have, and the values.
struct QuantityHeadings {
  Words names;
  Range range{};

  std::optional<Heading> match(std::string_view heading) const;
  std::vector<size_t> places_in(std::span<const std::string> headings) const;
};

// Reads such a column. A unit may be in each cell, or in the heading: `rate_mbps` or `rate (Mbit/s)`.
class QuantityColumn {
 public:
  // `rows` must outlive this. It need not have the column. Throws InputError for a heading's unknown unit.
  QuantityColumn(const InputFile& file, CsvReader& rows, size_t column, const QuantityHeadings& headings);

  // That of the present row, or nothing for an empty cell. Throws InputError.
  std::optional<double> value() const;

 private:
  CsvReader& rows_;
  size_t column_;
  Range range_;
  double least_, most_;
  std::optional<Quantity> unit_;
};

}  // namespace skein
