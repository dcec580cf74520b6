#pragma once

#include <vector>

#include "dataplane/engine/fates.hh"
#include "dataplane/exchange/front_cut.hh"
#include "dataplane/frame/entry_point.hh"
#include "dataplane/front/lead.hh"
#include "dataplane/packet/split_keys.hh"

namespace skein {

// Files one worker's copies under their true times: their own, less all that they have been parked. So the
// front meets none of the bursts and gaps that slack gives the background: journal/true-times.md.
//
// A packet whose true time is still in the slot before has taken its new route too soon. Its shadow goes the
// true way, through empty buckets, and is copied in its place.
class Backdater {
 public:
  Backdater(Lead& lead, Timeline& timeline, unsigned worker, Fates& fates, const SplitKeys& keys);

  void adopt(const Epoch& epoch) { slot_ = epoch.slot.get(), slot_start_ = slot_->start; }
  // Before their hops. It looks at every packet while those that were parked come into a slot.
  void cast_shadows(std::span<const Packet> due, RunTime window_start);
  // Whether its true time is in an earlier slot. It then has a copy or a shadow, and needs no other.
  bool is_ahead_of_its_slot(const Packet& packet, const Identity& identity, RunTime window_start) {
    const RunTime time = true_time(identity, packet.course, window_start);
    if (time >= slot_start_) [[likely]]
      return false;
    if (!identity.is_copied()) cast_shadow(packet, time);
    return true;
  }
  // `course` is the packet's, with its HopBudget.
  void file(const Packet& packet, const Identity& identity, Course course, RunTime window_start) {
    file(copy_of(packet, identity, course), true_time(identity, course, window_start), *slot_);
  }
  // At a page's end. Returns the time before which no more will be filed.
  RunTime close(RunTime now);

 private:
  struct Shadow {
    Copy copy;
    RunTime time{};
  };

  RunTime true_time(const Identity& identity, Course course, RunTime window_start) const {
    return window_start + Nanos{course.offset_ns()} -
           std::min(identity.parkings(), lead_.most_parkings) * slack_;
  }
  Copy copy_of(const Packet& packet, const Identity& identity, Course course) const {
    const uint32_t bytes = packet.plain_bytes() != 0 ? packet.plain_bytes() : fates_.own_bytes_of(packet);
    return {identity, course, packet.to(), static_cast<uint16_t>(bytes)};
  }
  auto split_key_of(const Copy& copy) const {
    return [this, identity = copy.identity, course = copy.course] {
      return synthetic_split_key(keys_.connections, identity.flow, identity.born, course, keys_.satellites);
    };
  }
  // `slot` has that time.
  [[gnu::always_inline]] void file(const Copy& copy, RunTime time, const Slot& slot) {
    constexpr size_t kWrittenAhead = 8 * sizeof(Copy);
    const uint8_t part = front_part_of(
        network_, owner_of(network_, slot, copy.course.node(), copy.course.column(), split_key_of(copy)));
    const Nanos in_page = time.time_since_epoch() % Feed::kPageSpan;
    // It is made in place, since a copy of it would wait for those stores. No cache has the page.
    Copy& filed = lead_.feed.page(worker_, time).copies[part].emplace_back();
    __builtin_prefetch(reinterpret_cast<const char*>(&filed) + kWrittenAhead, 1);
    filed.identity = copy.identity;
    filed.course = copy.course;
    filed.course.set_offset_ns(static_cast<uint32_t>((in_page % kWindow).count()));
    filed.to = copy.to;
    filed.bytes = copy.bytes;
    filed.window = static_cast<uint8_t>(in_page / kWindow);
    filed.part = part;
  }
  void cast_shadow(const Packet& packet, RunTime time);
  // Takes its next hop. False once it has been copied, or has ended.
  bool step(Shadow& shadow);

  Lead& lead_;
  const Network& network_ = lead_.setup.network;
  const Nanos slack_ = network_.scenario().background.slack;
  const unsigned worker_;
  Fates& fates_;
  const SplitKeys keys_;
  EpochCursor cursor_;  // At the first page that is open.
  const Slot* slot_ = nullptr;
  RunTime slot_start_{};
  std::vector<Shadow> shadows_;
};

}  // namespace skein
