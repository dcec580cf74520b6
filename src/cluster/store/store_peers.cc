#include "cluster/store/store_peers.hh"

#include <xxhash.h>

#include <algorithm>

#include "base/random.hh"
#include "cluster/transport/errors.hh"
#include "cluster/transport/version_refusal.hh"

namespace skein {
namespace {

// One save makes many calls, and each would wait anew.
constexpr Nanos kDoubtedFor = std::chrono::minutes{2}, kShunnedFor = std::chrono::seconds{5};

}  // namespace

StorePeers::StorePeers(Store& store, std::unique_ptr<StoreNetwork> network, Scheduler& scheduler)
    : store_(store),
      network_(std::move(network)),
      scheduler_(scheduler),
      self_(network_->self()),
      was_down_(network_->hosts().size()),
      links_(was_down_.size()) {}

std::vector<HostId> StorePeers::ranking_for(std::string_view run) const {
  const uint64_t run_key = XXH3_64bits(run.data(), run.size());
  std::vector<HostId> hosts;
  hosts.reserve(was_down_.size());
  for (size_t host = 0; host < was_down_.size(); ++host) hosts.push_back(static_cast<HostId>(host));
  std::ranges::sort(hosts, {}, [&](HostId host) { return key_of(run_key, index_of(host)); });
  return hosts;
}

std::vector<HostId> StorePeers::in_order_for(std::string_view run) const {
  std::vector<HostId> peers = ranking_for(run);
  std::erase(peers, self_);
  std::stable_partition(peers.begin(), peers.end(), [this](HostId peer) { return !was_down(peer); });
  return peers;
}

std::unique_ptr<MessageChannel> StorePeers::dial(HostId peer) {
  Link& link = links_[index_of(peer)];
  const auto lossy = [&] {
    return WireError(name_of(peer) + " answers, but the network to it loses too many packets");
  };
  if (scheduler_.now() < link.shunned_until.load()) throw lossy();
  std::unique_ptr<MessageChannel> channel = network_->dial(peer, kHostSilence);
  try {
    if (scheduler_.now() < link.doubted_until.load()) Transfer{store_, *channel}.try_link();
  } catch (const WireError&) {
    link.shunned_until = scheduler_.now() + kShunnedFor;
    throw lossy();
  }
  return channel;
}

Visit StorePeers::visit(HostId peer, const Work& work) {
  Visit result{.peer = peer};
  for (int attempt = 0; attempt < 2; ++attempt) {
    result = {.peer = peer};
    try {
      const std::unique_ptr<MessageChannel> channel = dial(peer);
      Transfer transfer{store_, *channel};
      result.up = true;
      work(peer, transfer);
    } catch (const Refused& refusal) {
      // No run starts beside a host of another version, and its copies of earlier ones are only out of sight.
      result = {peer, !is_of_other_version(refusal.what()), refusal.what()};
    } catch (const WireError& error) {
      result.problem = result.up ? name_of(peer) + ": " + error.what() : error.what();
      if (result.up) {
        links_[index_of(peer)].doubted_until = scheduler_.now() + kDoubtedFor;
        continue;
      }
    } catch (const std::runtime_error& error) {
      result.problem = name_of(peer) + ": " + error.what();
    }
    break;
  }
  was_down_[index_of(peer)] = !result.up;
  return result;
}

std::vector<Visit> StorePeers::visit_together(const std::vector<HostId>& peers, const Work& work) {
  std::vector<Visit> visits(peers.size());
  scheduler_.run_together(peers.size(), [&](size_t at) { visits[at] = visit(peers[at], work); });
  return visits;
}

std::vector<HostId> StorePeers::those_up(const std::vector<HostId>& peers,
                                         std::vector<std::string>& problems) {
  std::vector<HostId> up;
  for (const Visit& visit : visit_together(peers, [](HostId, Transfer&) {})) {
    visit.up ? up.push_back(visit.peer) : problems.push_back(visit.problem);
  }
  return up;
}

}  // namespace skein
