#pragma once

#include "apps/sandbox/plug.hh"

namespace skein {

// A plug for whatever is on an interface's wire. A packet socket sees frames as the kernel keeps them, so
// this puts back their VLAN tags, and does what their sender has left to a card or their own card has undone.
class WirePlug final : public Plug {
 public:
  explicit WirePlug(const std::string& interface);

  bool take(const Sink& sink) override;
  uint64_t count_losses() override;
  bool put(std::string_view frame) override;
  uint32_t mtu() const override;

 private:
  std::string frame_;
  uint64_t unusable_ = 0;  // Frames since the last count.
};

}  // namespace skein
