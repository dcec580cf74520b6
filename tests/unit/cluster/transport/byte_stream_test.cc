#include "cluster/transport/byte_stream.hh"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <functional>

#include "base/random.hh"
#include "cluster/transport/socket.hh"
#include "support/wire_testing.hh"

namespace skein {
namespace {

class MovingStream : public testing::Test {
 protected:
  struct End {
    explicit End(FileDescriptor socket) : stream(std::move(socket)) {}

    void write(size_t count) {
      std::string bytes;
      while (bytes.size() < count) bytes += byte_at(written++);
      stream.append(bytes);
    }
    void read(size_t most) {
      std::string bytes(most, '\0');
      bytes.resize(stream.receive(bytes));
      for (const char byte : bytes) ASSERT_EQ(byte, byte_at(received++));
    }

    ByteStream stream;
    uint64_t written = 0, received = 0;
  };

  static char byte_at(uint64_t offset) { return static_cast<char>(key_of(offset)); }

  FileDescriptor dial() { return connect_to("127.0.0.1", bound_port(listener_.get()), patiently()); }
  FileDescriptor answer() {
    wait_for(listener_.get(), POLLIN, patiently());
    return {::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK), "accept"};
  }

  void move(bool dialer_gives_up) {
    ByteStream dialed(dial()), answered(answer());
    answerer_.stream.move_to(answered, {ByteStream::Role::kAnswerer});
    if (!dialer_gives_up) dialer_.stream.move_to(dialed, {ByteStream::Role::kDialer});
  }

  bool comes_to(const std::function<bool()>& holds) {
    return eventually([&] {
      for (End* const end : {&dialer_, &answerer_}) {
        end->read(1 << 16);
        end->stream.flush();
      }
      return holds();
    });
  }

  const FileDescriptor listener_ = listen_on("127.0.0.1", 0);
  End dialer_{dial()}, answerer_{answer()};
};

// The readers lag, so a move finds bytes in every state: unsent, unacknowledged, unread and read.
// A choice that is made once a connection stands comes too late to keep BBR's pacing off.
TEST_F(MovingStream, SocketsHaveRenoFromTheirStart) {
  for (const int socket : {listener_.get(), dialer_.stream.descriptor(), answerer_.stream.descriptor()}) {
    std::array<char, 16> name{};
    socklen_t size = name.size();
    ASSERT_EQ(::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
    EXPECT_STREQ(name.data(), "reno");
  }
}

TEST_F(MovingStream, LosesAndRepeatsNoByte) {
  Random random(1);
  const std::array ends{&dialer_, &answerer_};
  for (int step = 0; step < 3000; ++step) {
    End& end = *ends[random.below(2)];
    if (random.below(30) == 0) move(random.below(4) == 0);
    end.write(random.below(20'000));
    end.stream.flush();
    if (step % 600 > 300) end.read(1 + random.below(60'000));
  }
  const auto is_done = [&] {
    return dialer_.received == answerer_.written && answerer_.received == dialer_.written &&
           !dialer_.stream.is_moving() && !answerer_.stream.is_moving();
  };
  for (const Deadline deadline = patiently(); !is_done() && !HasFailure();) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    for (End* const end : ends) {
      end->read(1 << 16);
      end->stream.flush();
    }
  }
}

// The relay's kernel acknowledges bytes that it then takes to its grave.
TEST_F(MovingStream, LosesNoByteWhenItsRelayDies) {
  {
    ByteStream dialed(dial()), relays_near_end(answer()), relays_far_end(dial()), answered(answer());
    answerer_.stream.move_to(answered, {ByteStream::Role::kAnswerer, /*is_relayed=*/true});
    dialer_.stream.move_to(dialed, {ByteStream::Role::kDialer, /*is_relayed=*/true});
    std::string bytes(1 << 16, '\0');
    dialer_.write(300'000);
    size_t swallowed = 0;
    ASSERT_TRUE(comes_to([&] { return (swallowed += relays_near_end.receive(bytes)) > dialer_.written; }));
  }
  ASSERT_TRUE(comes_to([&] { return dialer_.stream.is_stranded(); }));
  move(false);
  EXPECT_TRUE(comes_to([&] { return answerer_.received == dialer_.written; }));
  EXPECT_FALSE(dialer_.stream.is_stranded());
}

// The reader's kernel has acknowledged bytes that nobody has read, and the writer's holds unsent ones.
TEST_F(MovingStream, LosesNoByteWhenItsSocketIsReset) {
  for (End* const end : {&dialer_, &answerer_}) end->stream.outlive_resets();
  answerer_.write(1'000'000);
  answerer_.stream.flush();
  ASSERT_TRUE(wait_for(dialer_.stream.descriptor(), POLLIN, patiently()));
  const sockaddr nobody{.sa_family = AF_UNSPEC};
  ASSERT_EQ(::connect(answerer_.stream.descriptor(), &nobody, sizeof nobody), 0);
  ASSERT_TRUE(comes_to([&] { return dialer_.stream.is_reset() && answerer_.stream.is_reset(); }));
  move(false);
  EXPECT_TRUE(comes_to([&] { return dialer_.received == answerer_.written; }));
  EXPECT_FALSE(dialer_.stream.is_stranded() || answerer_.stream.is_stranded());
}

TEST_F(MovingStream, AnEndIsNoticedInMidMove) {
  move(false);
  dialer_.stream.shut_down();
  EXPECT_THROW(for (const Deadline deadline = patiently(); std::chrono::steady_clock::now() < deadline;)
                   answerer_.read(1),
               WireError);
}

}  // namespace
}  // namespace skein
