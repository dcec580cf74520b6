#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "base/csv_writer.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "base/remark.hh"
#include "base/text.hh"
#include "model/routing/path.hh"
#include "model/routing/route_reasons.hh"
#include "model/scenario/units.hh"
#include "model/scenario/without_terminals.hh"
#include "model/timeline/epoch_builder.hh"
#include "model/topology/fleets.hh"
#include "tools/cli/command.hh"
#include "tools/cli/options.hh"

namespace skein {
namespace {

constexpr size_t kWriteBytes = 1 << 16;

// Mahimahi's link trace: a line for each chance to send 1,500 bytes, giving its millisecond.
class DeliveryTrace {
 public:
  void add(const Path& path, RunTime start, RunTime end, std::string& lines) {
    constexpr double kBitsPerChance = 1500 * 8;
    for (RunTime tick = start; tick < end; tick += kTick) {
      const auto is_lost = [&](const StepSeries& loss) { return loses_all(loss, tick, tick + kTick); };
      const Nanos open = path.is_silent || std::ranges::any_of(path.timed_losses, is_lost)
                             ? Nanos{0}
                             : std::clamp<Nanos>(tick + kTick - path.opens, Nanos{0}, kTick);
      ++millisecond_;
      credit_bits_ += rate_in_tick(path, tick) * static_cast<double>(open.count()) / 1e9;
      for (; credit_bits_ >= kBitsPerChance; credit_bits_ -= kBitsPerChance)
        append_row(lines, last_line_ = millisecond_);
    }
  }

  // Mahimahi starts again after the last line, so a gap at the end needs a line to close it.
  void finish(std::string& lines) const {
    if (last_line_ != millisecond_) append_row(lines, millisecond_);
  }

  bool is_empty() const { return last_line_ == 0; }

 private:
  static constexpr std::chrono::milliseconds kTick{1};

  struct CellMember {
    double ready = 0, tokens = 0;
  };

  // A slower link behind a traced one evens out its bursts, but only through a short queue, so gaps remain.
  double rate_in_tick(const Path& path, RunTime tick) {
    constexpr double kQueueTicks = 10;
    if (path.traced_rates.empty()) return path.rate_bps;
    double traced = INFINITY;
    for (size_t end = 0; end < path.traced_rates.size(); ++end)
      traced = std::min(traced, rate_of_end(path.traced_rates[end], tick, members_.at(end)));
    if (path.untraced_bps == 0) return traced;
    const double sent = std::min(queued_ + traced, path.untraced_bps);
    queued_ = std::min(queued_ + traced - sent, kQueueTicks * path.untraced_bps);
    return sent;
  }

  // In a cell a burst carries the two packets that are ready, and the whole ones that the cell sends
  // meanwhile. On average, half a packet is left over. With `burst`, what the link could not use becomes
  // tokens, which a gap takes away.
  static double rate_of_end(const Path::TracedEnd& end, RunTime tick, CellMember& member) {
    constexpr double kMostReady = 1.5 * 8e3 * kFullPacketBytes;
    const double own = end.rates->mean(tick, tick + kTick);
    if (end.cell_bps == 0) return own;
    auto& [ready, tokens] = member;
    const double usable = own == 0 ? 0 : own + tokens;
    const double sent = std::min(usable, ready + end.cell_bps);
    tokens = std::min(usable - sent, 8e3 * static_cast<double>(end.burst_bytes));
    ready = std::min(ready + end.cell_bps - sent, kMostReady);
    return sent;
  }

  // These are given as the rate that would send them in one tick.
  double queued_ = 0;
  std::array<CellMember, 2> members_{};
  double credit_bits_ = 0;
  uint64_t millisecond_ = 0, last_line_ = 0;
};

class PathCommand final : public Command {
 public:
  explicit PathCommand(CLI::App& app) {
    add_scenario_options(app, options_);
    app.add_option("FROM", from_, "An endpoint or a gateway")->required()->type_name("NAME");
    app.add_option("TO", to_, "Another")->required()->type_name("NAME");
    app.add_option("--format", format_,
                   "path (default): CSV of time_ns,delay_ns,path; rate: CSV of time_ns,delay_ns,rate_bps; "
                   "why: CSV of time_ns,node,next,why; mahimahi: a trace for mm-link")
        ->check(CLI::IsMember({"path", "rate", "why", "mahimahi"}));
    app.add_option("--step", step_,
                   "Print a row this often, such as \"10 s\": a multiple of time.epoch, which is the default")
        ->type_name("TIME");
  }

  ExitStatus run() override {
    std::signal(SIGPIPE, SIG_DFL);  // A reader such as `head` ends it quietly.
    const Network network{without_terminals(options_.load_and_warn().scenario)};
    const std::optional<NodeId> fleet = find_fleet(network, to_);
    const NodeId from = find_end(network, from_), to = fleet ? *fleet : find_end(network, to_);
    if (from == to) throw InputError(fmt::format("FROM and TO are both {}; name two different nodes", from_));
    if (network.scenario().control.has_controller())
      remark(
          "skein: these paths lack the controller's answers, which only a run can give; see its hops.csv\n");

    const uint64_t step = epochs_per_step(network.scenario());

    if (format_ == "why") append_row(text_, "time_ns", "node", "next", "why");
    if (format_ == "path" || format_ == "rate")
      append_row(text_, "time_ns", "delay_ns", format_ == "rate" ? "rate_bps" : "path");
    // A fleet's member is on the sender's own satellite, but next hops may give it routes of its own.
    const NodeId only_to = !fleet ? to : network.scenario().routing.next_hops ? kNoNode : from;
    EpochBuilder builder{network, {.only_to = only_to, .only_from = fleet ? kNoNode : from}};
    const RunTime end{network.scenario().duration};
    Path path;
    Epoch epoch;
    NodeId last = to;
    const auto look_at = [&](uint64_t number) {
      builder.skip_to(number);
      builder.build_next(epoch);
      if (fleet) last = member_for(network, *epoch.slot, to, from);
      path = last != kNoNode ? trace_path(network, epoch, from, last)
                             : Path{.why_not = fmt::format("{} has no satellite with {} on it", from_, to_)};
    };
    for (uint64_t number = 0; network.epoch_start(number) < end; number += step) {
      look_at(number);
      // A row stands for its step, and round steps fall just where slots and their outages begin.
      if (path.opens > epoch.start) {
        const uint64_t open = network.epoch_at(path.opens - Nanos{1}) + 1;
        if (2 * (open - number) < step && network.epoch_start(open) < end) look_at(open);
      }
      if (format_ == "why") {
        add_reasons(network, epoch.start,
                    last != kNoNode ? explain_path(network, epoch, from, last)
                                    : std::vector{HopReason{from, kNoNode, path.why_not}});
      } else {
        add(network, path, epoch.start, std::min(epoch.end, end));
      }
      if (text_.size() >= kWriteBytes) flush();
    }
    if (format_ == "mahimahi") finish_trace(path);
    flush();
    return ExitStatus::kOk;
  }

 private:
  uint64_t epochs_per_step(const Scenario& scenario) const {
    if (!step_) return 1;
    if (format_ == "mahimahi")
      throw InputError("a Mahimahi trace covers every millisecond, so it takes no --step");
    const std::optional<Quantity> step = parse_quantity(*step_);
    if (!step || step->dimension != Dimension::kTime)
      throw InputError(fmt::format("--step {} is not a time; write one like \"10 s\"", excerpt(*step_)));
    const auto epoch_ns = static_cast<double>(scenario.time.epoch.count());
    if (step->value < epoch_ns || std::fmod(std::round(step->value), epoch_ns) != 0) {
      throw InputError(fmt::format("--step {} is not a multiple of time.epoch, which is {:g} ms",
                                   excerpt(*step_), epoch_ns / 1e6));
    }
    return std::llround(std::min(step->value, static_cast<double>(scenario.duration.count()) + epoch_ns) /
                        epoch_ns);
  }

  static NodeId find_end(const Network& network, const std::string& name) {
    const std::optional<NodeId> node = network.find(name);
    if (!node) throw InputError(network.explain_unknown(name));
    if (network.is_satellite(*node))
      throw InputError(fmt::format("{} is a satellite; name an endpoint or a gateway", name));
    return *node;
  }

  void add(const Network& network, const Path& path, RunTime start, RunTime end) {
    if (format_ == "mahimahi") return trace_.add(path, start, end, text_);
    const bool is_open = !path.nodes.empty() && path.opens <= start;
    const std::optional<Nanos> delay = is_open ? std::optional{path.delay} : std::nullopt;
    if (format_ == "path")
      return append_row(text_, start, path.is_silent ? std::nullopt : delay, path_cell(network, path, start));
    if (is_open && path.rate_bps == 0) return append_row(text_, start, delay, "");
    append_row(text_, start, delay, is_open && !path.is_silent ? std::llround(path.rate_bps) : 0);
  }

  // They are told again only once they have changed.
  void add_reasons(const Network& network, RunTime start, std::vector<HopReason> reasons) {
    if (reasons == reasons_) return;
    reasons_ = std::move(reasons);
    for (const auto& [node, next, why] : reasons_)
      append_row(text_, start, csv_cell(network.name(node)),
                 next == kNoNode ? "" : csv_cell(network.name(next)), csv_cell(why));
  }

  // A path lasts for many epochs, so its names are joined once.
  std::string path_cell(const Network& network, const Path& path, RunTime start) {
    if (path.nodes.empty()) return csv_cell(path.why_not);
    if (path.opens > start) return fmt::format("handover outage until {} ns", to_ns(path.opens));
    if (path.is_silent) return "an end has no rate or loses every packet";
    if (path.nodes == named_nodes_) return names_;
    named_nodes_ = path.nodes;
    std::vector<std::string> names;
    for (const NodeId node : path.nodes) names.push_back(network.name(node));
    return names_ = csv_cell(fmt::format("{}", fmt::join(names, ">")));
  }

  void finish_trace(const Path& last) {
    if (trace_.is_empty()) {
      throw InputError(
          fmt::format("the trace would be empty: {}",
                      last.nodes.empty() ? last.why_not : "no packet of 1,500 B crosses a satellite link"));
    }
    trace_.finish(text_);
  }

  void flush() {
    write_all(STDOUT_FILENO, text_, "write the path");
    text_.clear();
  }

  ScenarioOptions options_;
  std::string from_, to_, format_ = "path";
  std::optional<std::string> step_;
  DeliveryTrace trace_;
  std::vector<NodeId> named_nodes_;
  std::vector<HopReason> reasons_;
  std::string names_;
  std::string text_;
};

const Registration<PathCommand> kPath{"path", "Print the delay and path between two nodes, without a run"};

}  // namespace
}  // namespace skein
