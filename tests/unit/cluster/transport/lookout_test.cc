#include "cluster/transport/lookout.hh"

#include <gmock/gmock.h>

#include "cluster/transport/dialer.hh"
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

}  // namespace
}  // namespace skein
