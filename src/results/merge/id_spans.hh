#pragma once

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

#include "record/records.hh"

namespace skein {

// A host numbers its packets as they enter. So among records of one time, each host's ids lie close together.
struct IdSpan {
  uint64_t first = UINT64_MAX, last = 0;

  bool holds(PacketId id) const {
    return index_of(id) % kMaxHosts == first % kMaxHosts && first <= index_of(id) && index_of(id) <= last;
  }
};
inline auto fields(IdSpan& r) { return std::tie(r.first, r.last); }

// Some blocks of a part, and the packets that they may have records of.
struct IdsInBlocks {
  uint64_t begin = 0, end = 0;
  std::vector<IdSpan> spans;

  bool may_hold(PacketId id) const {
    return std::ranges::any_of(spans, [&](IdSpan span) { return span.holds(id); });
  }
};
inline auto fields(IdsInBlocks& r) { return std::tie(r.begin, r.end, r.spans); }

class IdSpans {
 public:
  void cover(PacketId id) {
    IdSpan& span = by_host_[index_of(id) % kMaxHosts];
    span = {std::min(span.first, index_of(id)), std::max(span.last, index_of(id))};
  }
  std::vector<IdSpan> list() const {
    std::vector<IdSpan> spans;
    std::ranges::copy_if(by_host_, std::back_inserter(spans),
                         [](IdSpan span) { return span.first <= span.last; });
    return spans;
  }

 private:
  std::array<IdSpan, kMaxHosts> by_host_;
};

}  // namespace skein
