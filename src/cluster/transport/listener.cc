#include "cluster/transport/listener.hh"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <atomic>
#include <list>
#include <thread>

#include "base/cores.hh"
#include "base/polling.hh"
#include "base/thread_failures.hh"
#include "cluster/transport/socket.hh"
#include "cluster/transport/strangers.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kGreetingTime = Strangers::kGreetingTime;
// Accepting costs far less than a handshake, and must keep ahead: the kernel's queue knows no origins.
constexpr int kAcceptsPerTurn = 128;
// A dying host's sockets are closed after its data folder is free, and its TUN devices may be ahead of them.
constexpr Nanos kWaitForPort = 10s;

std::string bind_address(const HostSpec& host) {
  if (!host.listen.empty()) return host.listen;
  if (host.is_loopback()) return host.address;
  // Not the address itself: Debian resolves a machine's own name to 127.0.1.1, and it may be behind NAT.
  // A name may lead others to either IP version, whatever it gives here.
  in_addr number{};
  return ::inet_pton(AF_INET, host.address.c_str(), &number) == 1 ? "0.0.0.0" : "";
}

FileDescriptor listen_as(const HostSpec& host) {
  FileDescriptor socket;
  const auto has_port = [&] {
    try {
      socket = listen_on(bind_address(host), host.port);
      return true;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
      return false;
    }
  };
  if (poll_until(kWaitForPort, has_port)) return socket;
  throw InputError(fmt::format("port {} is in use: host {} is already running, or needs another `port`",
                               host.port, host.name));
}

// It can be read whenever one of them can.
FileDescriptor either_of(const FileDescriptor& one, const FileDescriptor& other) {
  FileDescriptor either{::epoll_create1(EPOLL_CLOEXEC), "wait for calls"};
  for (const int each : {one.get(), other.get()}) {
    epoll_event readable{.events = EPOLLIN};
    check_call(::epoll_ctl(either.get(), EPOLL_CTL_ADD, each, &readable), "wait for calls");
  }
  return either;
}

}  // namespace

void try_to_listen_as(const HostSpec& host) { listen_on(bind_address(host), 0); }

std::shared_ptr<Connection> Caller::accept() {
  connection_->send(greeting().padding(), after(kGreetingTime));
  return connection_;
}

void Caller::refuse(std::string_view reason) {
  connection_->send(reason.empty() ? "refused" : reason, after(kGreetingTime));
}

class Listener::State {
 public:
  State(Credentials self, const HostSpec& host, Handler handler, FileDescriptor socket)
      : strangers_(std::move(self)),
        handler_(std::move(handler)),
        socket_(socket ? std::move(socket) : listen_as(host)) {}

  ~State() {
    stopping_ = true;
    ::eventfd_write(stop_.get(), 1);
    if (!is_kept_) ::shutdown(socket_.get(), SHUT_RDWR);
    acceptor_.join();
    const std::lock_guard lock{mutex_};
    for (const Call& call : calls_) {
      if (call.socket) ::shutdown(call.socket.get(), SHUT_RDWR);
    }
  }

  uint16_t port() const { return bound_port(socket_.get()); }

  FileDescriptor keep_socket() {
    is_kept_ = true;
    return {::fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0), "duplicate a socket"};
  }

 private:
  struct Call {
    FileDescriptor socket;  // A duplicate, to interrupt the handler with. Closed when that has returned.
    std::jthread thread;
  };

  void accept_all() {
    name_and_pin_thread("listener", {});
    while (!stopping_) {
      try {
        for (std::unique_ptr<TlsStream>& known : strangers_.advance(call_or_stop_.get()))
          take(std::move(known));
        accept_waiting();
      } catch (const std::exception& error) {
        if (stopping_) return;
        spdlog::warn("cannot take a call: {}", cause_of(error));
        std::this_thread::sleep_for(50ms);
      }
    }
  }

  void accept_waiting() {
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      const int accepted = ::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (accepted < 0 && errno == EAGAIN) return;
      if (accepted < 0 && errno == ECONNABORTED) continue;
      strangers_.add({accepted, "accept a caller"});
    }
  }

  void take(std::unique_ptr<TlsStream> stream) {
    std::list<Call> call(1);
    call.front().socket = {::fcntl(stream->records().descriptor(), F_DUPFD_CLOEXEC, 0), "duplicate a socket"};
    const std::lock_guard lock{mutex_};
    calls_.remove_if([](const Call& earlier) { return !earlier.socket; });
    call.front().thread = std::jthread{[this, &self = call.front(), own = std::move(stream)]() mutable {
      answer(std::move(own));
      const std::lock_guard finishing{mutex_};
      self.socket = {};
    }};
    calls_.splice(calls_.end(), call);
  }

  void answer(std::unique_ptr<TlsStream> stream) {
    try {
      if (std::optional<Caller> caller = greet(std::move(stream))) handler_(*caller);
    } catch (const WireError& error) {
      spdlog::debug("a connection ended: {}", error.what());
    } catch (const std::exception& error) {
      spdlog::error("serving a connection: {}", error.what());
    }
  }

  static std::optional<Caller> greet(std::unique_ptr<TlsStream> stream) noexcept {
    try {
      const Deadline deadline = after(kGreetingTime);
      const auto connection = std::make_shared<Connection>(std::move(stream));
      try {
        return Caller{decode_greeting(connection->receive(deadline)), connection};
      } catch (const Refused& refusal) {
        connection->send(refusal.what(), deadline);
        throw;
      }
    } catch (const std::exception& error) {
      spdlog::debug("turned a caller away: {}", error.what());
      return std::nullopt;
    }
  }

  Strangers strangers_;  // The acceptor's own.
  const Handler handler_;
  const FileDescriptor socket_;
  const FileDescriptor stop_{::eventfd(0, EFD_CLOEXEC), "make an event"};
  const FileDescriptor call_or_stop_ = either_of(socket_, stop_);
  std::atomic<bool> stopping_{false}, is_kept_{false};
  std::mutex mutex_;  // Guards calls_ and what they hold.
  std::list<Call> calls_;
  std::thread acceptor_{[this] { accept_all(); }};
};

Listener::Listener(Credentials self, const HostSpec& host, Handler handler, FileDescriptor socket)
    : state_(std::make_unique<State>(std::move(self), host, std::move(handler), std::move(socket))) {}

Listener::~Listener() = default;

FileDescriptor Listener::keep_socket() { return state_->keep_socket(); }

uint16_t Listener::port() const { return state_->port(); }

}  // namespace skein
