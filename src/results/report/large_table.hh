#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/mapped_file.hh"

namespace skein {

// Whole lines of about a megabyte each, to be worked on side by side.
std::vector<std::string_view> in_chunks(std::string_view lines);

// The lines that hold `text`, each with its end. `text` may start with the end of the line before.
std::string lines_with(std::string_view lines, std::string_view text);

// One of a result's tables, which may be larger than memory, for finding a few rows without parsing all.
class LargeTable {
 public:
  // Throws InputError if it is missing.
  explicit LargeTable(const std::filesystem::path& path);

  std::string heading() const {
    return std::string(file_.bytes().substr(0, file_.bytes().size() - rows_.size()));
  }
  std::string_view rows() const { return rows_; }

  // Where in rows() the first row that is not `is_before` starts, if they are in that order. It gives nothing
  // for a row that has no place in the order. Where there are megabytes of those, the answer may be too
  // early.
  size_t bisect(const std::function<std::optional<bool>(std::string_view row)>& is_before) const;
  // Rows whose first cell is `id`. It looks ever further from `guess` until it has `count` of them, or all.
  std::string rows_of(uint64_t id, size_t count, size_t guess) const;

 private:
  MappedFile file_;
  std::string_view rows_;
};

}  // namespace skein
