#include "cluster/capacity/checkup.hh"

#include "apps/sandbox/sandbox.hh"
#include "base/process.hh"
#include "cluster/capacity/apparmor.hh"
#include "cluster/capacity/engine_probe.hh"
#include "cluster/capacity/machine_settings.hh"
#include "cluster/capacity/timer_stalls.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

// Null if endpoints can be made.
Json sandbox_trouble() {
  try {
    Sandbox{{.stations = {{"doctor", "10.0.0.1", "fd00::1"}}}}.wait_for_stations();
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

Json stalls_json(const Cores& cores, unsigned threads, ClockWatch how, Nanos duration) {
  std::vector<Cores> places(cores.empty() ? threads : 0);
  for (const unsigned core : cores) places.push_back({core});
  const std::vector<TimerStalls> each = measure_stalls(places, how, duration);
  TimerStalls all;
  for (const TimerStalls& stalls : each) all += stalls;
  Json json{{"threads", each.size()},
            {"longest_ns", all.longest.count()},
            {"stalls_per_s", static_cast<double>(all.count) / to_seconds(all.watched)},
            {"late", all.late_share()},
            {"cores", Json::array()}};
  for (size_t at = 0; at < cores.size(); ++at) {
    json["cores"].push_back(
        {{"core", cores[at]}, {"longest_ns", each[at].longest.count()}, {"late", each[at].late_share()}});
  }
  return json;
}

}  // namespace

Json check_machine(const Hardware& hardware, const Cores& cores, Nanos duration) {
  const EngineSpeed speed = measure_engine(cores, duration);
  return {
      {"processor", hardware.processor},
      {"cores", hardware.cores},
      {"memory_bytes", static_cast<uint64_t>(hardware.memory_bytes)},
      {"sandbox_trouble", sandbox_trouble()},
      {"apparmor_profile", apparmor_restricts_namespaces() ? Json(apparmor_profile(own_program())) : Json{}},
      {"settings", machine_settings(cores)},
      {"polling", stalls_json(cores, speed.workers, ClockWatch::kPolling, duration)},
      {"sleeping", stalls_json(cores, 1, ClockWatch::kSleeping, duration)},
      {"disturbed", speed.was_disturbed},
      {"workers", speed.workers},
      {"hop_ns", speed.hop_ns},
      {"packets_per_s", speed.packets_per_s},
      {"hops_per_s", speed.hops_per_s}};
}

}  // namespace skein
