#include "model/scenario/suggest.hh"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>
#include <numeric>
#include <vector>

#include "base/text.hh"

namespace skein {
namespace {

constexpr size_t kLongestWord = 80;
constexpr size_t kMostChoicesListed = 24;

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t at = 1; at <= b.size(); ++at) {
      const size_t replaced = diagonal + (letter == b[at - 1] ? 0 : 1);
      diagonal = row[at];
      row[at] = std::min({replaced, row[at] + 1, row[at - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::string lower_case(std::string_view text) {
  std::string lower{text};
  for (char& letter : lower) {
    if (letter >= 'A' && letter <= 'Z') letter = static_cast<char>(letter - 'A' + 'a');
  }
  return lower;
}

// By way of the capital, which some small letters share.
std::string caseless(std::string_view utf8) {
  static const locale_t unicode = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (unicode == nullptr) return lower_case(utf8);
  std::wstring letters = boost::locale::conv::utf_to_utf<wchar_t>(std::string{utf8});
  for (wchar_t& letter : letters)
    letter = static_cast<wchar_t>(towlower_l(towupper_l(static_cast<wint_t>(letter), unicode), unicode));
  return boost::locale::conv::utf_to_utf<char>(letters);
}

std::string suggest(std::string_view word, std::span<const std::string_view> choices) {
  if (choices.empty()) return "there are none to choose from";
  const std::string wanted = lower_case(word.substr(0, kLongestWord));
  std::string_view best;
  size_t best_distance = SIZE_MAX;
  for (const std::string_view choice : choices) {
    const std::string candidate = lower_case(choice);
    size_t distance = edit_distance(wanted, candidate);
    if (wanted.size() >= 3 && (candidate.starts_with(wanted) || wanted.starts_with(candidate))) {
      distance = std::min<size_t>(distance, 2);
    }
    if (distance < best_distance) std::tie(best, best_distance) = std::pair{choice, distance};
  }
  if (best_distance <= (wanted.size() + 3) / 3) return fmt::format("did you mean {}?", excerpt(best));
  std::vector<std::string> listed;
  for (const std::string_view choice : choices.first(std::min(choices.size(), kMostChoicesListed)))
    listed.push_back(choice.find(',') == std::string_view::npos ? std::string{choice} : excerpt(choice));
  return fmt::format("choose from {}{}", fmt::join(listed, ", "),
                     listed.size() < choices.size() ? "..." : "");
}

}  // namespace skein
