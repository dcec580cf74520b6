#include "tools/client/lineup.hh"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "model/placement/front_placement.hh"

namespace skein {
namespace {

bool loses_pace_to_network(const Showing& showing) {
  return !showing.pace.is_kept() &&
         std::ranges::count(showing.laggards, Laggard::Fault::kNetwork, &Laggard::fault) > 0;
}

double share_behind(const Showing& showing) {
  double most = 0;
  for (const Rehearsed& report : showing.reports)
    most = std::max(most, to_seconds(report.effort.behind) / to_seconds(report.effort.span));
  return most;
}

bool is_no_worse(const Showing& fewer, const Showing& more) {
  constexpr double kNoise = 0.05;
  return fewer.pace.is_kept() && (!more.pace.is_kept() || share_behind(fewer) <= share_behind(more) + kNoise);
}

// Before a run is called late, the hosts are tried even without those that seem to be needed.
std::vector<HostSpec> without_laggards(const Showing& showing, bool even_needed) {
  std::vector<HostSpec> rest = showing.hosts;
  for (const Laggard& laggard : showing.laggards) {
    const std::string& name = showing.hosts[index_of(laggard.host)].name;
    if (!laggard.is_needed || (even_needed && laggard.fault == Laggard::Fault::kNetwork))
      std::erase_if(rest, [&](const HostSpec& host) { return host.name == name; });
  }
  return rest;
}

// A guest's network may be a program on its own cores, or the hypervisor's work.
std::optional<double> network_cores_of(const Showing& showing, size_t host) {
  if (host >= showing.reports.size()) return std::nullopt;
  const Rehearsed& report = showing.reports[host];
  return to_seconds(report.others_cpu + report.stolen) / to_seconds(report.effort.span);
}

// Shares of the time. A thread loses its part of what the hypervisor takes.
double noise_of(const Showing& showing, size_t host) {
  const Pace::Host& pace = showing.pace.hosts[host];
  return pace.stalled +
         pace.stolen_cores / static_cast<double>(std::max<size_t>(showing.reports[host].cores.size(), 1));
}

}  // namespace

Lineup choose_lineup_for_lead(Showing showing, const Scenario& scenario) {
  Lineup lineup{.hosts = showing.hosts};
  std::vector<std::string> names;
  size_t quietest = 0;
  for (size_t host = 0; host < showing.hosts.size(); ++host) {
    names.push_back(showing.hosts[host].name);
    lineup.forms.push_back({.speed = host < showing.speeds.size() ? showing.speeds[host] : 0,
                            .network_cores = network_cores_of(showing, host)});
    if (noise_of(showing, host) < noise_of(showing, quietest)) quietest = host;
  }
  HostForm& front =
      lineup.forms[index_of(host_asked_for_front(scenario, names).value_or(static_cast<HostId>(quietest)))];
  front.has_front = true;
  front.rests = front_rests(scenario, names.size(), showing.reports.front().is_light);
  lineup.showings.push_back(std::move(showing));
  return lineup;
}

Lineup choose_lineup(const std::vector<HostSpec>& hosts,
                     const std::function<Showing(const std::vector<HostSpec>&)>& rehearse,
                     const std::function<bool(const HostSpec&)>& must_stay, bool all_work) {
  Lineup lineup;
  size_t best = 0;
  for (std::vector<HostSpec> rest = hosts;
       lineup.showings.empty() || rest.size() < lineup.showings.back().hosts.size();) {
    const Showing& showing = lineup.showings.emplace_back(rehearse(rest));
    if (is_no_worse(showing, lineup.showings[best])) best = lineup.showings.size() - 1;
    if (!all_work) rest = without_laggards(showing, !lineup.showings[best].pace.is_kept());
  }

  std::map<std::string, std::string> complaints;
  for (const Showing& showing : std::span{lineup.showings}.first(best + 1)) {
    for (const Laggard& laggard : showing.laggards)
      complaints[showing.hosts[index_of(laggard.host)].name] = "in a rehearsal " + describe(laggard);
  }
  const Showing& chosen = lineup.showings[best];
  for (const HostSpec& host : hosts) {
    const auto at = static_cast<size_t>(std::ranges::find(chosen.hosts, host.name, &HostSpec::name) -
                                        chosen.hosts.begin());
    const HostForm form{.speed = at < chosen.speeds.size() ? chosen.speeds[at] : 0,
                        .is_slow = complaints.contains(host.name),
                        .rests = at == chosen.hosts.size(),
                        .network_cores = network_cores_of(chosen, at)};
    if (form.rests && !must_stay(host)) {
      lineup.left_out.push_back(host.name);
      lineup.notes.push_back(fmt::format("leaving {} out: {}", host.name, complaints[host.name]));
      continue;
    }
    lineup.hosts.push_back(host);
    lineup.forms.push_back(form);
    if (!form.is_slow) continue;
    lineup.notes.push_back(fmt::format("{} is named or needed, but {}: {}", host.name,
                                       form.rests ? "gets no satellites" : "may make the run late",
                                       complaints[host.name]));
  }

  if (loses_pace_to_network(chosen)) {
    lineup.notes.push_back(fmt::format(
        "the run will be `late`: these hosts fall {:.0f} ms further behind each "
        "second, and fewer cannot carry the load. Use a quicker network, larger hosts, or background.lead",
        1e3 * chosen.pace.drift));
  }
  return lineup;
}

}  // namespace skein
