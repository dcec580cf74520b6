#pragma once

#include <cstdint>
#include <set>

#include "base/file_descriptor.hh"

namespace skein {

// Which stations have sent a SYN or a SYN-ACK. Make it in the hub. For one thread at a time.
class TcpOpenings {
 public:
  TcpOpenings();

  // Readable while some have yet to be gathered.
  int fd() const { return tap_.get(); }
  void gather();
  // Among those gathered since forget().
  bool has_any_of(uint32_t station) const { return has_missed_some_ || stations_.contains(station); }
  void forget() {
    stations_.clear();
    has_missed_some_ = false;
  }

 private:
  FileDescriptor tap_;
  std::set<uint32_t> stations_;
  bool has_missed_some_ = false;
};

// Whether a connection of the calling thread's namespace is in its handshake, while a `tc` queue there holds
// packets or has dropped some. TcpOpenings may then not have seen it.
bool may_hold_back_an_opening();

}  // namespace skein
