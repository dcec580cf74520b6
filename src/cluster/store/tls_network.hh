#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>

#include "cluster/store/store_network.hh"
#include "cluster/transport/greeting.hh"

namespace skein {

class TlsChannel final : public MessageChannel {
 public:
  explicit TlsChannel(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  void send(std::string_view message, Nanos patience) override {
    connection_->send(message, after(patience));
  }
  std::string receive(Nanos patience) override { return connection_->receive(after(patience)); }

 private:
  std::shared_ptr<Connection> connection_;
};

// The stores of a real cluster. credentials.name() says which host this is.
class TlsNetwork final : public StoreNetwork {
 public:
  TlsNetwork(Cluster cluster, Credentials credentials)
      : cluster_(std::move(cluster)), credentials_(std::move(credentials)) {
    for (const HostSpec& host : cluster_.hosts) names_.push_back(host.name);
  }

  const std::vector<std::string>& hosts() const override { return names_; }
  HostId self() const override { return cluster_.find(credentials_.name()); }

  // Takes whichever of several connections is answered or turned away first. TCP waits 1 s and then 2 s more
  // to repeat the first packets of a connection, so with only one, two lost packets would pass for a dead
  // host.
  std::unique_ptr<MessageChannel> dial(HostId host, Nanos patience) override;

 private:
  void run_aside(std::function<void()> attempt);

  const Cluster cluster_;
  const Credentials credentials_;
  std::vector<std::string> names_;
  std::mutex mutex_;                       // Guards `attempts_`.
  std::list<std::future<void>> attempts_;  // One that has lost its race may wait on until its deadline.
};

}  // namespace skein
