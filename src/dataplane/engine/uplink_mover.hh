#pragma once

#include <atomic>
#include <mutex>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/exchange.hh"
#include "dataplane/peers/duties.hh"
#include "dataplane/peers/transit.hh"
#include "model/traffic/blocks.hh"
#include "model/traffic/busy_uplinks.hh"

namespace skein {

// Only the host of a terminal's satellite books its uplink. Once the last births of a slot are drawn, each
// host sends its busy uplinks to their next hosts, and waits for theirs before it draws on. Births are drawn
// a block or two ahead, which hides the trip. The uplinks of a host that is lost start empty.
//
// Any thread may call it.
class UplinkMover {
 public:
  UplinkMover(const EngineSetup& setup, const Exchange& exchange, Watermarks& watermarks, Transit& transit)
      : hosts_(setup.placement.hosts),
        peers_(first_hosts(hosts_) & ~only(setup.host)),
        transit_(transit),
        holding_(watermarks.holding[setup.threads.slabs()]),
        duties_(hosts_, exchange, watermarks) {}

  // As LocalShare::move_uplinks.
  bool prepare(const Epoch& epoch, const Block& block, BusyUplinks& uplinks);
  // This host draws no more births. Another may not have heard of that yet, and must not wait for it.
  void finish();

 private:
  void send(const Epoch& epoch, BusyUplinks& uplinks);

  unsigned hosts_;
  HostSet peers_;
  Transit& transit_;
  Mark& holding_;
  std::mutex mutex_;
  Duties duties_;
  // The ends of the last epoch whose uplinks are sent, and of the last block that may be drawn.
  RunTime sent_until_{};
  std::atomic<RunTime> ready_until_{};
};

}  // namespace skein
