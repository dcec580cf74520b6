#include "cluster/run/balance_watch.hh"

#include <spdlog/spdlog.h>

namespace skein {

BalanceWatch::BalanceWatch(const RunPlan& plan, const ShardLayout& layout, Circumstances circumstances)
    : plan_(plan),
      layout_(layout),
      moves_freely_(circumstances.moves_freely()),
      balancer_(layout.placement.speeds, circumstances),
      advice_{layout.placement.speeds},
      recutter_(layout.network, layout.demand, layout.placement) {}

std::optional<MoveRequest> BalanceWatch::look(std::span<const Progress> hosts,
                                              const std::vector<HostId>& placement, RunTime placed_at,
                                              Nanos rebuild) {
  const HostSet up = take_reports(hosts, placement, placed_at);
  // A host that began with no satellites for its front's sake is not called back.
  const std::optional<HostId> front = layout_.placement.front;
  const HostSet spared =
      front && layout_.placement.speeds[index_of(*front)] == 0 ? only(*front) & ~working_ : 0;
  if (std::optional<Balancer::Advice> advice = balancer_.take_advice(up & ~spared, working_ & up)) {
    advice_ = std::move(*advice);
    is_urgent_ = !moves_freely_ || !advice_.relieved.empty();
  } else if (std::vector<double> speeds = balancer_.first_speeds(working_ & up); !speeds.empty()) {
    advice_.speeds = std::move(speeds);
  }

  // Time for a report to come, for the hosts to agree, and for a host that builds more slowly than this one.
  constexpr Nanos kToAgree = std::chrono::milliseconds{250};
  RunTime soonest{};
  for (const Progress& host : hosts) soonest = std::max(soonest, host.effort.progress);
  soonest += std::chrono::duration_cast<Nanos>(kToAgree * std::max(advice_.rate, 1.0)) + 2 * rebuild;

  if (search_.valid()) return take_found(soonest);
  if (survey_.valid()) {
    search_when_due(placement, soonest);
  } else if (std::exchange(is_urgent_, false)) {
    search_at_once(placement);
  } else if (moves_freely_ && (working_ & ~up) == 0 && soonest >= awaited_until_) {
    survey_for_next_cut(soonest);
  }
  return std::nullopt;
}

// Returns the hosts that are up. A free move leaves hosts' speeds as they were, unless some host comes or
// goes.
HostSet BalanceWatch::take_reports(std::span<const Progress> hosts, const std::vector<HostId>& placement,
                                   RunTime placed_at) {
  const bool has_moved = std::exchange(placed_at_, placed_at) != placed_at;
  if (has_moved) awaited_until_ = RunTime{};
  if (has_moved || working_ == 0) {
    const HostSet before = std::exchange(working_, 0);
    for (const HostId host : placement) working_ |= only(host);
    if (has_moved && (!moves_freely_ || working_ != before)) {
      balancer_.start_afresh(placed_at);
      is_urgent_ = false;
    }
  }
  HostSet up = first_hosts(hosts.size());
  for (const Progress& host : hosts) {
    balancer_.note(host.facts.host, host.effort);
    up &= ~host.lost;
  }
  for (const HostId host : hosts_in(first_hosts(hosts.size()) & ~up)) advice_.speeds[index_of(host)] = 0;
  return up;
}

void BalanceWatch::search_at_once(const std::vector<HostId>& placement) {
  for (const Laggard& laggard : advice_.relieved) {
    spdlog::info("run {}: {} should give up its satellites: {}", plan_.run,
                 plan_.hosts[index_of(laggard.host)], describe(laggard));
  }
  searched_for_ = placed_at_;
  from_ = RunTime{};
  until_ = kNever;
  search_ = std::async(std::launch::async, [this, placement, speeds = advice_.speeds] {
    return better_placement(recutter_.cutter(), placement, speeds);
  });
}

void BalanceWatch::survey_for_next_cut(RunTime soonest) {
  constexpr double kMostlyIdle = 0.2;
  const Network& network = layout_.network;
  const RunTime from = next_cut_time(network, std::max(from_, placed_at_), soonest, advice_.rate);
  // The run's pace may be another by then.
  if (from - soonest > 3 * kBetweenCuts * std::max(advice_.rate, 1.0)) return;
  if (from + kBetweenCuts / 3 > layout_.end || advice_.occupied < kMostlyIdle) return;
  searched_for_ = placed_at_;
  from_ = from;
  until_ = next_cut_time(network, from, from, advice_.rate);
  survey_ =
      std::async(std::launch::async, [this, from, until = until_] { recutter_.cutter_for(from, until); });
}

// The load is surveyed early and cut late, so that the hosts' speeds are fresh. A move takes about as long as
// `kCost` of the time between two, and saves only time in which a host is busy.
void BalanceWatch::search_when_due(const std::vector<HostId>& placement, RunTime soonest) {
  constexpr double kCost = 0.04;
  constexpr Nanos kBetweenLooks = std::chrono::milliseconds{100};
  if (survey_.wait_for(Nanos{0}) != std::future_status::ready) return;
  if (!is_outdated() && from_ - soonest > (search_time_ * 3 / 2 + kBetweenLooks) * advice_.rate) return;
  survey_.get();
  if (is_outdated() || std::ranges::max(advice_.speeds) <= 0) {
    from_ = RunTime{};
    return;
  }
  search_ = std::async(std::launch::async, [this, placement, advice = advice_] {
    const auto start = std::chrono::steady_clock::now();
    auto found = better_placement(recutter_.cutter(), placement, advice.speeds,
                                  1 + kCost / std::min(advice.occupied, 1.0));
    search_time_ = std::chrono::steady_clock::now() - start;
    return found;
  });
}

// No change can hold before one that is agreed, so a move is asked for as late as it can be.
std::optional<MoveRequest> BalanceWatch::take_found(RunTime soonest) {
  const bool is_outdated = this->is_outdated();
  if ((soonest < from_ && !is_outdated) || search_.wait_for(Nanos{0}) != std::future_status::ready)
    return std::nullopt;
  std::optional<std::vector<HostId>> found = search_.get();
  if (is_outdated) from_ = RunTime{};
  if (!found || is_outdated || soonest > until_) return std::nullopt;
  awaited_until_ = soonest + kBetweenCuts;
  return MoveRequest{std::move(*found), layout_.network.epoch_at(from_)};
}

}  // namespace skein
