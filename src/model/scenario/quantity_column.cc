#include "model/scenario/quantity_column.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "base/text.hh"

namespace skein {

std::optional<Heading> QuantityHeadings::match(std::string_view heading) const {
  for (const std::string_view name : names) {
    if (const auto found = read_heading(heading, name, range)) return found;
  }
  return std::nullopt;
}

std::vector<size_t> QuantityHeadings::places_in(std::span<const std::string> headings) const {
  std::vector<size_t> places;
  for (size_t place = 0; place < headings.size(); ++place) {
    if (match(headings[place])) places.push_back(place);
  }
  return places;
}

QuantityColumn::QuantityColumn(const InputFile& file, CsvReader& rows, size_t column,
                               const QuantityHeadings& headings)
    : rows_(rows),
      column_(column),
      range_(headings.range),
      least_(parse_quantity(range_.least).value().value),
      most_(parse_quantity(range_.most).value().value) {
  if (!rows.has(column)) return;
  const Heading heading = headings.match(rows.heading(column)).value_or(Heading{});
  if (!heading.is_clear) {
    throw InputError(fmt::format("{}: the unit in {} is unknown, or there are two; write {}", file.name,
                                 excerpt(rows.heading(column)), how_to_write(range_.dimension)));
  }
  unit_ = !heading.unit && range_.dimension == Dimension::kFraction ? Quantity{1, range_.dimension}
                                                                    : heading.unit;
}

std::optional<double> QuantityColumn::value() const {
  const std::string_view text = rows_.text(column_);
  if (text.empty()) return std::nullopt;
  std::optional<Quantity> quantity = parse_quantity(text);
  if (!quantity && unit_) quantity = Quantity{rows_.number(column_) * unit_->value, unit_->dimension};
  if (!quantity || quantity->dimension != range_.dimension)
    rows_.fail(why_no_quantity(text, rows_.heading(column_), unit_, range_.dimension));
  if (quantity->value < least_ || quantity->value > most_) {
    rows_.fail(fmt::format("{} under {} is not from {} to {}; check its unit", excerpt(text),
                           excerpt(rows_.heading(column_)), range_.least, range_.most));
  }
  return quantity->value;
}

}  // namespace skein
