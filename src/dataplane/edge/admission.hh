#pragma once

#include <array>
#include <string_view>

#include "dataplane/access/accounts.hh"
#include "dataplane/access/endpoint_links.hh"
#include "model/topology/network.hh"

namespace skein {

// Makes real packets from bytes, and writes their Entry records. Any thread may call it. It returns null if
// that already ends the packet.
class Admission {
 public:
  Admission(const Network& network, RealPool& pool, Accounts& accounts)
      : network_(network), pool_(pool), accounts_(accounts) {}

  // Numbers the packet.
  RealHandle admit(const Entry& entry, std::string_view bytes) const;
  // The ICMP error that a router sends at `answered`, when the packet has reached its hop limit there.
  RealHandle admit_answer(const RealPacket& expired, RunTime answered) const;
  // Accounts for a packet that was lost before skein could read it.
  void miss(EndpointId sender, RunTime noticed) const;

  // Admits packets to their links, in order. Other threads write the pool's and the accounts' counters too,
  // and each such write waits for the copy before it, so it makes them once for many packets. For one thread
  // at a time.
  class Batch {
   public:
    static constexpr size_t kMost = 16;

    Batch(const Admission& admission, EndpointLinks& links) : admission_(admission), links_(links) {}

    // About `more` will follow before the next flush().
    void add(const Entry& entry, std::string_view bytes, size_t more);
    void flush();

   private:
    const Admission& admission_;
    EndpointLinks& links_;
    std::array<RealHandle, kMost> packets_;
    size_t taken_ = 0, filled_ = 0;
  };

 private:
  const Network& network_;
  RealPool& pool_;
  Accounts& accounts_;
};

}  // namespace skein
