#include "tools/view/metrics.hh"

#include <fmt/format.h>

#include "results/verdict/names.hh"

namespace skein {
namespace {

using Json = nlohmann::json;
using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;

constexpr size_t kBusiestNodes = 12;

std::string quoted(std::string_view value) {
  std::string text = "\"";
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

class Exposition {
 public:
  // Starts a family. One whose name ends in _total is a counter.
  Exposition& family(std::string_view name, std::string_view help) {
    name_ = fmt::format("skein_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    return *this;
  }

  void sample(const Json& value, Labels labels = {}) {
    std::vector<std::string> each;
    for (const auto& [label, text] : labels) each.push_back(fmt::format("{}={}", label, quoted(text)));
    text_ += each.empty() ? name_ : fmt::format("{}{{{}}}", name_, fmt::join(each, ","));
    text_ += fmt::format(" {}\n", value.is_boolean() ? (value == true ? "1" : "0") : value.dump());
  }

  const std::string& text() const { return text_; }

 private:
  std::string name_, text_;
};

std::string text_of(const Json& value) { return value.get<std::string>(); }
double seconds_of(const Json& nanoseconds) { return nanoseconds.get<double>() / 1e9; }

void add_run(Exposition& out, const Json& summary) {
  out.family("run_info", "The run that the other metrics describe.")
      .sample(1, {{"run", text_of(summary.at("run"))}, {"name", text_of(summary.at("name"))}});
  out.family("run_time_seconds", "Run time reached.").sample(seconds_of(summary.at("time_ns")));
  out.family("run_duration_seconds", "The scenario's duration.")
      .sample(seconds_of(summary.at("duration_ns")));
  out.family("verdict", "1 for the verdict so far.");
  for (const char* verdict : {"valid", "usable", "unchecked", "inexact", "late", "degraded", "incomplete"})
    out.sample(summary.at("verdict") == verdict, {{"verdict", verdict}});
}

void add_counts(Exposition& out, const Json& summary) {
  out.family("offered_packets_total", "Packets that entered the network.");
  for (const char* kind : {"synthetic", "real"}) out.sample(summary.at(kind).at("offered"), {{"kind", kind}});
  out.family("packets_total", "Packets that ended, by fate.");
  for (const char* kind : {"synthetic", "real"})
    for (const char* fate : {"delivered", "queue_full", "no_link", "host_lost"})
      out.sample(summary.at(kind).at(fate), {{"kind", kind}, {"fate", fate}});
  const Json& releases = summary.at("releases");
  out.family("releases_total", "Hops completed.").sample(releases.at("total"));
  out.family("late_releases_total", "Releases over 1 ms late.").sample(releases.at("late"));
  out.family("early_releases_total", "Releases before their time.").sample(releases.at("early"));
  out.family("max_lateness_seconds", "The latest release.").sample(seconds_of(releases.at("max_late_ns")));
  out.family("late_real_packets_total", "Real packets over 1 ms late.").sample(summary.at("real").at("late"));
  out.family("late_epochs_total", "Epochs not built in time.").sample(summary.at("epochs").at("late"));
  out.family("handovers_total", "Handovers of all terminals.").sample(summary.at("handovers").at("total"));
}

void add_hosts(Exposition& out, const Json& hosts, bool silent) {
  const auto each = [&](std::string_view name, std::string_view help, const auto& value) {
    out.family(name, help);
    for (const Json& host : hosts) out.sample(value(host), {{"host", text_of(host.at("name"))}});
  };
  each("host_up", "0 if the host is lost, or if no host answers.",
       [&](const Json& host) { return !silent && host.at("state") == "up"; });
  each("host_cpu_seconds_total", "Processor time used.", [](const Json& host) { return host.at("cpu_s"); });
  each("host_peak_memory_bytes", "Peak resident memory.",
       [](const Json& host) { return host.at("peak_rss_bytes"); });
  each("host_clock_error_seconds", "The greatest bound on the run clock's error.",
       [](const Json& host) { return seconds_of(host.at("clock_error_ns")); });
}

void add_pairs(Exposition& out, const LiveHistory& history) {
  const auto each = [&](std::string_view label, std::string_view text, const auto& value) {
    for (const auto& [ends, pair] : history.pairs())
      out.sample(value(pair.total), {{"from", node_name(history.header(), ends.first)},
                                     {"to", node_name(history.header(), ends.second)},
                                     {label, text}});
  };
  out.family("pair_packets_total", "Real packets between two endpoints, by fate.");
  each("fate", "delivered", [](const FlowSums& sums) { return sums.fates.delivered; });
  each("fate", "queue_full", [](const FlowSums& sums) { return sums.fates.queue_full; });
  each("fate", "no_link", [](const FlowSums& sums) { return sums.fates.no_link; });
  each("fate", "host_lost", [](const FlowSums& sums) { return sums.fates.host_lost; });
  out.family("pair_expired_packets_total", "Among those with no link, the ones whose TTL ran out.");
  each("fate", "no_link", [](const FlowSums& sums) { return sums.expired; });
  out.family("pair_bytes_total", "The bytes of those that were delivered.");
  each("fate", "delivered", [](const FlowSums& sums) { return sums.arrived_bytes; });
  out.family("pair_delay_seconds_total", "The sum of the delivered ones' delays, by cause.");
  each("cause", "propagation", [](const FlowSums& sums) { return to_seconds(sums.propagation); });
  each("cause", "queueing", [](const FlowSums& sums) { return to_seconds(sums.wait - sums.jitter); });
  each("cause", "jitter", [](const FlowSums& sums) { return to_seconds(sums.jitter); });
  each("cause", "emulator", [](const FlowSums& sums) { return to_seconds(sums.error); });
}

// By rank, since a label for each satellite would make thousands of series.
void add_hot_spots(Exposition& out, const LiveHistory& history) {
  out.family("busiest_node_packets_per_second", "The load on the busiest satellites and gateways.");
  size_t rank = 0;
  for (const LiveHistory::NodeRates& node : history.busiest_nodes(kBusiestNodes))
    out.sample(node.packets, {{"rank", std::to_string(++rank)}});
}

}  // namespace

std::string prometheus_text(const MetricSources& sources) {
  Exposition out;
  out.family("running", "1 while a run is under way.").sample(sources.running);
  if (!sources.summary.is_null()) {
    add_run(out, sources.summary);
    add_counts(out, sources.summary);
    add_hosts(out, sources.summary.at("hosts"), sources.silent);
  }
  if (sources.history != nullptr) {
    add_pairs(out, *sources.history);
    add_hot_spots(out, *sources.history);
  }
  return out.text();
}

}  // namespace skein
