#pragma once

#include "cluster/store/store_network.hh"
#include "cluster/transport/dialer.hh"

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
      : cluster_(std::move(cluster)), dialer_(std::move(credentials)) {
    for (const HostSpec& host : cluster_.hosts) names_.push_back(host.name);
  }

  const std::vector<std::string>& hosts() const override { return names_; }
  HostId self() const override { return cluster_.find(dialer_.credentials().name()); }

  std::unique_ptr<MessageChannel> dial(HostId host, Nanos patience) override {
    return std::make_unique<TlsChannel>(dialer_.dial(cluster_[host], {Service::kStore}, after(patience)));
  }

 private:
  const Cluster cluster_;
  Dialer dialer_;
  std::vector<std::string> names_;
};

}  // namespace skein
