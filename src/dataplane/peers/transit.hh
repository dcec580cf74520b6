#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/host_set.hh"
#include "dataplane/frame/frame.hh"

namespace skein {

// Holds the queues that change host, between the engine and the frames. Any thread may call it.
//
//   send(), close() ──► closed(), append() ── frames ──► receive() ──► has_come(), take()
class Transit {
 public:
  using Queues = std::vector<QueueState>;

  explicit Transit(unsigned hosts) : peers_(hosts) {}

  // `outgoing` has a list for each host. They go with the next frames.
  void send(std::vector<Queues> outgoing);
  // These hosts have been sent all of a cargo for the slots that start before `time`. That makes a frame due.
  void close(HostSet to, Cargo cargo, RunTime time);
  // Whether each of these hosts has closed it for the slot that starts then, or is lost.
  bool has_come(HostSet from, Cargo cargo, RunTime slot_start) const;
  // All that has come for slots that start with this epoch or before. Any more for those is late.
  Queues take(Cargo cargo, uint32_t epoch);
  // How many queues have come late. None should, so they count as out of order.
  uint64_t late() const { return late_.load(std::memory_order_acquire); }
  void lose(HostId peer);

  // For a frame's marks. Read it before append().
  CargoMarks closed(HostId to) const;
  // False if the frame is full, and some are left for the next.
  bool append(HostId to, std::string& frame);
  // False, with nothing taken, if a queue is for a shipment that its sender has closed.
  bool receive(const Network& network, HostId from, Queues queues, const CargoMarks& marks);

 private:
  using Marks = std::array<std::atomic<RunTime>, std::tuple_size_v<CargoMarks>>;
  struct Peer {
    Marks closed_here{}, closed_there{};
    std::string first_bytes;  // Of the queue that it sends next. `arrivals_mutex_` guards them.
    std::mutex mutex;         // Guards the rest.
    std::deque<QueueState> outgoing;
    size_t bytes_sent = 0;  // Of the first of those.
    bool is_lost = false;
  };
  struct Arrivals {
    std::map<uint32_t, Queues> by_epoch;
    uint32_t taken = 0;  // No queue is for the first epoch.
  };

  std::deque<Peer> peers_;
  std::mutex arrivals_mutex_;
  std::array<Arrivals, kCargoes> arrivals_;
  std::atomic<uint64_t> late_{0};
};

}  // namespace skein
