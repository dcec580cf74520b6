#include "cluster/run/peers.hh"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "support/wire_testing.hh"

namespace skein {
namespace {

using testing::HasSubstr;

class TwoPeers : public testing::Test {
 protected:
  TwoPeers() {
    for (const size_t host : {0U, 1U}) {
      listeners_[host] = test_.listen(host, [this, host](Caller& caller) {
        ready_.wait();
        peers_[host]->mesh().adopt(caller);
      });
    }
    for (const size_t host : {0U, 1U}) {
      const MeshSettings settings{.run = "run",
                                  .hosts = test_.cluster.hosts,
                                  .self = static_cast<HostId>(host),
                                  .timeout = {std::chrono::minutes{1}}};
      peers_[host].emplace(test_.credentials(host), settings, archive_);
    }
    ready_.count_down();
    auto second = std::async([&] { peers_[1]->mesh().connect(patiently()); });
    peers_[0]->mesh().connect(patiently());
    second.get();
  }

  News news_of(size_t host) { return peers_[host]->wait_for_news(std::chrono::seconds{60}); }

  TestCluster test_{2};
  Store store_{test_.folder / "store"};
  Archive archive_{store_};
  std::latch ready_{1};
  std::array<std::optional<Peers>, 2> peers_;
  std::array<std::unique_ptr<Listener>, 2> listeners_;
};

TEST_F(TwoPeers, OneThatTalksNonsenseIsLost) {
  peers_[1]->mesh().broadcast("\x7f");
  const News news = news_of(0);
  ASSERT_EQ(news.losses.size(), 1);
  EXPECT_THAT(news.losses[0].why, HasSubstr("no known kind"));
}

TEST_F(TwoPeers, AMirrorOutlivesItsHost) {
  peers_[1]->send_to_mirror(HostId{0}, "records");
  ASSERT_TRUE(eventually([&] { return peers_[1]->mesh().records_waiting(HostId{0}) == 0; }));
  peers_[1]->disconnect();
  ASSERT_EQ(news_of(0).losses.size(), 1);
  peers_[0]->leave(std::chrono::seconds{60});
  peers_[0]->disconnect();
  peers_[0]->save_mirrors();
  EXPECT_EQ(store_.open({"run", "mirror-1-on-0"})->read_all(), "records");
}

}  // namespace
}  // namespace skein
