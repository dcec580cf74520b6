#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/huge_array.hh"

namespace skein {

#ifdef SKEIN_CHECKED
inline constexpr bool kIsChecked = true;
#else
inline constexpr bool kIsChecked = false;
#endif

// Moving a Packet copies it, so the compiler cannot see one that is leaked or freed twice. This keeps which
// of a pool's buffers have a Packet, and stops the process if one does either. Any thread may use it.
class HandleAudit {
 public:
  explicit HandleAudit(uint32_t capacity) : has_handle_(capacity) {}

  void issue(uint32_t buffer);
  void retire(uint32_t buffer);
  // `found` has the buffer of every handle that is anywhere, while no thread moves any.
  void reconcile(std::vector<uint32_t> found) const;

 private:
  // Relaxed, so that the audit hides no race from ThreadSanitizer.
  HugeArray<std::atomic<bool>> has_handle_;
  std::atomic<size_t> issued_{0};
};

struct NoAudit {
  explicit NoAudit(uint32_t /*capacity*/) {}

  void issue(uint32_t /*buffer*/) {}
  void retire(uint32_t /*buffer*/) {}
  void reconcile(const std::vector<uint32_t>& /*found*/) const {}
};

// Only the sanitizer builds pay for it.
using PoolAudit = std::conditional_t<kIsChecked, HandleAudit, NoAudit>;

}  // namespace skein
