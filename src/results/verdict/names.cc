#include "results/verdict/names.hh"

#include <array>

#include "base/csv_writer.hh"
#include "model/topology/fleets.hh"

namespace skein {
namespace {

template <typename Enum, typename... Names>
std::string_view pick(Enum value, Names... names) {
  return std::array<std::string_view, sizeof...(Names)>{names...}.at(index_of(value));
}

std::string_view listed(const std::vector<std::string>& names, size_t index) {
  return index < names.size() ? std::string_view(names[index]) : "";
}

}  // namespace

std::string_view name_of(Fate fate) { return pick(fate, "delivered", "queue_full", "no_link", "host_lost"); }

std::string_view name_of(Detail detail) {
  return pick(detail, "", "handover", "no_route", "ttl", "loss", "emulator", "unconfirmed", "too_big",
              "eth0_down", "eth0_mtu", "cell", "obstructed", "loop", "dead_next_hop");
}

std::string_view name_of(DropRule rule) {
  return pick(rule, "", "no_room", "codel", "wait_limit", "dualpi2");
}

std::string_view name_of(Sync sync) { return pick(sync, "exact", "loose"); }

std::string_view name_of(Notice::Kind kind) { return pick(kind, "planned", "done", "cancelled"); }

std::string_view name_of(Stop::Reason reason) {
  return pick(reason, "asked", "host_loss", "behind", "mismatch", "fenced", "failed", "app_ended");
}

std::string_view node_name(const RunHeader& header, NodeId node) {
  if (is_fleet(node)) return listed(header.fleets, index_of(node) - kFirstFleet);
  return listed(header.node_names, index_of(node));
}

std::string_view host_name(const RunHeader& header, HostId host) {
  return listed(header.hosts, index_of(host));
}

std::string_view bucket_of(const RunHeader& header, const Ending& packet) {
  if (packet.bucket_to == kNoNode) return "";
  if (packet.detail == Detail::kCell)
    return packet.bucket_to == packet.entry.from ? "cell_uplink" : "cell_downlink";
  if (is_endpoint(header, packet.bucket_to)) return packet.bucket_to == packet.node ? "uplink" : "downlink";
  if (packet.bucket_to == packet.node) return "satellite";
  if (is_endpoint(header, packet.node)) return "uplink";
  if (index_of(packet.node) >= header.satellites) return "gateway_uplink";
  return index_of(packet.bucket_to) >= header.satellites ? "gateway_downlink" : "isl";
}

Cells::Cells(RunHeader header) : escaped_(std::move(header)) {
  for (std::string& name : escaped_.node_names) name = csv_cell(name);
  for (std::string& name : escaped_.fleets) name = csv_cell(name);
  for (std::string& name : escaped_.hosts) name = csv_cell(name);
}

}  // namespace skein
