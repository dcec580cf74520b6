#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace skein {

// Gives the number that the whole of a text is, by its file's rules.
using NumberReader = std::function<std::optional<double>(std::string_view)>;

// With a decimal point. It may be infinite.
std::optional<double> plain_number(std::string_view text);

// As "", "nan" and "null" are.
bool is_missing_value(std::string_view text);

// Whether a field that would report a failure does: it is not missing, 0, false or an empty list.
bool is_set_field(std::string_view text);

// Whether it is a number, alone or with a unit that is known.
bool is_measurement(std::string_view text);

// What the rows of one file have under one name.
class Series {
 public:
  struct Mean {
    double value = 0;
    std::string unit;
  };

  void add(double value, std::string_view unit = {});
  // A number, with or without a unit; a missing value, which is a gap; or a word.
  void add_text(std::string_view text, const NumberReader& read = plain_number);
  void add_word(std::string_view text);
  void add_gap() { ++gaps_; }

  size_t numbers() const { return numbers_; }
  size_t words() const { return words_; }
  size_t gaps() const { return gaps_; }
  const std::string& first_word() const { return first_word_; }

  // Of its numbers, in their smallest unit. Nothing if there are none, or their units cannot be converted.
  std::optional<Mean> mean() const;
  // For a message.
  std::string units() const;

 private:
  std::map<std::string, double, std::less<>> by_unit_;  // Sums.
  size_t numbers_ = 0, words_ = 0, gaps_ = 0;
  std::string first_word_;
};

}  // namespace skein
