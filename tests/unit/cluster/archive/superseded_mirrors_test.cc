#include "cluster/archive/superseded_mirrors.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/archive/revisions.hh"
#include "record/block.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

class SupersededMirrors : public testing::Test {
 protected:
  // It has so much of a file of that size. A greater number is a later mirror's.
  void put_output(unsigned number, const std::string& bytes, const std::string& path = "w/state",
                  uint64_t size = 5) {
    BlockEncoder encoder;
    encoder.add(PartStart{});
    encoder.add(FilePiece{path, 0, bytes});
    encoder.add(
        FileState{path, size, bytes.size() == size ? FileState::Copy::kWhole : FileState::Copy::kBehind});
    encoder.add(FilesLook{number});
    store_.put({"run", output_name(HostId{0}, static_cast<HostId>(number), 1)}, encoder.seal());
  }

  std::vector<std::string> left() {
    drop_superseded_mirrors(store_, "run", HostId{0});
    std::vector<std::string> names;
    for (const ObjectInfo& object : store_.list("run")) names.push_back(object.key.name);
    return names;
  }

  ScratchFolder folder_;
  Store store_{folder_.path()};
};

TEST_F(SupersededMirrors, OfAHostsRecordsTheLongestStays) {
  store_.put({"run", "mirror-0-on-3"}, "123");
  store_.put({"run", "mirror-0-on-4"}, "12");
  store_.put({"run", "mirror-1-on-3"}, "1");
  store_.put({"run", "part-0"}, "1");
  EXPECT_THAT(left(), testing::ElementsAre("mirror-0-on-3", "mirror-1-on-3", "part-0"));
}

TEST_F(SupersededMirrors, OutputStaysUntilALaterMirrorHasCaughtUpWithIt) {
  put_output(3, "older");
  put_output(4, "ne");
  put_output(5, "newe");
  put_output(6, "");
  EXPECT_THAT(left(), testing::ElementsAre("output-0-on-3-1", "output-0-on-5-1", "output-0-on-6-1"));
  put_output(7, "newer");
  EXPECT_THAT(left(), testing::ElementsAre("output-0-on-7-1"));
}

TEST_F(SupersededMirrors, AWholeFileStaysUntilItHasArrivedUnderItsNewName) {
  put_output(3, "whole");
  put_output(4, "wh", "w/renamed");
  EXPECT_EQ(left().size(), 2);
  put_output(5, "whole", "w/renamed");
  EXPECT_THAT(left(), testing::ElementsAre("output-0-on-5-1"));
}

TEST_F(SupersededMirrors, ARecordingStaysThoughItWasGivenAHeaderAndCutShortAsItWasRenamed) {
  constexpr size_t kLength = 3 << 20;
  put_output(3, std::string(kLength, 's'), "w/call.part", kLength);
  put_output(4, "RIFF" + std::string(kLength / 2, 's'), "w/call.wav", kLength - 1);
  EXPECT_EQ(left().size(), 2);
}

TEST_F(SupersededMirrors, NoneGoesOnceTheRunHasAResult) {
  put_output(3, "older");
  put_output(4, "newer");
  store_.put({"run", "revision-0"}, "");
  EXPECT_EQ(left().size(), 3);
}

}  // namespace
}  // namespace skein
