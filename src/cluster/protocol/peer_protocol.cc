#include "cluster/protocol/peer_protocol.hh"

#include <algorithm>

#include "cluster/protocol/tagged.hh"

namespace skein {

inline auto fields(AgreedStart& m) { return std::tie(m.zero, m.unix_ns); }
inline auto fields(EpochDigest& m) { return std::tie(m.second, m.digest); }
inline auto fields(PartBytes& m) { return std::tie(m.bytes); }
inline auto fields(PartSaved& /*m*/) { return std::tie(); }
inline auto fields(OutputBytes& m) { return std::tie(m.bytes); }
inline auto fields(OutputSaved& /*m*/) { return std::tie(); }
inline auto fields(OutputTaken& /*m*/) { return std::tie(); }
inline auto fields(DiskState& m) { return std::tie(m.is_stalled); }
inline auto fields(LoadReport& m) { return std::tie(m.loads, m.is_last); }
inline auto fields(HostPower& m) { return std::tie(m.workers, m.worker_speed, m.has_network); }
inline auto fields(ChangeRequest& m) { return std::tie(m.by, m.keys); }
inline auto fields(SeenQueues& m) { return std::tie(m.joined_before, m.leave_by); }
inline auto fields(Proposal& m) {
  return std::tie(m.host, m.epoch, m.cut_off, m.overdue, m.requests, m.kept, m.placement, m.can_store,
                  m.queues, m.is_ending, m.spare, m.first_return, m.births_held_from, m.no_births_until,
                  m.answer);
}
inline auto fields(Round& m) { return std::tie(m.decision, m.number, m.proposals, m.has_decided); }
inline auto fields(Confirmation& m) { return std::tie(m.decision, m.is_stored); }

PeerMessage to_peer_message(const AgreementMessage& message) {
  return std::visit([](const auto& each) { return PeerMessage{each}; }, message);
}

std::string encode_peer_message(const PeerMessage& message) { return encode_tagged(message); }

PeerMessage decode_peer_message(std::string_view bytes) { return decode_tagged<PeerMessage>(bytes); }

bool is_network_empty(std::span<const Progress> hosts, HostSet lost) {
  const auto has = [](HostSet set, size_t host) { return (set >> host & 1) != 0; };
  for (size_t from = 0; from < hosts.size(); ++from) {
    if (has(lost, from)) continue;
    if (hosts[from].state < RunState::kIdle) return false;
    for (size_t to = 0; to < hosts.size(); ++to) {
      if (has(lost | hosts[from].lost, to) || has(hosts[to].lost, from)) continue;
      const Totals& sender = hosts[from].totals;
      const Totals& receiver = hosts[to].totals;
      if (sender.synthetic_sent[to] != receiver.synthetic_received[from]) return false;
      if (sender.real_sent[to] != receiver.real_received[from]) return false;
    }
  }
  return true;
}

Nanos shared_stillness(std::span<const Progress> hosts, HostSet lost) {
  Stillness all{.until = kNever};
  for (const HostId host : hosts_in(first_hosts(hosts.size()) & ~lost)) {
    const Stillness& still = hosts[index_of(host)].still;
    all = {std::max(all.since, still.since), std::min(all.until, still.until)};
  }
  return all.until - all.since;
}

}  // namespace skein
