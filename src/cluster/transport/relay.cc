#include "cluster/transport/relay.hh"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <vector>

#include "cluster/transport/socket.hh"

namespace skein {
namespace {

constexpr Nanos kConnectOnwardWithin = std::chrono::milliseconds{500};
// Once one end has finished, for the other to take what is left.
constexpr Nanos kLinger = std::chrono::seconds{90};
// Each way, bytes wait in the socket that they came by, here, and in the socket that they leave by.
constexpr int kInOneSocket = 1 << 20;
constexpr size_t kInHand = 128 << 10;
static_assert(size_t{2} * kInOneSocket + kInHand < ByteStream::kMostInRelay);

// One direction of a call.
class Conduit {
 public:
  Conduit(int from, int to) : from_(from), to_(to) {}

  bool has_ended() const { return has_ended_; }
  pollfd awaited() const {
    if (has_ended_) return {-1, 0, 0};
    return sent_ < held_ ? pollfd{to_, POLLOUT, 0} : pollfd{from_, POLLIN, 0};
  }

  void advance() {
    if (has_ended_) return;
    if (sent_ == held_) {
      sent_ = 0;
      held_ = count_of(::recv(from_, bytes_.data(), bytes_.size(), 0));
    }
    for (size_t taken = 1; taken > 0 && sent_ < held_; sent_ += taken) {
      const size_t size = std::min(held_ - sent_, ByteStream::kLongestSegment);
      taken = count_of(::send(to_, &bytes_[sent_], size, MSG_NOSIGNAL | MSG_EOR));
    }
  }

 private:
  size_t count_of(ssize_t result) {
    if (result > 0) return static_cast<size_t>(result);
    has_ended_ = result == 0 || errno != EAGAIN;
    if (has_ended_) ::shutdown(to_, SHUT_WR);
    return 0;
  }

  const int from_, to_;
  std::vector<char> bytes_ = std::vector<char>(kInHand);
  size_t held_ = 0, sent_ = 0;
  bool has_ended_ = false;
};

void pass_on(int near, int far) {
  Conduit out{near, far}, back{far, near};
  for (Deadline until = Deadline::max(); !out.has_ended() || !back.has_ended();) {
    std::array awaited{out.awaited(), back.awaited()};
    if (!wait_for(awaited, until)) return;
    if (awaited[0].revents != 0) out.advance();
    if (awaited[1].revents != 0) back.advance();
    if (out.has_ended() || back.has_ended()) until = std::min(until, after(kLinger));
  }
}

}  // namespace

void relay_call(Caller& caller, const Cluster& cluster) {
  const auto onward = std::ranges::find(cluster.hosts, caller.greeting().onward, &HostSpec::name);
  if (onward == cluster.hosts.end() || std::ranges::count(cluster.hosts, caller.name(), &HostSpec::name) == 0)
    return caller.refuse("calls are passed on only between hosts of this cluster");
  const FileDescriptor far = connect_to(onward->address, onward->port, after(kConnectOnwardWithin));
  const std::shared_ptr<Connection> near = caller.accept();
  for (const int socket : {near->descriptor(), far.get()}) limit_buffers(socket, kInOneSocket);
  pass_on(near->descriptor(), far.get());
}

}  // namespace skein
