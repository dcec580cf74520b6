#include "tools/sweep/statistic_words.hh"

#include <algorithm>
#include <array>
#include <cctype>

#include "base/csv.hh"
#include "base/text.hh"

namespace skein {

namespace {

bool is_statistic(std::string_view label) {
  constexpr std::array kAlone{"all", "count", "max",   "maximum", "min",     "minimum",
                              "sd",  "std",   "stdev", "stddev",  "summary", "grandtotal"};
  constexpr std::array kInPhrases{"aggregate", "aggregated", "average",  "avg", "combined", "mean",
                                  "median",    "overall",    "subtotal", "sum", "total",    "totals"};
  const auto is_letter = [](unsigned char letter) { return std::isalpha(letter) != 0; };
  if (label.empty() || is_digit(label.front()) || label.starts_with('/') || label.find("://") != label.npos)
    return false;
  label = {std::ranges::find_if(label, is_letter), label.end()};
  const std::string whole = heading_key(label);
  if (std::ranges::count(kAlone, whole) > 0 || std::ranges::count(kInPhrases, whole) > 0) return true;
  const std::string first = heading_key(label.substr(0, label.find_first_of(" _")));
  const std::string last = heading_key(label.substr(label.find_last_of(" _") + 1));
  return first == "all" || std::ranges::count(kInPhrases, first) > 0 ||
         std::ranges::count(kInPhrases, last) > 0;
}

}  // namespace

bool StatisticLabels::has(std::string_view label) {
  if (label.ends_with("ercentile")) return true;
  if (label.size() < 2 || (label[0] != 'p' && label[0] != 'P') || !parse_number(label.substr(1)))
    return is_statistic(label);
  constexpr std::array kUsual{"25", "50", "75", "90", "95", "99", "99.9", "999", "99.99", "9999"};
  are_peers_numbered_ |= std::ranges::count(kUsual, label.substr(1)) == 0;
  // A file with quartiles has p50 too.
  return !are_peers_numbered_ && !label.ends_with("25") && !label.ends_with("75");
}

}  // namespace skein
