#pragma once

#include <benchmark/benchmark.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <ctime>
#include <mutex>
#include <thread>
#include <vector>

#include "cluster/clock/shared_clock.hh"
#include "dataplane/frame/peers.hh"

namespace skein {

// How long messages took, from the time that each starts with.
class Delays {
 public:
  static void stamp(std::string& message) {
    const Nanos now = own_time();
    std::memcpy(message.data(), &now, sizeof now);
  }

  void note(std::string_view message) {
    Nanos sent{};
    std::memcpy(&sent, message.data(), sizeof sent);
    const Nanos delay = own_time() - sent;
    const std::lock_guard lock{mutex_};
    delays_.push_back(delay);
    bytes_ += message.size();
  }

  // Call these once the senders have stopped.
  double count() const { return static_cast<double>(delays_.size()); }
  double megabytes() const { return static_cast<double>(bytes_) / 1e6; }
  double microseconds_at(double share) {
    std::sort(delays_.begin(), delays_.end());
    return delays_.empty() ? 0 : to_seconds(delays_[static_cast<size_t>(share * (count() - 1))]) * 1e6;
  }

 private:
  std::mutex mutex_;
  std::vector<Nanos> delays_;
  size_t bytes_ = 0;
};

// An engine that makes a frame for each peer in each interval, at a steady rate and at no cost.
class PacedLoad final : public PeerPort {
 public:
  PacedLoad(double bytes_per_second, Nanos interval, Delays& delays)
      : rate_(bytes_per_second), interval_(interval), delays_(delays) {}

  void collect(HostId to, std::string& frame) override {
    const Nanos now = own_time();
    if (now - collected_[index_of(to)] < interval_ / 2) return;
    collected_[index_of(to)] = now;
    frame.resize(sizeof now + static_cast<size_t>(to_seconds(interval_) * rate_));
    Delays::stamp(frame);
  }
  bool receive(HostId, std::string_view frame) override {
    delays_.note(frame);
    return true;
  }
  void caught_up() override {}
  RunTime progress() const noexcept override { return {}; }
  RunTime peers_progress() const noexcept override { return kNever; }
  bool is_held_up() const noexcept override { return false; }

 private:
  double rate_;
  Nanos interval_;
  Delays& delays_;
  std::vector<Nanos> collected_{kMaxHosts};
};

inline constexpr Nanos kLoadTime = std::chrono::seconds{3};

inline double process_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// CPU covers both the sending and the receiving of each byte, the kernel's share included.
inline void report_load(benchmark::State& state, double hosts, double cpu_seconds, Delays& batches) {
  state.counters["cores/host"] = cpu_seconds / to_seconds(kLoadTime) / hosts;
  if (batches.count() == 0) return;
  state.counters["MB/s/host"] = batches.megabytes() / to_seconds(kLoadTime) / hosts;
  state.counters["cpu_us/MB"] = cpu_seconds * 1e6 / batches.megabytes();
  state.counters["cpu_us/batch"] = cpu_seconds * 1e6 / batches.count();
  state.counters["p50_us"] = batches.microseconds_at(0.5);
  state.counters["p99_us"] = batches.microseconds_at(0.99);
}

}  // namespace skein
