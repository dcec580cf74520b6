#pragma once

#include <optional>

#include "record/records.hh"

namespace skein {

// How much of a result to write. Nearly all of its size is in what an excerpt leaves out: captures,
// applications' files, and the rows of packets.csv and hops.csv.
class Selection {
 public:
  static Selection whole() { return {true, true, std::nullopt}; }
  // An excerpt, but with every row of packets.csv.
  static Selection all_packets() { return {false, true, std::nullopt}; }
  // It keeps the rows of this one packet.
  static Selection excerpt(std::optional<PacketId> packet = std::nullopt) { return {false, false, packet}; }

  bool is_whole() const { return whole_; }
  bool has_all_packets() const { return all_packets_; }
  std::optional<PacketId> only_packet() const { return packet_; }
  bool has_hops() const { return whole_ || packet_; }
  bool has(PacketId id) const { return all_packets_ || packet_ == id; }

 private:
  Selection(bool whole, bool all_packets, std::optional<PacketId> packet)
      : whole_(whole), all_packets_(all_packets), packet_(packet) {}

  bool whole_, all_packets_;
  std::optional<PacketId> packet_;
};

}  // namespace skein
