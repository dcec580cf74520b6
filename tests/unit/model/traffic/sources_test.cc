#include "model/traffic/sources.hh"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>

#include "base/errors.hh"
#include "model/traffic/crowds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(Logarithm, AgreesWithLibm) {
  for (double x = 1e-12; x < 1e9; x *= 1.37) EXPECT_NEAR(portable_log(x), std::log(x), 2e-6);
  for (double x = 0; x < 600; x += 0.77) EXPECT_NEAR(portable_decay(x) / std::exp(-x), 1, 1e-9);
  for (uint64_t left = 1; left <= uint64_t{1} << 52; left += 1 + left / 64) {
    const uint64_t bits = ((uint64_t{1} << 52) - left) << 12;
    EXPECT_NEAR(exponential(bits), -std::log(static_cast<double>(left) * 0x1p-52), 4e-8);
  }
  EXPECT_EQ(exponential(0), 0);
}

// The model as the documentation words it, period by period, with the standard library's generator.
std::vector<double> births_by_periods(double packets_per_s, double on_s, double off_s, double length_s,
                                      std::mt19937_64& random) {
  const auto lasting = [&](double mean_s) { return std::exponential_distribution{1 / mean_s}(random); };
  const double duty = on_s / (on_s + off_s);
  std::vector<double> births;
  double start = 0;
  for (bool on = std::bernoulli_distribution{duty}(random); start < length_s; on = !on) {
    const double end = std::min(start + lasting(on ? on_s : off_s), length_s);
    while (on && (start += lasting(duty / packets_per_s)) < end) births.push_back(start);
    start = end;
  }
  return births;
}

// The Kolmogorov-Smirnov distance of two samples, scaled so that one law gives over 2.2 once in 8,000 times.
double distance(std::vector<double> a, std::vector<double> b) {
  std::ranges::sort(a);
  std::ranges::sort(b);
  const auto share = [](const std::vector<double>& sample, double most) {
    return static_cast<double>(std::ranges::upper_bound(sample, most) - sample.begin()) /
           static_cast<double>(sample.size());
  };
  double largest = 0;
  for (const std::vector<double>* sample : {&a, &b}) {
    for (const double value : *sample)
      largest = std::max(largest, std::fabs(share(a, value) - share(b, value)));
  }
  return largest / std::sqrt(1 / static_cast<double>(a.size()) + 1 / static_cast<double>(b.size()));
}

struct Shape {
  double packets_per_s, on_s, off_s;
};

class OnOffFlows : public testing::TestWithParam<Shape> {};

TEST_P(OnOffFlows, CannotBeToldFromFlowsDrawnPeriodByPeriod) {
  constexpr int kFlows = 40'000;
  constexpr double kLengthS = 2;
  const auto [packets_per_s, on_s, off_s] = GetParam();
  const Network network{with_traffic(
      fmt::format(R"(rate = "{} bit/s", size = "100 B", on = "{} s", off = "{} s", stop = "{} s")",
                  800 * packets_per_s * kFlows, on_s, off_s, kLengthS),
      kFlows)};
  const Demand demand{network};
  const Sources sources{network.scenario(), demand};
  // For each flow: its first birth, its longest silence, and its packets early, late and in all.
  using Features = std::array<std::vector<double>, 5>;
  const auto describe = [&](const std::vector<double>& births, Features& features) {
    double last = 0, silence = 0, early = 0, late = 0;
    for (const double born : births) {
      silence = std::max(silence, born - std::exchange(last, born));
      early += born < 0.05 * kLengthS ? 1 : 0;
      late += born > 0.8 * kLengthS ? 1 : 0;
    }
    const std::array values{births.empty() ? kLengthS : births.front(), std::max(silence, kLengthS - last),
                            early, late, static_cast<double>(births.size())};
    for (size_t at = 0; at < values.size(); ++at) features[at].push_back(values[at]);
  };
  Features drawn, expected;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (uint32_t flow = 0; flow < kFlows; ++flow) {
    std::vector<double> births;
    for (const RunTime born : births_of(sources, demand, flow))
      births.push_back(to_seconds(born - RunTime{}));
    describe(births, drawn);
    describe(births_by_periods(packets_per_s, on_s, off_s, kLengthS, random), expected);
  }
  for (size_t at = 0; at < drawn.size(); ++at) EXPECT_LT(distance(drawn[at], expected[at]), 2.2) << at;
}

INSTANTIATE_TEST_SUITE_P(Shapes, OnOffFlows,
                         testing::Values(Shape{15, 0.2, 0.6}, Shape{0.8, 0.2, 0.6}, Shape{5, 0.002, 0.5},
                                         Shape{30, 1, 0.05}, Shape{10, 3600, 3600}, Shape{7, 0.2, 0.6},
                                         Shape{200, 0.2, 0.6}, Shape{150, 2, 1}));

// At 10,000 packets a second, a silence of over 2 ms is an off period.
TEST(Sources, AreInSteadyStateFromTheStartWithTheRightPeriods) {
  constexpr int kFlows = 20'000;
  const Network network{
      with_traffic(R"(rate = "40 Gbit/s", size = "100 B", on = "200 ms", off = "600 ms")", kFlows)};
  const Demand demand{network};
  const Sources sources{network.scenario(), demand};
  int on_at_start = 0;
  int switched_on = 0;
  Nanos time_on{0};
  for (uint32_t flow = 0; flow < kFlows; ++flow) {
    FlowState state = sources.start(flow);
    on_at_start += state.next_birth < RunTime{2ms} ? 1 : 0;
    for (RunTime last{}; state.next_birth < RunTime{2s}; sources.step(flow, state)) {
      const Nanos gap = state.next_birth - std::exchange(last, state.next_birth);
      if (gap <= 2ms) time_on += gap;
      switched_on += gap > 2ms ? 1 : 0;
    }
  }
  EXPECT_NEAR(on_at_start / double{kFlows}, 0.25, 0.01);
  EXPECT_NEAR(to_seconds(time_on) / switched_on, 0.2, 0.003);
  EXPECT_NEAR(to_seconds(time_on) / (2.0 * kFlows), 0.25, 0.004);
}

TEST(Sources, FindTheSameBirthBySkippingAndBySteppingBack) {
  for (const std::string periods :
       {"", R"(, on = "200 ms", off = "600 ms")", R"(, on = "9 s", off = "5 s")"}) {
    const Network network{
        with_traffic(R"(rate = "20 Mbit/s", size = "100 B", zipf = 1.5, start = "1 s")" + periods, 300)};
    const Demand demand{network};
    const Sources sources{network.scenario(), demand};
    for (uint32_t flow = 0; flow < demand.flows().size(); ++flow) {
      const auto step_to = [&](FlowState state, RunTime time) {
        while (state.next_birth < time) sources.step(flow, state);
        return state;
      };
      const auto parts = [](const FlowState& state) {
        return std::tuple{state.next_birth, state.counter, state.piece_end};
      };
      const RunTime time{flow * 30ms};
      const FlowState expected = step_to(sources.start(flow), time);
      FlowState state = sources.start(flow);
      if (state.piece_end <= time) sources.skip_pieces(flow, state, time);
      EXPECT_EQ(parts(step_to(state, time)), parts(expected));
      state = step_to(state, time + flow % 7 * 400ms);
      sources.step_back(flow, state, time);
      EXPECT_EQ(parts(state), parts(expected));
    }
  }
}

// One gap in 10^12 is long here, but half of the time passes in them.
TEST(Gaps, KeepTheOffPeriodsOfAFlowThatHardlyEverStops) {
  const Gaps gaps = Gaps::of(5e6, OnOff::of(24h, 24h));
  uint64_t counter = 1;
  double waits = 0, long_waits = 0, total_s = 0;
  for (; waits < 100'000; ++waits) {
    const double wait_s = gaps.in_steady_state(5e6).draw_ns(counter) / 1e9;
    long_waits += wait_s > 1e-3 ? 1 : 0;
    total_s += wait_s;
  }
  EXPECT_NEAR(long_waits / waits, 0.5, 0.005);
  EXPECT_NEAR(total_s / long_waits / 86'400, 1, 0.015);
}

TEST(Sources, OfferTheRateAndTheSizesAskedFor) {
  const Network network{with_traffic(
      R"(rate = "100 Mbit/s", on = "20 ms", off = "60 ms", sizes = [{size = "100 B", share = 3}, {size = "1300 B", share = 1}])")};
  const Demand demand{network};
  const Sources sources{network.scenario(), demand};
  std::map<uint32_t, double> packets_of_size;
  for (uint32_t flow = 0; flow < demand.flows().size(); ++flow) {
    for (const RunTime born : births_of(sources, demand, flow))
      ++packets_of_size[demand.packet_bytes({born, flow})];
  }
  EXPECT_NEAR((packets_of_size[100] * 100 + packets_of_size[1300] * 1300) * 8 / 20, 100e6, 1e6);
  EXPECT_NEAR(packets_of_size[100] / packets_of_size[1300], 3, 0.04);
}

TEST(Sources, SpacePacketsExponentially) {
  const Network network{with_traffic(R"(rate = "16 Mbit/s", size = "100 B")", 2)};
  const Demand demand{network};
  RunTime last{};
  double packets = 0;
  double over_mean = 0;
  double over_four_means = 0;
  for (const RunTime born : births_of(Sources{network.scenario(), demand}, demand, 0)) {
    ASSERT_GT(born, last);
    ++packets;
    over_mean += born - last > 100us ? 1 : 0;
    over_four_means += born - last > 400us ? 1 : 0;
    last = born;
  }
  EXPECT_NEAR(over_mean / packets, std::exp(-1), 0.004);
  EXPECT_NEAR(over_four_means / packets, std::exp(-4), 0.0012);
}

TEST(Demand, SharesFallWithRankAndNobodySendsToItself) {
  const Network network{with_traffic(R"(rate = "8 Mbit/s", size = "100 B", zipf = 0.6)")};
  const Demand demand{network};
  std::vector<float> rates;
  for (const Flow& flow : demand.flows()) {
    EXPECT_NE(flow.from, flow.to);
    rates.push_back(flow.packets_per_s);
  }
  EXPECT_FALSE(std::is_sorted(rates.rbegin(), rates.rend()));
  std::sort(rates.rbegin(), rates.rend());
  EXPECT_NEAR(rates[0] / rates[999], std::pow(1000, 0.6), 0.01);
  EXPECT_NEAR(demand.packets_per_s(), 10'000, 0.01);
}

TEST(Demand, RefusesALoneTerminalTalkingToItsOwnGroup) {
  EXPECT_THROW(Demand{Network{with_traffic(R"(rate = "1 Mbit/s")", 1)}}, InputError);
}

}  // namespace
}  // namespace skein
