#include "results/report/explain.hh"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/errors.hh"
#include "base/ids.hh"
#include "results/report/explain_route.hh"
#include "results/report/handover_rows.hh"
#include "results/report/large_table.hh"
#include "results/report/report_data.hh"
#include "results/report/result_table.hh"
#include "results/report/wording.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// A handover this close to a packet's flight is worth a mention.
constexpr int64_t kNearNs = 50'000'000;

// With the heading. Rows are in order of sending, and so each host's ids are nearly in order.
std::string row_of_packet(const fs::path& path, uint64_t id) {
  const LargeTable table(path);
  const size_t guess = table.bisect([&](std::string_view row) {
    uint64_t other = 0;
    std::from_chars(row.data(), row.data() + row.size(), other);
    return other % kMaxHosts == id % kMaxHosts ? std::optional(other < id) : std::nullopt;
  });
  return table.heading() + table.rows_of(id, 1, guess);
}

// With the heading. Rows are in order of arrival, and only a delivered packet has a known number of them.
std::string rows_of_hops(const fs::path& path, const ResultTable& packet) {
  const LargeTable table(path);
  const auto place_of = [&](int64_t time) {
    return table.bisect([&](std::string_view row) {
      ResultTable hop(table.heading().append(row), path, {"arrived_ns"});
      return hop.next() ? std::optional(hop.integer("arrived_ns") < time) : std::nullopt;
    });
  };
  const auto id = static_cast<uint64_t>(packet.integer("id"));
  const size_t first = place_of(packet.integer("sent_ns"));
  const int64_t hops = packet.integer_or_zero("hops");
  if (packet.text("fate") == "delivered")
    return table.heading() + table.rows_of(id, static_cast<size_t>(hops), first);
  if (packet.has("due_ns")) {
    const size_t end = std::max(first, place_of(packet.integer("due_ns") + kNearNs));
    const std::string rows = lines_with(table.rows().substr(first, end - first), fmt::format("\n{},", id));
    if (std::ranges::count(rows, '\n') >= hops) return table.heading() + rows;
  }
  return table.heading() + table.rows_of(id, SIZE_MAX, first);
}

std::string introduction(const ResultTable& packet) {
  static const std::map<int64_t, std::string> kProtocols = {
      {1, "ICMP"}, {6, "TCP"}, {17, "UDP"}, {58, "ICMPv6"}};
  const auto known = kProtocols.find(packet.integer("protocol"));
  const auto end = [&](std::string_view node, std::string_view port) {
    return (packet.has(node) ? packet.text(node) : "an unknown address") +
           (packet.integer(port) == 0 ? "" : ':' + packet.text(port));
  };
  return fmt::format("Packet {}: {} B of {} from {} to {}, sent at {}.\n", packet.text("id"),
                     packet.text("bytes"),
                     known == kProtocols.end() ? "protocol " + packet.text("protocol") : known->second,
                     end("from", "src_port"), end("to", "dst_port"), instant(packet.integer("sent_ns")));
}

std::string outcome(const ResultTable& packet) {
  if (packet.text("detail") == "unconfirmed")
    return "Lost (host_lost, unconfirmed): no host's surviving records say how it ended. It may have "
           "arrived.\n";
  const int64_t sent = packet.integer("sent_ns"), due = packet.integer("due_ns");
  const std::string hops = packet.text("hops") + (packet.text("hops") == "1" ? " hop" : " hops");
  if (packet.text("fate") != "delivered")
    return fmt::format("Dropped{} after {} and {} ({}{}): {}.\n",
                       packet.has("node") ? " at " + packet.text("node") : "", ms(due - sent), hops,
                       packet.text("fate"), packet.has("detail") ? ", " + packet.text("detail") : "",
                       cause_of_loss(packet));
  const int64_t released = packet.integer("released_ns"), jitter = packet.integer_or_zero("jitter_ns"),
                lag = packet.integer_or_zero("lag_ns");
  const int64_t error = released - due + lag;
  const auto share = [](int64_t span, std::string_view what) {
    return fmt::format("{:>14}  {}\n", ms(span), what);
  };
  return fmt::format("Delivered after {} and {}:\n", ms(released - sent + lag), hops) +
         share(packet.integer("propagation_ns"), "propagation and fixed delays") +
         share(packet.integer("wait_ns") - jitter, "queueing and serialisation") +
         (jitter > 0 ? share(jitter, "access jitter") : "") +
         share(error, error > kLateAfter.count() ? "emulator error (late)" : "emulator error");
}

std::string disturbance(const ResultTable& packet) {
  std::string text;
  if (const int64_t lag = packet.integer_or_zero("lag_ns"); lag > kLateAfter.count())
    text += fmt::format("It entered {} after its application had sent it.\n", ms(lag));
  if (const int64_t slip = packet.integer_or_zero("slip_ns"); slip > 0)
    text += fmt::format("Loose order put it back by {}.\n", ms(slip));
  if (packet.integer_or_zero("rough") != 0)
    text +=
        "It is rough: it met a queue that was known only by a summary. `skein replay RUN --exact` measures "
        "the error.\n";
  if (packet.has("exact_fate")) {
    text += fmt::format("In exact order it is {}.\n", packet.text("exact_fate"));
  } else if (const int64_t off = packet.integer_or_zero("off_ns"); off != 0) {
    text += fmt::format("In exact order it ends {} {}.\n", ms(std::abs(off)), off > 0 ? "sooner" : "later");
  } else if (!packet.has("off_ns") && packet.integer_or_zero("slip_ns") > 0) {
    text += "So it counts as late; `skein replay` gives its exact fate.\n";
  }
  return text;
}

// With no `to`, it is the wait at the node where the packet was lost.
struct HopLine {
  std::string from, to, host;
  int64_t epoch = 0, arrived = 0, wait = 0, delay = 0;
  RunTime routed{};

  std::string link() const { return to.empty() ? "lost at " + from : from + " > " + to; }
};

std::set<std::string> ground_nodes(const fs::path& folder) {
  std::set<std::string> nodes;
  for (ResultTable places(folder / "places.csv", {"node"}); places.next();) nodes.insert(places.text("node"));
  return nodes;
}

// Two things lie between a link's end and the next hop's row: the delay of a gateway that relays, which is
// what the links leave of the packet's propagation, and a wait for an antenna that then turned away.
void fill_gaps(std::map<int64_t, HopLine>& hops, int64_t propagation, const std::set<std::string>& ground) {
  const auto is_relayed = [&](int64_t number) {
    const HopLine& hop = hops.at(number);
    return hops.contains(number + 1) && !ground.contains(hop.from) && ground.contains(hop.to) &&
           !ground.contains(hops.at(number + 1).to);
  };
  int64_t relays = 0;
  for (const auto& [number, hop] : hops) {
    propagation -= hop.delay;
    relays += is_relayed(number) ? 1 : 0;
  }
  const int64_t relay_delay = std::max<int64_t>(propagation, 0) / std::max<int64_t>(relays, 1);
  for (auto& [number, hop] : hops) {
    const auto next = hops.find(number + 1);
    if (next == hops.end()) continue;
    const int64_t gap = next->second.arrived - hop.arrived - hop.wait - hop.delay;
    const int64_t fixed = std::min(gap, is_relayed(number) ? relay_delay : 0);
    hop.delay += fixed;
    next->second.arrived -= gap - fixed;
    next->second.wait += gap - fixed;
  }
}

std::map<int64_t, HopLine> read_hops(const fs::path& path, const ResultTable& packet) {
  ResultTable table(rows_of_hops(path, packet), path,
                    {"hop", "from", "to", "host", "epoch", "arrived_ns", "left_ns", "delay_ns"});
  std::map<int64_t, HopLine> hops;
  while (table.next()) {
    const int64_t arrived = table.integer("arrived_ns");
    hops[table.integer("hop")] = {table.text("from"),
                                  table.text("to"),
                                  table.text("host"),
                                  table.integer("epoch"),
                                  arrived - packet.integer("sent_ns"),
                                  table.integer("left_ns") - arrived,
                                  table.integer("delay_ns"),
                                  run_time(arrived)};
  }
  if (!hops.empty() && packet.text("fate") != "delivered" && packet.has("due_ns")) {
    const auto& [number, last] = *hops.rbegin();
    const int64_t lost = packet.integer("due_ns") - packet.integer("sent_ns");
    if (last.to == packet.text("node") && lost > last.arrived + last.wait + last.delay)
      hops[number + 1] = {.from = last.to, .arrived = lost};
  }
  fill_gaps(hops, packet.integer_or_zero("propagation_ns"), ground_nodes(path.parent_path()));
  return hops;
}

std::string reasons(const fs::path& folder, const ResultTable& packet,
                    const std::map<int64_t, HopLine>& hops) {
  std::vector<RouteChoice> choices;
  for (const auto& [number, hop] : hops) {
    if (number > 1 && !hop.to.empty()) choices.push_back({hop.routed, hop.from, hop.to});
  }
  if (packet.text("detail") == "dead_next_hop" || packet.text("detail") == "no_route")
    choices.push_back({run_time(packet.integer("due_ns")), packet.text("node")});
  return explain_route(folder, packet.text("to"), choices);
}

std::string hop_by_hop(const fs::path& path, const ResultTable& packet) {
  if (!fs::exists(path))
    return "\nFor each hop, explain it in the result of `skein replay RUN --set record.hops=true --out "
           "DIR`.\n" +
           reasons(path.parent_path(), packet, {});
  const std::map<int64_t, HopLine> hops = read_hops(path, packet);
  if (hops.empty()) return "";
  size_t link_width = 4, host_width = 4;
  const HopLine* longest_wait = &hops.begin()->second;
  for (const auto& [number, hop] : hops) {
    link_width = std::max(link_width, hop.link().size());
    host_width = std::max(host_width, hop.host.size());
    if (hop.wait > longest_wait->wait) longest_wait = &hop;
  }
  const auto line = [&](const auto& number, const std::string& link, const std::string& host,
                        const auto&... rest) {
    return fmt::format("{:>3}  {:<{}}  {:<{}}", number, link, link_width, host, host_width) +
           fmt::format("{:>7}{:>13}{:>13}{:>13}{}\n", rest...);
  };
  std::string text = '\n' + line("hop", "link", "host", "epoch", "arrived", "waited", "delay", "");
  for (const auto& [number, hop] : hops) {
    const auto if_crossed = [is_crossed = !hop.to.empty()](const std::string& cell) {
      return is_crossed ? cell : "";
    };
    text += line(if_crossed(std::to_string(number)), hop.link(), hop.host,
                 if_crossed(std::to_string(hop.epoch)), '+' + ms(hop.arrived), ms(hop.wait),
                 if_crossed(ms(hop.delay)), &hop == longest_wait ? "  <- longest wait" : "");
  }
  return text + reasons(path.parent_path(), packet, hops);
}

std::string congestion_mark(const ResultTable& packet) {
  constexpr int64_t kCe = 3;
  if (packet.integer_or_zero("delivered_ecn") != kCe || packet.integer_or_zero("ecn") == kCe) return "";
  return "A managed queue on its way marked it with CE, to signal congestion.\n";
}

std::string handovers_nearby(const fs::path& folder, const ResultTable& packet) {
  const int64_t sent = packet.integer("sent_ns");
  const int64_t ended = packet.has("due_ns") ? packet.integer("due_ns") : sent;
  std::string text;
  for_each_handover(folder, [&](const ResultTable& table) {
    const std::string endpoint = table.text("endpoint");
    const int64_t time = table.integer("time_ns"), outage = table.integer("outage_ns");
    if (endpoint != packet.text("from") && endpoint != packet.text("to")) return;
    if (time > ended + kNearNs || time + outage < sent - kNearNs) return;
    text += fmt::format("{} {} {} it was sent{}.\n", describe_handover(table), ms(std::abs(time - sent)),
                        time < sent ? "before" : "after", describe_outage(table));
  });
  return text.empty() ? "" : '\n' + text;
}

}  // namespace

std::string explain_packet(const fs::path& folder, uint64_t id) {
  read_summary(folder);
  const fs::path path = folder / "packets.csv";
  ResultTable packet(row_of_packet(path, id), path,
                     {"id", "from", "to", "protocol", "src_port", "dst_port", "bytes", "sent_ns", "due_ns",
                      "released_ns", "fate", "detail", "node", "hops", "propagation_ns", "wait_ns"},
                     {"jitter_ns", "bucket", "bucket_to", "drop_rule", "lag_ns", "slip_ns", "off_ns",
                      "exact_fate", "ecn", "delivered_ecn", "rough"});
  if (!packet.next())
    throw InputError(
        fmt::format("this run has no packet {}; take an id from the first column of packets.csv", id));
  return introduction(packet) + outcome(packet) + congestion_mark(packet) + disturbance(packet) +
         hop_by_hop(folder / "hops.csv", packet) + handovers_nearby(folder, packet);
}

}  // namespace skein
