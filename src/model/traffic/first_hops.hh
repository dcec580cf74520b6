#pragma once

#include <bit>
#include <functional>
#include <optional>

#include "model/topology/cells.hh"
#include "model/traffic/birth.hh"
#include "model/traffic/blocks.hh"
#include "model/traffic/busy_uplinks.hh"
#include "model/traffic/connections.hh"

namespace skein {

// Which packets are born on this host: those whose first satellite is here.
struct LocalShare {
  unsigned hosts = 1;
  HostId host{};
  unsigned workers = 1;
  // With several hosts, trades uplinks with the others before a block is drawn. Any thread calls it until it
  // returns true, and some may again after that.
  std::function<bool(const Epoch&, const Block&, BusyUplinks&)> move_uplinks;
  // The worker that takes the births of a cell's members, if it is this host's. The `lost` count as down.
  std::function<std::optional<unsigned>(uint32_t cell, RunTime time, HostSet lost)> keeper_of =
      [](uint32_t, RunTime, HostSet) { return 0U; };
  // Connections::keepers_of_terminals(), or null. Those keepers take their terminals' births as cells do.
  const uint16_t* keepers_of_terminals = nullptr;
};

// Finds where flows' packets start in one slot. It holds the tables' addresses, so that a loop need not.
class FirstHops {
 public:
  struct Start {
    NodeId router{};
    Birth::Kind kind = Birth::Kind::kForRouter;  // A terminal with no satellite has its births dropped.
    bool is_here = false;
    unsigned worker = 0;  // If it is here.
  };

  // The flows of the `lost` hosts are shared among the others, which can only count their births.
  FirstHops(const Network& network, const Slot& slot, RunTime now, const LocalShare& share, HostSet lost = 0)
      : network_(network),
        has_keepers_(!network.scenario().cells.empty() || share.keepers_of_terminals != nullptr),
        share_(share),
        now_(now),
        host_(share.host),
        lost_(lost),
        routers_(network.routers()),
        routes_(slot.routes),
        first_link_(slot.first_link.data()),
        links_(slot.links.data()),
        column_of_(slot.column_of.data()),
        satellite_of_(slot.satellite_of.data()),
        host_of_(slot.host_of.data()),
        worker_of_(slot.worker_of.data()) {}

  uint32_t terminal(const Flow& flow) const { return index_of(flow.from) - routers_; }
  uint32_t column(const Flow& flow) const { return column_of_[index_of(flow.to)]; }
  template <bool kFromGateway>
  [[gnu::always_inline]] void prefetch(const Flow& flow) const {
    __builtin_prefetch(&column_of_[index_of(flow.to)]);
    if constexpr (!kFromGateway) __builtin_prefetch(&satellite_of_[terminal(flow)]);
  }

  // Or from a satellite.
  [[gnu::always_inline]] Start from_gateway(const Flow& flow, uint32_t number) const {
    if (network_.is_satellite(flow.from)) [[unlikely]]
      return under(flow.from, flow.from);
    const uint8_t port = routes_.port(flow.from, column(flow), [number] { return SplitKey{number}; });
    if (port >= RouteTable::kHere) [[unlikely]]
      return without_satellite(flow, flow.from, Birth::Kind::kForRouter);
    return under(links_[first_link_[index_of(flow.from)] + port].to, flow.from);
  }

  [[gnu::always_inline]] Start from_terminal(const Flow& flow) const {
    if (const std::optional<uint32_t> number = has_keepers_ ? keeper_of_sender(flow) : std::nullopt)
        [[unlikely]] {
      const std::optional<unsigned> keeper = share_.keeper_of(*number, now_, lost_);
      return {NodeId{}, Birth::Kind::kForCell, keeper.has_value(), keeper.value_or(0)};
    }
    const NodeId satellite = satellite_of_[terminal(flow)];
    if (satellite == kNoNode) [[unlikely]]
      return without_satellite(flow, NodeId{}, Birth::Kind::kDropped);
    return under(satellite, satellite);
  }

 private:
  std::optional<uint32_t> keeper_of_sender(const Flow& flow) const {
    const uint16_t* const keepers = share_.keepers_of_terminals;
    if (keepers != nullptr && keepers[terminal(flow)] != Connections::kNoKeeper)
      return keepers[terminal(flow)];
    return cell_of(network_, flow.from);
  }
  bool is_here(uint32_t satellite) const {
    if (lost_ != 0 && contains(lost_, host_of_[satellite])) [[unlikely]] {
      const HostSet left = first_hosts(share_.hosts) & ~lost_;
      return contains(left, host_) &&
             static_cast<int>(satellite) % std::popcount(left) == std::popcount(left & (only(host_) - 1));
    }
    return host_of_[satellite] == host_;
  }
  Start under(NodeId satellite, NodeId router) const {
    return {router, Birth::Kind::kForRouter, is_here(index_of(satellite)), worker_of_[index_of(satellite)]};
  }
  // Such packets are dropped at once, which any host can do. They go by a satellite, so as to be taken over.
  Start without_satellite(const Flow& flow, NodeId router, Birth::Kind kind) const {
    const uint32_t sender = index_of(flow.from);
    return {router, kind, is_here(sender % network_.satellites()), sender % share_.workers};
  }

  const Network& network_;
  bool has_keepers_;
  const LocalShare& share_;
  RunTime now_;
  HostId host_;
  HostSet lost_;
  uint32_t routers_;
  const RouteTable& routes_;
  const uint32_t* first_link_;
  const Link* links_;
  const uint32_t* column_of_;
  const NodeId* satellite_of_;
  const HostId* host_of_;
  const uint8_t* worker_of_;
};

}  // namespace skein
