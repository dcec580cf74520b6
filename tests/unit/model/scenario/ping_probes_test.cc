// Logs are made from a known link, in every form that ping prints, and must give that link back.
#include <algorithm>

#include "base/random.hh"
#include "model/scenario/followed_file.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

const std::string kProbed = kTraced + "loss = 0\ntrace_holes = 'outage'\ntrace_end = 'hold'\n";
const std::string kPingHeading = "PING h (10.0.0.1) 56(84) bytes of data.\n";

struct PingLanguage {
  const char *reply, *no_answer, *totals;
};
constexpr std::array kPingLanguages{
    PingLanguage{"64 bytes from h (10.0.0.1): icmp_seq={} ttl=63 time={}.{:03} ms",
                 "no answer yet for icmp_seq={}",
                 "{} packets transmitted, {} received, 1% packet loss, time 9ms"},
    PingLanguage{"64 bytes from fd00::1: icmp_seq={} ident=7 ttl=63 time={}.{:03} ms",
                 "From fd00::2 icmp_seq={} Packet too big: mtu=1280",
                 "{} packets transmitted, {} received, +1 errors, 1% packet loss, time 9ms"},
    PingLanguage{"64 バイト応答 送信元 10.0.0.1: icmp_seq={} ttl=63 時間={}.{:03}ミリ秒",
                 "ei vielä vastausta icmp_seq={}:lle",
                 "送信パケット数 {}, 受信パケット数 {}, 1% パケット損失"},
    PingLanguage{"64 bajtů od 10.0.0.1: pořadí={} TTL=63 čas={},{:03} ms", "zatím bez odpovědi na pořadí={}",
                 "{} paketů odesláno, {} přijato, 1% ztráta paketů"}};

// Ping's output, or a table of it, for a link whose fate changes with each ping.
class ProbedLink {
 public:
  explicit ProbedLink(uint64_t seed) : random_{seed} {
    const size_t runs = pick(std::array<size_t, 3>{1, 1, 4});
    const int64_t count = seed % 50 == 0 ? 70'000 : 150;
    for (size_t run = 0; run < runs; ++run) add_run(count, run + 1 == runs);
  }

  std::string keys() const { return kProbed + (is_table_ ? "trace_times = 'arrival'" : ""); }
  const std::string& text() const { return text_; }

  // How many pings the link treats otherwise than it did. After the last that is known, nothing changes.
  size_t misread(const Endpoint& dish) const {
    const auto trip_at = [&](int64_t us) {
      const RunTime time{std::chrono::microseconds{us + step_us_ / 2}};
      return is_cut_either_way(dish, time) ? 0 : std::llround(dish.up_trace.delay_ns.at(time).value / 500);
    };
    size_t wrong = trip_at(now_us_ + 10'000'000) != known_.back().second ? 1 : 0;
    for (const auto& [sent_us, trip_us] : known_) wrong += trip_at(sent_us) != trip_us ? 1 : 0;
    return wrong;
  }

 private:
  static constexpr int64_t kLongestUs = 55'000;

  template <typename Choices>
  typename Choices::value_type pick(const Choices& choices) {
    return choices[random_.below(static_cast<uint32_t>(choices.size()))];
  }
  bool toss() { return random_.below(2) == 0; }

  std::string line(int64_t us, int64_t number, int64_t trip_us) const {
    us += 1'772'359'200'000'000;
    number %= 65536;
    if (is_table_) return fmt::format("{},{},{}\n", us, number, trip_us > 0 ? fmt::to_string(trip_us) : "");
    return fmt::format("[{}.{:06}] {}\n", us / 1'000'000, us % 1'000'000,
                       fmt::format(fmt::runtime(trip_us > 0 ? language_.reply : language_.no_answer), number,
                                   trip_us / 1000, trip_us % 1000));
  }

  // Only ping's heading and totals tell of losses at a run's ends. Ctrl-C may end the last run.
  void add_run(int64_t count, bool is_last) {
    const int64_t lost_first = is_whole_ && toss() ? 20 : 0, lost_last = is_whole_ && toss() ? 20 : 0;
    const bool is_interrupted = is_last && toss();
    const int64_t last_us = now_us_ + (count - 1) * step_us_;
    const int64_t end_us = last_us + (is_interrupted ? 1 : kLongestUs + 1000);
    std::multimap<int64_t, std::string> lines;
    int64_t answered = 0;
    for (int64_t ping = 1; ping <= count; ++ping, now_us_ += step_us_) {
      const bool is_inner = ping > lost_first + 2 && ping < count - 20;
      const bool is_lost =
          ping <= lost_first || ping > count - lost_last || (is_inner && random_.below(100) < percent_);
      const int64_t trip_us = is_lost                  ? 0
                              : ping == lost_first + 1 ? kLongestUs
                                                       : 35'000 + random_.below(20'000);
      if (tells_unanswered_ && ping < count && (is_lost || trip_us > step_us_))
        lines.emplace(now_us_ + step_us_, line(now_us_ + step_us_, ping, 0));
      if (is_lost ? !is_last || now_us_ + kLongestUs <= last_us : now_us_ + trip_us < end_us)
        known_.emplace_back(now_us_, trip_us);
      if (is_lost || now_us_ + trip_us >= end_us) continue;
      ++answered;
      lines.emplace(now_us_ + trip_us, line(now_us_ + trip_us, ping, trip_us));
      if (is_inner && ping % 37 == 0)
        lines.emplace(now_us_ + trip_us + 900, line(now_us_ + trip_us + 900, ping, trip_us + 900));
      if (is_interrupted && now_us_ + kLongestUs >= end_us)
        known_.pop_back();  // Its neighbours may be in flight.
      if (is_interrupted) last_reply_ = {now_us_, trip_us};
    }
    if (is_interrupted && lost_last == 0) known_.push_back(last_reply_);
    // The wait for the last replies stretches the pings around it, so runs join where none is lost.
    if (!is_last && (is_whole_ || step_us_ < kLongestUs)) {
      std::erase_if(
          known_, [&](const auto& ping) { return ping.second == 0 && ping.first > last_us - 20 * step_us_; });
    }
    now_us_ = std::max(now_us_, end_us + 1000);
    if (is_whole_) text_ += kPingHeading;
    for (const auto& [us, text] : lines) text_ += text;
    if (is_whole_)
      text_ += "\n--- h ping statistics ---\n" +
               fmt::format(fmt::runtime(language_.totals), count, answered) + "\n";
  }

  Random random_;
  const bool is_table_ = random_.below(4) == 0, is_whole_ = !is_table_ && random_.below(4) > 0;
  const bool tells_unanswered_ = toss();
  const PingLanguage language_ = pick(kPingLanguages);
  const int64_t step_us_ = pick(std::array<int64_t, 3>{10'000, 200'000, 1'000'000});
  const uint32_t percent_ = pick(std::array{0U, 5U, 60U});
  int64_t now_us_ = 0;
  std::string text_ = is_table_ ? "time_us,icmp_seq,rtt_us\n" : "";
  std::vector<std::pair<int64_t, int64_t>> known_;  // When each was sent, and its round trip or 0.
  std::pair<int64_t, int64_t> last_reply_;
};

TEST(PingProbes, EveryFormOfLogGivesItsLinkBack) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const ProbedLink link{seed};
    EXPECT_EQ(link.misread(endpoint_with(link.keys(), link.text())), 0U) << "seed " << seed;
  }
}

std::string reply_line(double sent_s, int number, double trip_ms = 40) {
  return fmt::format("[{:.6f}] 64 bytes from h: icmp_seq={} ttl=63 time={} ms\n",
                     1.7e9 + sent_s + trip_ms / 1e3, number, trip_ms);
}

std::string totals_lines(int sent, int answered) {
  return fmt::format("\n--- h ping statistics ---\n{} packets transmitted, {} received\n", sent, answered);
}

TEST(PingProbes, EachRunMayHaveOnePing) {
  std::string whole, replies;
  for (int run = 0; run < 20; ++run) {
    const std::string reply = run == 7 ? "" : reply_line(run, 1, 40 + 10 * run);
    whole += kPingHeading + reply + totals_lines(1, run == 7 ? 0 : 1);
    replies += reply;
  }
  for (const std::string& text : {whole, replies})
    EXPECT_EQ(endpoint_with(kProbed, text).up_trace.delay_ns.at(RunTime{15'500ms}).value, 95e6);
  EXPECT_THAT(endpoint_with(kProbed, whole).up_trace.loss.at(RunTime{7500ms}),
              testing::FieldsAre(1, RunTime{7s}, RunTime{8s}));
}

TEST(PingProbes, NumbersPlacePingsThatShareAStamp) {
  for (const double step_s : {0.01, 0.1, 0.3, 0.9}) {
    for (const char* const times : {"", "trace_times = 'arrival'"}) {
      std::string text = "timestamp,icmp_seq,rtt_ms\n";
      for (int ping = 0; ping < 1000; ++ping) {
        if (ping % 20 < 3 || ping % 20 > 8)
          text +=
              fmt::format("{},{},40\n", static_cast<int64_t>(1.7e9 + 0.55 + ping * step_s), ping % 500 + 1);
      }
      const Endpoint dish = endpoint_with(kProbed + times, text);
      int lost = 0;
      for (int at = 0; at < 9973; ++at)
        lost += is_cut_either_way(dish, RunTime{Nanos{std::llround(1e12 * step_s * at / 9973)}}) ? 1 : 0;
      EXPECT_NEAR(lost / 9973.0, 0.3, 0.02) << step_s;
    }
  }
}

TEST(PingProbes, ReplayedPingsLoseWhatTheLogLostAndHalfOfItEachWay) {
  for (const uint32_t burst : {1U, 3U, 20U}) {
    std::string text;
    for (uint32_t ping = 0; ping < 6000; ++ping) {
      if ((ping + 50) % 100 >= burst) text += reply_line(ping * 0.01, static_cast<int>(ping) + 1);
    }
    const Endpoint dish = endpoint_with(kProbed, text);
    const StepSeries &up = dish.up_trace.loss, &down = dish.down_trace.loss;
    EXPECT_NEAR(up.mean(RunTime{}, RunTime{60s}), down.mean(RunTime{}, RunTime{60s}), 1e-4);
    for (const Nanos reply_after : {21ms, 30ms, 40ms}) {
      uint32_t lost = 0;
      for (RunTime time{500us}; time < RunTime{60s}; time += 1ms)
        lost += up.at(time).value == 1 || down.at(time + reply_after).value == 1 ? 1 : 0;
      EXPECT_EQ(lost, 600 * burst);
    }
  }
}

TEST(PingProbes, APauseIsNeitherAnOutageNorItsLastPing) {
  std::string text;
  for (int ping = 0; ping < 20; ++ping) {
    if (ping % 5 != 2) text += reply_line(ping + (ping > 9 ? 40 : 0), ping + 1, ping == 9 ? 300 : 40);
  }
  EXPECT_THAT(refusal_of([&] { scenario_with(kTraced, text); }),
              testing::HasSubstr("no ping was sent for 40 s"));
  const Scenario scenario = scenario_with(kProbed, text);
  EXPECT_THAT(scenario.warnings, testing::Contains(testing::HasSubstr("no ping was sent for 40 s")));
  const LinkTrace& link = scenario.endpoints[0].up_trace;
  EXPECT_THAT(link.delay_ns.at(RunTime{9500ms}), testing::FieldsAre(150e6, RunTime{9s}, RunTime{10s}));
  EXPECT_EQ(link.delay_ns.at(RunTime{30s}).value, 20e6);
  EXPECT_NEAR(std::pow(1 - link.loss.at(RunTime{30s}).value, 2), 0.8, 1e-9);
}

// 40 pings, 0.2 s apart but for those that are lost at its ends.
std::string ping_run(double start_s, int lost_first, int lost_last, double lost_step_s = 0.2) {
  std::string text = kPingHeading;
  const int answered = 40 - lost_first - lost_last;
  for (int ping = 0; ping < answered; ++ping)
    text += reply_line(start_s + lost_first * lost_step_s + ping * 0.2, lost_first + ping + 1);
  return text + fmt::format("--- h ---\n40 packets transmitted, {} received, 1% packet loss, time {:.0f}ms\n",
                            answered, 200 * (answered - 1) + 1e3 * lost_step_s * (40 - answered));
}

// A letter for each second.
std::string outages_in(const std::string& text) {
  const Endpoint dish = endpoint_with(kTraced + "trace_holes = 'outage'\ntrace_end = 'repeat'", text);
  std::string seconds;
  for (RunTime time{500ms}; time < RunTime{28s}; time += 1s)
    seconds += is_cut_either_way(dish, time) ? 'x' : '.';
  return seconds;
}

TEST(PingProbes, ALostPingStaysWithItsRun) {
  EXPECT_EQ(outages_in(ping_run(0, 0, 0) + ping_run(20, 20, 0)), "....................xxxx....");
  EXPECT_EQ(outages_in(ping_run(0, 0, 20) + ping_run(20, 5, 0)), "....xxxx............x.......");
  EXPECT_EQ(outages_in(ping_run(0, 0, 10, 0.8) + ping_run(20, 0, 0)), ".......xxxxxxx..............");
  EXPECT_EQ(outages_in(ping_run(0, 10, 0, 0.8) + ping_run(20, 0, 0)), "xxxxxxxx....................");
  EXPECT_EQ(outages_in(ping_run(0, 0, 0) + ping_run(8, 40, 0) + ping_run(26, 0, 0)),
            "........xxxxxxxxxxxxxxxxxx..");
}

TEST(PingProbes, ARunWithNoReplyIsAnOutageForAsLongAsItTook) {
  for (const std::string& lost :
       {kPingHeading + totals_lines(1, 0), std::string{"ping: connect: Network is down\n"}})
    EXPECT_EQ(outages_in(ping_run(0, 0, 0) + lost + ping_run(18, 0, 0)), "........xxxxxxxxxx..........");
}

TEST(PingProbes, ThoseThatCannotBePlacedAreRefused) {
  const std::string run =
      kPingHeading + reply_line(0, 1) + reply_line(1, 2) + reply_line(2, 3) + reply_line(3, 4);
  const std::vector<std::pair<std::string, std::string>> cases{
      {run + run, "do not go on as the times do"},
      {run + reply_line(-50, 5) + reply_line(-49, 6), "clock that is not set back"},
      {run + "PING other (10.0.0.2)\n" + reply_line(4, 1), "another host"},
      {run + totals_lines(100, 100), "these totals are not those of the lines above"},
      {kPingHeading + reply_line(9, 10), "the only reply"}};
  for (const auto& one : cases)
    EXPECT_THAT(refusal_of([&] { scenario_with(kProbed, one.first); }), testing::HasSubstr(one.second));
}

TEST(PingProbes, Format11KeepsItsReadingAndSaysSo) {
  const std::string plain = reply_line(20, 21) + reply_line(21, 22) + reply_line(22, 23);
  EXPECT_THAT(scenario_with(kProbed, plain, {{"format=11"}}).warnings, testing::IsEmpty());
  const Scenario stored = scenario_with(kProbed, kPingHeading + plain + totals_lines(40, 3), {{"format=11"}});
  EXPECT_TRUE(stored.endpoints[0].up_trace.loss.empty());
  EXPECT_THAT(stored.warnings, testing::Contains(testing::HasSubstr("one unbroken run")));
}

}  // namespace
}  // namespace skein
