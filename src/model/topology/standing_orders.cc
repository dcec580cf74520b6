#include "model/topology/standing_orders.hh"

#include <algorithm>

namespace skein {
namespace {

StandingOrders::Terminals with_terminals(StandingOrders::Terminals all,
                                         const std::vector<SkyOrders::Terminal>& newer) {
  const auto is_before = [](const auto& a, const auto& b) { return a.terminal < b.terminal; };
  const auto is_same = [](const auto& a, const auto& b) { return a.terminal == b.terminal; };
  all.insert(all.begin(), newer.rbegin(), newer.rend());
  const auto older = all.begin() + std::ssize(newer);
  std::stable_sort(all.begin(), older, is_before);
  std::inplace_merge(all.begin(), older, all.end(), is_before);
  all.erase(std::unique(all.begin(), all.end(), is_same), all.end());
  std::erase_if(all, [](const SkyOrders::Terminal& one) { return one.satellite == kNoNode; });
  return all;
}

}  // namespace

StandingOrders StandingOrders::after(const SkyOrders& orders, uint64_t epoch, uint64_t setup_epochs) const {
  StandingOrders next = *this;
  std::erase_if(next.cuts, [&](uint64_t cut) { return cut <= epoch; });
  next.cuts.insert(next.cuts.begin(), epoch);
  if (!orders.terminals.empty()) {
    next.terminals =
        std::make_shared<Terminals>(with_terminals(terminals ? *terminals : Terminals{}, orders.terminals));
  }
  if (orders.links.empty()) return next;

  const uint64_t ready_epoch = epoch == 0 ? 0 : epoch + setup_epochs;
  Links all = links ? *links : Links{};
  for (const SkyOrders::Link& order : orders.links) {
    Link& link = all[std::minmax(order.a, order.b)];
    if (order.is_on && link.is_on) continue;
    link = {order.is_on, link.was_off || !order.is_on, ready_epoch,
            link.is_on && link.ready_epoch < epoch ? epoch : link.last_ended};
    if (order.is_on && next.cuts.back() < ready_epoch) next.cuts.push_back(ready_epoch);
  }
  next.links = std::make_shared<Links>(std::move(all));
  return next;
}

const StandingOrders::Link* StandingOrders::find(SatellitePair ends) const {
  if (!links) return nullptr;
  const auto found = links->find(ends);
  return found == links->end() ? nullptr : &found->second;
}

}  // namespace skein
