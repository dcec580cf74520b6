#include "model/placement/host_power.hh"

#include <algorithm>
#include <cmath>
#include <future>
#include <latch>

#include "base/random.hh"
#include "base/time.hh"

namespace skein {
namespace {

// Each step mixes a number and updates a random word of a table.
template <size_t kWords>
double steps_per_second(std::latch& all_ready) {
  // One period of a cgroup's usual quota.
  constexpr Nanos kLength = std::chrono::milliseconds{100};
  constexpr size_t kBatch = 4096;
  std::vector<uint64_t> table(kWords, 1);
  all_ready.arrive_and_wait();
  Random random{0};
  const auto start = std::chrono::steady_clock::now();
  Nanos taken{0};
  double steps = 0;
  for (; taken < kLength; taken = std::chrono::steady_clock::now() - start, steps += kBatch) {
    for (size_t step = 0; step < kBatch; ++step) {
      uint64_t& word = table[random.bits() % kWords];
      word = mix(word + step);
    }
  }
  [[maybe_unused]] const volatile uint64_t used = table[random.bits() % kWords];
  return steps / to_seconds(taken);
}

template <size_t kWords>
double mean_steps_per_second(unsigned workers) {
  std::latch all_ready{workers};
  std::vector<std::future<double>> speeds;
  speeds.reserve(workers);
  for (unsigned worker = 0; worker < workers; ++worker)
    speeds.push_back(std::async(std::launch::async, steps_per_second<kWords>, std::ref(all_ready)));
  double sum = 0;
  for (std::future<double>& speed : speeds) sum += speed.get();
  return sum / workers;
}

// Other guests on a machine change the speed of its shared cache fivefold, and the engine's by under twofold.
double probe_speed(unsigned workers) {
  const double in_own_cache = mean_steps_per_second<1 << 14>(workers);
  const double in_shared_cache = mean_steps_per_second<1 << 19>(workers);
  return in_own_cache * std::pow(in_shared_cache / in_own_cache, 0.2);
}

}  // namespace

// What disturbs only one of two probes will not last through the run.
double measure_worker_speed(unsigned workers) { return std::max(probe_speed(workers), probe_speed(workers)); }

std::vector<double> host_speeds(std::span<const HostPower> powers) {
  // A host that is wrongly taken for fast is overloaded, but one taken for slow only costs its share.
  constexpr double kNoise = 1.2, kSlowest = 0.25, kFastest = 1.5;
  std::vector<double> measured;
  measured.reserve(powers.size());
  for (const HostPower& power : powers) measured.push_back(power.worker_speed);
  std::ranges::sort(measured);
  std::vector<double> speeds;
  speeds.reserve(powers.size());
  for (const HostPower& power : powers) {
    const double ratio = measured.front() > 0 ? power.worker_speed / measured[measured.size() / 2] : 1;
    const bool is_usual = ratio > 1 / kNoise && ratio < kNoise;
    speeds.push_back(std::max(power.workers, 1U) * (is_usual ? 1 : std::clamp(ratio, kSlowest, kFastest)));
  }
  return speeds;
}

}  // namespace skein
