#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/host_set.hh"
#include "model/link/access_link.hh"

namespace skein {

// The state of one queue, as its satellite changes host.
struct MovedQueue {
  // Each batch of a terminal's CutPackets follows it.
  enum class Of : uint16_t { kSatellite, kLink, kTerminal, kBatch, kPassedBatch };

  LinkQueue queue;
  uint32_t number = 0;  // A link's is that of the old slot.
  Of of{};
  // For a terminal.
  uint16_t outlasts_slot = 0;
  RunTime cut_at = kNoCut;  // For a batch, when it is lost.
  int64_t bytes = 0;        // Of a batch.
};

// Carries moved satellites' queues between hosts, in frames of its own that no watermark covers. Any thread
// may call it.
class Transit {
 public:
  // Births are drawn ahead, so a move has two shipments, and the uplinks' goes first.
  enum class Cargo : uint32_t { kUplinks, kTheRest };
  struct Shipment {
    RunTime slot_start{};
    Cargo cargo{};

    bool operator<(const Shipment& other) const {
      return std::pair{slot_start, cargo} < std::pair{other.slot_start, other.cargo};
    }
  };

  explicit Transit(unsigned hosts) : outgoing_(hosts) {}

  // Once for each shipment and host, even if it is empty.
  void send(HostId to, Shipment shipment, std::span<const MovedQueue> queues);
  // All that these hosts have sent of it, once each has sent everything or is lost.
  std::optional<std::vector<MovedQueue>> take(HostSet from, Shipment shipment);
  void lose(HostId peer);

  // As those of PeerPort. False if there is no frame to collect.
  bool collect(HostId to, std::string& frame);
  static bool is_its(std::string_view frame);
  bool receive(HostId from, std::string_view frame);

 private:
  struct Arrivals {
    HostSet complete = 0;
    std::vector<MovedQueue> queues;
  };

  std::mutex mutex_;
  std::vector<std::deque<std::string>> outgoing_;  // For each host.
  std::atomic<HostSet> has_outgoing_{0};
  std::map<Shipment, Arrivals> incoming_;
  HostSet lost_ = 0;
};

}  // namespace skein
