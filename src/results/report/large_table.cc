#include "results/report/large_table.hh"

#include <fmt/format.h>

#include <cstring>

#include "base/errors.hh"
#include "results/merge/in_order.hh"

namespace skein {
namespace {

constexpr size_t kChunkBytes = 1 << 20;

// Of the first line that starts at `at` or later.
size_t start_of_line(std::string_view lines, size_t at) {
  if (at == 0) return 0;
  const size_t end = lines.find('\n', at - 1);
  return end == std::string_view::npos ? lines.size() : end + 1;
}

std::string_view lines_starting_in(std::string_view lines, size_t begin, size_t end) {
  lines = lines.substr(0, start_of_line(lines, end));
  return lines.substr(start_of_line(lines, begin));
}

const std::filesystem::path& if_present(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) throw InputError(path.string() + " is missing; fetch the result again");
  return path;
}

}  // namespace

std::vector<std::string_view> in_chunks(std::string_view lines) {
  std::vector<std::string_view> chunks;
  while (!lines.empty())
    lines.remove_prefix(chunks.emplace_back(lines_starting_in(lines, 0, kChunkBytes)).size());
  return chunks;
}

std::string lines_with(std::string_view lines, std::string_view text) {
  std::string found;
  while (!lines.empty()) {
    if (!text.starts_with('\n') || !lines.starts_with(text.substr(1))) {
      const auto* const match =
          static_cast<const char*>(::memmem(lines.data(), lines.size(), text.data(), text.size()));
      if (match == nullptr) break;
      lines.remove_prefix(lines.rfind('\n', static_cast<size_t>(match - lines.data())) + 1);
    }
    const std::string_view line = lines.substr(0, lines.find('\n'));
    (found += line) += '\n';
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
  }
  return found;
}

LargeTable::LargeTable(const std::filesystem::path& path)
    : file_(if_present(path)), rows_(file_.bytes().substr(start_of_line(file_.bytes(), 1))) {}

size_t LargeTable::bisect(const std::function<std::optional<bool>(std::string_view row)>& is_before) const {
  constexpr size_t kLongestProbe = 32 * kChunkBytes;
  size_t low = 0;
  for (size_t high = rows_.size(); low < high;) {
    const size_t middle = low + (high - low) / 2;
    size_t at = start_of_line(rows_, middle);
    std::optional<bool> answer;
    while (!answer && at < std::min(high, middle + kLongestProbe)) {
      const std::string_view row = lines_starting_in(rows_, at, at + 1);
      answer = is_before(row);
      at += row.size();
    }
    if (answer.value_or(false)) {
      low = at;
    } else {
      high = middle;
    }
  }
  return low;
}

std::string LargeTable::rows_of(uint64_t id, size_t count, size_t guess) const {
  const std::string start = fmt::format("\n{},", id);
  std::string found;
  const auto search = [&](size_t begin, size_t end) {
    in_order(
        in_chunks(lines_starting_in(rows_, begin, end)),
        [&](std::string_view chunk) { return lines_with(chunk, start); },
        [&](const std::string& rows) { found += rows; }, "searching");
  };
  const auto before_guess = [&](size_t reach) { return guess - std::min(guess, reach); };
  for (size_t done = 0, reach = kChunkBytes;
       done < rows_.size() && std::cmp_less(std::ranges::count(found, '\n'), count);
       done = reach, reach *= 2) {
    search(before_guess(reach), before_guess(done));
    search(guess + done, guess + reach);
  }
  return found;
}

}  // namespace skein
