#include "cluster/run/mirror_intake.hh"

#include "cluster/protocol/peer_protocol.hh"

namespace skein {

bool MirrorIntake::take(HostId from, std::string_view message) {
  const PeerMessage body = decode_peer_message(message);
  if (std::holds_alternative<PartSaved>(body)) {
    mirrors_.discard(from);
  } else if (std::holds_alternative<OutputSaved>(body)) {
    mirrors_.discard_output(from);
  } else if (const auto* const output = std::get_if<OutputBytes>(&body)) {
    if (!output->bytes.empty()) mirrors_.append_output(from, output->bytes);
    unacknowledged_ |= only(from);
  } else {
    mirrors_.append(from, std::get<PartBytes>(body).bytes);
  }
  // A host that has to wait still sends records, and so is thought of again.
  if (!contains(unacknowledged_, from) || !mirrors_.takes_output(from)) return false;
  unacknowledged_ &= ~only(from);
  return true;
}

}  // namespace skein
