#include "dataplane/exchange/exchange.hh"

namespace skein {

Exchange::WorkerQueues::WorkerQueues(unsigned workers, unsigned hosts, RealPool& pool)
    : from_hosts(kRingCapacity), mailbox(pool) {
  for (unsigned worker = 0; worker < workers; ++worker) to_worker.emplace_back(kRingCapacity / 8);
  for (unsigned host = 0; host < hosts; ++host) to_host.emplace_back(kRingCapacity);
}

Exchange::Exchange(unsigned workers, unsigned hosts, RealPool& pool) {
  for (unsigned worker = 0; worker < workers; ++worker) worker_queues_.emplace_back(workers, hosts, pool);
  for (unsigned queue = 0; queue < kQueued.size() * hosts; ++queue) real_to_.emplace_back(pool);
}

}  // namespace skein
