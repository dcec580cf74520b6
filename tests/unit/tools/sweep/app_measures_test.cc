#include "tools/sweep/app_measures.hh"

#include <gtest/gtest.h>

#include "base/files.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

TEST(AppMeasures, AMirrorsCopyBesideAFolderIsNoApplication) {
  const ScratchFolder result;
  for (const std::string name : {"a", "a+mirror", "a+mirror2"}) {
    std::filesystem::create_directories(result / ("apps/" + name));
    write_file(result / ("apps/" + name + "/out.json"),
               name == "a" ? R"({"rate": 2})" : R"({"rate": 1, "error": "not done yet"})");
  }
  write_file(result / "mirrored.csv", "");
  const AppMeasurements found = measure_apps(result.path(), {});
  EXPECT_TRUE(found.failures.empty());
  ASSERT_EQ(found.measurements.size(), 1);
  EXPECT_EQ(found.measurements.begin()->second, 2);
}

}  // namespace
}  // namespace skein
