#include "model/scenario/link_settings.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/random.hh"
#include "model/scenario/draw_keys.hh"
#include "model/scenario/drawn_time.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/read_obstructions.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

using Unit = QueueLimit::Unit;

constexpr Range kBufferSizes{Dimension::kSize, "0 B", "1000 TB"};
constexpr std::string_view kOrOnePacket = " or 1 packet";
constexpr Range kElevations{Dimension::kAngle, "0 deg", "89 deg"};

// A table of defaults gives every key a value; an entry that inherits from one reads only the keys it has.
enum class Role : uint8_t { kDefaults, kEndpoint, kGroup };

bool should_read(const Section& section, std::string_view key, Role role) {
  return role == Role::kDefaults || section.has(key);
}

Discipline read_discipline(Section& section) {
  return static_cast<Discipline>(
      section.choice("discipline", {"tail_drop", "head_drop", "fq_codel", "codel", "dualpi2", "priority"}));
}

bool has_target(Discipline discipline) {
  return discipline == Discipline::kCodel || discipline == Discipline::kFqCodel ||
         discipline == Discipline::kDualPi2;
}

void read_reach(Section& section, Reach& reach, Role role) {
  if (section.has("max_range")) {
    section.forbid({"min_elevation"}, "max_range is given too; keep one of the two");
    reach.min_elevation_deg = 0;
    reach.max_range_m = section.quantity("max_range", {Dimension::kLength, "100 km", "100000 km"});
  } else if (should_read(section, "min_elevation", role)) {
    reach.min_elevation_deg = section.quantity("min_elevation", kElevations, "25 deg");
    reach.max_range_m.reset();
  }
  if (should_read(section, "rate_at_min_elevation", role)) {
    reach.rate_at_min_elevation =
        section.quantity("rate_at_min_elevation", {Dimension::kFraction, "1 %", "100 %"}, "100 %");
  }
}

void check_low_elevation(const BucketSpec& bucket, const Reach& reach, const Section& section) {
  if (bucket.rate_bps * reach.rate_at_min_elevation >= kMinLinkRateBps) return;
  section.refuse("rate_at_min_elevation", "the link would fall below 1 kbit/s; raise this or its rate");
}

BucketSpec read_bucket(Section& section, const Reading& reading, std::string_view rate,
                       std::string_view burst) {
  const BucketSpec bucket{read_rate(section, "rate", kLinkRates, reading.scale, rate),
                          read_queue(section, "queue", false, "20 ms or 1 packet"),
                          read_burst(section, burst), read_management(section)};
  check_bucket(bucket, section, "rate");
  return bucket;
}

void read_terminal_buckets(Section& section, TerminalSettings& settings, Role role) {
  const auto reads = [&](std::string_view key) { return should_read(section, key, role); };
  const bool allows_packets = role != Role::kGroup;
  if (reads("up_rate")) settings.up.rate_bps = section.quantity("up_rate", kLinkRates, "50 Mbit/s");
  if (reads("down_rate")) settings.down.rate_bps = section.quantity("down_rate", kLinkRates, "200 Mbit/s");
  if (reads("queue"))
    settings.up.queue = settings.down.queue =
        read_queue(section, "queue", allows_packets, "50 ms or 1 packet");
  if (section.has("up_queue")) settings.up.queue = read_queue(section, "up_queue", allows_packets);
  if (section.has("down_queue")) settings.down.queue = read_queue(section, "down_queue", allows_packets);
  if (reads("burst")) settings.up.burst_bytes = settings.down.burst_bytes = read_burst(section, "0 B");
  check_bucket(settings.up, section, "up_rate");
  check_bucket(settings.down, section, "down_rate");
}

void read_noise(Section& section, TerminalSettings& settings, Role role) {
  LinkNoise &up = settings.up_noise, &down = settings.down_noise;
  if (should_read(section, "access_jitter", role))
    up.jitter = down.jitter = section.time("access_jitter", kDelays, "0 ms");
  if (section.has("up_jitter")) up.jitter = section.time("up_jitter", kDelays);
  if (section.has("down_jitter")) down.jitter = section.time("down_jitter", kDelays);
  if (should_read(section, "loss", role)) up.loss = down.loss = section.quantity("loss", kShares, "0 %");
  if (section.has("up_loss")) up.loss = section.quantity("up_loss", kShares);
  if (section.has("down_loss")) down.loss = section.quantity("down_loss", kShares);
}

// A share of loss that is given alone is drawn for each packet.
void read_loss_bursts(Section& section, TerminalSettings& settings) {
  for (auto [noise, loss, burst] : {std::tuple{&settings.up_noise, "up_loss", "up_loss_burst"},
                                    std::tuple{&settings.down_noise, "down_loss", "down_loss_burst"}}) {
    if (section.has("loss") || section.has(loss)) noise->loss_burst = Nanos{0};
    if (section.has("loss_burst")) noise->loss_burst = section.time("loss_burst", kDelays);
    if (section.has(burst)) noise->loss_burst = section.time(burst, kDelays);
  }
}

// How far KEY_max is above `least`, which is KEY's value. A KEY that is given alone is constant.
double read_spread(Section& section, const std::string& key, const Range& range, double least,
                   double inherited) {
  const std::string most_key = key + "_max";
  if (!section.has(most_key)) return section.has(key) ? 0 : inherited;
  const double most = section.quantity(most_key, range);
  if (most < least)
    section.refuse(most_key, fmt::format("this is less than {0}; raise it, or lower {0}", key));
  return most - least;
}

void read_slot_spreads(Section& section, TerminalSettings& settings) {
  double &up = settings.up_noise.rate_spread_bps, &down = settings.down_noise.rate_spread_bps;
  up = read_spread(section, "up_rate", kLinkRates, settings.up.rate_bps, up);
  down = read_spread(section, "down_rate", kLinkRates, settings.down.rate_bps, down);
  settings.delay_spread = Nanos{std::llround(
      read_spread(section, "access_delay", kDelays, static_cast<double>(settings.access_delay.count()),
                  static_cast<double>(settings.delay_spread.count())))};
}

Words outage_keys(Words own) {
  own.insert(own.end(), {"outage", "outage_max", "outage_every_slot", "during_outage", "overlap"});
  return own;
}

double read_held_share(Section& section) {
  const bool is_share = section.is_number("during_outage") ||
                        (section.has_text("during_outage") && parse_quantity(section.text("during_outage")));
  if (is_share) return section.quantity("during_outage", kShares);
  return static_cast<double>(section.choice("during_outage", {"drop", "hold"}));
}

void read_outages(Section& section, OutageSettings& settings, Role role) {
  constexpr Range kOutages{Dimension::kTime, "0 s", "60 s"};
  const auto reads = [&](std::string_view key) { return should_read(section, key, role); };
  if (reads("outage")) settings.outage = settings.outage_max = section.time("outage", kOutages, "0 ms");
  if (section.has("outage_max")) settings.outage_max = section.time("outage_max", kOutages);
  if (settings.outage_max < settings.outage)
    section.refuse("outage_max", "this is less than outage; raise it");
  if (reads("outage_every_slot")) settings.outage_every_slot = section.flag("outage_every_slot", false);
  if (reads("during_outage")) settings.held_share = read_held_share(section);
  if (reads("overlap")) settings.overlap = section.time("overlap", kOutages, "0 ms");
}

TerminalSettings read_terminal(Section& section, TerminalSettings settings, Role role) {
  const auto reads = [&](std::string_view key) { return should_read(section, key, role); };
  read_terminal_buckets(section, settings, role);
  if (role == Role::kDefaults && !section.has("discipline")) read_discipline(section);
  settings.up.management = settings.down.management = read_management(section, settings.up.management);
  read_reach(section, settings.reach, role);
  check_low_elevation(settings.up, settings.reach, section);
  check_low_elevation(settings.down, settings.reach, section);
  if (reads("access_delay")) settings.access_delay = section.time("access_delay", kDelays, "0 ms");
  read_noise(section, settings, role);
  read_loss_bursts(section, settings);
  read_slot_spreads(section, settings);
  if (role == Role::kGroup && section.has("handover"))
    read_outages(section.table("handover", outage_keys({})), settings.outages, role);
  return settings;
}

GatewaySettings read_gateway(Section& section, const Reading& reading) {
  GatewaySettings gateway;
  gateway.antennas = static_cast<uint32_t>(section.integer("antennas", 1, kMaxAntennas, 8));
  gateway.bucket = read_bucket(section, reading, "20 Gbit/s", "0 B");
  gateway.delay = section.time("delay", kDelays, "2 ms");
  read_reach(section, gateway.reach, Role::kDefaults);
  check_low_elevation(gateway.bucket, gateway.reach, section);
  gateway.relay = section.flag("relay", true);
  return gateway;
}

std::optional<Nanos> read_phase(Section& section, uint64_t key) {
  if (!section.has("phase")) return std::nullopt;
  return read_drawn_time(section, "phase", {Dimension::kTime, "0 s", "365 d"}, key).time;
}

HandoverSettings read_handover(Section& section, uint64_t seed) {
  HandoverSettings handover;
  handover.slot = section.time("slot", {Dimension::kTime, "1 ms", "365 d"}, "15 s");
  handover.phase = read_phase(section, key_of(seed, Purpose::kPhase)).value_or(Nanos{0});
  handover.policy = static_cast<HandoverSettings::Policy>(
      section.choice("policy", {"highest", "sticky", "longest", "spread", "ground", "capacity"}));
  if (handover.policy != HandoverSettings::Policy::kCapacity)
    section.forbid({"max_terminals"},
                   R"(only policy = "capacity" keeps to a limit; set that, or remove this)");
  if (section.has("max_terminals"))
    handover.max_terminals = static_cast<uint32_t>(section.integer("max_terminals", 1, kMaxTerminals));
  read_outages(section, handover, Role::kDefaults);
  handover.drop_in_flight = section.choice("in_flight", {"forward", "drop"}) == 1;
  handover.by_apps = section.flag("by_apps", false);
  return handover;
}

// Unless a phase is given, slots also begin at those seconds of the orbits' own date.
void read_wall_clock(Section& section, const TimeSettings& time, HandoverSettings& handover) {
  const Nanos slot = handover.slot;
  handover.wall_clock = section.time("wall_clock", {Dimension::kTime, "0 s", "60 s"});
  if (time.dilation != 1)
    section.refuse("wall_clock",
                   "slots keep the clock's time only at a time.dilation of 1; remove one of the two");
  if (std::chrono::minutes{1} % slot != Nanos{0} || slot % time.epoch != Nanos{0}) {
    section.refuse("wall_clock",
                   "slots would drift through the minute; make handover.slot a whole part of 60 s, and a "
                   "multiple of time.epoch");
  }
  if (section.has("phase")) return;
  handover.phase =
      ((*handover.wall_clock - time.orbit_time(RunTime{}).time_since_epoch()) % slot + slot) % slot;
  section.resolve("phase", fmt::format("\"{} ns\"", handover.phase.count()));
}

NoticeSettings read_notices(Section& section) {
  constexpr Range kLeads{Dimension::kTime, "0 s", "60 s"};
  return {section.time("lead", kLeads, "1 s"), section.time("jitter", kLeads, "0 ms"),
          section.quantity("miss", kShares, "0 %"), section.quantity("false_alarm", kShares, "0 %"),
          section.quantity("outage_error", kShares, "0 %")};
}

}  // namespace

double read_rate(Section& section, std::string_view key, const Range& range, double scale,
                 std::string_view fallback) {
  const double rate_bps = section.quantity(key, range, fallback) * scale;
  if (scale == 1) return rate_bps;
  if (rate_bps < parse_quantity(range.least).value().value ||
      rate_bps > parse_quantity(range.most).value().value) {
    section.refuse(key, fmt::format("--scale {} makes this {:g} bit/s; keep it from {} to {}", scale,
                                    rate_bps, range.least, range.most));
  }
  section.resolve(key, toml_string(format_rate(rate_bps)));
  return rate_bps;
}

double read_rate_scale(Section& section, double scale) {
  constexpr double kMost = 1e9;
  const double both =
      scale * (section.has("rate_scale") ? section.number("rate_scale", 1 / kMost, kMost) : 1);
  if (both < 1 / kMost || both > kMost) section.refuse("rate_scale", "with --scale this is too far from 1");
  if (scale != 1) section.resolve("rate_scale", fmt::to_string(both));
  return both;
}

QueueLimit read_queue(Section& section, std::string_view key, bool allows_packets,
                      std::string_view fallback) {
  const bool is_text = section.has_text(key) || (!section.has(key) && !fallback.empty());
  if (const std::string text = is_text ? section.text(key, fallback) : ""; text.ends_with(kOrOnePacket)) {
    const std::string time_text = text.substr(0, text.size() - kOrOnePacket.size());
    const std::optional<Quantity> time = parse_quantity(time_text);
    if (!time || time->dimension != Dimension::kTime || time->value < 0 ||
        time->value > kMaxQueueSeconds * 1e9)
      section.refuse(key, R"(start this with a time of up to 30 s, like "50 ms or 1 packet")");
    return {Unit::kNanoseconds, std::llround(time->value), kFullPacketBytes};
  }
  const Quantity limit = section.any_quantity(
      key,
      {{Dimension::kTime, "0 s", "30 s"}, kBufferSizes, {Dimension::kPackets, "1 packet", "1000000 packets"}},
      fallback);
  if (limit.dimension != Dimension::kPackets) {
    return {limit.dimension == Dimension::kTime ? Unit::kNanoseconds : Unit::kBytes,
            std::llround(limit.value)};
  }
  if (!allows_packets) section.refuse(key, R"(only an endpoint counts packets; write "20 ms" or "1.5 MB")");
  return {Unit::kPackets, std::llround(limit.value)};
}

int64_t read_burst(Section& section, std::string_view fallback) {
  return std::llround(section.quantity("burst", kBufferSizes, fallback));
}

// Beside any `discipline`, the other two may stand unused, so that a sweep can vary that alone.
Management read_management(Section& section, Management inherited) {
  Management management = section.has("discipline") ? Management{read_discipline(section)} : inherited;
  if (!section.has("discipline") && !has_target(management.discipline))
    section.forbid({"target", "interval"},
                   R"(this is for a managed queue; add discipline = "codel", "fq_codel" or "dualpi2")");
  if (section.has("target")) management.target = section.time("target", {Dimension::kTime, "100 us", "10 s"});
  if (section.has("interval"))
    management.interval = section.time("interval", {Dimension::kTime, "1 ms", "60 s"});
  return management;
}

Words with_management_keys(Words own) {
  own.insert(own.end(), {"discipline", "target", "interval"});
  return own;
}

void check_bucket(const BucketSpec& bucket, const Section& section, std::string_view key) {
  const auto check = [&](std::string_view what, int64_t amount, bool is_packets) {
    const double seconds =
        8 * static_cast<double>(is_packets ? amount * kFullPacketBytes : amount) / bucket.rate_bps;
    if (seconds <= kMaxQueueSeconds) return;
    section.refuse(
        section.has(what) ? what : key,
        fmt::format("a {0} of {1} {2} lasts {3:.0f} s at {4}, past the limit of {5} s; shrink the {0} or "
                    "raise the rate{6}",
                    what, amount, is_packets ? "packets" : "B", std::ceil(seconds),
                    format_rate(bucket.rate_bps), kMaxQueueSeconds,
                    is_packets ? R"(. To replace a preset's queue, add queue = "1 s" beside the rate)" : ""));
  };
  if (bucket.queue.unit != Unit::kNanoseconds)
    check("queue", bucket.queue.amount, bucket.queue.unit == Unit::kPackets);
  check("burst", bucket.burst_bytes, false);
}

Words with_terminal_keys(Words own) {
  own.insert(own.end(), {"up_rate",          "down_rate",     "queue",
                         "up_queue",         "down_queue",    "burst",
                         "min_elevation",    "max_range",     "rate_at_min_elevation",
                         "access_delay",     "access_jitter", "up_jitter",
                         "down_jitter",      "loss",          "up_loss",
                         "down_loss",        "loss_burst",    "up_loss_burst",
                         "down_loss_burst",  "up_rate_max",   "down_rate_max",
                         "access_delay_max", "obstructions"});
  return with_management_keys(std::move(own));
}

uint64_t phase_key(const Scenario& scenario, const Endpoint& endpoint) {
  return key_of(scenario.seed, Purpose::kPhase, key_of_endpoint(scenario, endpoint));
}

TerminalSettings read_endpoint_settings(Section& section, TerminalSettings settings, uint64_t phase_key) {
  settings = read_terminal(section, settings, Role::kEndpoint);
  if (!section.has("handover")) return settings;
  Section& handover = section.table("handover", outage_keys({"phase"}));
  read_outages(handover, settings.outages, Role::kEndpoint);
  if (handover.has("phase")) settings.phase = read_phase(handover, phase_key);
  return settings;
}

TerminalSettings read_group_settings(Section& section, TerminalSettings settings) {
  settings.up.management = settings.down.management = {};
  for (QueueLimit* queue : {&settings.up.queue, &settings.down.queue}) {
    if (queue->unit == Unit::kPackets) *queue = {Unit::kBytes, queue->amount * kFullPacketBytes};
  }
  settings = read_terminal(section, settings, Role::kGroup);
  if (!settings.up.management.is_tail_drop()) {
    section.refuse(
        "discipline",
        "synthetic terminals always use tail_drop; set this on an endpoint or a cell, or in [terminal]");
  }
  return settings;
}

// A packet is the largest that can reach the queue. No real one passes kFullPacketBytes.
void size_least_queues(Reading& reading) {
  Scenario& scenario = reading.scenario;
  const auto raise = [](QueueLimit& queue, int64_t bytes) {
    if (queue.least_bytes > 0) queue.least_bytes = std::max(queue.least_bytes, bytes);
  };
  for (const Traffic& traffic : scenario.traffic) {
    const int64_t bytes = std::ranges::max(traffic.sizes, {}, &SizeShare::bytes).bytes;
    for (BucketSpec* shared : {&scenario.satellite, &scenario.isl, &scenario.gateway.bucket})
      raise(shared->queue, bytes);
    for (const Direction direction : {Direction::kUp, Direction::kDown}) {
      for (const uint32_t group : direction == Direction::kUp ? traffic.from : traffic.to) {
        TerminalSettings& settings = scenario.terminal_groups[group].settings;
        raise((direction == Direction::kUp ? settings.up : settings.down).queue, bytes);
        if (settings.cell) raise(scenario.cells[*settings.cell].queue, bytes);
      }
    }
  }
}

void read_links(Reading& reading) {
  Scenario& scenario = reading.scenario;
  Section& top = reading.top;
  const Words bucket_keys = with_management_keys({"rate", "queue", "burst"});
  scenario.satellite = read_bucket(top.table("satellite", bucket_keys), reading, "200 Gbit/s", "1500 B");
  Section& isl = top.table(
      "isl", with_management_keys({"rate", "queue", "burst", "links", "grid", "setup", "rate_scale"}));
  scenario.isl = read_bucket(isl, reading, "100 Gbit/s", "0 B");
  read_own_links(reading, isl);
  scenario.gateway = read_gateway(
      top.table("gateway",
                with_management_keys({"antennas", "rate", "queue", "burst", "delay", "min_elevation",
                                      "max_range", "rate_at_min_elevation", "relay"})),
      reading);
  Section& terminal = top.table("terminal", with_terminal_keys({}));
  reading.terminal = read_terminal(terminal, {}, Role::kDefaults);
  read_obstructions(reading, terminal, reading.terminal);
  reading.handover = &top.table("handover", outage_keys({"slot", "phase", "policy", "in_flight",
                                                         "max_terminals", "by_apps", "wall_clock"}));
  scenario.handover = read_handover(*reading.handover, scenario.seed);
  if (reading.handover->has("wall_clock"))
    read_wall_clock(*reading.handover, scenario.time, scenario.handover);
  reading.terminal.outages = scenario.handover;
  scenario.notices =
      read_notices(top.table("notices", {"lead", "jitter", "miss", "false_alarm", "outage_error"}));
}

}  // namespace skein
