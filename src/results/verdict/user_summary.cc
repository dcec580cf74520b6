#include "results/verdict/user_summary.hh"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

// JSON's whole numbers end at 584 years.
Json nanoseconds_in(uint64_t ms) {
  constexpr uint64_t kNsInMs = 1'000'000;
  return ms <= UINT64_MAX / kNsInMs ? Json(ms * kNsInMs) : Json(static_cast<double>(ms) * kNsInMs);
}

}  // namespace

Json users_json(std::span<const UserSummary> users, RunTime end, bool is_whole) {
  const auto mean = [](uint64_t sum, uint64_t count, double unit) {
    return count == 0 ? Json()
                      : Json(std::llround(unit * static_cast<double>(sum) / static_cast<double>(count)));
  };
  Json all = Json::array();
  for (const UserSummary& one : users) {
    const UserEntry& entry = one.entry;
    const UserTally& tally = one.tally;
    const Nanos span = std::max(std::min(entry.stop, end) - entry.start, Nanos{0});
    const uint64_t lost = tally.sent - std::min(tally.sent, tally.received);
    const auto quantile = [&](double share) {
      const std::optional<Nanos> time = tally.object_time(share);
      return time ? Json(time->count()) : Json();
    };
    Json json = {{"entry", entry.entry},
                 {"model", entry.model},
                 {"from", entry.from},
                 {"to", entry.to},
                 {"flows", entry.flows},
                 {"sent", tally.sent},
                 {"lost", is_whole ? Json(lost) : Json()},
                 {"loss", !is_whole || tally.sent == 0
                              ? Json()
                              : Json(static_cast<double>(lost) / static_cast<double>(tally.sent))},
                 {"marked", tally.marked}};
    if (entry.model != "open_loop") {
      json.update({{"goodput_bps", mean(tally.confirmed_bytes, span.count(), 8e9)},
                   {"timeouts", tally.timeouts},
                   {"mean_round_trip_ns", mean(tally.round_trips_us, tally.round_trips, 1e3)}});
    }
    if (entry.model == "web" || entry.model == "video") {
      json.update({{"objects", tally.objects},
                   {"objects_unfinished", tally.objects_begun - std::min(tally.objects_begun, tally.objects)},
                   {"object_mean_ns", mean(tally.objects_us, tally.objects, 1e3)},
                   {"object_p50_ns", quantile(0.5)},
                   {"object_p95_ns", quantile(0.95)},
                   {"object_p99_ns", quantile(0.99)}});
    }
    if (entry.model == "video") {
      json.update({{"video_bps", mean(tally.video_kbps, tally.objects, 1e3)},
                   {"stalls", tally.stalls},
                   {"stalled_ns", nanoseconds_in(tally.stalls_ms)}});
    }
    all.push_back(std::move(json));
  }
  return all;
}

}  // namespace skein
