#pragma once

#include <map>
#include <mutex>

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

inline std::string roll_entry(const HostSpec& host) { return roll_entry(host.name, machine_of(host)); }
inline std::string place_of(const HostSpec& host) {
  return roll_entry(host.name, std::to_string(host.port) + ' ' + host.address);
}

// The stores of a real cluster. credentials.name() says which host this is. Each end of a connection begins
// with its site, and a host that starts calls every other, so all hear of a move or a reboot.
class TlsNetwork final : public StoreNetwork {
 public:
  TlsNetwork(Cluster cluster, Credentials credentials, const std::filesystem::path& store_folder,
             const std::string& disk);

  const std::vector<std::string>& hosts() const override { return names_; }
  const std::vector<std::string>& roll_entries() const override { return roll_entries_; }
  const std::vector<std::string>& places() const override { return places_; }
  HostId self() const override { return cluster_.find(dialer_.credentials().name()); }
  std::unique_ptr<MessageChannel> dial(HostId host, Nanos patience) override;
  std::unique_ptr<MessageChannel> dial_place(const std::string& place, Nanos patience) override;
  StoreSites sites() const override;
  Roll disks() const override;
  bool is_disowned() const override;
  bool is_replaced() const override;
  bool is_known_to(HostId peer) const override;
  bool is_in_a_peers_file(const std::string& place) const override;
  void welcome(const std::string& caller, MessageChannel& channel) override;

 private:
  void exchange_sites(size_t host, MessageChannel& channel);

  const Cluster cluster_;
  Dialer dialer_;
  std::vector<std::string> names_, addresses_, roll_entries_, places_;
  std::string own_site_;      // As it is sent.
  mutable std::mutex mutex_;  // Guards those below.
  std::map<size_t, StoreSite> told_;
  std::map<size_t, std::string> disks_;
  std::map<size_t, Roll> files_;  // The places in each peer's.
};

}  // namespace skein
