#include "cluster/transport/cluster.hh"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <regex>
#include <sstream>

#include "base/errors.hh"
#include "base/files.hh"
#include "base/names.hh"
#include "base/temporary_folder.hh"
#include "base/toml_keys.hh"
#include "cluster/transport/credentials.hh"
#include "cluster/transport/socket.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxName = 63;
constexpr uintmax_t kMaxFileSize = 1 << 20;

[[noreturn]] void refuse(const toml::node& place, std::string_view problem) {
  const toml::source_region& source = place.source();
  throw InputError(fmt::format("{}:{}: {}", *source.path, std::max(source.begin.line, 1U), problem));
}

void check_keys(const toml::table& table, std::initializer_list<std::string_view> known) {
  for (const auto& [key, value] : table) {
    if (std::find(known.begin(), known.end(), key.str()) != known.end()) continue;
    refuse(value, fmt::format("unknown key `{}`; the keys here are {}", key.str(), fmt::join(known, ", ")));
  }
}

std::string text_at(const toml::table& table, std::string_view key) {
  const toml::node* const node = table.get(key);
  if (node == nullptr) refuse(table, fmt::format("`{0}` is missing; add {0} = \"...\"", key));
  std::string text = node->value_or(std::string{});
  if (text.empty()) refuse(*node, fmt::format("`{}` must be text in quotes, and not empty", key));
  return text;
}

bool is_name_or_ip_address(const std::string& text) {
  in6_addr parsed{};
  if (::inet_pton(AF_INET6, text.substr(0, text.find('%')).c_str(), &parsed) == 1) return true;
  const auto fits = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '.' || c == '_'; };
  return !text.starts_with('-') && std::ranges::all_of(text, fits);
}

HostSpec read_host(const toml::table& table, const fs::path& folder) {
  check_keys(table, {"name", "address", "port", "data", "listen"});
  HostSpec host{.name = text_at(table, "name"), .address = text_at(table, "address")};
  if (!is_plain_name(host.name, kMaxName) || host.name == kClientName || host.name == kAuthorityName) {
    refuse(table,
           fmt::format("`{}` cannot name a host; use up to {} letters, digits and -_. but not {} or {}",
                       host.name, kMaxName, kClientName, kAuthorityName));
  }
  if (!is_name_or_ip_address(host.address))
    refuse(table, "`address` must be a DNS name or an IP address, with no brackets; a port goes in `port`");
  if (const toml::node* const port = table.get("port")) {
    host.port = port->value_or(uint16_t{0});
    if (!port->is_integer() || host.port == 0) refuse(*port, "`port` must be a number from 1 to 65535");
  }
  const fs::path data = table.contains("data") ? text_at(table, "data") : host.name;
  host.data = folder / data;
  host.data_in_file = (data / "").lexically_normal();
  if (table.contains("listen")) host.listen = text_at(table, "listen");
  return host;
}

void check_distinct(const HostSpec& host, const HostSpec& earlier, const toml::node& place) {
  if (host.name == earlier.name) refuse(place, fmt::format("two hosts are named {}; rename one", host.name));
  if (host.address != earlier.address) return;
  const auto refuse_shared = [&](std::string_view what) {
    refuse(place,
           fmt::format("{} and {} have the same address and {}; change one", earlier.name, host.name, what));
  };
  if (host.port == earlier.port) refuse_shared("port");
  if (host.data.lexically_normal() == earlier.data.lexically_normal()) refuse_shared("data folder");
}

Cluster read_cluster(const toml::table& top, const fs::path& file) {
  check_keys(top, {"credentials", "hosts"});
  // A path such as ../lab would lead through the caller's folder, which hosts may outlive.
  fs::path folder = fs::absolute(file).parent_path();
  if (std::find(folder.begin(), folder.end(), "..") != folder.end()) folder = fs::weakly_canonical(folder);
  Cluster cluster{.file = folder / file.filename()};
  cluster.credentials = folder / text_at(top, "credentials");
  const toml::array* const hosts = top["hosts"].as_array();
  if (hosts == nullptr || !hosts->is_array_of_tables() || hosts->size() > kMaxHosts) {
    refuse(top, fmt::format("a cluster has 1 to {} hosts, each in a [[hosts]] table", kMaxHosts));
  }
  for (const toml::node& node : *hosts) {
    const HostSpec host = read_host(*node.as_table(), folder);
    for (const HostSpec& earlier : cluster.hosts) check_distinct(host, earlier, node);
    cluster.hosts.push_back(host);
  }
  return cluster;
}

Cluster parse_cluster(std::string_view text, const fs::path& file) {
  refuse_overlong_keys(text, file.string());
  try {
    return read_cluster(toml::parse(text, file.string()), file);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

std::string to_toml(const std::vector<HostSpec>& hosts, const fs::path& credentials) {
  std::ostringstream text;
  const auto write = [&](const char* key, const std::string& value) {
    if (value.empty()) return;
    text << key << " = " << toml::toml_formatter{toml::value{value}, toml::format_flags::none} << '\n';
  };
  text << "# A skein cluster. Paths are relative to this file.\n";
  write("credentials", credentials);
  for (const HostSpec& host : hosts) {
    text << "\n[[hosts]]\n";
    write("name", host.name);
    write("address", host.address);
    text << "port = " << host.port << '\n';
    write("data", host.data);
    write("listen", host.listen);
  }
  return text.str();
}

bool is_free(uint16_t port) {
  try {
    return static_cast<bool>(listen_on("127.0.0.1", port));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::address_in_use) throw;
    return false;
  }
}

}  // namespace

// No name is looked up, since a machine's own often leads to loopback there, and only there. These are the
// names of RFC 6761 and of distributions' /etc/hosts.
bool HostSpec::is_loopback() const {
  static const std::regex kNames(
      R"((([^.]{1,63}\.){0,4}localhost|localhost[46]?(\.localdomain[46]?)?|ip6-localhost|ip6-loopback)\.?)",
      std::regex::icase);
  return std::regex_match(address, kNames) || spells_loopback(address);
}

HostId Cluster::find(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const HostSpec& host : hosts) {
    if (host.name == name) return static_cast<HostId>(names.size());
    names.emplace_back(host.name);
  }
  throw InputError(
      fmt::format("{}: no host is named {}; there are {}", file.string(), name, fmt::join(names, ", ")));
}

Cluster load_cluster(const fs::path& file) {
  try {
    if (fs::file_size(file) > kMaxFileSize)
      throw InputError(file.string() + ": too large for a cluster file");
    return parse_cluster(read_file(file), file);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}. `skein cluster init` writes a cluster file.", file.string(),
                                 error.code().message()));
  }
}

Cluster create_cluster(const fs::path& file, const std::vector<HostSpec>& hosts) {
  const std::string text = to_toml(hosts, file.stem() += ".keys");
  Cluster cluster = parse_cluster(text, file);
  // Credentials cannot be made again, and a renamed file may still use them.
  for (const fs::path& taken : {file, cluster.credentials}) {
    if (fs::exists(fs::symlink_status(taken)))
      throw InputError(taken.string() + " exists already; remove it, or choose another name");
  }
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const HostSpec& host : hosts) names.push_back(host.name);
  // Made aside, so that a failure leaves nothing in the way of the next try.
  fs::create_directories(cluster.file.parent_path());
  const TemporaryFolder draft(cluster.file.parent_path());
  create_credentials(draft.path() / "keys", names);
  write_file(draft.path() / "file", text);
  sync_path(draft.path() / "file");
  fs::rename(draft.path() / "keys", cluster.credentials);
  fs::rename(draft.path() / "file", file);
  sync_path(cluster.file.parent_path());
  return cluster;
}

std::vector<HostSpec> local_hosts(unsigned count) {
  if (count == 0 || count > kMaxHosts) {
    throw InputError(fmt::format("a cluster has 1 to {} hosts, not {}", kMaxHosts, count));
  }
  // Drawn at random, so that clusters made at the same moment seldom choose the same.
  std::random_device entropy;
  std::uniform_int_distribution<uint16_t> ports{kDefaultPort + 1, 16383};
  std::vector<HostSpec> hosts;
  while (hosts.size() < count) {
    const uint16_t port = ports(entropy);
    const auto has_port = [port](const HostSpec& host) { return host.port == port; };
    if (std::any_of(hosts.begin(), hosts.end(), has_port) || !is_free(port)) continue;
    const std::string name = fmt::format("h{}", hosts.size());
    hosts.push_back({.name = name, .address = "127.0.0.1", .port = port, .data = name});
  }
  return hosts;
}

std::filesystem::path users_file(const Cluster& cluster) {
  std::string folder;
  std::getline(std::ifstream(cluster.file.parent_path() / kOriginFile), folder);
  return folder.empty() ? std::filesystem::absolute(cluster.file) : folder / cluster.file.filename();
}

}  // namespace skein
