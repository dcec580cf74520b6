#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "base/errors.hh"
#include "model/scenario/app_image.hh"
#include "model/scenario/date_time.hh"
#include "model/scenario/inputs.hh"
#include "model/scenario/names.hh"
#include "model/scenario/place_file.hh"
#include "model/scenario/scenario.hh"
#include "model/scenario/section.hh"
#include "model/scenario/trace_holes.hh"
#include "model/scenario/variables.hh"

// The steps that turn a scenario's tables into a Scenario. Each may use what those before it have read.
namespace skein {

// What a trace's file gives.
struct BothWays {
  LinkTrace up, down;
  Nanos start{0};  // Of its first row.
  std::string file_name;
  // Only a table has the rest.
  std::optional<DateSpan> dates;
  std::shared_ptr<const std::vector<Hole>> holes;
  std::vector<std::string> headings;
  bool is_log = false;  // See trace_log.hh.
  // Of the column that ends first, unless each has only one value.
  struct End {
    Nanos time{0}, overdue{0};
  };
  std::optional<End> end;
  Nanos period{0};  // Until the last column's end.
};

// A track or a trace that has dates.
struct DatedFile {
  std::string name;
  DateSpan dates;
};

struct Reading {
  Section& top;
  Inputs& inputs;
  double scale = 1;
  std::string congestion_control;  // See Overrides.
  Scenario scenario;
  bool has_real_packets = true;   // See Overrides.
  DigestOfImage digest_of_image;  // See Overrides.
  // Their times are settled once all events are read.
  Section *time = nullptr, *handover = nullptr, *routing = nullptr;
  std::vector<Section*> events;
  TerminalSettings terminal;  // What groups and endpoints inherit.
  Names shells{"shell"}, gateways{"gateway"}, pops{"PoP"}, groups{"group of terminals"},
      endpoints{"endpoint"};
  Names cells{"cell"};
  std::map<size_t, std::string> remote_pops;  // A warning for each, should a server be put there.
  std::vector<LinkTable> link_tables;
  size_t routers = 0;
  std::map<std::pair<std::string, std::string>, BothWays> traces;  // By file, and how it was read.
  // By file and boresight.
  std::map<std::pair<std::string, std::optional<std::pair<double, double>>>,
           std::shared_ptr<const Obstructions>>
      sky_maps;
  std::optional<DatedFile> first_dated;  // Of any endpoint. Its dates start where the run does.
  UsesOfVariables variables;
  std::map<const toml::node*, std::string> undone;  // See undone_settings.hh.

  // Returns what `parse` makes of the file that `key` names, and keeps its warnings.
  template <typename Parse>
  auto read_file(Section& section, std::string_view key, const Parse& parse) {
    InputFile file = inputs.open(section, key);
    file.waivers = scenario.waivers;
    auto parsed = parse(file);
    for (std::string& warning : file.warnings) warn(std::move(warning));
    return parsed;
  }
  // Refuses the key, or warns if the flaw is waived.
  void reject(Flaw flaw, const Section& section, std::string_view key, std::string_view problem) {
    reject(flaw, section.about(key, problem));
  }
  void reject(Flaw flaw, const std::string& message) {
    if (!scenario.waivers.flaws.contains(flaw)) throw InputError(message);
    warn(message);
  }
  // For where the rule makes a difference.
  void warn_if_waived(Rule rule, std::string_view particulars = {}) {
    if (!scenario.waivers.follows(rule)) warn(scenario.waivers.warning(rule, particulars));
  }
  // Says it once, however many entries name the same file.
  void warn(std::string warning) {
    if (std::ranges::count(scenario.warnings, warning) == 0) scenario.warnings.push_back(std::move(warning));
  }
};

void read_sky(Reading& reading);
void read_links(Reading& reading);
// Parts of those two. A shell's `isl` may name a table, which can be read once the time is known.
bool names_link_table(Section& shell);
void read_link_table(Reading& reading, Section& section, std::string_view key,
                     std::span<const ShellSpec> shells);
void read_own_links(Reading& reading, Section& isl);
void read_ground(Reading& reading);
void read_pops(Reading& reading);  // A part of read_ground.
// Another: the endpoints' `devices`, `nat` and `notices_of`.
void read_devices_and_readers(Reading& reading, const std::vector<Section*>& sections, Names& host_names);
void read_cells(Reading& reading);
// The key `cell`, which names one or any of its endpoints.
uint32_t read_named_cell(const Reading& reading, Section& section);
void read_apps(Reading& reading);
void read_traffic(Reading& reading);
void size_least_queues(Reading& reading);
void read_events(Reading& reading);
void read_route_tables(Reading& reading);
void read_changes(Reading& reading);  // Also settles the epoch, and the times of events and slots.
void read_routing(Reading& reading);  // The rest of it.

Words event_keys();
// The same for all events on one node, link or area.
std::vector<std::string> subject_of(const Event& event);
// Without `usual_start`, `at` is required.
Event read_event(const Reading& reading, Section& section, std::optional<RunTime> usual_start = {});

// The named places of an entry of gateways or PoPs: its own, or those of its file, which may give no names.
std::vector<ListedGateway> read_sites(Reading& reading, Section& section);
// From `city`, or `lat` and `lon`.
LatLon read_place(Section& section);
// Refuses `key` if it brings satellites and gateways past their limit.
void count_routers(Reading& reading, size_t more, const Section& section, std::string_view key);

inline constexpr std::string_view kNoGateways =
    R"(there are no gateways; add [[gateways]], or the preset "starlink-gateways")";

inline constexpr Range kRunTimes{Dimension::kTime, "0 s", "24 h"};
inline constexpr Range kDelays{Dimension::kTime, "0 s", "10 s"};
inline constexpr Range kShares{Dimension::kFraction, "0 %", "100 %"};
inline constexpr Range kLatitudes{Dimension::kAngle, "-90 deg", "90 deg"};

}  // namespace skein
