#pragma once

#include <vector>

#include "dataplane/access/accounts.hh"
#include "dataplane/edge/router_questions.hh"

namespace skein {

// One round of an endpoint's questions for an address on its LAN, by ARP or neighbour discovery. Its kernel
// keeps the packets for that address meanwhile, and discards them if nobody answers, so their rows wait here.
// For one thread at a time.
class NeighbourSearch {
 public:
  // `entry` is the endpoint's, just before it gets the first packet. `if_unanswered` is the packets' detail.
  NeighbourSearch(const Sandbox& sandbox, uint32_t station, const IpAddress& address, const Neighbour& entry,
                  Detail if_unanswered, RunTime now);

  // One that has failed already, for packets that the endpoint has no route for.
  NeighbourSearch(const Sandbox& sandbox, uint32_t station);

  bool is_over() const { return outcome_.has_value(); }
  // Whether the kernel may have no room for another packet, and would discard an earlier one. A flood leaves
  // some for new connections, which may turn out to go elsewhere.
  bool is_full(bool for_new_connection) const;

  // A packet that is recorded as delivered may depend on it, so its failure puts the result in doubt.
  void add_unsure_packet() { has_unsure_packet_ = true; }

  void hear(const Neighbour& entry, RunTime now);
  void look(RunTime now);
  // An answer that has not come by now is too late.
  void end(RunTime now);

  // For a packet that the endpoint has taken. The arguments are those of Accounts::deliver().
  void add(const RealPacket& packet, RunTime released, uint8_t joined);
  bool has_rows() const { return !rows_.empty(); }
  // Requires is_over().
  void write_rows(Accounts& accounts);

 private:
  struct Row {
    Ending answered, unanswered;
  };

  const Sandbox& sandbox_;
  const uint32_t station_;
  const IpAddress address_;
  const Detail if_unanswered_;
  const RunTime began_;
  RunTime last_look_ = began_;
  std::optional<uint32_t> questions_;  // Once the kernel has been seen to ask.
  std::optional<Detail> outcome_;
  bool has_unsure_packet_ = false;
  size_t kernels_bytes_ = 0;
  std::vector<Row> rows_;
};

}  // namespace skein
