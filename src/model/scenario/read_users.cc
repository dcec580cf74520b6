#include "model/scenario/read_users.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/text.hh"
#include "model/scenario/limits.hh"

namespace skein {
namespace {

using UserModel = UserSettings::Model;

constexpr int64_t kMaxUsers = kMaxFlows / 2;
constexpr int64_t kUsualFlowsAlong = 16;

std::vector<double> read_ladder(Section& section) {
  constexpr double kLeastBps = 1e4, kMostBps = 1e11;
  if (!section.has("rates"))
    section.refuse("model", R"(video needs its bit rates; add rates = ["1 Mbit/s", "5 Mbit/s"])");
  std::vector<double> rates;
  for (const std::string& text : section.texts("rates")) {
    const std::optional<Quantity> rate = parse_quantity(text);
    if (!rate || rate->dimension != Dimension::kRate ||
        !(rate->value >= kLeastBps && rate->value <= kMostBps))
      section.refuse("rates",
                     fmt::format("{} is no rate from 10 kbit/s to 100 Gbit/s; write one", excerpt(text)));
    rates.push_back(rate->value);
  }
  std::ranges::sort(rates);
  return rates;
}

// A cell's rates do not follow --scale, nor does a share of a path's, so neither has more flows.
uint32_t read_flow_count(const Reading& reading, Section& section, int64_t usual, bool scales) {
  const int64_t written = section.integer("flows", 0, kMaxUsers, usual);
  if (!scales || written == 0) return static_cast<uint32_t>(written);
  const double scaled = std::max(1.0, std::round(static_cast<double>(written) * reading.scale));
  if (scaled > kMaxUsers) {
    section.refuse("flows", fmt::format("--scale {} makes {:g} flows, past the limit of {}; use fewer",
                                        reading.scale, scaled, kMaxUsers));
  }
  section.resolve("flows", fmt::to_string(static_cast<uint32_t>(scaled)));
  return static_cast<uint32_t>(scaled);
}

}  // namespace

Words user_keys() {
  return {"model",        "flows", "object", "object_spread", "think", "rates", "congestion_control",
          "ground_delay", "along"};
}

void read_model(Section& section, Traffic& traffic) {
  const Words names{UserSettings::kModelNames.begin(), UserSettings::kModelNames.end()};
  const auto model = static_cast<UserModel>(section.has("model") ? section.choice("model", names) : 0);
  if (model != UserModel::kWeb)
    section.forbid({"object", "object_spread", "think"},
                   R"(this is for model = "web"; add that, or remove it)");
  if (model != UserModel::kVideo)
    section.forbid({"rates"}, R"(this is for model = "video"; add that, or remove it)");
  if (model != UserModel::kOpenLoop) {
    section.forbid({"rate", "busy", "on", "off", "zipf"},
                   "users that back off find their own rate; remove this, and set their number with flows");
    section.forbid({"size", "sizes"}, "users that back off send packets of 1500 B; remove this");
  } else {
    constexpr std::string_view kNeedsModel = R"(this is for users that back off; add a model, like "bulk")";
    section.forbid({"congestion_control"}, kNeedsModel);
    if (!section.has("along")) return section.forbid({"flows", "ground_delay"}, kNeedsModel);
  }
  traffic.users = UserSettings{.model = model};
}

void read_pair(const Reading& reading, Section& section, Traffic& traffic) {
  section.forbid({"from", "to", "cell", "direction", "zipf", "on", "off"},
                 "load that follows a pair's path has no such setting; remove it, or along");
  const std::vector<std::string> names = section.texts("along");
  if (names.size() != 2 || names[0] == names[1])
    section.refuse("along", R"(name two endpoints, the sender first, like ["server", "ship"])");
  const std::array pair{reading.endpoints.require(names[0], section, "along"),
                        reading.endpoints.require(names[1], section, "along")};
  const Endpoint &from = reading.scenario.endpoints[pair[0]], &to = reading.scenario.endpoints[pair[1]];
  if (from.satellite || to.satellite)
    section.refuse(
        "along",
        R"(this load runs between endpoints on the ground; for a satellite's, write from = "s/4/7")");
  if (from.gateway && to.gateway && (from.gateway == to.gateway || from.pop || to.pop)) {
    section.refuse(
        "along",
        "these servers may reach each other without a satellite; name a terminal, or servers behind "
        "two gateways");
  }
  if (from.link.is_ground || to.link.is_ground ||
      (from.gateway && to.gateway && reading.scenario.fibre.between_servers))
    section.refuse("along", "synthetic load takes no ground link, and no fibre between servers; name a dish");
  if (pair[0] == pair[1]) section.refuse("along", "these are one link; name two");
  traffic.users->along = pair;
  if (traffic.users->backs_off()) return;
  section.forbid({"rate"}, "load that follows a path is a share of its slowest link; write busy");
  traffic.users->busy = section.quantity("busy", {Dimension::kFraction, "0 %", "1000 %"});
}

bool read_pops_as_side(const Reading& reading, Section& section, std::string_view key,
                       const std::vector<std::string>& names, Traffic& traffic) {
  const bool is_any = names == std::vector<std::string>{"pop"};
  if (reading.groups.find(names.front()) || !(is_any || reading.pops.find(names.front()))) return false;
  if (!traffic.users)
    section.refuse(key, R"(only users that back off have servers at PoPs; add a model, or write "gateway")");
  if (reading.scenario.pops.empty())
    section.refuse(key, R"(there are no PoPs; add [[pops]], or write "gateway")");
  std::vector<uint32_t>& pops = traffic.users->pops;
  for (uint32_t at = 0; at < (is_any ? reading.scenario.pops.size() : names.size()); ++at)
    pops.push_back(is_any ? at : reading.pops.require(names[at], section, key));
  return true;
}

void read_users(const Reading& reading, Section& section, size_t terminals, Traffic& traffic) {
  UserSettings& users = *traffic.users;
  users.flows =
      read_flow_count(reading, section, users.along ? kUsualFlowsAlong : static_cast<int64_t>(terminals),
                      users.backs_off() && !section.has("cell"));
  users.ground_delay = section.time("ground_delay", {Dimension::kTime, "1 ms", "1 s"}, "5 ms");
  if (!users.backs_off()) return;
  traffic.sizes = {{kDataPacketBytes, 1}};
  users.control = static_cast<UserSettings::Control>(section.choice("congestion_control", {"cubic", "reno"}));
  if (users.model == UserModel::kVideo) users.rates_bps = read_ladder(section);
  if (users.model != UserModel::kWeb) return;
  users.object_bytes = section.quantity("object", {Dimension::kSize, "1 kB", "10 GB"}, "300 kB");
  users.object_spread = section.number("object_spread", 0, 3, 1);
  users.think = section.time("think", kRunTimes, "10 s");
}

}  // namespace skein
