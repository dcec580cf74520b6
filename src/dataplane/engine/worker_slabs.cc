#include "dataplane/engine/worker_slabs.hh"

#include "model/placement/slabs.hh"

namespace skein {

std::vector<uint8_t> WorkerSlabs::cut(const Slot& slot) const {
  if (setup_.threads.slabs() == 1) return std::vector<uint8_t>(slot.host_of.size());
  return slabs_in(slot, setup_.host, forecast_.work_of_satellites(slot), setup_.threads.slabs());
}

std::optional<RouteShare> WorkerSlabs::route_share() const {
  if (setup_.placement.hosts == 1) return std::nullopt;
  RouteShare share{setup_.host};
  share.is_whole = setup_.network.scenario().background.has_lead() || !setup_.demand.whole_flows().empty();
  if (share.is_whole || setup_.threads.slabs() == 1) return share;
  for (const SampledFlow& sample : forecast_.samples())
    share.flows.emplace_back(sample.flow.from, sample.flow.to);
  return share;
}

}  // namespace skein
