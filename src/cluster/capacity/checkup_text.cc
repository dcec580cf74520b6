#include "base/text.hh"
#include "cluster/capacity/amounts.hh"
#include "cluster/capacity/checkup.hh"
#include "cluster/capacity/machine_settings.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

// The share of late releases above which a run's verdict is `late`.
constexpr double kMostLate = 0.001;

std::string milliseconds(const Json& nanoseconds) {
  return fmt::format("{:.3g} ms", nanoseconds.get<double>() / 1e6);
}

const Json& most(const Json& list, const char* key) {
  return *std::max_element(list.begin(), list.end(), [&](const Json& a, const Json& b) {
    return std::abs(a[key].get<double>()) < std::abs(b[key].get<double>());
  });
}

std::string stalls(const Json& found, std::string_view how) {
  std::string line =
      fmt::format("{}: the longest stall was {}, and stalls alone would make {} of releases late", how,
                  milliseconds(found["longest_ns"]), percent(found["late"]));
  if (found["cores"].size() > 1 && found["late"] > 0) {
    const Json& worst = most(found["cores"], "late");
    line += fmt::format(" ({} on core {})", percent(worst["late"]), worst["core"].get<unsigned>());
  }
  return line;
}

Lines timers(const Json& machine) {
  Lines lines{stalls(machine["polling"], "polling"), stalls(machine["sleeping"], "sleeping")};
  if (machine["polling"]["late"] > kMostLate) {
    lines.push_back(fmt::format(
        "a run is `late` past {}: stop other work, or choose quiet cores with --cores", percent(kMostLate)));
  } else if (machine["sleeping"]["late"] > kMostLate) {
    lines.push_back(
        fmt::format("a light run sleeps, and is `late` past {}: with --cores it polls", percent(kMostLate)));
  }
  return lines;
}

Lines load(const Json& machine) {
  Lines lines{fmt::format("about {} packets/s ({} hops/s) in real time, on {}",
                          amount(machine["packets_per_s"]), amount(machine["hops_per_s"]),
                          counted(machine["workers"], "worker"))};
  lines.emplace_back(machine["disturbed"]
                         ? "other work was using the cores, so this figure is low, and is not kept"
                         : "`skein check` and `skein run` will go by this");
  return lines;
}

Lines privileges(const Json& machine) {
  const Json &trouble = machine["sandbox_trouble"], &profile = machine["apparmor_profile"];
  if (trouble.is_null()) return {"enough: endpoints' namespaces can be made"};
  Lines lines{"applications cannot run: " + trouble.get<std::string>()};
  if (profile.is_null()) return lines;
  lines.emplace_back("AppArmor restricts user namespaces here, and skein needs this profile:");
  for (std::string_view rest = profile.get_ref<const std::string&>(); !rest.empty();)
    lines.push_back(fmt::format("    {}", take_line(rest)));
  lines.emplace_back(
      "to load it: skein doctor --apparmor-profile | sudo tee /etc/apparmor.d/skein && "
      "sudo apparmor_parser -r /etc/apparmor.d/skein");
  return lines;
}

std::string machine_text(const Json& machine) {
  return headed("machine",
                {fmt::format("{}: {} of {}, {} of memory", fmt::join(Lines(machine["hosts"]), ", "),
                             counted(machine["cores"], "core"), machine["processor"].get<std::string>(),
                             amount(machine["memory_bytes"], "B"))}) +
         headed("privileges", privileges(machine)) + machine_settings_text(machine["settings"]) +
         headed("timers", timers(machine)) + headed("load", load(machine));
}

Lines network(const Json& hosts) {
  Lines lines;
  for (const Json& host : hosts) {
    const Json& peers = host["peers"];
    lines.push_back(fmt::format("{}: sends {}; round trips up to {} (to {}), and {} at worst",
                                host["name"].get<std::string>(), amount(host["send_bps"], "bit/s"),
                                milliseconds(most(peers, "median_ns")["median_ns"]),
                                most(peers, "median_ns")["name"].get<std::string>(),
                                milliseconds(most(peers, "longest_ns")["longest_ns"])));
  }
  return lines;
}

Lines clocks(const Json& hosts) {
  Json pairs = Json::array();
  for (const Json& host : hosts) pairs.insert(pairs.end(), host["peers"].begin(), host["peers"].end());
  const double apart_ns = std::abs(most(pairs, "wall_clock_ahead_ns")["wall_clock_ahead_ns"].get<double>());
  return {fmt::format("hosts can agree on run time to within {}",
                      milliseconds(most(pairs, "clock_error_ns")["clock_error_ns"])),
          fmt::format("their wall clocks, which only applications read, are up to {} apart",
                      milliseconds(apart_ns))};
}

Lines order(const Json& found) {
  Lines lines;
  for (const Json& test : found["tests"]) {
    lines.push_back(
        fmt::format("{} at {} of lookahead: over 1 ms behind for {} of the time, over 7 ms for {}",
                    counted(test["hosts"].size(), "host"), milliseconds(test["lookahead_ns"]),
                    percent(test["over_1ms"]), percent(test["over_7ms"])));
  }
  for (const Json& note : found["notes"]) lines.push_back(note);
  return lines;
}

}  // namespace

std::string checkup_text(const Json& report) {
  std::string text;
  for (const Json& machine : report["machines"]) text += machine_text(machine);
  if (!report["network"].empty())
    text += headed("network", network(report["network"])) + headed("clocks", clocks(report["network"]));
  if (!report["order"].is_null()) text += headed("order", order(report["order"]));
  return text + headed("trouble", report["trouble"]);
}

}  // namespace skein
