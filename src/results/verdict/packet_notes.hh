#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "record/run_records.hh"

namespace skein {

// Real packets that the counts of fates would misrepresent.
struct PacketNotes {
  struct Strays {
    std::string from;
    uint8_t protocol = 0;
    uint16_t dst_port = 0;
    uint64_t packets = 0;
  };

  uint64_t expired = 0;      // Among no_link: their TTL ran out.
  uint64_t unaddressed = 0;  // Among no_link: no endpoint has their address.
  uint64_t joined = 0;       // Among delivered: TCP segments that reached their receiver joined with others.
  uint64_t rough = 0;
  std::vector<Strays> most_unaddressed;  // The largest few groups, largest first.
};

class PacketNoteTally {
 public:
  void add(const Ending& packet);
  void add(const PacketNoteTally& more);
  PacketNotes summarise(const RunHeader& header) const;
  // If routes were slower than the delays of traces.
  std::optional<std::string> trace_warning(const RunHeader& header) const;
  bool has_tcp() const { return has_tcp_; }

 private:
  bool has_tcp_ = false;
  uint64_t over_trace_ = 0;
  std::tuple<Nanos, NodeId, NodeId> worst_over_trace_{};  // By how much, from and to.
  uint64_t expired_ = 0, joined_ = 0, rough_ = 0;
  std::map<std::tuple<NodeId, uint8_t, uint16_t>, uint64_t> unaddressed_;  // By sender, protocol and port.
};

}  // namespace skein
