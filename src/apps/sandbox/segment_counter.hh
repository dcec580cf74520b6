#pragma once

#include <cstdint>

namespace skein {

// Counts what an interface of the process's own namespace receives, and a joined frame as its segments. Only
// a queue does that, so the interface has an ingress queue, with a filter that passes everything, for as long
// as this lasts.
//
// The count is never too high. It stays 0 without CAP_NET_ADMIN or the modules sch_ingress and cls_u32, or if
// the queue also filters what is sent. Older kernels leave out what a virtual machine has joined.
class SegmentCounter {
 public:
  explicit SegmentCounter(int interface);
  SegmentCounter(const SegmentCounter&) = delete;
  SegmentCounter& operator=(const SegmentCounter&) = delete;
  ~SegmentCounter();

  uint64_t count();

 private:
  const int interface_;
  const bool has_own_queue_;
  uint64_t at_start_ = UINT64_MAX;
};

}  // namespace skein
