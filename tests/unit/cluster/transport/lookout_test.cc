#include "cluster/transport/lookout.hh"

#include <gmock/gmock.h>
#include <malloc.h>

#include <cstdlib>

#include "cluster/transport/dialer.hh"
#include "cluster/transport/name_book.hh"
#include "cluster/transport/socket.hh"
#include "support/wire_testing.hh"

namespace skein {
namespace {

TEST(Lookout, ASilentHostIsNotWaitedForAgainUntilItAnswers) {
  const TestCluster lab{2};
  Dialer dialer{lab.credentials(0)};
  FileDescriptor mute = listen_on("127.0.0.1", 0);
  const HostSpec paused{"h1", "127.0.0.1", bound_port(mute.get())};
  const auto dial_for_an_hour = [&] { dialer.dial(paused, {}, after(std::chrono::hours{1})); };

  Heed heed = post_lookout(lab.credentials(0), paused, after(Nanos{0}));
  EXPECT_THROW(dial_for_an_hour(), WireError);
  EXPECT_THAT(names_looked_out_for(), testing::ElementsAre("h1"));

  heed.reset();
  EXPECT_NO_THROW(require_not_silent(paused, after(Nanos{0})));
  heed = post_lookout(lab.credentials(0), paused, after(std::chrono::hours{1}));
  EXPECT_THROW(dial_for_an_hour(), WireError);  // The first one is still out.

  mute = {};
  EXPECT_TRUE(eventually([] { return names_looked_out_for().empty(); }));
}

// A lookout may still be calling when the process ends, and its owner may be older than the book of names.
TEST(NameBookDeathTest, AnswersWhileTheProcessEnds) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  static constexpr auto kLookUp = [] {
    for (uint16_t port = 7001; port < 7020; ++port) {
      if (addresses_of("localhost", port).empty()) std::abort();
    }
  };
  const auto end = [] {
    ::mallopt(M_PERTURB, 0xa5);  // Spoils what is freed.
    if (std::atexit(+kLookUp) != 0) std::abort();
    kLookUp();
    std::exit(0);  // NOLINT(concurrency-mt-unsafe): that is what it tests.
  };
  EXPECT_EXIT(end(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace skein
