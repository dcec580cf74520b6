#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "base/scheduler.hh"
#include "cluster/store/transfer.hh"

namespace skein {

// How a piece of work with one peer went.
struct Visit {
  HostId peer{};
  bool up = false;
  std::string problem;  // Empty if the work was done.

  bool succeeded() const { return problem.empty(); }
};

// The other hosts' stores. Thread-safe.
class StorePeers {
 public:
  using Work = std::function<void(HostId, Transfer&)>;

  StorePeers(Store& store, std::unique_ptr<StoreNetwork> network, Scheduler& scheduler);

  HostId self() const { return self_; }
  size_t count() const { return was_down_.size() - 1; }
  const std::string& name_of(HostId host) const { return network_->hosts()[index_of(host)]; }
  StoreNetwork& network() const { return *network_; }

  // Every host, this one too. All put them in the same order for one run, so that its objects gather in the
  // same places.
  std::vector<HostId> ranking_for(std::string_view run) const;
  // The peers in that order, except that those that did not answer last time come last.
  std::vector<HostId> in_order_for(std::string_view run) const;

  // The work is done again if the connection breaks, which shows whether the peer is still up. A link may
  // pass calls but no objects, so for a while after that it is tried before any work.
  Visit visit(HostId peer, const Work& work);
  std::vector<Visit> visit_together(const std::vector<HostId>& peers, const Work& work);
  // Keeps their order, and adds to `problems` why each of the others is not.
  std::vector<HostId> those_up(const std::vector<HostId>& peers, std::vector<std::string>& problems);
  bool was_down(HostId peer) const { return was_down_[index_of(peer)]; }

 private:
  // By the scheduler's clock.
  struct Link {
    std::atomic<Nanos> doubted_until{Nanos::min()}, shunned_until{Nanos::min()};
  };

  // Throws WireError if the link is doubted, and has failed its trial now or just before.
  std::unique_ptr<MessageChannel> dial(HostId peer);

  Store& store_;
  const std::unique_ptr<StoreNetwork> network_;
  Scheduler& scheduler_;
  const HostId self_;
  std::vector<std::atomic<bool>> was_down_;
  std::vector<Link> links_;
};

}  // namespace skein
