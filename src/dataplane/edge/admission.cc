#include "dataplane/edge/admission.hh"

#include "dataplane/access/packet_entry.hh"
#include "model/topology/fleets.hh"

namespace skein {

RealHandle Admission::admit(const Entry& entry, std::string_view bytes) const {
  RealHandle packet = accounts_.admit(pool_, entry);
  if (packet) bytes.copy(packet->payload.data(), packet->payload.size());
  return packet;
}

RealHandle Admission::admit_answer(const RealPacket& expired, RunTime answered) const {
  const std::string bytes = answer_to(network_, expired);
  if (bytes.empty()) return nullptr;

  Entry entry = describe_entry(network_, expired.node, bytes, bytes.size(), answered);
  if (is_fleet(entry.to)) entry.to = expired.entry.from;
  RealHandle answer = admit(entry, bytes);
  if (!answer) return nullptr;
  answer->node = expired.node;
  answer->time = answered;
  // Its time comes from the expired packet's, and from the clock that stamped that.
  answer->slip = expired.slip;
  answer->entered_on = expired.entered_on;
  if (answer->entry.to != kNoNode) return answer;
  accounts_.drop(*answer, Fate::kNoLink, Detail::kNoRoute);
  return nullptr;
}

void Admission::miss(EndpointId sender, RunTime noticed) const {
  accounts_.turn_away({.from = network_.endpoint_node(sender), .sent = noticed});
}

}  // namespace skein
