#include "results/report/explain_flow.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <vector>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/counted_endpoints.hh"
#include "model/scenario/suggest.hh"
#include "results/report/handover_rows.hh"
#include "results/report/loss_bursts.hh"
#include "results/report/report_data.hh"
#include "results/report/result_scenario.hh"
#include "results/report/result_table.hh"
#include "results/report/scenario_events.hh"
#include "results/report/table_pieces.hh"
#include "results/report/wording.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using Ends = std::pair<std::string, std::string>;

constexpr size_t kMostCauses = 8, kMostHappenings = 20, kMostPairs = 10;
// A shorter backlog is only a packet or two being sent.
constexpr int64_t kNotableBacklogNs = 1'000'000;

struct Loss {
  uint64_t packets = 0, first_id = 0;
  int64_t first_ns = 0, last_ns = 0;
};

// The packets of one pair, in the window or outside it.
struct Sample {
  uint64_t packets = 0;
  mutable std::vector<int64_t> delays;  // Of those delivered. So are the sums.
  int64_t propagation = 0, jitter = 0, queueing = 0, error = 0;
  std::pair<int64_t, uint64_t> slowest{-1, 0};  // Its delay and id.

  void add(const ResultTable& packet);
  void add(const Sample& more);
  double quantile(double share) const {
    const auto rank = static_cast<size_t>(std::ceil(share * static_cast<double>(delays.size())));
    const auto nth = delays.begin() + static_cast<ptrdiff_t>(std::max<size_t>(rank, 1) - 1);
    std::ranges::nth_element(delays, nth);
    return static_cast<double>(*nth);
  }
};

struct Flow {
  Sample inside, outside;
  std::map<std::string, Loss> losses;  // In the window, by cause.
};

void Sample::add(const ResultTable& packet) {
  ++packets;
  if (packet.text("fate") != "delivered") return;
  const int64_t late =
      packet.integer("released_ns") - packet.integer("due_ns") + packet.integer_or_zero("lag_ns");
  delays.push_back(packet.integer("due_ns") - packet.integer("sent_ns") + late);
  propagation += packet.integer("propagation_ns");
  jitter += packet.integer_or_zero("jitter_ns");
  queueing += packet.integer("wait_ns") - packet.integer_or_zero("jitter_ns");
  error += late;
  slowest = std::max(slowest, {delays.back(), static_cast<uint64_t>(packet.integer("id"))});
}

void Sample::add(const Sample& more) {
  packets += more.packets;
  delays.insert(delays.end(), more.delays.begin(), more.delays.end());
  for (const auto sum : {&Sample::propagation, &Sample::jitter, &Sample::queueing, &Sample::error})
    this->*sum += more.*sum;
  slowest = std::max(slowest, more.slowest);
}

void add_later(Flow& flow, const Flow& later) {
  flow.inside.add(later.inside);
  flow.outside.add(later.outside);
  for (const auto& [cause, more] : later.losses) {
    Loss& loss = flow.losses.try_emplace(cause, Loss{0, more.first_id, more.first_ns}).first->second;
    loss.packets += more.packets;
    loss.last_ns = more.last_ns;
  }
}

void add_loss(Flow& flow, const ResultTable& packet) {
  Loss& loss = flow.losses[place_and_cause_of_loss(packet)];
  loss.last_ns = packet.integer("sent_ns");
  if (loss.packets++ > 0) return;
  loss.first_ns = loss.last_ns;
  loss.first_id = static_cast<uint64_t>(packet.integer("id"));
}

std::set<std::string> endpoints_of(const fs::path& folder) {
  std::set<std::string> names;
  for (ResultTable table(folder / "places.csv", {"node", "kind"}); table.next();)
    if (table.text("kind") == "endpoint") names.insert(table.text("node"));
  return names;
}

// An endpoint with links stands for them all, and so does a fleet or a count for its endpoints.
std::set<std::string> chosen_by(const fs::path& folder, const std::string& name,
                                const std::set<std::string>& endpoints) {
  if (name.empty()) return endpoints;
  if (endpoints.contains(name)) return {name};
  std::set<std::string> chosen;
  const Scenario scenario = load_bundle(bundle_of_result(folder));
  for (const Endpoint& each : scenario.endpoints) {
    if (each.name == name + '.' + each.link.name) chosen.insert(each.name);
    if (each.index && each.name == name_in_count(name, *each.index)) chosen.insert(each.name);
  }
  if (const auto fleet = std::ranges::find(scenario.fleets, name, &Fleet::name);
      fleet != scenario.fleets.end()) {
    chosen.insert(name);  // Packets that found no member have it.
    for (const Endpoint& each : std::span{scenario.endpoints}.subspan(fleet->first, fleet->count))
      chosen.insert(each.name);
  }
  if (!chosen.empty()) return chosen;
  throw InputError(
      fmt::format("this run has no endpoint {}; {}", excerpt(name),
                  suggest(name, std::vector<std::string_view>(endpoints.begin(), endpoints.end()))));
}

std::map<Ends, Flow> read_flows(const fs::path& folder, const FlowQuery& query) {
  const std::set<std::string> endpoints = endpoints_of(folder);
  const std::set<std::string> senders = chosen_by(folder, query.from, endpoints),
                              receivers = chosen_by(folder, query.to, endpoints);
  const ResultTable table(folder / "packets.csv",
                          {"id", "from", "to", "sent_ns", "due_ns", "released_ns", "fate", "detail", "node",
                           "propagation_ns", "wait_ns"},
                          {"jitter_ns", "bucket", "bucket_to", "drop_rule", "lag_ns"});
  const auto flows_in = [&](ResultTable& packet) {
    std::map<Ends, Flow> flows;
    while (packet.next()) {
      const Ends ends(packet.text("from"), packet.text("to"));
      const bool is_to_chosen = query.to.empty() ? !ends.second.empty() : receivers.contains(ends.second);
      if (!senders.contains(ends.first) || !is_to_chosen) continue;
      Flow& flow = flows[ends];
      const RunTime sent = run_time(packet.integer("sent_ns"));
      const bool is_inside = sent >= query.start && sent < query.end;
      (is_inside ? flow.inside : flow.outside).add(packet);
      if (is_inside && packet.text("fate") != "delivered") add_loss(flow, packet);
    }
    return flows;
  };
  std::map<Ends, Flow> flows;
  const auto add = [&](const std::map<Ends, Flow>& later) {
    for (const auto& [ends, flow] : later) add_later(flows[ends], flow);
  };
  read_in_pieces(table, flows_in, add);
  std::erase_if(flows, [](const auto& each) { return each.second.inside.packets == 0; });
  return flows;
}

std::string side_by_side(const Flow& flow) {
  const bool has_rest = flow.outside.packets > 0;
  const auto line = [&](std::string_view label, const std::string& inside, const std::string& outside) {
    return fmt::format("  {:<22}{:>14}{}\n", label, inside, has_rest ? fmt::format("{:>18}", outside) : "");
  };
  const auto row = [&](std::string_view label, const auto& cell) {
    return line(label, cell(flow.inside), has_rest ? cell(flow.outside) : "");
  };
  const auto delay = [&](std::string_view label, const auto& nanoseconds) {
    return row(label, [&](const Sample& sample) {
      return sample.delays.empty() ? "-" : ms(std::llround(nanoseconds(sample)));
    });
  };
  const auto mean = [&](std::string_view label, int64_t Sample::*sum) {
    return delay(label, [&](const Sample& sample) {
      return static_cast<double>(sample.*sum) / static_cast<double>(sample.delays.size());
    });
  };
  const auto lost = [](const Sample& sample) {
    const auto count = static_cast<double>(sample.packets - sample.delays.size());
    return fmt::format("{:.2f} %", 100 * count / static_cast<double>(sample.packets));
  };
  return (has_rest ? line("", "then", "rest of the run") : "") +
         row("packets", [](const Sample& sample) { return fmt::to_string(sample.packets); }) +
         row("lost", lost) +
         delay("median delay", [](const Sample& sample) { return sample.quantile(0.5); }) +
         delay("99th percentile", [](const Sample& sample) { return sample.quantile(0.99); }) +
         mean("mean propagation", &Sample::propagation) + mean("mean jitter", &Sample::jitter) +
         mean("mean queueing", &Sample::queueing) + mean("mean emulator error", &Sample::error);
}

std::string first_lines(const std::vector<std::string>& lines, size_t most) {
  std::string text;
  for (size_t at = 0; at < std::min(most, lines.size()); ++at) text += fmt::format("  {}\n", lines[at]);
  return lines.size() > most ? text + fmt::format("  and {} more\n", lines.size() - most) : text;
}

std::string losses(const Flow& flow) {
  std::vector<std::pair<std::string, Loss>> ranked(flow.losses.begin(), flow.losses.end());
  std::ranges::stable_sort(ranked, std::greater{}, [](const auto& each) { return each.second.packets; });
  std::vector<std::string> lines;
  lines.reserve(ranked.size());
  for (const auto& [cause, loss] : ranked) {
    lines.push_back(fmt::format("{} lost, sent from {} to {}, such as packet {}: {}", loss.packets,
                                instant(loss.first_ns), instant(loss.last_ns), loss.first_id, cause));
  }
  if (const auto [delay, id] = flow.inside.slowest; delay >= 0)
    return first_lines(lines, kMostCauses) +
           fmt::format("  The slowest was packet {}, at {}.\n", id, ms(delay));
  return first_lines(lines, kMostCauses);
}

using Happenings = std::multimap<int64_t, std::string>;

void add_handovers(const fs::path& folder, const Ends& ends, const FlowQuery& window, Happenings& found) {
  for_each_handover(folder, [&](const ResultTable& table) {
    const std::string endpoint = table.text("endpoint");
    const int64_t time = table.integer("time_ns");
    if (endpoint != ends.first && endpoint != ends.second) return;
    if (run_time(time) < window.end && run_time(time + table.integer("outage_ns")) >= window.start)
      found.emplace(time, describe_handover(table) + describe_outage(table));
  });
}

// The greatest backlog on the sender's uplink and on the receiver's downlink.
void add_backlogs(const fs::path& folder, const Ends& ends, const FlowQuery& window, Happenings& found) {
  for (const bool is_up : {true, false}) {
    const std::string& endpoint = is_up ? ends.first : ends.second;
    const std::string_view queue = is_up ? "up_queue_ns" : "down_queue_ns",
                           rate = is_up ? "up_bps" : "down_bps";
    int64_t most = kNotableBacklogNs, when = -1;
    double rate_bps = 0;
    for (ResultTable table(folder / "links.csv", {"time_ns", "endpoint", queue, rate}); table.next();) {
      const RunTime time = run_time(table.integer("time_ns"));
      if (time >= window.end) break;
      if (time < window.start || table.integer_or_zero(queue) <= most || table.text("endpoint") != endpoint)
        continue;
      most = table.integer(queue);
      when = to_ns(time);
      rate_bps = table.has(rate) ? table.number(rate) : 0;
    }
    if (when < 0) continue;
    found.emplace(when, fmt::format("the backlog of {}'s {} peaked at {}, with a rate of {:.4g} Mbit/s",
                                    endpoint, is_up ? "uplink" : "downlink", ms(most), rate_bps / 1e6));
  }
}

std::string happenings(const fs::path& folder, const Ends& ends, const FlowQuery& window,
                       const std::vector<DescribedEvent>& events) {
  Happenings found;
  add_handovers(folder, ends, window, found);
  add_backlogs(folder, ends, window, found);
  // Events from before the window get only the lines that are left, the latest first.
  size_t left_out = 0;
  for (size_t left = events.size(); left > 0; --left) {
    const DescribedEvent& event = events[left - 1];
    if (event.at >= window.end || event.until <= window.start) continue;
    if (event.at < window.start && found.size() >= kMostHappenings) {
      ++left_out;
      continue;
    }
    found.emplace_hint(
        found.lower_bound(to_ns(event.at)), to_ns(event.at),
        fmt::format("event{}: {}", event.until == kNever ? "" : " until " + instant(to_ns(event.until)),
                    event.text));
  }
  std::vector<std::string> lines;
  for (const auto& [time, text] : found) lines.push_back(fmt::format("{:>12}  {}", instant(time), text));
  const std::string earlier =
      left_out == 0 ? "" : fmt::format("  and {} from before that still held\n", left_out);
  return lines.empty() ? "" : '\n' + first_lines(lines, kMostHappenings) + earlier;
}

}  // namespace

std::string explain_flows(const fs::path& folder, const FlowQuery& query) {
  const std::string verdict = read_summary(folder).at("verdict");
  const std::map<Ends, Flow> flows = read_flows(folder, query);
  const std::string when = query.end == kNever ? "in the whole run"
                                               : fmt::format("between {:g} s and {:g} s",
                                                             to_seconds(query.start.time_since_epoch()),
                                                             to_seconds(query.end.time_since_epoch()));
  if (flows.empty()) return fmt::format("No such packet was sent {}.\n", when);

  std::multimap<uint64_t, Ends, std::greater<>> busiest;
  for (const auto& [ends, flow] : flows) busiest.emplace(flow.inside.packets, ends);
  const std::vector<DescribedEvent> events = events_of_result(folder);
  std::vector<std::string> parts;
  for (const auto& [packets, ends] : busiest) {
    if (parts.size() == kMostPairs) {
      parts.push_back(
          fmt::format("{} quieter pairs match too; name both --from and --to.\n", flows.size() - kMostPairs));
      break;
    }
    const Flow& flow = flows.at(ends);
    parts.push_back(fmt::format("{} > {}, sent {}:\n{}\n{}{}", ends.first, ends.second, when,
                                side_by_side(flow), losses(flow), happenings(folder, ends, query, events)));
  }
  const auto is_to_a_part = [&](const auto& each) { return each.first.second != query.to; };
  if (flows.size() > 1 && !query.to.empty() && std::ranges::any_of(flows, is_to_a_part)) {
    Flow all;
    for (const auto& [ends, flow] : flows) add_later(all, flow);
    parts.push_back(fmt::format("All {} pairs together:\n{}", flows.size(), side_by_side(all)));
  }
  if (verdict != "valid") parts.push_back(fmt::format("The run's verdict is {}.\n", verdict));
  return fmt::to_string(fmt::join(parts, "\n"));
}

}  // namespace skein
