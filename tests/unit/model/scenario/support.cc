#include "model/scenario/support.hh"

namespace skein {
namespace {

constexpr const char* kFullScenario = R"(name = "<script> \"é\"\\"
seed = 9_007_199_254_740_993
duration = "1.5 min"
on_host_loss = "stop"
presets = ["iridium", "starlink"]
shells = [
  { name = "w", altitude = "550.1 km", inclination = 53.05, planes = 6, per_plane = 8, phasing = 2, raan = -0.0 },
  { name = "e", elements = "sky/a.tle", filter = { name = "I*", altitude = ["1 km", "900 km"], inclination = [0, 99] } },
  { name = "g", elements = "sky/a.tle", planes = 1, per_plane = 1, isl = "none" },
]
gateways = [{ file = "g/list.csv" }, { name = "=1+1", city = "São Paulo" }]
terminals = [
  { name = "listed", file = "t/list.csv", up_rate = "1 MB/s" },
  { name = "round", count = 10, around = "t/list.csv", radius = "0.1 km", max_range = "1260 km" },
  { name = "spot", count = 3, lat = 0.1, lon = 350.7 },
  { name = "band", count = 1e3, lat_range = [-10.1, "20 deg"], queue = "64 KiB" },
]
endpoints = [
  { name = "a", lat = 35.69, lon = "139.75 deg", host = "h1", discipline = "fq_codel", queue = "7 packets" },
  { name = "b", city = "london, ca", loss = 0.07 },
  { name = "server", gateway = "One, Two", ground_delay = "0.3 ms" },
]
apps = [{ on = ["a", "b"], name = "x", command = "echo 'hi'\n\ttrue # \"$A\"" }, { on = "server", command = "true", start = "1 s" }]
traffic = [
  { from = ["listed", "band"], to = "gateway", rate = "0.7 Gbps", zipf = 0.6, on = "0.2 s", off = "600 ms", stop = "9 s" },
  { from = "spot", to = "round", rate = "1 Mbit/s", sizes = [{ size = "64 B", share = 7 }, { size = "1.5 kB", share = 4 }] },
]
events = [
  { at = "1 s", until = "2 s", node = "w/0/0", down = true },
  { at = "2 s", link = ["w/0/0", "w/0/1"], rate = "33.3 Mbit/s", queue = "10 kB", burst = "3000 B" },
  { at = "3 s", node = "a", rate = "1 Mbit/s" },
  { at = "4 s", node = "a", handover_to = "w/1/1" },
]
time = { offset = "-1 h", dilation = 0.1, epoch = "20 ms" }
earth.model = "sphere"
gateway = { antennas = 3, relay = false, rate_at_min_elevation = "33 %" }
handover = { policy = "spread", in_flight = "drop", phase = ["1 s", "9 s"] }
notices = { lead = "0.5 s", jitter = "10 ms", miss = "1 %", false_alarm = 0.02 }
record = { hops = true, pcap = true }
)";

// One of Vallado's verification cases, renamed.
constexpr const char* kElements = R"(ITEM
1 28057U 03049A   06177.78615833  .00000060  00000-0  35940-4 0  1836
2 28057  98.4283 247.6961 0000884  88.1964 271.9322 14.35478080140550
)";

class Fingerprint {
 public:
  template <typename... Values>
  void add(const Values&... values) {
    (add_one(values), ...);
    text += '\n';
  }

  std::string text;

 private:
  template <typename Value>
  void add_one(const Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      add_one(static_cast<int>(value));
    } else {
      text += fmt::format("{} ", value);  // The shortest digits that identify a double.
    }
  }
  template <typename Value>
  void add_one(const std::optional<Value>& value) {
    value ? add_one(*value) : add_one("none");
  }
  template <typename Value>
  void add_one(const std::vector<Value>& values) {
    for (const Value& value : values) add(value);
    add("end");
  }
  void add_one(Nanos span) { add_one(span.count()); }
  void add_one(RunTime time) { add_one(time.time_since_epoch()); }
  void add_one(OrbitTime time) { add_one(time.time_since_epoch()); }
  void add_one(const LatLon& v) { add(v.lat_deg, v.lon_deg); }
  void add_one(const QueueLimit& v) { add(v.unit, v.amount, v.least_bytes); }
  void add_one(const BucketSpec& v) { add(v.rate_bps, v.queue, v.burst_bytes); }
  void add_one(const Reach& v) { add(v.min_elevation_deg, v.max_range_m, v.rate_at_min_elevation); }
  void add_one(const TerminalSettings& v) {
    add(v.up, v.down, v.reach, v.access_delay, v.up_noise.jitter, v.down_noise.jitter, v.up_noise.loss,
        v.down_noise.loss, v.up.management.discipline);
    add(v.delay_spread, v.up_noise.rate_spread_bps, v.down_noise.rate_spread_bps, v.up_noise.loss_burst,
        v.down_noise.loss_burst);
    add(v.outages.outage, v.outages.outage_max, v.outages.overlap, v.outages.held_share);
  }
  void add_one(const Gateway& v) { add(v.name, v.place); }
  void add_one(const WeightedPlace& v) { add(v.place, v.weight); }
  void add_one(const TerminalGroup& v) {
    add(v.name, v.layout, v.count, v.places, v.radius_m, v.min_lat_deg, v.max_lat_deg, v.settings);
  }
  void add_one(const Endpoint& v) { add(v.name, v.place, v.settings, v.gateway, v.ground_delay, v.host); }
  void add_one(const App& v) { add(v.name, v.endpoint, v.command, v.start); }
  void add_one(const SizeShare& v) { add(v.bytes, v.share); }
  void add_one(const Traffic& v) {
    add(v.from, v.to, v.rate_bps, v.sizes, v.zipf, v.on, v.off, v.start, v.stop);
  }
  void add_one(const Event& v) {
    add(v.at, v.until, v.names, v.down, v.rate_bps, v.queue, v.burst_bytes, v.handover_to, v.ends_exactly);
  }
  void add_one(const ElementSet& v) { add(v.name, v.catalogue_number, v.epoch, v.mean_motion_rev_day); }
  void add_one(const WalkerOrbits& v) { add(v.altitude_m, v.inclination_deg, v.raan_deg, v.raan_spread_deg); }
  void add_one(const ElementOrbits& v) {
    const ElementFilter& filter = v.filter;
    add(v.objects, v.may_share_numbers, filter.name_glob, filter.min_altitude_m, filter.max_altitude_m,
        filter.min_inclination_deg, filter.max_inclination_deg);
  }
  void add_one(const ShellSpec& v) {
    add(v.name, v.planes, v.per_plane, v.phasing, v.pattern, v.has_isl, v.cross_plane_max_lat_deg);
    std::visit([this](const auto& orbits) { this->add(orbits); }, v.orbits);
  }
};

}  // namespace

ScenarioBundle full_scenario() {
  return {{"scenario.toml", kFullScenario},
          {"sky/a.tle", kElements},
          {"g/list.csv", "name,lat,lon\n\"One, Two\",1.5,2.5\nThree,-3,190\n"},
          {"t/list.csv", "lat,lon,weight\n10.25,20.5,3\n-90,180,0.5\n"}};
}

std::string fingerprint(const Scenario& s) {
  Fingerprint print;
  print.add(s.format, s.warnings.size(), s.name, s.seed, s.duration, s.stop_on_host_loss, s.earth,
            s.record_hops, s.record_buckets, s.record_pcap);
  print.add(s.time.start, s.time.offset, s.time.dilation, s.time.epoch, s.shells, s.satellite, s.isl);
  print.add(s.gateway.antennas, s.gateway.bucket, s.gateway.delay, s.gateway.reach, s.gateway.relay);
  print.add(s.gateways, s.terminal_groups, s.endpoints, s.apps, s.traffic, s.events);
  const HandoverSettings& handover = s.handover;
  print.add(handover.slot, handover.phase, handover.policy, handover.outage, handover.outage_max,
            handover.outage_every_slot, handover.drop_in_flight);
  print.add(s.notices.lead, s.notices.jitter, s.notices.miss, s.notices.false_alarm);
  return print.text;
}

}  // namespace skein
