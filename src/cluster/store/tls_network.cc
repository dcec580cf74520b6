#include "cluster/store/tls_network.hh"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/transport/codec.hh"

namespace skein {
namespace {

bool names(const Roll& file, const std::string& name) {
  return std::ranges::any_of(file, [&](const std::string& place) { return name_in(place) == name; });
}

std::string any_disk_from_before_now() {
  const Nanos now = std::chrono::system_clock::now().time_since_epoch();
  return fmt::format("{}{:016x}", kOlderThan, now.count());
}

}  // namespace

TlsNetwork::TlsNetwork(Cluster cluster, Credentials credentials, const std::filesystem::path& store_folder,
                       const std::string& disk)
    : cluster_(std::move(cluster)), dialer_(std::move(credentials)) {
  for (const HostSpec& host : cluster_.hosts) {
    disks_[names_.size()] = any_disk_from_before_now();
    names_.push_back(host.name);
    addresses_.push_back(machine_of(host));
    roll_entries_.push_back(roll_entry(host));
    places_.push_back(place_of(host));
  }
  const size_t own = index_of(cluster_.find(dialer_.credentials().name()));
  const StoreSite& site = told_[own] = site_of_folder(store_folder, addresses_[own]);
  own_site_ = FieldWriter()
                  .text(site.disk)
                  .text(site.machine)
                  .text(disk)
                  .text(text_of({places_.begin(), places_.end()}))
                  .take();
  disks_[own] = disk;
}

std::unique_ptr<MessageChannel> TlsNetwork::dial(HostId host, Nanos patience) try {
  auto channel =
      std::make_unique<TlsChannel>(dialer_.dial(cluster_[host], {Service::kStore}, after(patience)));
  exchange_sites(index_of(host), *channel);
  return channel;
} catch (const WireError&) {
  const std::lock_guard lock(mutex_);
  if (std::string& disk = disks_[index_of(host)]; !disk.starts_with(kOlderThan))
    disk = any_disk_from_before_now();
  throw;
}

std::unique_ptr<MessageChannel> TlsNetwork::dial_place(const std::string& place, Nanos patience) {
  HostSpec host;
  std::istringstream(place) >> host.name >> host.port >> host.address;
  auto channel = std::make_unique<TlsChannel>(dialer_.dial(host, {Service::kStore}, after(patience)));
  exchange_sites(names_.size(), *channel);
  return channel;
}

void TlsNetwork::welcome(const std::string& caller, MessageChannel& channel) {
  exchange_sites(std::ranges::find(names_, caller) - names_.begin(), channel);
}

void TlsNetwork::exchange_sites(size_t host, MessageChannel& channel) {
  constexpr std::chrono::seconds kPatience{10};
  channel.send(own_site_, kPatience);
  const std::string theirs = channel.receive(kPatience);
  FieldReader fields(theirs);
  if (host >= names_.size() || host == index_of(self())) return;  // It goes by another cluster file.
  const std::lock_guard lock(mutex_);
  told_[host] = {std::string(fields.text()), std::string(fields.text()), addresses_[host]};
  disks_[host] = fields.text();
  files_[host] = roll_in(fields.text());
}

bool TlsNetwork::is_disowned() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_,
                             [&](const auto& each) { return !names(each.second, names_[index_of(self())]); });
}

bool TlsNetwork::is_replaced() const {
  const auto is_new = [&](const std::string& place) {
    return std::ranges::count(names_, name_in(place)) == 0;
  };
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_, [&](const auto& each) {
    return !names(each.second, names_[index_of(self())]) && std::ranges::any_of(each.second, is_new);
  });
}

bool TlsNetwork::is_known_to(HostId peer) const {
  const std::lock_guard lock(mutex_);
  const auto file = files_.find(index_of(peer));
  return file == files_.end() || file->second.contains(places_[index_of(self())]);
}

bool TlsNetwork::is_in_a_peers_file(const std::string& place) const {
  const std::string name = name_in(place);
  const bool is_own = std::ranges::count(names_, name) > 0;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_, [&](const auto& each) {
    return is_own ? each.second.contains(place) : names(each.second, name);
  });
}

Roll TlsNetwork::disks() const {
  const std::lock_guard lock(mutex_);
  Roll roll;
  for (const auto& [host, disk] : disks_) {
    if (!disk.empty()) roll.insert(roll_entry(names_[host], disk));
  }
  return roll;
}

StoreSites TlsNetwork::sites() const {
  const std::lock_guard lock(mutex_);
  std::vector<StoreSite> sites;
  for (const std::string& address : addresses_) {
    auto found = told_.find(sites.size());
    if (found == told_.end())
      found = std::ranges::find_if(told_, [&](const auto& each) { return each.second.address == address; });
    sites.push_back(found == told_.end() ? StoreSite{"", address, address} : found->second);
  }
  return StoreSites(std::move(sites));
}

}  // namespace skein
