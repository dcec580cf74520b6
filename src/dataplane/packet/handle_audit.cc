#include "dataplane/packet/handle_audit.hh"

#include <algorithm>

#include "base/errors.hh"

namespace skein {

void HandleAudit::issue(uint32_t buffer) {
  ensure(!has_handle_[buffer].exchange(true, std::memory_order_relaxed), "no buffer is given to two packets");
  issued_.fetch_add(1, std::memory_order_relaxed);
}

void HandleAudit::retire(uint32_t buffer) {
  ensure(has_handle_[buffer].exchange(false, std::memory_order_relaxed), "no packet is freed twice");
  issued_.fetch_sub(1, std::memory_order_relaxed);
}

void HandleAudit::reconcile(std::vector<uint32_t> found) const {
  std::ranges::sort(found);
  ensure(std::ranges::adjacent_find(found) == found.end(), "no packet is in two places");
  for (const uint32_t buffer : found) ensure(has_handle_[buffer], "no packet is kept once it is freed");
  ensure(found.size() == issued_, "no packet is leaked");
}

}  // namespace skein
