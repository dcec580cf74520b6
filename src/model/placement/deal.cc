#include "model/placement/deal.hh"

#include <algorithm>

#include "model/topology/logarithm.hh"

namespace skein {
namespace {

constexpr uint32_t kNone = UINT32_MAX;
// As shares of the load: with as many cuts as hosts, and with every group away from home.
constexpr double kCutPrice = 0.07, kMovePrice = 0.1;

}  // namespace

Deal::Deal(std::span<const SatelliteGroup> groups, std::span<const double> speeds,
           std::vector<uint32_t> host_of, std::span<const uint32_t> homes, Power power)
    : groups_(groups),
      homes_(homes),
      power_(static_cast<unsigned>(power)),
      hosts_(speeds.size()),
      host_of_(std::move(host_of)) {
  for (size_t host = 0; host < hosts_.size(); ++host) {
    hosts_[host] = {sum_of(speeds) / speeds[host], std::vector<double>(groups[0].work.size()),
                    std::vector<double>(groups.size())};
  }
  for (uint32_t group = 0; group < groups.size(); ++group) {
    for (const auto& [partner, cost] : groups[group].partners) parting_cost_[group] += cost;
    shift(group, hosts_[host_of_[group]], 1);
    price_ += price_of_cuts(group) / 2 + price_of_moving(group);
  }
  for (Host& host : hosts_) load_cost_ += host.cost = cost_after(host, kNone, kNone);
}

void Deal::improve(Random& random) {
  const auto count = static_cast<uint32_t>(groups_.size());
  const uint32_t tries = std::min(600 * count, 200'000U);
  const double hottest = 0.02 * cost() / static_cast<double>(hosts_.size());
  for (uint32_t left = tries; left > 0; --left) {
    const uint32_t group = random.below(count), kind = random.below(6);
    const std::vector<uint32_t>& linked = groups_[group].linked;
    const uint32_t other = kind < 4 && !linked.empty()
                               ? linked[random.below(static_cast<uint32_t>(linked.size()))]
                               : random.below(count);
    if (host_of_[group] == host_of_[other]) continue;
    const double warmth = static_cast<double>(left) / tries;
    try_move(group, host_of_[other], kind == 5 || hosts_[host_of_[group]].groups == 1 ? other : kNone,
             hottest * warmth * warmth * exponential(random.bits()));
  }
}

// Regions that trade no packets could not even their hosts out through partners alone.
void Deal::refine(Random& random, unsigned rounds, double heat) {
  constexpr uint32_t kAnyHostOneIn = 8;
  for (unsigned left = rounds; left-- > 0;) {
    const double allowance = 2 * power_ * heat * left / rounds;  // Traffic costs two hosts.
    for (uint32_t group = 0; group < groups_.size(); ++group) {
      const auto& partners = groups_[group].partners;
      const uint32_t away =
          partners.empty() || random.below(kAnyHostOneIn) == 0
              ? random.below(static_cast<uint32_t>(hosts_.size()))
              : host_of_[partners[random.below(static_cast<uint32_t>(partners.size()))].first];
      if (away == host_of_[group] || hosts_[host_of_[group]].groups == 1) continue;
      try_move(group, away, kNone, allowance * cost() * parting_cost_[group] * exponential(random.bits()));
    }
  }
}

// `back` is one of that host's groups, which changes places with it, or kNone.
void Deal::try_move(uint32_t group, uint32_t away, uint32_t back, double most_loss) {
  const uint32_t home = host_of_[group];
  Host &from = hosts_[home], &to = hosts_[away];
  const double from_cost = cost_after(from, back, group), to_cost = cost_after(to, group, back);
  const double load_cost = load_cost_ + from_cost + to_cost - from.cost - to.cost;
  double price = price_ + relabel(group, away);
  price += relabel(back, home);
  if (cost_of(load_cost, price) - cost() >= most_loss) {
    relabel(group, home);
    relabel(back, away);
    return;
  }
  shift(group, from, -1);
  shift(group, to, 1);
  if (back != kNone) {
    shift(back, to, -1);
    shift(back, from, 1);
  }
  from.cost = from_cost;
  to.cost = to_cost;
  load_cost_ = load_cost;
  price_ = price;
}

double Deal::raised(double value) const {
  for (unsigned power = 1; power < power_; power *= 2) value *= value;
  return value;
}

double Deal::cost() const { return cost_of(load_cost_, price_); }

std::vector<double> Deal::loads() const {
  std::vector<double> loads;
  loads.reserve(hosts_.size());
  for (const Host& host : hosts_)
    loads.push_back((sum_of(host.work) / static_cast<double>(host.work.size()) + host.crossings) *
                    host.slowness);
  return loads;
}

double Deal::busiest() const {
  std::vector<double> most(groups_[0].work.size());
  for (const Host& host : hosts_) {
    for (size_t slot = 0; slot < most.size(); ++slot)
      most[slot] = std::max(most[slot], (host.work[slot] + host.crossings) * host.slowness);
  }
  return sum_of(most) / static_cast<double>(most.size());
}

double Deal::price_of_cuts(uint32_t group) const {
  const auto is_away = [&](uint32_t other) { return host_of_[other] != host_of_[group]; };
  const auto cuts = static_cast<double>(std::ranges::count_if(groups_[group].linked, is_away));
  return kCutPrice * cuts / static_cast<double>(hosts_.size());
}

double Deal::price_of_moving(uint32_t group) const {
  return homes_.empty() || homes_[group] == host_of_[group] ? 0 : kMovePrice * groups_[group].mean;
}

// Returns what that adds to the price.
double Deal::relabel(uint32_t group, uint32_t host) {
  if (group == kNone) return 0;
  const double before = price_of_cuts(group) + price_of_moving(group);
  host_of_[group] = host;
  return price_of_cuts(group) + price_of_moving(group) - before;
}

// What a group adds to a host's crossings, or takes from them by going.
double Deal::crossings_of(uint32_t group, const Host& host) const {
  return group == kNone ? 0 : parting_cost_[group] - 2 * host.saved[group];
}

double Deal::cost_after(const Host& host, uint32_t comes, uint32_t goes) const {
  double crossings = host.crossings + crossings_of(comes, host) - crossings_of(goes, host);
  if (comes != kNone && goes != kNone) {
    const auto& partners = groups_[comes].partners;
    const auto found = std::ranges::lower_bound(partners, std::pair{goes, 0.0});
    if (found != partners.end() && found->first == goes) crossings += 2 * found->second;
  }
  double sum = 0;
  for (size_t slot = 0; slot < host.work.size(); ++slot) {
    const auto work_of = [&](uint32_t group) { return group == kNone ? 0 : groups_[group].work[slot]; };
    sum += raised((host.work[slot] + work_of(comes) - work_of(goes) + crossings) * host.slowness);
  }
  return sum / host.slowness;
}

// `sign` is 1 for a group that comes and -1 for one that goes.
void Deal::shift(uint32_t group, Host& host, int sign) {
  host.crossings += sign * crossings_of(group, host);
  host.groups += sign;
  for (size_t slot = 0; slot < host.work.size(); ++slot) host.work[slot] += sign * groups_[group].work[slot];
  for (const auto& [partner, cost] : groups_[group].partners) host.saved[partner] += sign * cost;
}

void keep_better(Deal& kept, Deal other) {
  if (other.cost() < kept.cost() * (1 - 1e-9)) kept = std::move(other);
}

}  // namespace skein
