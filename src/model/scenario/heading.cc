#include "model/scenario/heading.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/csv.hh"
#include "base/text.hh"

namespace skein {
namespace {

// Spellings of headings that the scenario's units lack. "mb/s" is not one, since it may mean bytes.
constexpr std::array<std::pair<std::string_view, std::string_view>, 8> kHeadingUnits{{{"mbps", "Mbps"},
                                                                                      {"gbps", "Gbps"},
                                                                                      {"mbit/s", "Mbit/s"},
                                                                                      {"gbit/s", "Gbit/s"},
                                                                                      {"meters", "m"},
                                                                                      {"metres", "m"},
                                                                                      {"percent", "%"},
                                                                                      {"pct", "%"}}};

std::optional<Quantity> one_of(std::string_view unit) { return parse_quantity(fmt::format("1 {}", unit)); }

bool is_small_letter(unsigned char letter) { return std::islower(letter) != 0; }

// Letter case counts only where it tells bytes from bits: in "MBps", but not in "MBPS" or "Sec".
std::optional<Quantity> heading_unit(std::string_view text) {
  if (const std::optional<Quantity> exact = one_of(text)) return exact;
  std::string lower{text};
  for (char& letter : lower) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  const bool may_be_bytes = text.find('B') != std::string_view::npos &&
                            lower.find("bit") == std::string::npos &&
                            (!lower.ends_with("bps") || std::ranges::any_of(text, is_small_letter));
  if (may_be_bytes) return std::nullopt;
  for (const auto& [spelling, unit] : kHeadingUnits) {
    if (lower == spelling) return one_of(unit);
  }
  return one_of(lower);
}

// Removes what parts or pads words from both ends.
std::string_view without_padding(std::string_view text) {
  for (size_t before = text.size() + 1; text.size() < before;) {
    before = text.size();
    for (const std::string_view pad : {" ", "\t", "\r", "\n", "\u00a0", "_", "-", ".", ":", "/", "#", "'"}) {
      if (text.starts_with(pad)) text.remove_prefix(pad.size());
      if (text.ends_with(pad)) text.remove_suffix(pad.size());
    }
  }
  return text;
}

// What follows `name` in `words`, whatever the case and the padding of its letters.
std::optional<std::string_view> after_name(std::string_view words, std::string_view name) {
  for (const char letter : heading_key(name)) {
    words = without_padding(words);
    if (words.empty() || std::tolower(static_cast<unsigned char>(words.front())) != letter)
      return std::nullopt;
    words.remove_prefix(1);
  }
  return words;
}

struct BracketedHeading {
  std::string_view before;
  std::optional<std::string_view> within;
  std::string_view after;
};

BracketedHeading split_at_brackets(std::string_view heading) {
  const size_t open = heading.find_first_of("([");
  if (open == std::string_view::npos) return {heading};
  const size_t close = std::min(heading.find_first_of(")]", open), heading.size());
  return {heading.substr(0, open), heading.substr(open + 1, close - open - 1),
          heading.substr(std::min(close + 1, heading.size()))};
}

}  // namespace

std::optional<Heading> read_heading(std::string_view heading, std::string_view name, const Range& range) {
  auto [words, in_brackets, after] = split_at_brackets(heading);
  // As in "% loss". Before another name it is a comment's mark.
  const bool starts_with_percent = words.starts_with('%');
  const std::optional<std::string_view> rest = after_name(words.substr(starts_with_percent ? 1 : 0), name);
  if (!rest || !without_padding(after).empty()) return std::nullopt;

  Heading read;
  // "ts" and "delays" are plurals, and "th" is no time in hours.
  if (!rest->empty() && *rest != "s" && *rest != "S") {
    if (*rest == "h" || *rest == "d") return std::nullopt;
    read.unit = heading_unit(without_padding(*rest));
    // A minute is more than any delay, so "delay_min" is some other column.
    if (!read.unit || read.unit->dimension != range.dimension ||
        read.unit->value > parse_quantity(range.most).value().value)
      return std::nullopt;
  } else if (starts_with_percent && range.dimension == Dimension::kFraction) {
    read.unit = one_of("%");
  }
  if (!in_brackets || (range.dimension == Dimension::kTime && heading_key(*in_brackets) == "utc"))
    return read;
  const std::optional<Quantity> unit = heading_unit(trimmed(*in_brackets));
  return Heading{unit, unit && (!read.unit || read.unit == unit)};
}

std::string why_no_quantity(std::string_view cell, std::string_view heading,
                            const std::optional<Quantity>& unit, Dimension dimension) {
  if (unit && unit->dimension != dimension && !parse_quantity(cell))
    return fmt::format("the unit in {} does not fit that column; it needs a unit of its own kind, or none",
                       excerpt(heading));
  const std::string place = fmt::format("{} under {}", excerpt(cell), excerpt(heading));
  if (cell.find(',') != std::string_view::npos && !is_digit(cell.back()))
    return place + " has a comma beside a unit; write a decimal point, or move the unit to the heading";
  if (cell.find("\u00a0") != std::string_view::npos || cell.find("\u202f") != std::string_view::npos)
    return place + " has a no-break space; remove it";
  return fmt::format("{} needs a unit, there or in brackets in the heading; write {}", place,
                     how_to_write(dimension));
}

}  // namespace skein
