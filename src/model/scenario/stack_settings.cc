#include "model/scenario/stack_settings.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "base/text.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

// IPv6 needs 1,280 bytes, and a packet's buffer holds 1,500.
constexpr Range kMtus{Dimension::kSize, "1280 B", "1500 B"};
constexpr size_t kLongestAlgorithmName = 15;  // Linux's limit.
constexpr size_t kMostNameServers = 3;        // The C library reads no more.

// Whether the kernel has it is known only on the host where the endpoint runs.
std::string read_congestion_control(Section& section) {
  std::string name = lower_case(section.text("congestion_control"));
  const auto is_fit = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '_'; };
  if (name.empty() || name.size() > kLongestAlgorithmName || !std::all_of(name.begin(), name.end(), is_fit)) {
    section.refuse("congestion_control",
                   fmt::format(R"({} will not do; write one of Linux's names, like "cubic", "reno" or "bbr")",
                               excerpt(name)));
  }
  return name;
}

std::vector<uint32_t> read_name_servers(const Reading& reading, Section& section) {
  std::vector<uint32_t> servers;
  for (const std::string& name : section.texts("name_servers"))
    servers.push_back(reading.endpoints.require(name, section, "name_servers"));
  if (servers.size() > kMostNameServers)
    section.refuse("name_servers",
                   fmt::format("programs ask only the first {}; name fewer", kMostNameServers));
  return servers;
}

StackSettings read_stack(const Reading& reading, Section& section, StackSettings settings) {
  if (section.has("mtu")) settings.mtu = read_mtu(section);
  if (section.has("congestion_control")) settings.congestion_control = read_congestion_control(section);
  if (section.has("name_servers")) settings.name_servers = read_name_servers(reading, section);
  return settings;
}

}  // namespace

uint32_t read_mtu(Section& section) {
  if (section.is_number("mtu")) return static_cast<uint32_t>(section.integer("mtu", 1280, 1500));
  const double bytes = section.quantity("mtu", kMtus);
  if (bytes != std::floor(bytes)) section.refuse("mtu", "write a whole number of bytes");
  return static_cast<uint32_t>(bytes);
}

Words with_stack_keys(Words keys) {
  keys.insert(keys.end(), {"mtu", "congestion_control", "name_servers"});
  return keys;
}

void read_stack_settings(Reading& reading, const std::vector<Section*>& sections) {
  StackSettings common;
  if (reading.top.is_list("endpoint"))
    reading.top.refuse("endpoint", "this is one table, of defaults for all; did you mean \"endpoints\"?");
  if (reading.top.has("endpoint"))
    common = read_stack(reading, reading.top.table("endpoint", with_stack_keys({})), {});
  for (size_t index = 0; index < sections.size(); ++index)
    reading.scenario.endpoints[index].stack = read_stack(reading, *sections[index], common);
}

}  // namespace skein
