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
std::string read_congestion_control(Section& section, std::string_view key) {
  std::string name = lower_case(section.text(key));
  const auto is_fit = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '_'; };
  if (name.empty() || name.size() > kLongestAlgorithmName || !std::all_of(name.begin(), name.end(), is_fit)) {
    section.refuse(key,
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
  if (section.has("congestion_control")) {
    settings.congestion_control = read_congestion_control(section, "congestion_control");
    settings.is_stand_in = false;
  }
  if (section.has("name_servers")) settings.name_servers = read_name_servers(reading, section);
  return settings;
}

StackSettings read_common_stack(Reading& reading, bool needs_default) {
  Section& section = reading.top.table("endpoint", with_stack_keys({"in_place_of_cubic"}));
  StackSettings common = read_stack(reading, section, {});
  if (section.has("in_place_of_cubic")) {
    if (!section.has("congestion_control"))
      section.refuse("in_place_of_cubic", "this only explains a result; set congestion_control");
    common.is_stand_in = read_congestion_control(section, "in_place_of_cubic") == common.congestion_control;
  }
  if (!needs_default || section.has("congestion_control")) return common;
  common.congestion_control = reading.congestion_control;
  common.is_stand_in = common.congestion_control != "cubic";
  section.resolve("congestion_control", toml_string(common.congestion_control));
  if (common.is_stand_in) section.resolve("in_place_of_cubic", toml_string(common.congestion_control));
  return common;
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
  const auto names_none = [](const Section* section) { return !section->has("congestion_control"); };
  const bool needs_default = !reading.congestion_control.empty() && std::ranges::any_of(sections, names_none);
  if (reading.top.has("endpoint") || needs_default) common = read_common_stack(reading, needs_default);
  for (size_t index = 0; index < sections.size(); ++index)
    reading.scenario.endpoints[index].stack = read_stack(reading, *sections[index], common);
}

}  // namespace skein
