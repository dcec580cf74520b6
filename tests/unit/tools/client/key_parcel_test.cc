#include "tools/client/key_parcel.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/files.hh"

namespace skein {
namespace {

TEST(KeyParcel, IsKnownInAnyPieceOfItsEcho) {
  const KeyParcel parcel("seq 200");
  const std::string text = read_file(fmt::format("/proc/self/fd/{}", parcel.open().get()));
  const std::string line = text.substr(0, text.find('\n'));
  ASSERT_GT(line.size(), 70);
  for (size_t cut = 0; cut <= line.size(); ++cut) {
    EXPECT_TRUE(parcel.is_quoted_in(line.substr(cut) + "\r\n"));
    EXPECT_EQ(parcel.is_quoted_in("Welcome: " + line.substr(0, cut) + " to m0\n"), cut >= 8);
  }
  EXPECT_FALSE(parcel.is_quoted_in("tar: No space left on device\r\n"));
}

}  // namespace
}  // namespace skein
