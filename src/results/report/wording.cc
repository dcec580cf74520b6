#include "results/report/wording.hh"

#include <fmt/format.h>

#include <map>

namespace skein {
namespace {

std::string bucket_of(const ResultTable& packet) {
  const std::string bucket = packet.text("bucket"), node = packet.text("node"), to = packet.text("bucket_to");
  if (bucket == "satellite") return "that satellite's own queue";
  if (bucket == "isl") return fmt::format("the queue of its ISL to {}", to);
  if (bucket == "cell_uplink") return fmt::format("the uplink queue that {} shares with its cell", to);
  if (bucket == "cell_downlink") return fmt::format("the downlink queue that {} shares with its cell", to);
  if (to.empty()) return fmt::format("the queue of {}'s uplink", node);
  return bucket.ends_with("uplink") ? fmt::format("the queue of {}'s uplink to {}", node, to)
                                    : fmt::format("the queue of {}'s downlink", to);
}

// A result of 0.3.0 or before does not give the rule.
std::string reason_of_bucket(const ResultTable& packet) {
  const std::string rule = packet.text("drop_rule");
  if (rule == "no_room") return "had no room for it";
  if (rule == "codel") return "dropped it by CoDel's rule, as packets kept waiting over the target";
  if (rule == "dualpi2") return "dropped it by DualPI2's rule, to bring its wait down to the target";
  return rule == "wait_limit" ? "could not send it without a wait of over 60 s" : "dropped it";
}

}  // namespace

std::string ms(int64_t nanoseconds) {
  return fmt::format("{:.3f} ms", static_cast<double>(nanoseconds) / 1e6);
}
std::string instant(int64_t nanoseconds) {
  return fmt::format("{:.6f} s", static_cast<double>(nanoseconds) / 1e9);
}

std::string cause_of_loss(const ResultTable& packet) {
  if (packet.has("bucket")) return bucket_of(packet) + ' ' + reason_of_bucket(packet);
  static const std::map<std::string, std::string_view> kCauses = {
      {"queue_full", "the queue there was full"},
      {"no_link", "it had no link to take"},
      {"host_lost", "the host that it needed had been lost"},
      {"handover", "a handover had ended the link that it needed"},
      {"no_route", "there was no route to its destination"},
      {"unconfirmed", "no surviving record says how it ended"},
      {"ttl", "its TTL ran out"},
      {"loop", "next hops sent it round a loop until its TTL ran out"},
      {"dead_next_hop", "its route named a link that was not there"},
      {"too_big", "it was larger than the `mtu` of its sender or its receiver"},
      {"eth0_down", "an application had taken the receiver's eth0 down"},
      {"eth0_mtu", "it was larger than the MTU that an application had given the receiver's eth0"},
      {"obstructed", "the terminal's satellite was behind one of its `obstructions`"},
      {"loss", "a link's random `loss` took it"},
      {"emulator", "skein itself had no room for it, which is no part of the model"}};
  const auto found = kCauses.find(packet.text(packet.has("detail") ? "detail" : "fate"));
  return found == kCauses.end() ? "no more is recorded" : std::string(found->second);
}

std::string describe_handover(const ResultTable& handover) {
  const std::string endpoint = handover.text("endpoint"), from = handover.text("from"),
                    to = handover.text("to");
  return from == to ? fmt::format("{} began a slot still on {}", endpoint, from)
                    : fmt::format("{} handed over from {} to {}", endpoint, from, to);
}

std::string describe_outage(const ResultTable& handover) {
  const int64_t outage = handover.integer("outage_ns");
  return outage > 0 ? ", with an outage of " + ms(outage) : "";
}

}  // namespace skein
