#include "dataplane/engine/worker_slabs.hh"

#include "model/placement/slabs.hh"

namespace skein {

std::vector<uint8_t> WorkerSlabs::cut(const Slot& slot) const {
  const std::vector<HostId>& host_of = slot.host_of;
  std::vector<uint8_t> worker_of(host_of.size());
  if (setup_.threads.slabs() == 1) return worker_of;

  const std::vector<double> work = forecast_.work_of_satellites(slot);
  std::vector<double> work_here;
  for (size_t satellite = 0; satellite < host_of.size(); ++satellite) {
    if (host_of[satellite] == setup_.host) work_here.push_back(work[satellite]);
  }
  const std::vector<uint8_t> slabs = cut_slabs(work_here, setup_.threads.slabs());
  auto slab = slabs.begin();
  for (size_t satellite = 0; satellite < host_of.size(); ++satellite) {
    if (host_of[satellite] == setup_.host) worker_of[satellite] = *slab++;
  }
  return worker_of;
}

}  // namespace skein
