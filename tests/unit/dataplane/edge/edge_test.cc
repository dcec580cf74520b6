#include "dataplane/edge/edge.hh"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <latch>
#include <thread>

#include "apps/sandbox/steering.hh"
#include "base/files.hh"
#include "dataplane/edge/entry_log.hh"
#include "dataplane/io/packet_ring.hh"
#include "model/timeline/timeline.hh"
#include "support/kept_records.hh"
#include "support/sandbox_helper.hh"
#include "support/scratch_folder.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Field;

// GoogleTest owns main(), and glibc gives constructors the same arguments.
__attribute__((constructor)) void serve_as_ring_keeper(int argc, char** argv) {
  become_ring_keeper_if_asked(argc, argv, &EntryLog::prepare_epilogue);
}

class ManualClock final : public RunClock {
 public:
  RunTime now() const noexcept override { return time; }
  Nanos error_bound() const noexcept override { return error; }
  RunTime skips_from() const noexcept override { return first_skip; }

  std::atomic<RunTime> time{RunTime{}}, first_skip{kNever};
  std::atomic<Nanos> error{0ns};
};

template <typename Condition>
void wait_until(Condition holds) {
  while (!holds()) std::this_thread::sleep_for(1ms);
}

pid_t ring_keeper() {
  for (;; std::this_thread::sleep_for(1ms)) {
    for (const auto& task : std::filesystem::directory_iterator{"/proc/self/task"}) {
      std::ifstream children{task.path() / "children"};
      for (pid_t child = 0; children >> child;) {
        if (read_file(fmt::format("/proc/{}/comm", child)) == "skein-ring\n") return child;
      }
    }
  }
}

std::vector<int> packet_sockets() {
  std::vector<int> sockets;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int fd = std::stoi(entry.path().filename());
    int domain = 0;
    socklen_t size = sizeof domain;
    if (getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_PACKET)
      sockets.push_back(fd);
  }
  return sockets;
}

// Changes the hub's end of `b`'s veth, through one of the edge's own packet sockets. It then refuses packets
// as it does when a core has a full backlog, which a test cannot bring about.
void change_hub_end(unsigned long change, ifreq request) {
  std::string_view{"station1"}.copy(request.ifr_name, IFNAMSIZ - 1);
  check_call(ioctl(packet_sockets().at(0), change, &request), "change the hub's end");
}

// A real edge with real applications, whose engine is the test. Servers `a` and `b` are 5 ms from one
// gateway.
class EdgeTest : public testing::Test, public EnginePort {
 protected:
  // `script` runs on `a`.
  void start(std::string_view script, unsigned shares = 1, uint32_t buffers = 64) {
    network_.emplace(parse(kStarlink, fmt::format(R"(
      gateways = [{{ name = "g", lat = 50, lon = 9 }}]
      endpoints = [{{ name = "a", gateway = "g", ground_delay = "5 ms" }}, {{ name = "b", {} }}]
      {}
      apps = [{{ on = "a", name = "app", command = '''bash -c '{}; echo done' ''' }}]
    )",
                                                  b_, settings_, script)));
    timeline_.emplace(*network_, TimelineOptions{});
    pool_.emplace(buffers);
    edge_.emplace(EdgeSetup{.network = *network_,
                            .placement = placement_,
                            .timeline = *timeline_,
                            .pool = *pool_,
                            .open_engine_port = [this]() -> EnginePort& { return *this; },
                            .recorder = records_,
                            .clock = clock_,
                            .fence = fence_,
                            .shares = shares,
                            .cores = edge_cores_,
                            .app_cores = app_cores_,
                            .apps_folder = folder_.path(),
                            .environment = {"PATH=/usr/bin:/bin", "http_proxy=http://proxy"}});
    edge_->start(0);
    run_tasks();
  }
  void run_tasks() {
    threads_.emplace_back([this, tasks = edge_->tasks()](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
        for (Task* const task : tasks) task->try_turn(clock_.now());
      }
    });
  }
  void TearDown() override {
    threads_.clear();
    edge_.reset();
    injected_.clear();
  }

  void inject(RealHandle packet) noexcept override {
    const std::lock_guard engine_is_free{stall_};
    if (intercept_) return intercept_(std::move(packet));
    const std::lock_guard lock{mutex_};
    injected_.push_back(std::move(packet));
  }

  void advance(const EdgeMarks& marks) noexcept override { watermark_ = marks.at_gateways; }
  void read_progress(std::span<RunTime> hosts) const noexcept override {
    std::ranges::fill(hosts, progress_);
  }

  RealHandle next_injected() {
    RealHandle packet;
    wait_until([&] {
      const std::lock_guard lock{mutex_};
      if (injected_.empty()) return false;
      packet = std::move(injected_.front());
      injected_.pop_front();
      return true;
    });
    packet->reached = packet->time;
    return packet;
  }

  // Long enough for the edge to look at the clock again.
  uint64_t delivered_by(Nanos time) {
    clock_.time = RunTime{time};
    std::this_thread::sleep_for(50ms);
    return edge_->totals().real.delivered;
  }
  template <typename Condition>
  void tick_until(Condition holds) {
    wait_until([&] {
      clock_.time = clock_.now() + 1ms;
      return holds();
    });
  }
  void tick_until_one_ends() {
    tick_until([&] { return edge_->totals().real.ended() > 0; });
    edge_->finish();
  }
  // Its output is in the file "a" or "b".
  std::unique_ptr<GuestProcess> start_on(EndpointId endpoint, const std::string& script) {
    const std::filesystem::path output = folder_ / (endpoint == EndpointId{0} ? "a" : "b");
    const auto file = [&] {
      return FileDescriptor{open(output.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600), "open"};
    };
    return edge_->exec(endpoint, {"bash", "-c", script}, {"PATH=/usr/sbin:/usr/bin:/bin"}, file(), file(),
                       file(), false);
  }
  std::unique_ptr<GuestProcess> start_on_b(const std::string& script) {
    return start_on(EndpointId{1}, script);
  }
  // Before start(). False if this machine cannot.
  bool steer() {
    edge_cores_ = {allowed_cores().front()};
    app_cores_ = {allowed_cores().back()};
    return edge_cores_ != app_cores_ &&
           Sandbox{{.stations = {{"a", "10.0.0.1", "fd00::1", app_cores_}}}}.is_steered();
  }
  // Every packet goes straight to its endpoint, and time passes in strides that leave backlogs.
  void send_a_file(std::string_view address) {
    intercept_ = [&](RealHandle packet) {
      packet->reached = packet->time;
      edge_->arrive(std::move(packet));
    };
    start(fmt::format(
              "seq 400000 >$SKEIN_OUT/sent; until cat $SKEIN_OUT/sent >/dev/tcp/{}/9; do sleep 0.1; done",
              address),
          2, 8192);
    const auto receiver = start_on_b(R"(python3 -c 'import socket, sys
server = socket.create_server(("", 9), family=socket.AF_INET6, dualstack_ipv6=True)
sys.stdout.write(server.accept()[0].makefile().read())' && cat /sys/class/net/eth0/statistics/rx_packets && echo end)");
    wait_until([&] {
      clock_.time = clock_.now() + 3ms;
      return read_file(folder_ / "b").ends_with("end\n");
    });
    EXPECT_EQ(receiver->wait(), 0);
    edge_->finish();
    const std::string sent = read_file(folder_ / "app/sent"), received = read_file(folder_ / "b");
    ASSERT_TRUE(received.starts_with(sent));
    const size_t segments = sent.size() / kMtu;
    EXPECT_LT(std::stoul(received.substr(sent.size())), segments);
    const auto is_data = [](const Ending& one) {
      return one.entry.dst_port == 9 && one.fate == Fate::kDelivered;
    };
    EXPECT_GT(std::count_if(records_.endings.begin(), records_.endings.end(), is_data), segments);
    // The records say how many frames the receiver saw.
    double frames = 0;
    for (const Ending& one : records_.endings)
      frames += is_data(one) ? 1.0 / std::max<int>(one.joined, 1) : 0;
    EXPECT_NEAR(frames, std::stod(received.substr(sent.size())), 3);
    EXPECT_EQ(records_.endings.size(), records_.entries.size());
  }
  std::string output() const { return read_file(folder_ / "app.out"); }
  void wait_for_script() const {
    wait_until([&] { return output().ends_with("done\n"); });
  }

  std::string b_ = R"(gateway = "g", ground_delay = "5 ms")", settings_;
  std::function<void(RealHandle)> intercept_;  // Runs on the edge's thread.
  std::atomic<RunTime> watermark_{}, progress_{};
  Cores edge_cores_, app_cores_;
  std::atomic<Tenure> tenure_ = Tenure::kHeld;
  Fence fence_{[this] { return tenure_.load(); }};
  ScratchFolder folder_;
  ManualClock clock_;
  KeptRecords records_;
  Placement placement_{
      .hosts = 2, .host_of_satellite = std::vector<HostId>(1584), .host_of_endpoint = {HostId{0}, HostId{0}}};
  std::optional<Network> network_;
  std::optional<Timeline> timeline_;
  std::optional<RealPool> pool_;
  std::mutex mutex_, stall_;
  std::deque<RealHandle> injected_;
  std::optional<Edge> edge_;
  std::vector<std::jthread> threads_;
};

TEST_F(EdgeTest, APacketIsReleasedAtItsInstantAndReachesTheOtherStack) {
  start("echo hi >/dev/udp/b/9", 2);
  edge_->arrive(next_injected());
  EXPECT_EQ(delivered_by(10ms - 1ns), 0);
  clock_.time = RunTime{10ms};
  const RealHandle port_unreachable = next_injected();
  EXPECT_EQ(network_->name(port_unreachable->entry.from), "b");
  edge_->finish();
  const Ending& ending = records_.endings.at(0);
  EXPECT_EQ(std::tuple(ending.fate, ending.entry.dst_port, ending.entry.bytes, ending.hops),
            std::tuple(Fate::kDelivered, 9, 31, 2));
  EXPECT_EQ(std::tuple(ending.due, ending.released, ending.propagation, ending.wait),
            std::tuple(RunTime{10ms}, RunTime{10ms}, 10ms, 0ns));
}

TEST_F(EdgeTest, ABacklogOfSegmentsIsJoinedAndEachHasItsRow) { send_a_file("10.0.0.2"); }

TEST_F(EdgeTest, SegmentsAreJoinedOverIpv6) { send_a_file("fd00::2"); }

TEST_F(EdgeTest, SegmentsAreJoinedForASteeredEndpoint) {
  if (!steer()) GTEST_SKIP() << "packets are not steered";
  send_a_file("10.0.0.2");
}

// `b` sends these as its TCP would, but needs no answers. Each is 30 segments, and its port is its number.
std::string large_sends_to_a(size_t count, size_t datagrams_after_each) {
  return fmt::format(R"(python3 -c 'import socket, struct
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
wire.setsockopt(263, 15, 1)  # PACKET_VNET_HDR
wire.bind(("eth0", 0))
other = socket.socket(type=socket.SOCK_DGRAM)
for number in range({}):
    head = struct.pack("=2B4H", 1, 1, 54, 1000, 34, 16) + bytes([2] * 12) + bytes([8, 0])
    ip = struct.pack("!10H", 0x4500, 30040, 0, 0x4000, 0x4006, 0, 0xA00, 2, 0xA00, 1)
    tcp = struct.pack("!10H", number, 9, 0, 0, 0, 1, 0x5010, 100, 0, 0)
    wire.send(head + ip + tcp + b"".join(bytes([number, at] * 500) for at in range(30)))
    for _ in range({}):
        other.sendto(b"", ("10.0.0.1", 9))')",
                     count, datagrams_after_each);
}

TEST_F(EdgeTest, LargeSendsKeepTheirBytesAndTheirOrderThroughAStall) {
  steer();
  constexpr size_t kSends = 200, kBetween = SharedRing::kSlots / 2 / kSends, kEach = 30 + kBetween;
  std::vector<std::string> seen;
  intercept_ = [&](RealHandle packet) { seen.emplace_back(packet->bytes()); };
  start("true");
  threads_.clear();
  ASSERT_EQ(start_on_b(large_sends_to_a(kSends, kBetween))->wait(), 0);
  edge_->finish();
  ASSERT_EQ(seen.size(), kSends * kEach);
  for (size_t at = 0; at < seen.size(); ++at) {
    std::string payload;
    while (at % kEach < 30 && payload.size() < 1000)
      payload += {static_cast<char>(at / kEach), static_cast<char>(at % kEach)};
    ASSERT_EQ(seen[at].substr(payload.empty() ? 28 : 40), payload) << at;
  }
}

// Linux 7.3 refuses to join two segments of one byte that have options. A gap follows each pair here.
TEST_F(EdgeTest, SegmentsThatTheKernelRefusesJoinedGoAlone) {
  constexpr size_t kSegments = 20;
  start("true");
  const auto sender = start_on_b(R"(python3 -c 'import socket, struct
raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
for number in range(20):
    words = [1000, 9, 0, number + number // 2, 0, 1, 0x8010, 100, 0, 0] + [0x0101] * 6
    words[8] = -(sum(words) + 0x0A00 + 1 + 0x0A00 + 2 + 6 + 33 + 0x7800) % 0xFFFF
    raw.sendto(struct.pack("!16H", *words) + b"x", ("10.0.0.1", 0))')");
  ASSERT_EQ(sender->wait(), 0);
  clock_.time = RunTime{1ms};
  for (size_t segment = 0; segment < kSegments; ++segment) edge_->arrive(next_injected());
  clock_.time = RunTime{20ms};
  tick_until([&] { return edge_->totals().real.ended() >= kSegments; });
  EXPECT_EQ(edge_->totals().real.delivered, kSegments);
}

TEST_F(EdgeTest, AnotherThreadCoversForAStalledOne) {
  start("echo >/dev/udp/b/9");
  wait_for_script();
  clock_.time = RunTime{1ms};
  edge_->arrive(next_injected());
  EXPECT_EQ(delivered_by(2ms), 0);

  std::latch stalled{1}, freed{1};
  {
    const std::lock_guard lock{stall_};
    intercept_ = [&](RealHandle) {
      stalled.count_down();
      freed.wait();
    };
  }
  ASSERT_EQ(start_on_b("echo >/dev/udp/a/9")->wait(), 0);
  clock_.time = RunTime{3ms};
  stalled.wait();
  EXPECT_EQ(delivered_by(20ms), 0);
  run_tasks();
  wait_until([&] { return edge_->totals().real.delivered == 1; });
  fence_.close();
  freed.count_down();
  edge_->finish();
}

TEST_F(EdgeTest, ARefusedPacketIsOfferedAgain) {
  start("echo >/dev/udp/b/9");
  change_hub_end(SIOCSIFFLAGS, {.ifr_ifru{.ifru_flags = 0}});
  edge_->arrive(next_injected());
  EXPECT_EQ(delivered_by(20ms), 0);
  change_hub_end(SIOCSIFFLAGS, {.ifr_ifru{.ifru_flags = IFF_UP}});
  tick_until_one_ends();
  EXPECT_EQ(records_.endings.at(0).fate, Fate::kDelivered);
  EXPECT_GT(records_.endings.at(0).released, RunTime{20ms});
}

// A shaper that never lets its second packet go stands in for a core that is slow to take it.
// No test can hold a core up. But a packet that the kernel still holds, and that no tap has counted, looks
// the same.
void blind_taps() {
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_ll bound{};
    socklen_t size = sizeof bound;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&bound), &size) < 0 ||
        bound.sll_family != AF_PACKET || bound.sll_ifindex <= 0)
      continue;
    sock_filter nothing = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &nothing};
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }
}

// The second of two packets is about to arrive, and will stay in b's ingress queue.
class ShapedEdgeTest : public EdgeTest {
 protected:
  void SetUp() override {
    EdgeTest::SetUp();
    if (!steer()) GTEST_SKIP() << "packets are not steered";
    start("for _ in 1 2; do head -c 1000 /dev/zero >/dev/udp/b/9; done");
    if (start_on_b("tc qdisc add dev lo root tbf rate 80bit burst 1500 limit 9000 && tc qdisc add dev eth0 "
                   "ingress && "
                   "tc filter add dev eth0 ingress u32 match u32 0 0 action mirred egress redirect dev lo")
            ->wait() != 0) {
      GTEST_SKIP() << "the kernel has no traffic control";
    }
    wait_for_script();
    clock_.time = RunTime{1ms};
    edge_->arrive(next_injected());
    tick_until([&] { return edge_->totals().real.delivered == 1; });
  }

  void queue_second() {
    edge_->arrive(next_injected());
    tick_until([&] { return start_on_b("tc -s qdisc show dev lo | grep -q 'backlog .* 1p'")->wait() == 0; });
  }

  void expect_lateness_of_a_stall(Nanos stall) {
    blind_taps();
    queue_second();
    const RunTime still_waiting = clock_.now() + stall;
    EXPECT_EQ(delivered_by(still_waiting.time_since_epoch()), 1);
    ASSERT_EQ(start_on_b("tc qdisc del dev lo root")->wait(), 0);
    tick_until([&] { return edge_->totals().real.delivered == 2; });
    edge_->finish();
    const auto second = std::ranges::max_element(records_.endings, {}, &Ending::released);
    EXPECT_GE(second->released, still_waiting);
    EXPECT_TRUE(second->is_late());
  }
};

TEST_F(ShapedEdgeTest, AWaitForTheReceivingCoreIsLateness) { expect_lateness_of_a_stall(30ms); }

TEST_F(ShapedEdgeTest, SoIsAllOfALongOne) { expect_lateness_of_a_stall(900ms); }

TEST_F(ShapedEdgeTest, AWaitInTheEndpointsOwnQueueIsNot) {
  queue_second();
  const RunTime queued = clock_.now();
  tick_until([&] { return edge_->totals().real.delivered == 2; });
  edge_->finish();
  EXPECT_LT(std::ranges::max_element(records_.endings, {}, &Ending::released)->released, queued + 250ms);
}

// The kernel would take a frame for the old address, and the station would then ignore it.
TEST_F(EdgeTest, APacketGoesToTheAddressThatItsInterfaceHasNow) {
  start("echo >/dev/udp/b/9; echo >/dev/udp/b/9");
  wait_for_script();
  clock_.time = RunTime{1ms};
  RealHandle first = next_injected(), second = next_injected();
  edge_->arrive(std::move(first));
  clock_.time = RunTime{20ms};
  EXPECT_EQ(network_->name(next_injected()->entry.from), "b");
  ASSERT_EQ(start_on_b("ip link set eth0 address 02:00:00:00:77:77")->wait(), 0);
  clock_.time = RunTime{21ms};
  edge_->arrive(std::move(second));
  wait_until([&] { return edge_->totals().real.delivered == 2; });
  edge_->finish();
  EXPECT_EQ(edge_->totals().real.offered, 4) << "each datagram gets a `port unreachable`";
}

TEST_F(EdgeTest, OneTurnEmptiesTheRing) {
  constexpr uint32_t kSent = 1000;
  intercept_ = [](RealHandle) {};
  start("true");
  threads_.clear();
  ASSERT_EQ(start_on_b(fmt::format("for _ in $(seq {}); do echo >/dev/udp/a/9; done", kSent))->wait(), 0);
  edge_->tasks().front()->try_turn(clock_.now());
  EXPECT_EQ(edge_->totals().real.offered, kSent);
}

// `a` sends a burst to `b`.
class BurstTest : public EdgeTest {
 protected:
  static constexpr size_t kSent = 1000;

  // They are due one each `gap`, and the tasks are served as a scheduler's thread would, but not in the
  // `stall` from 24 ms. Returns their rows.
  std::vector<Ending> deliver(std::string_view script, Nanos gap, Nanos stall = 0ns) {
    start("true", 1, 4 * kSent);
    EXPECT_EQ(start_on(EndpointId{0}, std::string{script})->wait(), 0);
    clock_.time = RunTime{1ms};
    std::vector<RealHandle> packets(kSent);
    for (RealHandle& packet : packets) packet = next_injected();
    threads_.clear();

    RunTime due{24ms};
    for (RealHandle& packet : packets) {
      packet->reached = packet->time = (due += gap) - 5ms;
      edge_->arrive(std::move(packet));
    }
    const std::vector<Task*> tasks = edge_->tasks();
    for (RunTime now{20ms}; now <= due + stall + 1ms; now += 500ns) {
      if (now == RunTime{24ms}) now += stall;
      clock_.time = now;
      for (Task* const task : tasks) {
        if (task->waiting_since(now) <= now) task->try_turn(now);
      }
    }
    edge_->finish();
    std::vector<Ending> rows = records_.endings;
    std::erase_if(rows, [](const Ending& one) { return one.fate != Fate::kDelivered; });
    EXPECT_EQ(rows.size(), kSent);
    for (const Ending& one : rows) EXPECT_GE(one.released, one.due);
    return rows;
  }

  // Of one flow, with 100 bytes each. `spoil` is added to the checksum of segment `number`.
  static std::string segments(std::string_view spoil = "0") {
    return fmt::format(R"(python3 -c 'import socket, struct
raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
for number in range({}):
    words = [1000, 9, *divmod(100 * number, 1 << 16), 0, 1, 0x5010, 100, 0, 0]
    words[8] = -(sum(words) + 0x0A00 + 1 + 0x0A00 + 2 + 6 + 120 + ({})) % 0xFFFF
    raw.sendto(struct.pack("!10H", *words) + bytes(100), ("10.0.0.2", 0))')",
                       kSent, spoil);
  }
};

TEST_F(BurstTest, ABusyShareGivesEachSegmentAloneAtItsOwnTime) {
  steer();
  for (const Ending& one : deliver(segments(), 10us)) ASSERT_EQ(one.joined, 0);
}

TEST_F(BurstTest, EachSegmentIsReleasedAtItsOwnTime) {
  for (const Ending& one : deliver(segments(), 10us)) ASSERT_EQ(one.released, one.due);
}

TEST_F(BurstTest, OnlyLateSegmentsAreJoined) {
  const std::vector<Ending> rows = deliver(segments(), 10us, kLateAfter + 205us);
  for (size_t at = 0; at < rows.size(); ++at) {
    ASSERT_EQ(std::tuple(rows[at].joined, rows[at].is_late()), std::tuple(at < 20 ? 20 : 0, at < 20)) << at;
  }
  ASSERT_EQ(start_on_b("cat /sys/class/net/eth0/statistics/rx_packets")->wait(), 0);
  EXPECT_EQ(std::stoul(read_file(folder_ / "b")), kSent - 19);
}

TEST_F(BurstTest, ASegmentWithAWrongChecksumGoesAlone) {
  const std::vector<Ending> rows = deliver(segments("number == 3"), 10us, kLateAfter + 105us);
  constexpr std::array kJoined{3, 3, 3, 0, 6, 6, 6, 6, 6, 6};
  for (size_t at = 0; at < kJoined.size(); ++at) EXPECT_EQ(rows[at].joined, kJoined[at]) << at;
}

TEST_F(EdgeTest, APacketThatIsRefusedForLongIsDropped) {
  start("echo >/dev/udp/b/9");
  change_hub_end(SIOCSIFFLAGS, {.ifr_ifru{.ifru_flags = 0}});
  edge_->arrive(next_injected());
  tick_until_one_ends();
  EXPECT_GT(clock_.now(), RunTime{500ms});
  EXPECT_EQ(edge_->totals().emulator_drops, 1);
}

TEST_F(EdgeTest, APacketFromAnotherHostIsHeldForTheClockError) {
  start("echo >/dev/udp/b/9");
  RealHandle packet = next_injected();
  packet->entered_on = HostId{1};
  clock_.error = 2ms;
  edge_->arrive(std::move(packet));
  EXPECT_EQ(delivered_by(12ms - 1ns), 0);
  clock_.time = RunTime{12ms};
  wait_until([&] { return edge_->totals().real.delivered == 1; });
  EXPECT_EQ(edge_->totals().real_late, 1);
}

TEST_F(EdgeTest, APacketThatWasLateWhenTheClockBeganToSkipStaysSo) {
  start("echo >/dev/udp/b/9; echo >/dev/udp/b/9");
  RealHandle late = next_injected(), skipped = next_injected();
  skipped->reached = skipped->time += 40ms;
  clock_.first_skip = RunTime{30ms};
  clock_.time = RunTime{90ms};
  edge_->arrive(std::move(late));
  edge_->arrive(std::move(skipped));
  wait_until([&] { return edge_->totals().real.delivered == 2; });
  edge_->finish();
  EXPECT_EQ(std::tuple(records_.endings.at(0).lateness(), records_.endings.at(1).lateness()),
            std::tuple(20ms, 0ms));
}

TEST_F(EdgeTest, NothingIsReleasedAfterALongPause) {
  start("echo >/dev/udp/b/9");
  edge_->arrive(next_injected());
  tenure_ = Tenure::kLost;
  clock_.time = RunTime{kHostSilence};
  wait_until([&] { return edge_->totals().real.ended() == 1; });
  EXPECT_TRUE(fence_.is_closed());
  EXPECT_EQ(edge_->totals().real.host_lost, 1);
}

TEST_F(EdgeTest, TheWatermarkIsTheLeastUplinkDelayPastWhatHasEntered) {
  start("true");
  wait_until([&] { return watermark_.load() == RunTime{5ms}; });
  clock_.time = RunTime{30ms};
  wait_until([&] { return watermark_.load() == RunTime{35ms}; });
}

TEST_F(EdgeTest, ADownlinkTakesTheOldSatellitesPacketsBeforeTheNewOnes) {
  b_ = "lat = 50, lon = 0";
  settings_ = "time = { dilation = 600, epoch = '100 ms' }\nhandover.slot = '60 s'\nrecord.hops = true";
  start("echo >/dev/udp/b/9; echo >/dev/udp/b/9");
  EpochCursor truth(*timeline_);
  const auto reaching_at = [&](RunTime time) {
    RealHandle packet = next_injected();
    packet->node = truth.at(time).endpoints[1].satellite;
    packet->reached = packet->time = time;
    return packet;
  };
  RealHandle first = reaching_at(RunTime{299ms}), second = reaching_at(RunTime{301ms});
  ASSERT_NE(first->node, second->node);
  const PacketId first_id = first->entry.id;

  progress_ = RunTime{298ms};
  edge_->arrive(std::move(second));
  EXPECT_EQ(delivered_by(350ms), 0);
  edge_->arrive(std::move(first));
  progress_ = RunTime{302ms};
  tick_until_one_ends();
  EXPECT_EQ(records_.hops.at(2).id, first_id);
}

TEST_F(EdgeTest, EpochsAreKeptForAsLongAsAHostIsBehind) {
  settings_ = "record.hops = true";
  start("echo >/dev/udp/b/9");
  RealHandle packet = next_injected();
  for (const Nanos time : {1s, 2s, 3s, 4s}) EXPECT_EQ(delivered_by(time), 0);
  edge_->arrive(std::move(packet));
  wait_until([&] { return edge_->totals().real.ended() == 1; });
  edge_->finish();
  EXPECT_EQ(records_.hops.at(1).arrived, RunTime{5ms});
}

TEST_F(EdgeTest, AnExpiredPacketIsAnsweredByItsRouter) {
  start("echo >/dev/udp/fd00::2/9");
  const RealHandle answer = edge_->expire(next_injected(), RunTime{5ms});
  EXPECT_EQ(network_->name(answer->entry.from) + ">" + network_->name(answer->entry.to), "g>a");
  EXPECT_EQ(std::tuple(answer->node, answer->time, answer->hops),
            std::tuple(answer->entry.from, RunTime{5ms}, 0));
}

TEST_F(EdgeTest, EveryFrameIsAccountedForWhenTheRingAndThePoolOverflow) {
  constexpr uint32_t kSent = SharedRing::kSlots + 1000;
  std::unique_lock stall{stall_};
  start(fmt::format("exec 3>/dev/udp/b/9; for ((i = 0; i < {}; ++i)); do echo >&3; done", kSent), 1, 10);
  wait_for_script();
  stall.unlock();
  edge_->close_entry();
  edge_->finish();
  const Totals totals = edge_->totals();
  EXPECT_EQ(std::tuple(totals.real.offered, totals.real.queue_full, totals.emulator_drops),
            std::tuple(kSent, kSent - 10, kSent - 10));
  EXPECT_THAT(records_.entries, Each(Field(&Entry::from, network_->endpoint_node(EndpointId{0}))));
}

// Numbered, and of many sizes.
std::string datagrams_to_a(uint32_t count) {
  return fmt::format(
      "exec 3>/dev/udp/a/9; for ((i = 0; i < {}; ++i)); do printf '%-*d' $((8 + i % 1000)) $i >&3; done",
      count);
}

TEST_F(EdgeTest, MoreFramesThanTheRingHoldsOutlastAStallWholeAndInOrder) {
  constexpr uint32_t kSent = 2 * SharedRing::kSlots + 1000, kHeaders = 28;
  std::atomic<uint32_t> intact = 0;
  intercept_ = [&](RealHandle packet) {
    const uint32_t next = intact;
    if (packet->bytes().substr(kHeaders) == fmt::format("{:<{}}", next, 8 + next % 1000)) ++intact;
  };
  std::unique_lock stall{stall_};
  start("true");
  ASSERT_EQ(start_on_b(datagrams_to_a(kSent))->wait(), 0);
  stall.unlock();
  wait_until([&] { return edge_->totals().real.offered == kSent; });
  edge_->finish();
  EXPECT_EQ(intact, kSent);
}

TEST_F(EdgeTest, FramesWaitOutsideThePoolWhileTheEngineIsFarBehind) {
  constexpr uint32_t kSent = 50'000;
  progress_ = RunTime{};
  start("true", 1, 40'000);
  clock_.time = RunTime{500ms};
  ASSERT_EQ(start_on_b(datagrams_to_a(kSent))->wait(), 0);
  wait_until([&] { return edge_->totals().real.offered > 30'000; });
  for (uint32_t freed = 0; freed < 20'000; ++freed) next_injected();
  progress_ = clock_.now();
  wait_until([&] { return edge_->totals().real.offered == kSent; });
  EXPECT_EQ(edge_->totals().emulator_drops, 0);
}

TEST_F(EdgeTest, AHostThatIsFarBehindHoldsUpNoPacketsThatDoNotWaitForIt) {
  constexpr uint32_t kSent = 50'000;
  intercept_ = [](RealHandle) {};
  progress_ = RunTime{};
  start("true");
  clock_.time = RunTime{500ms};
  ASSERT_EQ(start_on_b(datagrams_to_a(kSent))->wait(), 0);
  wait_until([&] { return edge_->totals().real.offered == kSent; });
  EXPECT_EQ(edge_->totals().emulator_drops, 0);
}

TEST_F(EdgeTest, WithoutItsKeeperTheRingIsStillUsedAgainAndItsLossesAreCounted) {
  constexpr uint32_t kSent = SharedRing::kSlots + 1000;
  intercept_ = [](RealHandle) {};
  std::unique_lock stall{stall_};
  start("true");
  ::kill(ring_keeper(), SIGKILL);
  ASSERT_EQ(start_on_b(datagrams_to_a(kSent))->wait(), 0);
  stall.unlock();
  tick_until([&] { return edge_->totals().real.offered == kSent; });
  EXPECT_EQ(edge_->totals().emulator_drops, 1000);
  ASSERT_EQ(start_on_b(datagrams_to_a(1000))->wait(), 0);
  edge_->finish();
  EXPECT_EQ(std::tuple(edge_->totals().real.offered, edge_->totals().emulator_drops),
            std::tuple(kSent + 1000, 1000));
}

TEST_F(EdgeTest, EachSegmentOfALargeSendThatAFullRingLosesHasARow) {
  steer();
  intercept_ = [](RealHandle) {};
  start("true");
  threads_.clear();
  ASSERT_EQ(kill(ring_keeper(), SIGKILL), 0);
  ASSERT_EQ(start_on_b(datagrams_to_a(SharedRing::kSlots))->wait(), 0);
  ASSERT_EQ(start_on_b(large_sends_to_a(3, 0))->wait(), 0);
  edge_->finish();
  EXPECT_EQ(std::tuple(edge_->totals().real.offered, edge_->totals().emulator_drops),
            std::tuple(SharedRing::kSlots + 90, 90));
}

// It refuses them in the same way when the sender's core has a full backlog.
TEST_F(EdgeTest, FramesThatTheVethRefusesAreAccountedFor) {
  start("true");
  change_hub_end(SIOCSIFMTU, {.ifr_ifru{.ifru_mtu = 1500}});
  ASSERT_EQ(start_on_b("ip link set eth0 mtu 9000 && for bytes in 3000 10 3000; do "
                       "head -c $bytes /dev/zero >/dev/udp/a/9; done")
                ->wait(),
            0);
  edge_->finish();
  EXPECT_EQ(std::tuple(edge_->totals().real.offered, edge_->totals().emulator_drops), std::tuple(3, 2));
  EXPECT_THAT(records_.entries, Each(Field(&Entry::from, network_->endpoint_node(EndpointId{1}))));
}

// Otherwise a host that dies is said to have recorded all up to its latest entry.
TEST_F(EdgeTest, NoTimeIsVouchedForUntilTheFramesRefusedBeforeItHaveRows) {
  start("true");
  change_hub_end(SIOCSIFMTU, {.ifr_ifru{.ifru_mtu = 1500}});
  ASSERT_EQ(start_on_b("ip link set eth0 mtu 9000 && for bytes in 3000 3000 10; do "
                       "head -c $bytes /dev/zero >/dev/udp/a/9; done")
                ->wait(),
            0);
  wait_until([&] { return edge_->totals().real.offered > edge_->totals().emulator_drops; });
  tick_until([&] { return records_.vouched.load() > RunTime{}; });
  ASSERT_EQ(edge_->totals().real.offered, 3);
  edge_->finish();
  EXPECT_EQ(records_.entries_when_vouched.upper_bound(RunTime{})->second, 3);
  EXPECT_EQ(records_.entries.size(), 3);
}

TEST_F(EdgeTest, NoTimeIsVouchedForUntilTheFramesThatARingLostBeforeItHaveRows) {
  constexpr uint32_t kSent = SharedRing::kSlots + 1000;
  intercept_ = [](RealHandle /*packet*/) {};
  std::unique_lock stall{stall_};
  start("true");
  ASSERT_EQ(kill(ring_keeper(), SIGKILL), 0);
  ASSERT_EQ(start_on_b(datagrams_to_a(kSent))->wait(), 0);
  clock_.time = RunTime{1ms};
  stall.unlock();
  tick_until([&] { return records_.vouched.load() > RunTime{}; });
  ASSERT_EQ(edge_->totals().real.offered, kSent);
  edge_->finish();
  EXPECT_EQ(records_.entries_when_vouched.upper_bound(RunTime{})->second, kSent);
}

TEST_F(EdgeTest, FinishingEndsWhatIsHeldAndWhatComesLater) {
  start("echo >/dev/udp/b/9; echo >/dev/udp/b/9; echo >/dev/udp/10.9.9.9/9");
  wait_for_script();
  edge_->arrive(next_injected());
  edge_->finish();
  edge_->arrive(next_injected());
  const FateCounts real = edge_->totals().real;
  EXPECT_EQ(std::tuple(real.offered, real.host_lost, real.no_link, pool_->in_use()), std::tuple(3, 2, 1, 0));
}

TEST_F(EdgeTest, AnApplicationGetsItsSettingsAndSigintIsNoFailure) {
  start("echo $SKEIN_ENDPOINT $SKEIN_DURATION_S $http_proxy >$SKEIN_OUT/seen; echo done; sleep 100");
  wait_for_script();
  const std::vector<AppOutcome> outcomes = edge_->stop_apps(100ms);
  EXPECT_EQ(read_file(folder_ / "app/seen"), "a 60\n");
  ASSERT_EQ(outcomes.size(), 1);
  EXPECT_GT(outcomes[0].status, 128);
  EXPECT_FALSE(outcomes[0].failed);
}

}  // namespace
}  // namespace skein
