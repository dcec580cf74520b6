#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

namespace skein {

// Whether a host is still in its run, as far as it knows.
enum class Tenure : uint8_t {
  kHeld,
  kInDoubt,  // It stood still for so long that its peers may have given it up, and they have yet to say.
  kLost,     // For good.
};

template <typename Ask>
Tenure wait_out_doubt(const Ask& ask) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds{2})) {
    if (const Tenure tenure = ask(); tenure != Tenure::kInDoubt) return tenure;
  }
}

}  // namespace skein
