#pragma once

#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "model/traffic/access_links.hh"

namespace skein {

// With several hosts, lists the uplinks here whose state their next host would need. Any epoch may turn out
// to start a slot, so those are the links that are busy past the end of their epoch.
//
// An idle link's state stays behind. It could still tell how many tokens the link has, so once any uplink may
// have a burst, every link that was ever used here counts as busy.
class BusyUplinks {
 public:
  using Give = std::function<void(HostId to, uint32_t terminal, AccessLinks::Memory)>;

  BusyUplinks(const Network& network, AccessLinks& links, HostId host);

  // For terminals whose packets have just been booked. Threads may call it at once, for different terminals.
  // It overwrites the list.
  void note(const Epoch& epoch, std::span<uint32_t> terminals);

  // These three require that no birth is being drawn. Call this one for each epoch, before its births are. If
  // it starts a slot, `give` gets the busy links whose satellites are now other hosts'.
  void start_epoch(const Epoch& epoch, const Give& give);
  // As AccessLinks::merge().
  void take(const Slot& slot, uint32_t terminal, uint32_t since, const AccessLinks::Memory& memory);
  bool is_empty() const { return listed_.empty(); }

 private:
  void look_for_bursts(const Slot& slot);
  void add(uint32_t terminal);

  const Network& network_;
  AccessLinks& links_;
  HostId host_;
  Nanos least_delay_;  // Of any uplink.
  bool has_tokens_ = false;
  std::optional<uint32_t> version_;  // Of the sky that was last looked at for bursts.
  std::vector<uint8_t> is_listed_;
  std::mutex mutex_;  // For note().
  std::vector<uint32_t> listed_;
};

}  // namespace skein
