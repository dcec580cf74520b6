#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <deque>
#include <future>

#include "cluster/transport/dialer.hh"
#include "cluster/transport/socket.hh"
#include "cluster/transport/strangers.hh"
#include "cluster/transport/tls_stream.hh"
#include "support/wire_testing.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

class EchoHost : public testing::Test {
 protected:
  void echo(Caller& caller) {
    ++callers_;
    if (caller.greeting().run == "unwanted") return caller.refuse("busy, " + caller.name());
    for (const auto connection = caller.accept();;)
      connection->send(connection->receive(patiently()), patiently());
  }

  std::shared_ptr<Connection> call(const Greeting& greeting = {}) {
    return dial(client_, host(), greeting, patiently());
  }
  const HostSpec& host() const { return lab_.cluster.hosts[0]; }

  TestCluster lab_{2};
  const Credentials client_{lab_.cluster.credentials, kClientName};
  std::atomic<int> callers_{0};
  std::unique_ptr<Listener> listener_ = lab_.listen(0, [this](Caller& caller) { echo(caller); });
};

TEST_F(EchoHost, MessagesOfEverySizeComeBackInOrder) {
  const auto connection = call();
  EXPECT_EQ(connection->peer(), "h0");
  const std::vector<size_t> sizes{0, 1, 16379, 16380, 16381, 100'000, kMaxMessage, 3};
  auto sender = std::async(std::launch::async, [&] {
    for (const size_t size : sizes) connection->send(std::string(size, static_cast<char>(size)), patiently());
  });
  for (const size_t size : sizes) {
    EXPECT_TRUE(connection->receive(patiently()) == std::string(size, static_cast<char>(size))) << size;
  }
  sender.get();
  EXPECT_THROW(connection->send(std::string(kMaxMessage + 1, 'x'), patiently()), WireError);
}

// Loopback's segments hold 65,483 bytes.
TEST_F(EchoHost, AWindowSmallerThanASegmentDoesNotStopASenderThatIsBeingSentTo) {
  const auto connection = call();
  const std::string large(2 << 20, 'l');
  connection->send(large, patiently());
  ASSERT_TRUE(connection->receive(patiently()) == large);
  const int window = 20'000;
  ASSERT_EQ(::setsockopt(connection->descriptor(), SOL_SOCKET, SO_RCVBUF, &window, sizeof window), 0);

  connection->send(large, patiently());
  std::optional<std::string> echo;
  ASSERT_TRUE(eventually([&] {
    connection->send("chatter", patiently());
    return (echo = connection->try_receive(after(1ms))).has_value();
  }));
  EXPECT_TRUE(echo == large);
}

TEST_F(EchoHost, ADeadlineEndsAWait) {
  const auto connection = call();
  EXPECT_EQ(connection->try_receive(after(5ms)), std::nullopt);
  connection->send("still usable", patiently());
  EXPECT_EQ(connection->receive(patiently()), "still usable");
  EXPECT_THROW(connection->receive(after(5ms)), WireError);

  const FileDescriptor mute = listen_on("127.0.0.1", 0);
  const HostSpec paused{"h1", "127.0.0.1", bound_port(mute.get())};
  EXPECT_THAT([&] { dial(client_, paused, {}, after(20ms)); },
              ThrowsMessage<WireError>(HasSubstr("host h1")));
}

TEST_F(EchoHost, ADialerDoesNotWaitForAConnectionThatIsStuck) {
  std::promise<void> unstick;
  const std::shared_future<void> is_unstuck = unstick.get_future();
  std::atomic_flag has_been_called;
  const auto stuck_once = lab_.listen(1, [&](Caller& caller) {
    if (!has_been_called.test_and_set()) is_unstuck.wait();
    echo(caller);
  });
  Dialer dialer{client_};
  std::shared_ptr<Connection> connection;
  EXPECT_NO_THROW(connection = dialer.dial(lab_.cluster.hosts[1], {}, patiently()));
  unstick.set_value();
  ASSERT_NE(connection, nullptr);
  connection->send("heard", patiently());
  EXPECT_EQ(connection->receive(patiently()), "heard");
}

TEST_F(EchoHost, ClosingTheListenerEndsItsConnections) {
  const auto connection = call();
  const FileDescriptor wordless = connect_to(host().address, host().port, patiently());
  listener_.reset();
  EXPECT_THAT([&] { connection->receive(patiently()); }, ThrowsMessage<WireError>(HasSubstr("closed")));
  EXPECT_THAT([&] { call(); }, ThrowsMessage<WireError>(HasSubstr("cannot reach")));
}

TEST_F(EchoHost, RefusalsSayWhy) {
  EXPECT_THAT([&] { call({.run = "unwanted"}); }, ThrowsMessage<Refused>(HasSubstr("busy, client")));
  EXPECT_THAT([&] { call({.version = "9.9"}); },
              ThrowsMessage<Refused>(AllOf(HasSubstr("9.9"), HasSubstr(SKEIN_VERSION))));
  EXPECT_THROW(call({.protocol = kProtocol + 1}), Refused);
  const HostSpec misplaced{"h1", host().address, host().port};
  EXPECT_THAT([&] { dial(client_, misplaced, {}, patiently()); },
              ThrowsMessage<Refused>(HasSubstr("it is h0")));
  EXPECT_THAT([&] { lab_.listen(0, {}); }, ThrowsMessage<InputError>(HasSubstr("already running")));
  EXPECT_EQ(callers_, 1);
}

TEST_F(EchoHost, AnotherClustersCredentialsReachNoHandler) {
  const TestCluster other{1};
  const auto call_as_stranger = [&] { dial(other.credentials(0), host(), {}, patiently()); };
  EXPECT_THAT(call_as_stranger, ThrowsMessage<Refused>(HasSubstr("credentials")));

  // Now it trusts the host, so it is the host that must say no.
  std::filesystem::copy(lab_.cluster.credentials / "authority.pem", other.cluster.credentials,
                        std::filesystem::copy_options::overwrite_existing);
  for (int round = 0; round < 20; ++round) {
    EXPECT_THAT(call_as_stranger, ThrowsMessage<Refused>(HasSubstr("credentials")));
  }
  EXPECT_EQ(callers_, 0);
}

// More than the listener has places for.
std::vector<FileDescriptor> idle_callers(const HostSpec& host, const std::string& from) {
  std::vector<FileDescriptor> callers;
  while (callers.size() < 5 * kMaxHosts) {
    const int socket =
        callers.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket").get();
    const sockaddr_in source{AF_INET, 0, {::inet_addr(from.c_str())}};
    const sockaddr_in target{AF_INET, htons(host.port), {::inet_addr(host.address.c_str())}};
    check_call(::bind(socket, reinterpret_cast<const sockaddr*>(&source), sizeof source), "bind");
    check_call(::connect(socket, reinterpret_cast<const sockaddr*>(&target), sizeof target), "connect");
  }
  return callers;
}

TEST_F(EchoHost, IdleCallersWithoutCredentialsKeepNobodyOut) {
  const auto earlier = call();
  const std::vector<FileDescriptor> idle = idle_callers(host(), "127.0.0.1");
  for (const auto& connection : {call(), earlier}) {
    connection->send("still here", patiently());
    EXPECT_EQ(connection->receive(patiently()), "still here");
  }
}

TEST_F(EchoHost, ASlowCallerKeepsItsPlaceWhileAnotherAddressTakesTheRest) {
  TlsStream slow{client_, connect_to(host().address, host().port, patiently()), TlsStream::Role::kDialer};
  const std::vector<FileDescriptor> idle = idle_callers(host(), "127.0.0.2");
  ASSERT_TRUE(wait_for(idle.front().get(), POLLIN, patiently())) << "the oldest of those is turned away";
  slow.shake_hands(patiently());
  EXPECT_EQ(slow.peer(), "h0");
}

TEST_F(EchoHost, CallersThatOnlySayHelloHoldNoThread) {
  const auto threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  const ptrdiff_t before = threads();
  std::deque<TlsStream> callers;
  for (FileDescriptor& socket : idle_callers(host(), "127.0.0.2")) {
    if (wait_for(socket.get(), POLLIN, after(0s))) continue;  // It has been turned away already.
    check_call(::fcntl(socket.get(), F_SETFL, O_NONBLOCK), "make a socket non-blocking");
    try {
      callers.emplace_back(client_, std::move(socket), TlsStream::Role::kDialer).advance_handshake();
    } catch (const WireError&) {
      callers.pop_back();
    }
  }
  EXPECT_EQ(call()->peer(), "h0");
  EXPECT_LE(threads(), before + 10);
}

TEST_F(EchoHost, CallersThatHaveGivenUpKeepNoneWaiting) {
  const FileDescriptor port = listen_on("127.0.0.1", 0);
  Strangers strangers{lab_.credentials(0)};
  const auto say_hello = [&] {
    FileDescriptor socket = connect_to("127.0.0.1", bound_port(port.get()), patiently());
    check_call(::fcntl(socket.get(), F_SETFL, O_NONBLOCK), "make a socket non-blocking");
    auto caller = std::make_unique<TlsStream>(client_, std::move(socket), TlsStream::Role::kDialer);
    caller->advance_handshake();
    EXPECT_TRUE(wait_for(port.get(), POLLIN, patiently()));
    FileDescriptor taken{::accept4(port.get(), nullptr, nullptr, SOCK_NONBLOCK), "accept a caller"};
    return std::pair{std::move(caller), std::move(taken)};
  };
  for (int count = 0; count < 3; ++count) {
    auto [caller, taken] = say_hello();
    caller.reset();
    ASSERT_TRUE(wait_for(taken.get(), POLLRDHUP, patiently()));
    strangers.add(std::move(taken));
  }
  auto [caller, taken] = say_hello();
  ASSERT_TRUE(wait_for(taken.get(), POLLIN, patiently()));
  strangers.add(std::move(taken));
  strangers.advance(port.get());
  EXPECT_TRUE(wait_for(caller->records().descriptor(), POLLIN, patiently()));
}

TEST_F(EchoHost, AnOversizedFrameEndsOnlyItsConnection) {
  auto stream = std::make_unique<TlsStream>(client_, connect_to(host().address, host().port, patiently()),
                                            TlsStream::Role::kDialer);
  stream->shake_hands(patiently());
  stream->encrypt("\xff\xff\xff\xff");
  ASSERT_TRUE(stream->records().flush());
  EXPECT_THAT([&] { Connection{std::move(stream)}.receive(patiently()); },
              ThrowsMessage<WireError>(HasSubstr("closed")));
  EXPECT_EQ(call()->peer(), "h0");
}

TEST(Greeting, SurvivesMutation) {
  expect_survives_mutation(encode(Greeting{Service::kMesh, "run-1", 3}), decode_greeting);
}

}  // namespace
}  // namespace skein
