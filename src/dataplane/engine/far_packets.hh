#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "dataplane/scheduler/window.hh"
#include "model/topology/network.hh"

namespace skein {

// Packets that reach a router so far ahead that a change may still come before them, by that epoch. A held
// outage can put all of an epoch's births here, so they are let go a share at a time.
template <typename Far>  // It has a packet and that `time`.
class FarPackets {
 public:
  // Memory for `expected` in one epoch is made ready now.
  FarPackets(const Network& network, size_t expected) : network_(network) {
    spares_.emplace_back(expected).clear();
  }

  void add(Far far) {
    const auto [entry, is_new] = by_epoch_.try_emplace(network_.epoch_at(far.time));
    if (is_new && !spares_.empty()) {
      entry->second = std::move(spares_.back());
      spares_.pop_back();
    }
    entry->second.push_back(std::move(far));
  }

  // Gives `take` one window's share of the packets of the epochs that start before `until`. That is all of
  // them for an epoch that starts by `urgent`.
  template <typename Take>
  void let_go(RunTime until, RunTime urgent, Take&& take) {
    constexpr size_t kFewest = 64;
    for (auto entry = by_epoch_.begin(); entry != by_epoch_.end();) {
      const RunTime start = network_.epoch_start(entry->first);
      if (start >= until) return;
      std::vector<Far>& packets = entry->second;
      const auto windows = static_cast<size_t>(std::max<int64_t>(1, (start - urgent) / kWindow));
      for (size_t left = packets.size() / windows + kFewest; left > 0 && !packets.empty(); --left) {
        take(packets.back());
        packets.pop_back();
      }
      if (!packets.empty()) {
        ++entry;
        continue;
      }
      spares_.push_back(std::move(packets));
      entry = by_epoch_.erase(entry);
    }
  }

  // `takes` may move from those for which it is true.
  template <typename Takes>
  void erase_if(Takes&& takes) {
    for (auto& [epoch, packets] : by_epoch_) std::erase_if(packets, takes);
    std::erase_if(by_epoch_, [](const auto& entry) { return entry.second.empty(); });
  }

  bool is_empty() const { return by_epoch_.empty(); }

  template <typename Look>
  void show_all(Look&& look) const {
    for (const auto& [epoch, packets] : by_epoch_) {
      for (const Far& far : packets) look(far);
    }
  }

 private:
  const Network& network_;
  std::map<uint64_t, std::vector<Far>> by_epoch_;
  std::vector<std::vector<Far>> spares_;  // Empty, but they keep their memory.
};

}  // namespace skein
