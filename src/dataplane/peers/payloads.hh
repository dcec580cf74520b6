#pragma once

#include <string>
#include <unordered_map>

#include "dataplane/packet/real_packet.hh"

namespace skein {

// The payloads of the packets that are on their way to this host's endpoints, and are now on another host.
// Only a packet's account follows its route. Its bytes come here once, straight, or never leave. For one
// thread at a time.
class Payloads {
 public:
  void keep(const RealPacket& packet) { meet(packet.entry, packet.bytes()); }

  // For a packet that was dropped. The news may overtake its payload.
  void forget(const Entry& entry) { meet(entry, {}); }

  // False if the payload is not here.
  bool restore(RealPacket& packet) {
    const auto kept = kept_.extract(packet.entry.id);
    if (kept.empty()) return false;
    kept.mapped().bytes.copy(packet.payload.data(), packet.payload.size());
    packet.detached_by.reset();
    return true;
  }

  // Once a host is cut off, no news comes of the packets that it drops. Call it often from then on.
  void forget_old(RunTime now) {
    if (now - kLongestKept < forgotten_before_ + kLongestKept / 4) return;
    forgotten_before_ = now - kLongestKept;
    std::erase_if(kept_, [&](const auto& kept) { return kept.second.sent < forgotten_before_; });
  }
  bool may_still_come(const RealPacket& packet) const { return packet.entry.sent >= forgotten_before_; }

  size_t size() const { return kept_.size(); }

 private:
  static constexpr Nanos kLongestKept = std::chrono::seconds{8};

  struct Kept {
    RunTime sent{};
    std::string bytes;
  };

  void meet(const Entry& entry, std::string_view bytes) {
    const auto [place, is_new] = kept_.try_emplace(entry.id, Kept{entry.sent, std::string{bytes}});
    if (!is_new) kept_.erase(place);
  }

  std::unordered_map<PacketId, Kept> kept_;
  RunTime forgotten_before_{};
};

}  // namespace skein
