#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "tools/sweep/app_measures.hh"

namespace skein {

// Gives the number that the whole of a text is, by its file's rules.
using NumberReader = std::function<std::optional<double>(std::string_view)>;

// With a decimal point. It may be infinite.
std::optional<double> plain_number(std::string_view text);

// As "", "nan" and "null" are.
bool is_missing_value(std::string_view text);

// Whether it is a number, alone or with a unit that is known.
bool is_measurement(std::string_view text);

// The values that one file has under each name. Whatever keeps a value out of a mean is noted.
class FileMeans {
 public:
  explicit FileMeans(std::string file) : file_(std::move(file)) {}

  const std::string& file() const { return file_; }
  [[noreturn]] void refuse(std::string_view problem) const;
  void note(std::string_view problem);

  void add(std::string_view name, double value, std::string_view unit = {});
  // A number, with or without a unit; a missing value, such as "" or "nan"; or a word. True for a number.
  bool add_text(std::string_view name, std::string_view text, const NumberReader& read = plain_number);
  // Text that stands in place of a number, even if it reads as one: "3 timeout".
  void add_word(std::string_view name, std::string_view text);

  void give_to(AppMeasurements& found);

 private:
  struct Sum {
    double total = 0, count = 0;
  };
  struct Others {
    size_t missing = 0, words = 0;
    std::string first_word, first_numeral;  // A numeral is a word that seems meant as a number.
  };

  void give_means(const std::string& name, const std::map<std::string, Sum>& by_unit, AppMeasurements& found);

  std::string file_;
  std::map<std::string, std::map<std::string, Sum>> sums_;  // By name, and then by unit.
  size_t sum_count_ = 0;
  std::map<std::string, Others> others_;
  std::vector<std::string> notes_;
};

}  // namespace skein
