#include "cluster/run/balance_watch.hh"

#include <spdlog/spdlog.h>

namespace skein {

std::optional<std::vector<HostId>> BalanceWatch::look(std::span<const Progress> hosts,
                                                      const std::vector<HostId>& placement,
                                                      RunTime placed_at) {
  const bool has_moved = std::exchange(placed_at_, placed_at) != placed_at;
  if (has_moved) balancer_.start_afresh(placed_at);
  if (has_moved || working_ == 0) {
    working_ = 0;
    for (const HostId host : placement) working_ |= only(host);
  }
  HostSet up = first_hosts(hosts.size());
  for (const Progress& host : hosts) {
    balancer_.note(host.facts.host, host.effort);
    up &= ~host.lost;
  }
  if (search_.valid()) {
    if (search_.wait_for(Nanos{0}) != std::future_status::ready) return std::nullopt;
    std::optional<std::vector<HostId>> found = search_.get();
    return searched_for_ == placed_at ? found : std::nullopt;
  }
  if (std::optional<Balancer::Advice> advice = balancer_.take_advice(up, working_ & up)) {
    for (const Laggard& laggard : advice->relieved) {
      spdlog::info("run {}: {} should give up its satellites: {}", plan_.run,
                   plan_.hosts[index_of(laggard.host)], describe(laggard));
    }
    searched_for_ = placed_at;
    search_ = std::async(std::launch::async, [this, placement, speeds = std::move(advice->speeds)] {
      return better_placement(cutter_, placement, speeds);
    });
  }
  return std::nullopt;
}

}  // namespace skein
