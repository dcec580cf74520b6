// A setting takes effect or is refused, and means the same from the file, --set, an arm and --vary.
#include "model/scenario/layers.hh"

#include <sstream>

#include "model/scenario/support.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using testing::HasSubstr;
using SettingPath = std::vector<std::string>;
using StrongValues = std::map<SettingPath, std::string>;

// The node as TOML on one line, with the weak value of each setting but the `strong` one.
std::string with_weak_values(const toml::node& node, SettingPath path, const SettingPath& strong,
                             StrongValues& found) {
  std::vector<std::string> parts;
  if (toml::node_view{node}[0].value_or(std::string_view{}) == "?") {
    found[path] = with_weak_values(*node.as_array()->get(2), path, {}, found);
    return path == strong ? found[path] : with_weak_values(*node.as_array()->get(1), path, {}, found);
  }
  path.emplace_back();
  if (const toml::array* list = node.as_array()) {
    for (const toml::node& entry : *list) {
      path.back() = std::to_string(parts.size());
      parts.push_back(with_weak_values(entry, path, strong, found));
    }
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, entry] : *table) {
      path.back() = key.str();
      parts.push_back(fmt::format("{} = {}", key.str(), with_weak_values(entry, path, strong, found)));
    }
    if (path.size() == 1) return fmt::format("{}\n", fmt::join(parts, "\n"));
    return fmt::format("{{ {} }}", fmt::join(parts, ", "));
  }
  std::ostringstream text;
  text << toml::node_view{node};
  return text.str();
}

// KEY=VALUE, with none, some and all but the first of the key's parts moved into tables.
std::vector<std::string> spellings_of(SettingPath path, std::string value) {
  std::vector<std::string> spellings;
  for (; !path.empty(); path.pop_back()) {
    spellings.push_back(fmt::format(" {} = {}", fmt::join(path, "."), value));
    value = fmt::format("{{ {} = {} }}", path.back(), value);
  }
  return spellings;
}

ScenarioBundle resolved_with(ScenarioBundle files, const std::string& text, const Overrides& overrides = {}) {
  files["scenario.toml"] = text;
  return resolve_bundle(files, overrides).bundle;
}

void expect_to_win(const ScenarioBundle& files, const std::string& weak, const std::string& strong,
                   const SettingPath& path, const std::string& value) {
  SCOPED_TRACE(fmt::format("{}", fmt::join(path, ".")));
  const ScenarioBundle expected = resolved_with(files, strong);
  EXPECT_TRUE(resolved_with(files, weak) != expected);
  for (const std::string& set : spellings_of(path, value)) {
    EXPECT_TRUE(resolved_with(files, weak, {.sets = {set}}) == expected) << set;
    EXPECT_TRUE(resolved_with(files, weak, {.varied = {set}}) == expected) << set;
    if (path[0] == "seed") continue;  // Arms share it.
    const std::string arms = fmt::format("arms = [{{ name = 'x', set = {{ {} }} }}]\n", set);
    EXPECT_TRUE(resolved_with(files, arms + weak, {.arm = "x"}) == expected) << set;
  }
}

TEST(Layers, EverySettingWinsOverTheFileFromEverySource) {
  const toml::table all = toml::parse_file(source_folder() + "/tests/data/every-setting.toml");
  ScenarioBundle files;
  for (const auto& [name, text] : *all["files"].as_table())
    files.emplace(name.str(), text.value_or(std::string{}));
  size_t settings = 0;
  for (const auto& [name, scenario] : *all["scenarios"].as_table()) {
    StrongValues values, again;
    const std::string weak = with_weak_values(scenario, {}, {}, values);
    for (const auto& [path, value] : values)
      expect_to_win(files, weak, with_weak_values(scenario, {}, path, again), path, value);
    settings += values.size();
  }
  EXPECT_GT(settings, 200U);
}

TEST(Layers, AKeyReplacesItsTwoDirections) {
  const auto link = [](std::string_view keys) {
    return fmt::format(
        "{}endpoints = [{{ name = 'a', lat = 1, lon = 2, links = [{{ name = 'lte', ground = true, {} }}] }}]",
        kOneShell, keys);
  };
  for (const auto& [key, unit] :
       {std::pair{"rate", "Mbit/s"}, {"jitter", "ms"}, {"queue", "ms"}, {"loss", "%"}}) {
    const std::string value = fmt::format("'3 {}'", unit);
    expect_to_win({}, link(fmt::format("up_{0} = '1 {1}', down_{0} = '2 {1}'", key, unit)),
                  link(fmt::format("{} = {}", key, value)), {"endpoints", "a", "links", "lte", key}, value);
  }
  const std::string event = link("mtu = 1400") + "\n[[events]]\nat = '1 s'\nnode = 'a.lte'\n";
  expect_to_win({}, event + "up_rate = '1 Mbit/s'", event + "rate = '50 %'", {"events", "0", "rate"},
                "'50 %'");
}

TEST(Layers, AnArmKeepsAnEmptyTable) {
  const ScenarioBundle files{{"f", "time_s,rate_mbps\n0,20\n"}};
  const std::string file =
      kOneShell + "handover.outage = '1 s'\n[[endpoints]]\nname = 'a'\nlat = 1\nlon = 2\ntrace = 'f'\n";
  expect_to_win(files, file, file + "handover = {}", {"endpoints", "a", "handover"}, "{}");
  EXPECT_EQ(
      resolved_with(files, file + "[[arms]]\nname = 'x'\n[arms.set.endpoints.a.handover]", {.arm = "x"}),
      resolved_with(files, file + "handover = {}"));
}

TEST(Layers, AnUnknownVariableIsRefusedInAnySpelling) {
  for (const std::string& set : spellings_of({"variables", "kbsp"}, "5")) {
    for (const char* file : {"variables.kbps = 1", ""})
      EXPECT_THAT(refusal_of([&] { stack_layers(file, "f", {set}); }), HasSubstr("no such variable"));
  }
}

TEST(Layers, AVariableThatACommandNamesNeedsNoDefault) {
  const char* const file = "apps = [{ command = 'exec $python3 ${script}' }]  # Not $python.";
  const toml::table set = stack_layers(file, "f", {"variables={python3='a'}", "variables.script=b"});
  EXPECT_EQ(set.at_path("apps[0].env.python3"), "a");
  EXPECT_THAT(refusal_of([&] { stack_layers(file, "f", {"variables.python=a"}); }),
              HasSubstr("no such variable"));
}

TEST(Layers, AVariableMayNameAPreset) {
  expect_to_win({}, "presets = ['${sky}']\nvariables.sky = 'oneweb'", "presets = ['iridium']",
                {"variables", "sky"}, "'iridium'");
}

TEST(Layers, ANumberInATypedTableIsNotTheWholeTablesText) {
  EXPECT_THAT(refusal_of([] { load_with_shell("", {{"routing={controller=5}"}}); }),
              HasSubstr("is not text"));
}

TEST(Layers, OnlyCommandsAreLeftToTheShell) {
  const Scenario scenario = load_with_shell(R"(variables = { x = "7", none = "" }
    endpoints = [{ name = "a", lat = 1, lon = 2 }]
    apps = [{ on = "a", command = "echo ${x}", env = { command = "${x}0" } }]
    routing.controller = "${none}")");
  EXPECT_EQ(scenario.apps[0].command, "echo ${x}");
  EXPECT_THAT(scenario.apps[0].exports, HasSubstr("command='70'"));
  EXPECT_FALSE(scenario.control.has_controller());
}

}  // namespace
}  // namespace skein
