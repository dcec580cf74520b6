#include "cluster/run/balance_watch.hh"

#include <numeric>

#include "model/placement/load_forecast.hh"

namespace skein {
namespace {

Labour effort_of(const HostFacts& facts) {
  const Totals& totals = facts.latest.totals;
  const uint64_t crossings = std::reduce(totals.synthetic_sent.begin(), totals.synthetic_sent.end()) +
                             std::reduce(totals.synthetic_received.begin(), totals.synthetic_received.end());
  return {.time = facts.latest.time,
          .work = static_cast<double>(totals.releases.total) +
                  (1 + kEntryCost) * static_cast<double>(totals.synthetic.offered) +
                  kGatewayCost * static_cast<double>(totals.synthetic.delivered) +
                  kCrossingCost * static_cast<double>(crossings),
          .busy_s = facts.waits.mean_load * to_seconds(facts.waits.span),
          .holding_s = to_seconds(facts.waits.for_workers),
          .behind_s = to_seconds(facts.waits.behind)};
}

}  // namespace

std::optional<std::vector<HostId>> BalanceWatch::look(std::span<const Progress> hosts,
                                                      const std::vector<HostId>& placement,
                                                      RunTime placed_at) {
  if (std::exchange(placed_at_, placed_at) != placed_at) balancer_.start_afresh(placed_at);
  for (const Progress& host : hosts) {
    if (host.facts.latest.time == host.facts.waits.time)
      balancer_.note(host.facts.host, effort_of(host.facts));
  }
  if (search_.valid()) {
    if (search_.wait_for(Nanos{0}) != std::future_status::ready) return std::nullopt;
    std::optional<std::vector<HostId>> found = search_.get();
    return searched_for_ == placed_at ? found : std::nullopt;
  }
  if (std::optional<std::vector<double>> speeds = balancer_.take_speeds()) {
    searched_for_ = placed_at;
    search_ = std::async(std::launch::async, [this, placement, speeds = std::move(*speeds)] {
      return better_placement(cutter_, placement, speeds);
    });
  }
  return std::nullopt;
}

}  // namespace skein
