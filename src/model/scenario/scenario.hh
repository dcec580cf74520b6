#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/input_file.hh"
#include "base/time.hh"
#include "model/orbit/earth.hh"
#include "model/orbit/shell_spec.hh"
#include "model/scenario/background.hh"
#include "model/scenario/control_settings.hh"
#include "model/scenario/link_trace.hh"
#include "model/scenario/own_links.hh"
#include "model/scenario/rate_change.hh"
#include "model/scenario/routing_settings.hh"
#include "model/scenario/study.hh"
#include "model/scenario/user_settings.hh"

// A scenario after loading: checked, with defaults and --scale applied, in SI units.
// docs/scenario.md gives each key's meaning.
namespace skein {

struct QueueLimit {
  enum class Unit : uint8_t { kNanoseconds, kBytes, kPackets };  // Only endpoints count packets.
  Unit unit = Unit::kNanoseconds;
  int64_t amount = 0;
  int64_t least_bytes = 0;  // One that is given as a time holds this much at any rate.
};

enum class Discipline : uint8_t { kTailDrop, kHeadDrop, kFqCodel, kCodel, kDualPi2, kPriority };

// How a queue chooses the packets to send, mark and drop.
struct Management {
  Discipline discipline = Discipline::kTailDrop;
  Nanos target = std::chrono::milliseconds{discipline == Discipline::kDualPi2 ? 15 : 5};
  Nanos interval = std::chrono::milliseconds{100};
  // Only a migration sets this. FQ-CoDel then leaves a flow of one packet alone, whatever the others hold.
  bool spares_short_flows = false;

  bool is_tail_drop() const { return discipline == Discipline::kTailDrop; }
  bool operator==(const Management&) const = default;
};

struct BucketSpec {
  double rate_bps = 0;
  QueueLimit queue;
  int64_t burst_bytes = 0;
  Management management;
};

// When a ground station can use a satellite, and how well.
struct Reach {
  double min_elevation_deg = 0;  // 0 when max_range_m is given.
  std::optional<double> max_range_m;
  double rate_at_min_elevation = 1;  // A fraction.
};

struct GatewaySettings {
  uint32_t antennas = 0;
  BucketSpec bucket;
  Nanos delay{0};
  Reach reach;
  bool relay = true;
};

enum class Direction : uint8_t { kUp, kDown };

// What chance does to one direction of a terminal's link.
struct LinkNoise {
  Nanos jitter{0};  // Each packet gets a further delay, uniform in [0, jitter].
  double loss = 0;
  Nanos loss_burst{0};         // Unless 0, loss is drawn for spans of this length, not for packets.
  double rate_spread_bps = 0;  // Each regular slot adds up to this much to the bucket's rate.
};

// What a handover does to a terminal's link.
struct OutageSettings {
  // Each outage is drawn from [outage, outage_max], for each terminal and slot, and then cut by `overlap`.
  Nanos outage{0}, outage_max{0}, overlap{0};
  // Also for a terminal that keeps its satellite, at each regular slot. It is off because that is one
  // network's habit. Turn it on for a link like Starlink's: journal/a-link-that-varies.md.
  bool outage_every_slot = false;
  double held_share = 0;  // Of the packets that meet an outage. The others are lost.

  constexpr bool has_outages() const { return std::max(outage, outage_max) > overlap; }
  // Whether the link pauses for an outage, or else loses its queue.
  constexpr bool holds() const { return has_outages() && held_share > 0; }
  constexpr bool drops() const { return has_outages() && held_share == 0; }
};

class Obstructions;

struct TerminalSettings {
  BucketSpec up, down;
  Reach reach;
  Nanos access_delay{0};
  Nanos delay_spread{0};  // Each regular slot adds up to this much to that.
  LinkNoise up_noise, down_noise;
  OutageSettings outages;
  std::optional<Nanos> phase;    // An endpoint's own, in place of HandoverSettings::phase.
  std::optional<uint32_t> cell;  // Its position in Scenario::cells.
  std::shared_ptr<const Obstructions> obstructions;  // Null under an open sky.

  const BucketSpec& bucket(Direction direction) const { return direction == Direction::kUp ? up : down; }
  const LinkNoise& noise(Direction direction) const {
    return direction == Direction::kUp ? up_noise : down_noise;
  }
  bool varies_by_slot() const {
    return delay_spread > Nanos{0} || up_noise.rate_spread_bps > 0 || down_noise.rate_spread_bps > 0;
  }
  double top_rate_bps(Direction direction) const {
    return bucket(direction).rate_bps + noise(direction).rate_spread_bps;
  }
  double top_rate_bps() const {
    return std::max(top_rate_bps(Direction::kUp), top_rate_bps(Direction::kDown));
  }
};

struct Gateway {
  std::string name;
  LatLon place;
};

// Between a PoP and a gateway. It has no bucket.
struct Fibre {
  uint32_t gateway = 0;
  Nanos delay{0};

  bool operator==(const Fibre&) const = default;
};

// A point of presence: where the operator's network meets the Internet.
struct Pop {
  std::string name;
  LatLon place;
  std::vector<Fibre> fibres;  // At least one, and the shortest first.
};

// The fibre that joins any two places on the ground. Ground links always use it.
struct FibreSettings {
  double detour = 0.5;  // How much longer than the great circle it is.
  // Servers reach each other by fibre, not through the sky. It is off because it would change existing
  // scenarios' answers. Turn it on when servers at different places talk: journal/several-links.md.
  bool between_servers = false;
};

struct WeightedPlace {
  LatLon place;
  double weight = 1;
};

struct TerminalGroup {
  enum class Layout : uint8_t {
    kListed,  // One terminal at each of `places`, with its weight.
    kAround,  // `count` terminals within `radius_m` of `places`, which share them by weight.
    kBand,    // `count` terminals, evenly by area, between two latitudes.
  };
  std::string name;
  Layout layout = Layout::kListed;
  uint32_t count = 0;
  std::vector<WeightedPlace> places;
  double radius_m = 0;
  double min_lat_deg = 0, max_lat_deg = 0;
  TerminalSettings settings;
};

// How an endpoint's own network stack is set up.
struct StackSettings {
  uint32_t mtu = 1500;
  std::string congestion_control;      // Empty for the default.
  bool is_stand_in = false;            // It has that only because the machine does not allow CUBIC.
  std::vector<uint32_t> name_servers;  // Positions in Scenario::endpoints.
};

struct Waypoint {
  Nanos time{0};  // Of orbit time, since the run's start.
  LatLon place;
  double altitude_m = 0;
};

// Each of an endpoint's `links` is an Endpoint, named ENDPOINT.LINK. The first has the endpoint's position in
// Scenario::endpoints, and runs its applications. The others come after all that the scenario lists.
struct LinkRole {
  std::string name;               // Empty for an endpoint without `links`.
  std::optional<uint32_t> first;  // Only for the later links.
  bool is_ground = false;         // It has a queue and no satellite, and is `ground_delay` long.
};

// Which satellites a dish may choose.
struct DishRules {
  std::vector<std::string> shells;  // Empty for all.
  std::string where;                // "FILE:LINE" of those.
  std::vector<uint32_t> avoids;     // Other dishes, which avoid this one too.
};

struct Endpoint {
  std::string name;
  LatLon place;                       // A server has its gateway's, or its PoP's.
  TerminalSettings settings;          // Unused by a server.
  std::optional<uint32_t> gateway;    // Makes it a server, behind this entry of Scenario::gateways.
  std::optional<uint32_t> pop;        // A server there uses all the PoP's gateways. `gateway` is the nearest.
  std::optional<uint32_t> satellite;  // Makes it a server on board of the one with this number.
  Nanos ground_delay{0};              // Between a server and its router or its PoP.
  std::string host;                   // Empty lets skein choose.
  StackSettings stack;
  std::vector<Waypoint> track;  // Empty unless it moves.
  // Where one has rates, `settings` has their mean, at which a queue that is given as a time gets its size.
  LinkTrace up_trace, down_trace;
  Nanos least_noticed_gap{0};  // Unless 0, its notices are of its trace's gaps.

  // It has no terminal: it is wired to a gateway, a PoP or a satellite.
  bool is_server() const { return gateway || satellite; }
  LinkRole link;
  DishRules dish;
  std::vector<uint32_t> notices_of;  // Other endpoints, whose links' notices it gets too.
  std::vector<std::string> devices;  // On its LAN.
  bool has_nat = false;
  std::optional<uint32_t> index;  // Among the `count` of its entry.

  // Without its link's.
  std::string own_name() const {
    return link.name.empty() ? name : name.substr(0, name.size() - link.name.size() - 1);
  }
  const LinkTrace& trace(Direction direction) const {
    return direction == Direction::kUp ? up_trace : down_trace;
  }
};

// The endpoints that one entry puts on many satellites. Its name stands for the one on the sender's
// satellite.
struct Fleet {
  std::string name;
  uint32_t first = 0, count = 0;  // Of Scenario::endpoints, where they are in their satellites' order.
};

// Terminals that share a satellite, and a capacity each way.
struct Cell {
  // Each regular slot draws one, evenly.
  struct Rate {
    double least_bps = 0, most_bps = 0;

    double mean_bps() const { return (least_bps + most_bps) / 2; }
  };
  std::string name;
  std::vector<uint32_t> endpoints, groups;  // Its members, by their positions in the Scenario.
  Rate up, down;
  QueueLimit queue;
  bool is_fair = true;  // Or else FIFO.
  Management management;

  const Rate& rate(Direction direction) const { return direction == Direction::kUp ? up : down; }
};

// An entry of an application's `measures`: what a sweep is told of a file in its $SKEIN_OUT.
struct NamedMeasure {
  enum class Form : uint8_t { kNone, kColumn, kPointer, kLine };

  std::string file;         // A path or a pattern.
  Form form = Form::kNone;  // kNone if it only gives `failure`.
  std::string name;
  std::vector<std::string> skip;
  std::optional<std::string> failure;  // Empty if nothing in the file means failure.
};

// With an endpoint's name after it, this names the folder of that endpoint's guests among the applications'.
inline constexpr std::string_view kGuestPrefix = "exec-";

struct AppImage;

// One process: an entry of `apps` gives one for each endpoint it names.
struct App {
  std::string name;  // Unique, and safe as a file name.
  uint32_t endpoint = 0;
  std::string command;  // For an image's entry point, its `args` on one line, to be searched for names.
  Nanos start{0};
  // Shell commands that set its `env`, to run before `command`. They may hold secrets.
  std::string exports;
  // Only a sweep reads these.
  std::vector<std::string> inputs;
  std::vector<NamedMeasure> measures;
  uint32_t device = 0;         // Its position in Endpoint::devices, from 1. 0 for the endpoint itself.
  bool status_counts = false;  // Even once it has been told to stop.
  bool ends_run = false;       // The run ends once all such applications have.
  std::shared_ptr<const AppImage> image;  // Null if it runs on the machine's own files.
};

struct SizeShare {
  uint32_t bytes = 0;
  double share = 0;  // By count. They sum to 1.
};

struct DemandMatrix;

struct Traffic {
  // Positions in Scenario::terminal_groups. Empty means each terminal's nearest gateway; one side at most is.
  std::vector<uint32_t> from, to;
  double rate_bps = 0;
  std::vector<SizeShare> sizes;
  double zipf = 0;
  Nanos on{0}, off{0};  // Always on if `off` is 0.
  RunTime start{}, stop = kNever;
  std::optional<UserSettings> users;  // If so, its packets are not drawn ahead, and `rate_bps` is 0.
  uint8_t dscp = 0, ecn = 0;          // As its packets are sent: `ecn` is 1 for ECT(1), and 2 for ECT(0).
  std::vector<uint32_t> satellites;   // Unless empty, these send in place of `from`. In ascending order.
  // If they have no `to`: each sends to the nearest gateway of this entry of Scenario::gateway_sets.
  std::optional<uint32_t> gateway_set;
  // False if it runs whole under any sample. Its `rate_bps` and `sizes` are always the whole load's.
  bool can_be_sampled = false;
  // An entry with a matrix makes one Traffic for each span of time, of which all but the first follow the
  // last entry. Its `rows` then say who sends. `from` and `to` have all the groups in them, and `rate_bps`
  // their sum.
  std::shared_ptr<const DemandMatrix> matrix;
  std::vector<uint32_t> rows;
  uint32_t listed_as = 0;     // Its entry's position in the file.
  uint32_t first_demand = 0;  // Its entry's first row in demands.csv. Users have none.
};

// Its OutageSettings are what terminals inherit.
struct HandoverSettings : OutageSettings {
  enum class Policy : uint8_t { kHighest, kSticky, kLongest, kSpread, kGround, kCapacity };
  Nanos slot{0}, phase{0};  // Orbit time.
  Policy policy = Policy::kHighest;
  uint32_t max_terminals = UINT32_MAX;  // Of one satellite, with kCapacity.
  // A handover loses what is on its way to the old satellite. It is off so that a handover by itself loses
  // nothing. Turn it on for a network that does not forward those: journal/choosing-satellites.md.
  bool drop_in_flight = false;
  // Applications may choose their endpoint's satellite. It is off because any program or page there could
  // then change the run. Turn it on to test a handover policy of your own: journal/changing-a-run.md.
  bool by_apps = false;
  std::optional<Nanos> wall_clock;  // A regular slot begins so far into each minute.
};

struct NoticeSettings {
  Nanos lead{0}, jitter{0};
  double miss = 0, false_alarm = 0;
  double outage_error = 0;  // A warning's outage is off by up to this share of the true one, either way.

  bool operator==(const NoticeSettings&) const = default;
};

// The terminals that are in a group, in a region, or in both.
struct Area {
  std::string group;                              // Empty for all terminals, endpoints too.
  double lat_deg = 0, lon_deg = 0, radius_m = 0;  // With no radius, the whole Earth.

  bool operator==(const Area&) const = default;
};

struct Event {
  std::string where;  // "FILE:LINE". Satellites' names can be checked only once the constellation is built.
  RunTime at{}, until = kNever;
  std::vector<std::string> names;  // One for a node, two for a link, none for an area or a cell.
  std::optional<Area> area;
  std::optional<uint32_t> cell;  // Its position in Scenario::cells.
  bool announced = true;
  bool down = false;
  std::optional<double> rate_bps;
  std::optional<QueueLimit> queue;
  std::optional<int64_t> burst_bytes;
  std::optional<Management> management;
  // Only for terminals' links.
  std::optional<double> up_rate_bps, down_rate_bps, loss;
  std::optional<Nanos> delay;
  std::string handover_to;
  // For a change during the run: packets that join a queue before this time are timed without it.
  RunTime known{};
  bool times_again = false;  // Except those that synthetic terminals would send over kChangeReach after it.
  bool is_for_lost_host = false;  // Its satellite keeps its links' aim, so they need no setting up.
  bool ends_exactly = false;      // An endpoint's outage, which starts with an epoch and may end within one.
  std::optional<double> share, up_share, down_share;  // Of the link's own rate, in place of a new one.
  std::optional<double> rain_mm_h;
  Nanos ramp{0};  // How long its rates, rain, loss and delay take to come.
  // For a change that a run has made: the more runs had added to the log before that one, the greater.
  uint32_t generation = 0;
  Nanos at_rounding{0}, until_rounding{0};  // How much later than written those are, to fit the epochs.

  // Which of a bucket's settings it gives.
  static constexpr size_t kBucketSettings = 8;
  std::array<bool, kBucketSettings> bucket_settings() const {
    return {rate_for(Direction::kUp).has_value(),
            rate_for(Direction::kDown).has_value(),
            rain_mm_h.has_value(),
            queue.has_value(),
            burst_bytes.has_value(),
            loss.has_value(),
            delay.has_value(),
            management.has_value()};
  }
  bool changes_buckets() const {
    return alters_rate(Direction::kUp) || alters_rate(Direction::kDown) || queue || burst_bytes ||
           management || loss || delay;
  }
  std::optional<RateChange> rate_for(Direction direction) const {
    const bool is_up = direction == Direction::kUp;
    if (const auto& own = is_up ? up_rate_bps : down_rate_bps) return RateChange{*own, 0};
    if (const auto& own = is_up ? up_share : down_share) return RateChange{0, *own};
    if (!rate_bps && !share) return std::nullopt;
    return RateChange{rate_bps.value_or(0), share.value_or(0)};
  }
  bool alters_rate(Direction direction) const { return rate_for(direction) || rain_mm_h; }
  bool is_change() const { return known > RunTime{}; }
};

// No synthetic packet is born in the epochs that start in this span: hosts were catching up after a loss.
struct BirthGap {
  RunTime from{}, until{};

  bool covers(RunTime epoch_start) const { return from <= epoch_start && epoch_start < until; }
};

struct TimeSettings {
  OrbitTime start;
  Nanos offset{0};
  double dilation = 1;
  Nanos epoch{0};  // A whole number of milliseconds.

  OrbitTime orbit_time(RunTime time) const {
    return start + offset + Nanos{static_cast<int64_t>(dilation * static_cast<double>(to_ns(time)))};
  }
};

inline constexpr int kScenarioFormat = 12;  // The latest.

struct Scenario {
  int format = kScenarioFormat;
  Waivers waivers;  // What an earlier format excuses it from.
  // What was left out of the scenario or its files, or is doubtful. `check`, `run` and the summary show
  // these.
  std::vector<std::string> warnings;
  std::string name;
  uint64_t seed = 0;
  Nanos duration{0};  // 24 hours at most, so that bucket times fit 63 bits.
  // Spares the rest of a run that is `degraded` anyway. It is off because the others can take the lost
  // satellites over. Turn it on if only whole runs are of use: journal/taking-over.md.
  bool stop_on_host_loss = false;
  Nanos host_timeout = kHostSilence;
  Nanos grace{0};  // For applications, from SIGINT to SIGKILL.
  TimeSettings time;
  EarthModel earth = EarthModel::kWgs84;
  std::vector<ShellSpec> shells;
  BucketSpec satellite, isl;
  OwnLinks own_links;
  GatewaySettings gateway;
  std::vector<Gateway> gateways;
  std::vector<Pop> pops;
  FibreSettings fibre;
  std::vector<TerminalGroup> terminal_groups;
  std::vector<Endpoint> endpoints;
  std::vector<Fleet> fleets;
  std::vector<Cell> cells;
  std::vector<App> apps;
  std::vector<Traffic> traffic;
  uint32_t demands = 0;  // The rows of its matrices, and one for each other open-loop entry.
  Background background;
  std::vector<std::pair<uint32_t, uint32_t>> talking_pairs;  // background.pairs, as positions in `endpoints`.
  std::vector<std::vector<uint32_t>> gateway_sets;           // Positions in `gateways`.
  HandoverSettings handover;
  ControlSettings control;
  NoticeSettings notices;
  RoutingSettings routing;
  std::vector<Event> events;  // Those of [[events]], and then those of [[changes]] as they become known.
  std::vector<BirthGap> birth_gaps;
  // Each hop of a real packet, and a capture of it. They are off because they multiply the records, and
  // captures make a fast run late. Turn them on to follow single packets: journal/records-in-lanes.md.
  bool record_hops = false, record_pcap = false;
  // The load that real packets meet. It is off because their routers then take no plain hops. Turn it on to
  // see why a packet waited, and under heavy load only in a replay: journal/watching-buckets.md.
  bool record_buckets = false;
  // What became of each demand's packets. Without a matrix it is off, because it slows the workers. Turn it
  // on to tell traffic entries apart: journal/demand-matrices.md.
  // Under a sample or slack the run does not record them: the result has the exact model's.
  bool has_demands_table = false, record_demands = false;
  Study study;
  size_t reading_bytes = 0;  // About how much memory the files that it names take, to hold and to read.
};

}  // namespace skein
