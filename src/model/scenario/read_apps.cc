#include <fmt/format.h>

#include "base/text.hh"
#include "model/scenario/environment.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

constexpr size_t kLongestCommand = 131'071;  // What Linux allows one argument, or one variable.

// Returns shell commands that set the variables.
std::string read_env(Section& section) {
  const toml::table* const env = section.free_table("env");
  if (env == nullptr) return "";
  std::string exports;
  std::vector<std::string> resolved;
  for (const auto& [name, value] : *env) {
    check_variable(name.str(), value);
    exports += export_command(name.str(), variable_text(value));
    resolved.push_back(fmt::format("{} = {}", name.str(), toml_string(variable_text(value))));
  }
  section.resolve("env", fmt::format("{{ {} }}", fmt::join(resolved, ", ")));
  return exports;
}

App read_command(Section& section) {
  App app{.command = section.text("command")};
  if (trimmed(app.command).empty()) section.refuse("command", "this is empty; write a command for sh -c");
  app.exports = read_env(section);
  if (app.exports.size() + app.command.size() > kLongestCommand)
    section.refuse("command", "this is too long for sh -c; put it in a script");
  return app;
}

}  // namespace

void read_apps(Reading& reading) {
  std::vector<App>& apps = reading.scenario.apps;
  Names names{"application"};
  const std::vector<Section*> sections =
      reading.top.tables("apps", {"on", "command", "start", "name", "env"}, kMaxApps);
  for (size_t index = 0; index < sections.size(); ++index) {
    Section& section = *sections[index];
    const std::string given = section.has("name") ? read_name(section, "name", NameUse::kPathPart) : "";
    const std::vector<std::string> on = section.texts("on");
    const App app = read_command(section);
    const Nanos start = section.time("start", kRunTimes, "0 s");
    if (apps.size() + on.size() > kMaxApps) {
      section.refuse("on", fmt::format("this passes the limit of {} applications; start fewer", kMaxApps));
    }
    for (const std::string& endpoint : on) {
      std::string name = given.empty() ? fmt::format("{}-{}", endpoint, index) : given;
      if (!given.empty() && on.size() > 1) name += "-" + endpoint;
      apps.push_back(
          {name, reading.endpoints.require(endpoint, section, "on"), app.command, start, app.exports});
      if (name.starts_with(kGuestPrefix) && reading.endpoints.find(name.substr(kGuestPrefix.size())))
        section.refuse("name",
                       fmt::format("apps/{} keeps the files of skein exec; choose another name", name));
      // Each is an entry of the result's apps/.
      for (const char* const suffix : {"", ".out", ".err"}) names.add(name + suffix, section.origin("name"));
    }
  }
}

}  // namespace skein
