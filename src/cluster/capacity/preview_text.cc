#include <map>

#include "base/text.hh"
#include "cluster/capacity/amounts.hh"
#include "cluster/capacity/host_count.hh"
#include "cluster/capacity/preview.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

// --json lists them all.
constexpr size_t kMostNamed = 8, kMostShells = 24;
constexpr Nanos kUsualEpoch = std::chrono::milliseconds{100};

std::string text_of(const Json& value) { return value.get<std::string>(); }
double seconds_of(const Json& nanoseconds) { return nanoseconds.get<double>() / 1e9; }

Lines nodes(const Json& preview) {
  const Json& count = preview["nodes"];
  return {fmt::format("{}, {}, {}; {} with {}", counted(count["satellites"], "satellite"),
                      counted(count["terminals"], "terminal"), counted(count["gateways"], "gateway"),
                      counted(preview["endpoints"], "endpoint"), counted(preview["apps"], "application"))};
}

Lines shells(const Json& all) {
  Lines lines;
  for (const Json& shell : all) {
    if (lines.size() == kMostShells) {
      lines.push_back(fmt::format("and {} more", all.size() - kMostShells));
      break;
    }
    lines.push_back(fmt::format("{}: {} in {}, {:.0f} km, {:.1f} deg", text_of(shell["name"]),
                                counted(shell["satellites"], "satellite"), counted(shell["planes"], "plane"),
                                shell["altitude_m"].get<double>() / 1e3,
                                shell["inclination_deg"].get<double>()));
    if (shell["stragglers"] > 0)
      lines.back() += fmt::format("; {} off their plane's altitude", shell["stragglers"].get<int>());
  }
  return lines;
}

Lines left_out(const Json& objects) {
  std::map<std::string, Lines> by_reason;
  for (const Json& object : objects) {
    const std::string number = object["catalogue_number"].dump(), name = text_of(object["name"]);
    by_reason[object["reason"]].push_back(
        name.empty() || name == number ? number : fmt::format("{} ({})", name, number));
  }
  Lines lines;
  for (const auto& [reason, names] : by_reason)
    lines.push_back(
        fmt::format("{} {}: {}", fmt::group_digits(names.size()), reason, first_few(names, kMostNamed)));
  return lines;
}

void add_stations(const Json& shares, std::string_view kind, Lines& lines) {
  if (shares.empty()) return;
  std::multimap<double, std::string> gaps;
  for (const auto& [name, share] : shares.items()) {
    if (share < 1) gaps.emplace(share, name);
  }
  Lines names;
  for (const auto& [share, name] : gaps)
    names.push_back(fmt::format("{} ({})", name, share == 0 ? "never" : percent(share)));
  lines.push_back(names.empty() ? fmt::format("every {} always has a satellite", kind)
                                : fmt::format("{} without a satellite at times: {}",
                                              counted(names.size(), kind), first_few(names, kMostNamed)));
}

Lines coverage(const Json& preview) {
  const Json& shares = preview["coverage"];
  Lines lines{fmt::format("over the first {:g} s ({})", seconds_of(preview["surveyed"]["until_ns"]),
                          counted(preview["surveyed"]["slots"], "slot"))};
  constexpr size_t kMostGroups = 12;  // A matrix's cities can be thousands.
  if (shares["terminals"].size() > kMostGroups) {
    add_stations(shares["terminals"], "group", lines);
  } else {
    for (const auto& [name, share] : shares["terminals"].items())
      lines.push_back(fmt::format("{:.2f}% of \"{}\" have a satellite", 100 * share.get<double>(), name));
  }
  add_stations(shares["endpoints"], "endpoint", lines);
  add_stations(shares["gateways"], "gateway", lines);
  return lines;
}

Lines outages(const Json& shares) {
  Lines names;
  for (const char* const kind : {"endpoints", "terminals"}) {
    for (const auto& [name, share] : shares[kind].items())
      if (share > 0) names.push_back(fmt::format("{} ({:.2f}%)", name, 100 * share.get<double>()));
  }
  if (names.empty()) return {};
  Lines lines{"take this share of the time: " + first_few(names, kMostNamed)};
  if (const double dilation = shares["dilation"]; dilation > 1)
    lines.push_back(
        fmt::format("time.dilation = {0:g} makes them {0:g} times as frequent, and no shorter", dilation));
  return lines;
}

Lines missing_routes(const Json& routes) {
  Lines lines;
  for (const Json& route : routes) {
    lines.push_back(fmt::format("{} to {} at {:g} s: {}", text_of(route["from"]), text_of(route["to"]),
                                seconds_of(route["time_ns"]), text_of(route["reason"])));
  }
  return lines;
}

Lines traffic(const Json& flows) {
  if (flows["packets_per_s"] == 0) return {"no synthetic traffic"};
  const std::string when =
      flows["at_ns"] == 0 ? "" : fmt::format(", at its peak from {:g} s", seconds_of(flows["at_ns"]));
  const auto phase_of = [&](const std::string& loss) {
    return flows["phases"] == 1 || flows[loss] == 0
               ? ""
               : fmt::format(" in the phase from {:g} s", seconds_of(flows[loss + "_from_ns"]));
  };
  Lines lines{fmt::format("{} packets/s and {} hops/s{}", amount(flows["packets_per_s"]),
                          amount(flows["hops_per_s"]), when),
              fmt::format("a packet takes {:.1f} hops", flows["hops_per_packet"].get<double>())};
  if (!flows["mean_delay_ns"].is_null())
    lines.back() +=
        fmt::format(" and {:.1f} ms, of which {:.1f} ms is propagation",
                    1e3 * seconds_of(flows["mean_delay_ns"]), 1e3 * seconds_of(flows["propagation_ns"]));
  const auto unlinked = [&] { return fmt::format("for want of a link{}", phase_of("no_link")); };
  if (!flows["queue_full"].is_null()) {
    lines.push_back(fmt::format("{} lost to full queues ({} at terminals){}, {} {}",
                                percent(flows["queue_full"]), percent(flows["queue_full_at_terminals"]),
                                phase_of("queue_full"), percent(flows["no_link"]), unlinked()));
  } else if (!flows["no_link"].is_null()) {
    lines.push_back(fmt::format("{} lost {}", percent(flows["no_link"]), unlinked()));
  }
  if (const Lines causes = flows["unforeseen"]; !causes.empty())
    lines.push_back(fmt::format("only a run can give its delay{}, because of {}",
                                flows["queue_full"].is_null() ? " and loss" : "",
                                fmt::join(causes, " and ")));
  if (const size_t unseen = flows["phases_left_out"]; unseen > 0)
    lines.push_back(fmt::format("the lightest {} of its {} phases are not previewed", unseen,
                                flows["phases"].get<size_t>()));
  return lines;
}

std::string fullness(const Json& queue) {
  return fmt::format("{:.0f}% of {}",
                     100 * queue["offered_bps"].get<double>() / queue["rate_bps"].get<double>(),
                     amount(queue["rate_bps"], "bit/s"));
}

Lines cells(const Json& all) {
  Lines lines;
  for (const Json& cell : all) {
    if (lines.size() == kMostNamed) {
      lines.push_back(fmt::format("and {} more", all.size() - kMostNamed));
      break;
    }
    lines.push_back(fmt::format("{}: {}, {}; offered {} up and {} down", text_of(cell["name"]),
                                counted(cell["members"], "member"), text_of(cell["sharing"]),
                                fullness(cell["up"]), fullness(cell["down"])));
  }
  return lines;
}

Lines hot_spots(const Json& spots) {
  Lines lines;
  for (const Json& spot : spots) {
    const std::string name =
        spot.contains("node") ? text_of(spot["node"]) : text_of(spot["from"]) + " > " + text_of(spot["to"]);
    lines.push_back(fmt::format("{}: {}", fullness(spot), name));
  }
  return lines;
}

Lines pair_paths(const Json& all) {
  Lines lines;
  for (const Json& path : all) {
    if (lines.size() == kMostNamed) {
      lines.push_back(fmt::format("and {} more", all.size() - kMostNamed));
      break;
    }
    lines.push_back(fmt::format("{} to {}: loaded in {} of {}", text_of(path["from"]), text_of(path["to"]),
                                path["slots_loaded"].get<size_t>(), counted(path["slots"], "slot")));
    if (!path["fullest"].is_null())
      lines.back() += ", up to " + hot_spots(Json::array({path["fullest"]})).front();
    if (!path["lump_wait_ns"].is_null())
      lines.back() += fmt::format("; lumps add {:.2f} ms", 1e3 * seconds_of(path["lump_wait_ns"]));
  }
  return lines;
}

Lines sample(const Json& preview) {
  const Json& all = preview["sample"];
  if (all["of_waits"] == 1) return {};
  Lines lines{fmt::format("{:g}{}; the least is {:g}", all["of_waits"].get<double>(),
                          all["of_waits"] == all["given"] ? "" : " is advised", all["least"].get<double>())};
  const Json& paths = preview["paths"];
  const auto wait_of = [](const Json& path) { return std::pair{path["talks"], path["lump_wait_ns"]}; };
  if (const auto worst = std::max_element(
          paths.begin(), paths.end(), [&](const Json& a, const Json& b) { return wait_of(a) < wait_of(b); });
      worst != paths.end() && !(*worst)["lump_wait_ns"].is_null()) {
    lines.push_back(fmt::format(
        "its lumps add about {:.2f} ms to the mean wait from {} to {}, the most of the {}",
        1e3 * seconds_of((*worst)["lump_wait_ns"]), text_of((*worst)["from"]), text_of((*worst)["to"]),
        (*worst)["talks"] == true ? "talking pairs that were surveyed" : "pairs that were surveyed"));
  }
  Lines whole;
  for (const Json& entry : all["whole_entries"]) whole.push_back("traffic." + entry.dump());
  if (!whole.empty()) lines.push_back("these run whole: " + first_few(whole, kMostNamed));
  return lines;
}

Lines needs(const Json& hosts) {
  Lines lines;
  for (const Json& host : hosts) {
    std::string line =
        host["workers"].is_null()
            ? fmt::format("{:.1f} cores of forwarding", host["forwarding_cores"].get<double>())
            : fmt::format("{} ({})", counted(host["cores"], "core"), counted(host["workers"], "worker"));
    line += fmt::format(", {} of memory", amount(host["memory_bytes"], "B"));
    if (hosts.size() > 1) {
      line = fmt::format("{}: {}, {} of network ({} crossings/s)", text_of(host["name"]), line,
                         amount(host["network_bps"], "bit/s"), amount(host["crossings_per_s"]));
    }
    lines.push_back(line);
  }
  return lines;
}

Lines real(const Json& load) {
  if (load.is_null()) return {};
  return {
      fmt::format("{} at full rate, one for each terminal, would be {} packets/s",
                  counted(load["downloads"], "download"), amount(load["packets_per_s"])),
      fmt::format("that takes {:.1f} more cores to forward, and {:.1f} for applications; about {} would fit",
                  load["forwarding_cores"].get<double>(), load["application_cores"].get<double>(),
                  counted(load["most_downloads"], "such download"))};
}

Lines verdict(const Json& preview) {
  const Json& fit = preview["fit"];
  Lines lines = fit["problems"];
  if (fit["fits"]) {
    lines = {fit["headroom"].is_null() ? "yes"
                                       : fmt::format("yes, with room for {:g} times its synthetic traffic",
                                                     fit["headroom"].get<double>())};
    if (const Json& load = preview["real"]; !load.is_null() && load["most_downloads"] < load["downloads"])
      lines.push_back(fmt::format("but not if more than about {} of its {} download at full rate at once",
                                  load["most_downloads"].get<unsigned>(),
                                  counted(load["downloads"], "terminal")));
  } else {
    lines.insert(lines.begin(), "no; " + text_of(fit["remedy"]));
  }
  if (fit["advises_lead"])
    lines.emplace_back(
        "the network, or a stall on any host, may make real packets late: `--set background.lead=3s` hides "
        "them");
  if (!fit["exact_check_s"].is_null()) {
    lines.push_back(fmt::format("its check against the exact model would then take about {:g} s",
                                fit["exact_check_s"].get<double>()));
  }
  if (const Json fewer = fit.value("fewer_hosts", Json{}); !fewer.is_null())
    lines.push_back(fewer_hosts_advice(fewer, preview["needs"].size()));
  if (!preview["needs"].front()["measured"] && !fit["most_scale"].is_null())
    lines.emplace_back("this assumes a typical processor: `skein doctor` measures yours");
  return lines;
}

}  // namespace

std::string preview_text(const Json& preview) {
  std::string text = fmt::format("{} is valid, and runs for {:g} s\n", text_of(preview["name"]),
                                 seconds_of(preview["duration_ns"]));
  if (const Nanos epoch{preview["epoch_ns"].get<int64_t>()}; epoch != kUsualEpoch)
    text += headed("epoch", {fmt::format("{:g} ms", to_seconds(epoch) * 1e3)});
  text += headed("nodes", nodes(preview));
  text += headed("shells", shells(preview["shells"]));
  text += headed("left out", left_out(preview["left_out"]));
  text += headed("warnings", preview["warnings"].get<Lines>());
  text += headed("coverage", coverage(preview));
  text += headed("outages", outages(preview["outages"]));
  text += headed("cut off", missing_routes(preview["missing_routes"]));
  text += headed("traffic", traffic(preview["traffic"]));
  text += headed("cells", cells(preview["cells"]));
  text += headed("paths", pair_paths(preview["paths"]));
  text += headed("links", hot_spots(preview["busiest_links"]));
  text += headed("satellites", hot_spots(preview["busiest_satellites"]));
  text += headed("sample", sample(preview));
  text += headed("needs", needs(preview["needs"]));
  text += headed("real", real(preview["real"]));
  text += headed("fits", verdict(preview));
  return text;
}

}  // namespace skein
