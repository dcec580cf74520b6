#include "tools/client/audition.hh"

#include <algorithm>
#include <set>
#include <thread>

#include "model/scenario/load.hh"
#include "tools/client/rehearser.hh"

namespace skein {
namespace {

Showing judge_showing(const std::vector<HostSpec>& hosts, std::vector<Rehearsed> reports, Pace pace) {
  std::set<std::string> machines;
  std::set<Cores> cores;
  for (const Rehearsed& report : reports) {
    machines.insert(report.machine);
    cores.insert(report.cores);
  }
  const Circumstances circumstances{.is_light = reports.front().is_light,
                                    .share_a_machine = machines.size() == 1,
                                    .ignores_stalls = machines.size() == 1 && cores.size() == 1};
  std::vector<double> speeds = speeds_of(pace, first_hosts(hosts.size()));
  std::vector<Laggard> laggards = find_laggards(pace, first_hosts(hosts.size()), speeds, circumstances);
  if (circumstances.is_light) speeds.clear();
  return {hosts, std::move(reports), std::move(pace), std::move(speeds), std::move(laggards)};
}

Showing watch_rehearsal(Rehearser& rehearser, const std::vector<HostSpec>& hosts, Nanos spell) {
  const HostSet all = first_hosts(hosts.size());
  PaceMeter meter(static_cast<unsigned>(hosts.size()), spell / 2);
  size_t bad = 0;
  for (Deadline limit = after(Hold::kLapsesAfter + 4 * PaceMeter::kFewestSpells * spell);
       after(Nanos{0}) < limit;) {
    std::this_thread::sleep_for(spell);
    std::vector<Rehearsed> reports = rehearser.reports();
    for (const HostId host : hosts_in(all)) meter.note(host, reports[index_of(host)].effort);
    std::optional<Pace> pace = meter.take(all, all);
    if (!pace) continue;
    Showing showing = judge_showing(hosts, std::move(reports), std::move(*pace));
    if ((showing.pace.is_kept() && showing.laggards.empty()) || ++bad > PaceMeter::kFewestSpells)
      return showing;
  }
  throw std::runtime_error("a host's engine stood still");
}

}  // namespace

Lineup audition(const HostDirectory& directory, const std::vector<HostSpec>& hosts,
                const ScenarioBundle& bundle, const RunOptions& options, Nanos length) {
  // The network fills during the first.
  constexpr int64_t kSpells = PaceMeter::kFewestSpells + 1;
  const Nanos spell = std::max<Nanos>(length / kSpells, std::chrono::milliseconds{100});
  const auto rehearse = [&](const std::vector<HostSpec>& some) {
    Rehearser rehearser(directory, some, bundle, options, 2 * kSpells * spell);
    return watch_rehearsal(rehearser, some, spell);
  };
  const Scenario scenario = load_bundle(bundle);
  if (scenario.background.has_lead()) return choose_lineup_for_lead(rehearse(hosts), scenario);
  const auto must_stay = [&](const HostSpec& host) {
    return options.keeps_hosts || std::ranges::count(scenario.endpoints, host.name, &Endpoint::host) > 0;
  };
  return choose_lineup(hosts, rehearse, must_stay, options.no_moves);
}

}  // namespace skein
