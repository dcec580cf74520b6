#include "results/report/large_table.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/files.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

// Rows of 1 KiB, so that chunks and probes fall on their very starts. The last has no end.
TEST(LargeTable, FindsEachRowOnceFromAnyGuess) {
  constexpr uint64_t kRows = 3000, kRowBytes = 1024;
  const auto row = [](uint64_t id) { return fmt::format("{:x<1023}\n", fmt::format("{},7,", id)); };
  std::string text = "id,other,filling\n";
  for (uint64_t id = 0; id < kRows; ++id) text += row(id);
  text.pop_back();
  const ScratchFolder folder;
  write_file(folder / "table", text);

  const LargeTable table(folder / "table");
  EXPECT_EQ(table.heading(), "id,other,filling\n");
  for (const uint64_t id : {0, 7, 1023, 1024, 2048, 2999}) {
    EXPECT_EQ(table.bisect([&](std::string_view other) { return std::stoull(std::string(other)) < id; }),
              id * kRowBytes);
    for (const size_t guess : {size_t{0}, 1024 * kRowBytes + 1, table.rows().size()})
      EXPECT_EQ(table.rows_of(id, 2, guess), row(id)) << id << " from " << guess;
  }
  EXPECT_EQ(table.rows_of(kRows, 1, 0), "");
}

}  // namespace
}  // namespace skein
