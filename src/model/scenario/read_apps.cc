#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/text.hh"
#include "model/scenario/devices.hh"
#include "model/scenario/environment.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/read_image.hh"
#include "model/scenario/read_inputs.hh"
#include "model/scenario/read_on_board.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

constexpr size_t kLongestCommand = 131'071;  // What Linux allows one argument, or one variable.
constexpr size_t kMostNamedMeasures = 100;
constexpr size_t kMostEndingApps = 1000;  // Hosts keep telling each other which of them have ended.

// Returns shell commands that set the variables. An image gets them as they are.
std::string read_env(Section& section, AppImage* image) {
  const toml::table* const env = section.free_table("env");
  if (env == nullptr) return "";
  std::string exports;
  std::vector<std::string> resolved;
  for (const auto& [name, value] : *env) {
    check_variable(name.str(), value);
    exports += export_command(name.str(), variable_text(value));
    if (image != nullptr)
      image->environment.push_back(fmt::format("{}={}", name.str(), variable_text(value)));
    resolved.push_back(fmt::format("{} = {}", name.str(), toml_string(variable_text(value))));
  }
  section.resolve("env", fmt::format("{{ {} }}", fmt::join(resolved, ", ")));
  return exports;
}

std::vector<std::string> optional_texts(Section& section, std::string_view key) {
  return section.has(key) ? section.texts(key) : std::vector<std::string>{};
}

// As RFC 6901 has it.
bool is_json_pointer(std::string_view text) {
  for (size_t at = 0; (at = text.find('~', at)) != std::string_view::npos;) {
    if (++at == text.size() || (text[at] != '0' && text[at] != '1')) return false;
  }
  return text.empty() || text.starts_with('/');
}

NamedMeasure read_measure(Section& section) {
  using enum NamedMeasure::Form;
  NamedMeasure measure{.file = section.text("file")};
  if (measure.file.empty() || measure.file.starts_with('/') || measure.file.starts_with('$'))
    section.refuse("file", R"(write a path within $SKEIN_OUT, like "rtt.csv")");
  for (const auto& [key, form] : {std::pair{"column", kColumn}, {"pointer", kPointer}, {"line", kLine}}) {
    if (!section.has(key)) continue;
    if (measure.form != kNone) section.refuse(key, "give only one of column, pointer and line");
    measure.form = form;
    measure.name = section.text(key);
  }
  if (measure.form == kPointer && !is_json_pointer(measure.name))
    section.refuse("pointer", R"(write a JSON pointer, like "/end/sum/bytes" or "/probes/*/rtt")");
  measure.skip = optional_texts(section, "skip");
  if (section.has("failure")) measure.failure = section.text("failure");
  if (measure.form == kNone && (!measure.failure || !measure.skip.empty()))
    section.refuse("file", "say what to measure in it, with column, pointer or line");
  return measure;
}

DevicePlace read_endpoint_of_app(const Reading& reading, const Section& section, const std::string& name) {
  const uint32_t endpoint = reading.endpoints.require(name, section, "on");
  if (const std::string own = reading.scenario.endpoints[endpoint].own_name(); own != name)
    section.refuse("on", fmt::format("{} is a link; run this on {}, and bind it to that address", name, own));
  return {endpoint};
}

App read_command(const Reading& reading, Section& section) {
  section.forbid({"cpu", "memory"},
                 "skein cannot limit this, since it makes no cgroups; remove it, or start skein in a cgroup "
                 "that has the limit for the whole run");
  const std::shared_ptr<AppImage> image = read_image(section, reading.digest_of_image);
  App app{.image = image};
  if (image && image->uses_entry_point) {
    if (image->arguments) app.command = fmt::to_string(fmt::join(*image->arguments, " "));
  } else {
    app.command = section.text("command");
    if (trimmed(app.command).empty()) section.refuse("command", "this is empty; write a command for sh -c");
  }
  app.exports = read_env(section, image.get());
  if (app.exports.size() + app.command.size() > kLongestCommand)
    section.refuse("command", "this is too long for sh -c; put it in a script");
  app.inputs = read_program_inputs(section);
  for (Section* measure : section.tables("measures", {"file", "column", "pointer", "line", "skip", "failure"},
                                         kMostNamedMeasures))
    app.measures.push_back(read_measure(*measure));
  return app;
}

// A range spreads an entry's applications evenly, since a thousand cannot begin at once.
std::vector<Nanos> read_starts(Section& section, size_t count) {
  std::vector<Nanos> starts;
  if (!section.is_list("start")) {
    starts.assign(count, section.time("start", kRunTimes, "0 s"));
    return starts;
  }
  const auto [first_ns, last_ns] = section.interval("start", kRunTimes);
  const double step_ns = (last_ns - first_ns) / static_cast<double>(std::max<size_t>(count - 1, 1));
  while (starts.size() < count)
    starts.emplace_back(std::llround(first_ns + step_ns * static_cast<double>(starts.size())));
  return starts;
}

// `entries` has, for each application, the `name` of its entry, which stands for all that the entry starts.
void read_end_with(Section& top, std::vector<App>& apps, const std::vector<std::string>& entries) {
  for (const std::string& name : optional_texts(top, "end_with")) {
    Words known;
    bool is_known = false;
    for (size_t at = 0; at < apps.size(); ++at) {
      known.push_back(apps[at].name);
      if (name == apps[at].name || (name == entries[at] && !name.empty()))
        is_known = apps[at].ends_run = true;
    }
    if (!is_known)
      top.refuse("end_with", fmt::format("there is no application {}; {}", excerpt(name),
                                         known.empty() ? "add one to apps" : suggest(name, known)));
  }
  if (std::cmp_greater(std::ranges::count_if(apps, &App::ends_run), kMostEndingApps))
    top.refuse("end_with", fmt::format("a run can wait for {} applications; name fewer", kMostEndingApps));
}

}  // namespace

void read_apps(Reading& reading) {
  std::vector<App>& apps = reading.scenario.apps;
  Names names{"application"};
  const std::map<std::string, DevicePlace> devices = devices_by_name(reading.scenario);
  std::vector<std::string> entries;
  const std::vector<Section*> sections =
      reading.top.tables("apps",
                         {"on", "command", "start", "name", "env", "inputs", "measures", "status_counts",
                          "image", "image_digest", "args", "user", "cpu", "memory"},
                         kMaxApps);
  for (size_t index = 0; index < sections.size(); ++index) {
    Section& section = *sections[index];
    const std::string given = section.has("name") ? read_name(section, "name", NameUse::kPathPart) : "";
    const auto [on, is_single] = read_endpoint_names(reading, section, "on");
    const App app = read_command(reading, section);
    const std::vector<Nanos> starts = read_starts(section, on.size());
    const bool status_counts = section.has("status_counts") && section.flag("status_counts", false);
    if (apps.size() + on.size() > kMaxApps) {
      section.refuse("on", fmt::format("this passes the limit of {} applications; start fewer", kMaxApps));
    }
    for (size_t turn = 0; const std::string& endpoint : on) {
      const Nanos start = starts[turn++];
      std::string name = given.empty() ? fmt::format("{}-{}", endpoint, index) : given;
      if (!given.empty() && !is_single) name += "-" + endpoint;
      const DevicePlace place = devices.contains(endpoint) ? devices.at(endpoint)
                                                           : read_endpoint_of_app(reading, section, endpoint);
      apps.push_back({name, place.endpoint, app.command, start, app.exports, app.inputs, app.measures});
      apps.back().status_counts = status_counts;
      apps.back().image = app.image;
      entries.push_back(given);
      apps.back().device = place.device;
      if (name.starts_with(kGuestPrefix) && (reading.endpoints.find(name.substr(kGuestPrefix.size())) ||
                                             devices.contains(name.substr(kGuestPrefix.size()))))
        section.refuse("name",
                       fmt::format("apps/{} keeps the files of skein exec; choose another name", name));
      const bool is_checked = !reading.scenario.waivers.flaws.contains(Flaw::kReservedName);
      if (is_checked && name.find("+mirror") != std::string::npos)
        section.refuse("name", "in apps/, +mirror marks a mirror's copy of a folder; choose another name");
      if (is_checked && name.starts_with("scratch@"))
        section.refuse("name", "in apps/, scratch@ marks what a sweep's run left; choose another name");
      // Each is an entry of the result's apps/.
      for (const char* const suffix : {"", ".out", ".err"}) names.add(name + suffix, section.origin("name"));
    }
  }
  read_end_with(reading.top, apps, entries);
}

}  // namespace skein
