#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/text.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/queue_horizon.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

constexpr size_t kMaxEvents = 200'000;

std::vector<std::string> read_subject(Section& section) {
  if (!section.has("link")) {
    if (!section.has("node"))
      section.refuse("node",
                     R"(say what changes, with node = "NAME", link = ["A", "B"], cell, group or region)");
    return {section.text("node")};
  }
  section.forbid({"node"}, "link is given too; keep one of the two");
  std::vector<std::string> ends = section.texts("link");
  if (ends.size() != 2 || ends[0] == ends[1])
    section.refuse("link", R"(write two different names, like ["A", "B"])");
  return ends;
}

void require_named_links(const Reading& reading, const Section& section, const Event& event) {
  for (const std::string& name : event.names) {
    const std::optional<uint32_t> number = reading.endpoints.find(name);
    if (!number || reading.scenario.endpoints[*number].name == name) continue;
    section.refuse(section.has("link") ? "link" : "node",
                   fmt::format("{} has links, and an event is on one; write a name like \"{}\"", name,
                               reading.scenario.endpoints[*number].name));
  }
}

Area read_area(Section& section) {
  section.forbid({"node", "link", "handover_to"},
                 "this does not go with a group or region; remove one of them");
  Area area;
  if (section.has("group")) area.group = read_name(section, "group", NameUse::kPathPart);
  if (!section.has("region")) return area;
  Section& region = section.table("region", {"city", "lat", "lon", "radius"});
  const LatLon centre = read_place(region);
  return {area.group, centre.lat_deg, centre.lon_deg,
          region.quantity("radius", {Dimension::kLength, "1 m", "20000 km"})};
}

void read_cell_of_event(const Reading& reading, Section& section, Event& event) {
  const Words own = with_management_keys({"at", "until", "cell", "announced"});
  Words others = event_keys();
  std::erase_if(others, [&](std::string_view key) { return std::ranges::count(own, key) > 0; });
  section.forbid(others, "an event on a cell sets only discipline, target and interval");
  if (!section.has("discipline")) section.refuse("cell", "the event changes nothing; add discipline");
  event.cell = read_named_cell(reading, section);
}

const Endpoint* endpoint_of(const Reading& reading, const Event& event) {
  for (const std::string& name : event.names) {
    if (const auto number = reading.endpoints.find(name)) return &reading.scenario.endpoints[*number];
  }
  return nullptr;
}

std::vector<BucketSpec> buckets_of(const Reading& reading, const Event& event) {
  if (event.area) return {};  // BucketChanges keeps their queues within the limit.
  if (const Endpoint* endpoint = endpoint_of(reading, event))
    return {endpoint->settings.up, endpoint->settings.down};
  const auto is_gateway = [&](const std::string& name) { return reading.gateways.find(name).has_value(); };
  if (std::any_of(event.names.begin(), event.names.end(), is_gateway))
    return {reading.scenario.gateway.bucket};
  return {event.names.size() == 1 ? reading.scenario.satellite : reading.scenario.isl};
}

// A rate may be given as a share of the link's own, which --scale leaves alone.
void read_rate_or_share(Section& section, std::string_view key, double scale, std::optional<double>& rate_bps,
                        std::optional<double>& share) {
  if (!section.has(key)) return;
  const Quantity given = section.any_quantity(key, {kLinkRates, {Dimension::kFraction, "0.001 %", "1000 %"}});
  if (given.dimension == Dimension::kFraction) {
    share = given.value;
  } else {
    rate_bps = read_rate(section, key, kLinkRates, scale);
  }
}

void read_ramp(Section& section, Event& event) {
  if (!event.alters_rate(Direction::kUp) && !event.alters_rate(Direction::kDown) && !event.loss &&
      !event.delay)
    section.refuse("ramp", "only a rate, rain, loss or delay can come by degrees; add one, or remove this");
  event.ramp = section.time("ramp", kRunTimes);
}

void read_impairment(Section& section, Event& event, bool is_terminal) {
  constexpr Range kRoutersDelays{Dimension::kTime, "0 s", "1 s"};  // A link's whole delay must fit 31 bits.
  read_rate_or_share(section, "up_rate", 1, event.up_rate_bps, event.up_share);
  read_rate_or_share(section, "down_rate", 1, event.down_rate_bps, event.down_share);
  event.rain_mm_h = section.optional_quantity("rain", {Dimension::kRainfall, "0 mm/h", "300 mm/h"});
  event.loss = section.optional_quantity("loss", kShares);
  if (section.has("delay")) event.delay = section.time("delay", is_terminal ? kDelays : kRoutersDelays);
}

void read_bucket_change(const Reading& reading, Section& section, Event& event) {
  const bool is_endpoint = endpoint_of(reading, event) != nullptr;
  const bool is_terminal = is_endpoint || event.area;
  if (!is_terminal) {
    section.forbid({"up_rate", "down_rate"},
                   fmt::format("only a terminal's link has this, and no endpoint is named {}; name an "
                               "endpoint, a group or a region",
                               listed_excerpts(event.names)));
  }
  if (!is_terminal && event.names.size() == 1 && !reading.gateways.find(event.names.front())) {
    section.forbid(
        {"loss", "delay"},
        fmt::format("only a link has this, and no endpoint is named {}, nor a gateway; name one, a "
                    "link, a group or a region",
                    listed_excerpts(event.names)));
  }
  read_impairment(section, event, is_terminal);
  if (!is_terminal)
    section.forbid({"rain"}, "rain slows only terminals' links; name a region, a group or an endpoint");
  if (is_endpoint && endpoint_of(reading, event)->link.is_ground)
    section.forbid({"rain"}, "rain slows only a dish; give a ground link a rate such as \"50 %\"");
  read_rate_or_share(section, "rate", is_terminal ? 1 : reading.scale, event.rate_bps, event.share);
  if (section.has("queue")) event.queue = read_queue(section, "queue", is_endpoint);
  if (event.queue && event.queue->least_bytes > 0 && !is_endpoint)
    event.queue->least_bytes = std::llround(largest_packet_bytes(reading.scenario));
  if (section.has("burst")) event.burst_bytes = read_burst(section);
  if (event.area) {
    section.forbid({"discipline"},
                   "synthetic terminals always use tail_drop; name an endpoint with node, or a cell");
  }
  if (const Management management = read_management(section); section.has("discipline"))
    event.management = management;
  if (!event.changes_buckets()) {
    section.refuse("down",
                   "the event changes nothing; add down = true, rate, up_rate, down_rate, queue, burst, "
                   "discipline, loss, delay or handover_to");
  }
  const auto check = [&](const BucketSpec& bucket, std::optional<double> own_rate_bps, std::string_view key) {
    check_bucket({own_rate_bps.value_or(event.rate_bps.value_or(bucket.rate_bps)),
                  event.queue.value_or(bucket.queue), event.burst_bytes.value_or(bucket.burst_bytes)},
                 section, own_rate_bps ? key : "rate");
  };
  if (const std::vector<BucketSpec> buckets = buckets_of(reading, event); !buckets.empty()) {
    check(buckets.front(), event.up_rate_bps, "up_rate");
    check(buckets.back(), event.down_rate_bps, "down_rate");
  }
}

bool is_endpoints_outage(const Reading& reading, const Event& event) {
  const bool is_loss_alone = event.loss && !event.alters_rate(Direction::kUp) &&
                             !event.alters_rate(Direction::kDown) && !event.queue && !event.burst_bytes &&
                             !event.management && !event.delay;
  return event.names.size() == 1 && endpoint_of(reading, event) != nullptr && (event.down || is_loss_alone);
}

}  // namespace

std::vector<std::string> subject_of(const Event& event) {
  if (const std::optional<Area>& area = event.area)
    return {"", area->group, fmt::format("{} {} {}", area->lat_deg, area->lon_deg, area->radius_m)};
  if (event.cell) return {"", std::to_string(*event.cell)};
  std::vector<std::string> names = event.names;
  std::ranges::sort(names);
  return names;
}

Event read_event(const Reading& reading, Section& section, std::optional<RunTime> usual_start) {
  Event event;
  event.where = section.origin("at");
  event.at = usual_start && !section.has("at") ? *usual_start : RunTime{section.time("at", kRunTimes)};
  if (section.has("until")) event.until = RunTime{section.time("until", kRunTimes)};
  if (event.until <= event.at) section.refuse("until", "this is not after at; make it later");
  if (section.has("cell")) {
    read_cell_of_event(reading, section, event);
  } else if (section.has("group") || section.has("region")) {
    event.area = read_area(section);
  } else {
    event.names = read_subject(section);
    require_named_links(reading, section, event);
  }
  event.announced = !section.has("announced") || section.flag("announced", true);
  event.down = section.has("down") && section.flag("down", false);
  if (event.down) {
    section.forbid(with_management_keys({"rain", "rate", "up_rate", "down_rate", "queue", "burst", "loss",
                                         "delay", "handover_to"}),
                   "what is down carries nothing; make this an event of its own");
  } else if (section.has("handover_to")) {
    section.forbid(with_management_keys(
                       {"link", "rain", "rate", "up_rate", "down_rate", "queue", "burst", "loss", "delay"}),
                   "an event with handover_to takes only at, until and node");
    if (reading.scenario.endpoints[reading.endpoints.require(event.names[0], section, "node")].is_server()) {
      section.refuse("node", "a server has no satellite to leave; name an endpoint with lat and lon");
    }
    event.handover_to = read_name(section, "handover_to", NameUse::kLabel);
  } else {
    read_bucket_change(reading, section, event);
  }
  if (section.has("ramp")) read_ramp(section, event);
  event.ends_exactly = is_endpoints_outage(reading, event);
  return event;
}

Words event_keys() {
  return with_management_keys({"at", "until", "node", "link", "group", "region", "announced", "down", "rain",
                               "ramp", "rate", "up_rate", "down_rate", "queue", "burst", "loss", "delay",
                               "handover_to", "cell"});
}

void read_events(Reading& reading) {
  reading.events = reading.top.tables("events", event_keys(), kMaxEvents);
  for (Section* section : reading.events) reading.scenario.events.push_back(read_event(reading, *section));
}

}  // namespace skein
