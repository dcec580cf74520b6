#include "model/traffic/least_sample.hh"

#include <fmt/format.h>

#include <array>
#include <map>

#include "model/scenario/peak_load.hh"
#include "model/scenario/queue_horizon.hh"
#include "model/traffic/gaps.hh"

// A lump may be as long as a terminal's whole queue. That does no harm while the link is far from full, or
// far over. In between, lumps overflow a queue that packets would not, and the sky gets less than its load.
// And a short burst that packets would overflow may get through in lumps, so that the sky gets more.
namespace skein {
namespace {

constexpr double kMostError = 0.01;

// Of Poisson arrivals at a queue with so many places: M/M/1/K's loss, which suits other sizes once each
// place counts twice.
double overflow(double load, double places) {
  if (load > 1) return 1 - (1 - overflow(1 / load, places)) / load;
  auto count = static_cast<uint64_t>(2 * places + 1);
  if (load > 1 - 1e-9) return 1 / static_cast<double>(count + 1);
  double power = 1;
  for (double square = load; count != 0; count /= 2, square *= square) power *= count % 2 != 0 ? square : 1;
  return (1 - load) * power / (1 - power * load);
}

// The flows on one direction of a group's links.
class LinkUse {
 public:
  // `rate_bps` is what its link is offered while it is on.
  void add(double rate_bps, double mean_bps, double usual_bytes, double on_s) {
    Step& step = steps_[step_of_rate(rate_bps)];
    step.mean_bps += mean_bps;
    step.rates += mean_bps * rate_bps;
    step.sizes += mean_bps * usual_bytes;
    step.ends += mean_bps / on_s;
  }
  void close() {
    std::erase_if(steps_, [](const Step& step) { return step.mean_bps == 0; });
  }

  // How far a sample would be off in what gets through, as a share of that.
  double error(const LumpRules::TerminalLinks& links, const BucketSpec& bucket, double sample) const {
    const double lowest = links.settings.reach.rate_at_min_elevation;
    // A queue takes a lump if it has any room, and the link may have a burst of another.
    const double others_bytes = links.largest_bytes * (1 / sample - 1), more_room = 2 * others_bytes;
    double off = 0, through = 0;
    for (const double fraction : {lowest, (lowest + 1) / 2, 1.0}) {
      const double rate_bps = bucket.rate_bps * fraction, room = bytes_in_queue(bucket.queue, rate_bps);
      for (const Step& step : steps_) {
        const double load = step.rates / step.mean_bps / rate_bps, bytes = step.sizes / step.mean_bps;
        // What a burst has beyond the link's rate is exponential, like its length.
        const auto lost_in_bursts = [&](double held) {
          return load <= 1 ? 0
                           : (1 - 1 / load) * portable_decay(8 * held * step.ends / step.mean_bps /
                                                             ((load - 1) * rate_bps));
        };
        off += step.mean_bps * (overflow(load, room * sample / bytes) - overflow(load, room / bytes) +
                                lost_in_bursts(room) - lost_in_bursts(room + more_room));
        const double passing_bps = step.mean_bps * (1 - lost_in_bursts(room));
        through += passing_bps;
        // Uplinks that stay full send their lumps in step, from when they all began. The sky's queues feel
        // that unless lumps are short.
        constexpr double kLastingS = 2, kShortLumpS = 1e-3;
        if (links.direction == Direction::kUp && load > 1 && step.mean_bps > kLastingS * step.ends)
          off += passing_bps * kMostError * (8 * others_bytes / rate_bps / kShortLumpS);
      }
    }
    return through > 0 ? off / through : 0;
  }

 private:
  struct Step {
    double mean_bps = 0, rates = 0, sizes = 0, ends = 0;  // The rest are sums, weighted by the first.
  };

  std::vector<Step> steps_ = std::vector<Step>(1 << 13);
};

// A flow may have its link to itself, or meet the mean of the terminal's others.
using LinkUses = std::array<LinkUse, 2>;

// By group.
std::map<uint32_t, LinkUses> uses_of_links(const Network& network, const Demand& demand,
                                           Direction direction) {
  struct Entry {
    double lump_bits = 0, peak_over_mean = 1,
           usual_bytes = 0;  // The last is the size of the mean byte's packet.
    double on_s = INFINITY;
  };
  std::vector<Entry> entries;
  for (const Traffic& traffic : network.scenario().traffic) {
    Entry& entry = entries.emplace_back(Entry{8 * mean_lump_bytes(network.scenario(), traffic),
                                              OnOff::of(traffic.on, traffic.off).peak_over_mean});
    if (traffic.off > Nanos{0}) entry.on_s = to_seconds(traffic.on);
    for (const SizeShare& size : traffic.sizes)
      entry.usual_bytes += size.share * size.bytes * size.bytes / mean_packet_bytes(traffic);
  }
  const auto for_each_flow = [&](const auto& visit) {
    for (const Flow& flow : demand.flows()) {
      const NodeId end = direction == Direction::kUp ? flow.from : flow.to;
      if (!network.is_router(end) && network.scenario().traffic[flow.entry].can_be_sampled)
        visit(network.terminal_of(end), entries[flow.entry],
              flow.packets_per_s * entries[flow.entry].lump_bits);
    }
  };
  std::vector<double> total_bps(network.terminals());
  for_each_flow([&](uint32_t terminal, const Entry&, double bps) { total_bps[terminal] += bps; });
  std::map<uint32_t, LinkUses> uses;
  for_each_flow([&](uint32_t terminal, const Entry& entry, double bps) {
    auto& [alone, together] = uses[network.group_of(terminal)];
    alone.add(bps * entry.peak_over_mean, bps, entry.usual_bytes, entry.on_s);
    together.add(bps * entry.peak_over_mean + (total_bps[terminal] - bps), bps, entry.usual_bytes,
                 entry.on_s);
  });
  for (auto& [group, both] : uses) std::ranges::for_each(both, &LinkUse::close);
  return uses;
}

void include_links(const LumpRules::TerminalLinks& links, const LinkUses& uses, LeastSample& least) {
  for (const BucketSpec& bucket : links.buckets()) {
    const auto is_enough = [&](double sample) {
      return std::ranges::all_of(
          uses, [&](const LinkUse& use) { return use.error(links, bucket, sample) <= kMostError; });
    };
    if (least.sample >= 1 || is_enough(least.sample)) continue;
    double too_small = least.sample, enough = 1;
    while (enough > too_small * 1.001) {
      const double middle = std::sqrt(too_small * enough);
      (is_enough(middle) ? enough : too_small) = middle;
    }
    least.raise(
        enough,
        fmt::format("lumps would change by over 1% what gets through the {}links of \"{}\" at {:g} Mbit/s",
                    links.direction == Direction::kUp ? "up" : "down", links.name, bucket.rate_bps / 1e6));
  }
}

}  // namespace

LeastSample least_sample(const Network& network, const Demand& demand) {
  const LumpRules rules{network.scenario(), /*with_changes=*/false};
  LeastSample least = rules.least();
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    if (least.sample >= 1) break;
    const std::map<uint32_t, LinkUses> uses = uses_of_links(network, demand, direction);
    for (const LumpRules::TerminalLinks& links : rules.terminal_links()) {
      if (const auto found = uses.find(links.group); links.direction == direction && found != uses.end())
        include_links(links, found->second, least);
    }
  }
  return least;
}

void require_sound_sample(const Network& network, const Demand& demand) {
  if (const double sample = network.scenario().background.sample; sample < 1)
    least_sample(network, demand).require(sample);
}

double share_for_sample(const Network& network, const Demand& demand) {
  const Scenario& scenario = network.scenario();
  PeakLoad sampled, all;
  for (const std::span<const Flow> flows : demand.all_flows()) {
    for (const Flow& flow : flows) {
      const Traffic& traffic = scenario.traffic[flow.entry];
      const double packets_per_s = flow.packets_per_s * weight_of(scenario, traffic);
      all.add(traffic, packets_per_s);
      if (traffic.can_be_sampled) sampled.add(traffic, packets_per_s);
    }
  }
  return all.peak() > 0 ? sampled.peak() / all.peak() : 0;
}

}  // namespace skein
