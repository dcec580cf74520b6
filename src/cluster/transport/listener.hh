#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "cluster/transport/greeting.hh"

namespace skein {

// A caller that has the cluster's credentials and this version, and waits for an answer.
class Caller {
 public:
  Caller(Greeting greeting, std::shared_ptr<Connection> connection)
      : greeting_(std::move(greeting)), connection_(std::move(connection)) {}

  const Greeting& greeting() const { return greeting_; }
  const std::string& name() const { return connection_->peer(); }

  // Call one of these, once. The connection may be kept after the handler returns.
  std::shared_ptr<Connection> accept();
  void refuse(std::string_view reason);

 private:
  Greeting greeting_;
  std::shared_ptr<Connection> connection_;
};

// A host's one port.
// Throws if this machine lacks the address at which the host would listen. It takes no port.
void try_to_listen_as(const HostSpec& host);

class Listener {
 public:
  // Runs on a thread of the connection's own, for as long as it likes. What it throws is logged.
  using Handler = std::function<void(Caller&)>;

  // Listens at once. Throws InputError if the port is taken, as it is when this host is already running.
  // A `socket` from keep_socket() is used in place of a new one.
  Listener(Credentials self, const HostSpec& host, Handler handler, FileDescriptor socket = {});
  // Shuts down the connections whose handlers are still running, and waits for those.
  ~Listener();

  // The one that the kernel chose, if host.port was 0.
  uint16_t port() const;
  // For the next listener at the same place. Calls wait for that one, and none is turned away meanwhile.
  FileDescriptor keep_socket();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace skein
