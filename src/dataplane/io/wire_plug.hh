#pragma once

#include <optional>

#include "apps/sandbox/plug.hh"
#include "apps/sandbox/segment_counter.hh"

namespace skein {

// A plug for whatever is on an interface's wire. A packet socket sees frames as the kernel keeps them, so
// this puts back their VLAN tags, and does what their sender has left to a card or their own card has undone.
class WirePlug final : public Plug {
 public:
  explicit WirePlug(const std::string& interface);

  bool take(const Sink& sink) override;
  uint64_t count_losses() override;
  bool put(std::string_view frame) override;

 private:
  void account_for_drops();

  std::string frame_;
  std::optional<SegmentCounter> received_;
  uint64_t unusable_ = 0;   // Frames since the last count.
  uint64_t accounted_ = 0;  // Passed on, or counted as lost.
  bool has_dropped_ = false;
};

}  // namespace skein
