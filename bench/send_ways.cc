// What it costs the sender to hand a frame to a steered interface, by each way that Linux has.
//
//   g++ -O2 -std=c++20 bench/send_ways.cc -o send_ways && unshare -rn ./send_ways SENDER_CORE RECEIVER_CORE
//
// Each 250 us it sends a few cold frames to each of 16 interfaces, which drop them on the receiver's core.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/if_xdp.h>
#include <linux/io_uring.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <functional>
#include <string>
#include <vector>

using Clock = std::chrono::steady_clock;
constexpr int kStations = 16, kFrameBytes = 1514, kSlot = 2048, kSlots = 1 << 15, kRing = 64;

template <typename T>
T must(T result, const char* what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

template <typename T>
T& at(void* base, size_t offset) {
  return *reinterpret_cast<T*>(static_cast<char*>(base) + offset);
}

void* map(int file, size_t bytes, off_t offset) {
  return mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, offset);
}

char* const pool = static_cast<char*>(aligned_alloc(2 << 20, size_t{kSlot} * kSlots));

// As the edge does, it fetches the one after.
char* next_frame() {
  static size_t count = 0;
  const auto frame = [](size_t number) { return pool + number * 7919 % kSlots * kSlot; };
  for (int line = 0; line < kFrameBytes; line += 64) __builtin_prefetch(frame(count + 1) + line);
  return frame(count++);
}

// `send` gets a station and a number of frames, and `flush` ends a tick.
void measure(const char* way, const std::function<void(int, int)>& send, const std::function<void()>& flush = [] {}) {
  printf("%-32s", way);
  for (const int each : {1, 3}) {
    std::vector<double> costs;
    for (int tick = 0; tick < 1000; ++tick) {
      const auto start = Clock::now();
      for (int station = 0; station < kStations; ++station) send(station, each);
      flush();
      costs.push_back(std::chrono::duration<double, std::micro>(Clock::now() - start).count() / kStations / each);
      while (Clock::now() < start + std::chrono::microseconds{250}) {
      }
    }
    std::ranges::sort(costs);
    printf("  %d each: %.2f us", each, costs[costs.size() / 2]);
  }
  puts("");
}

struct Uring {
  io_uring_params given{};
  int file = must(static_cast<int>(syscall(SYS_io_uring_setup, kRing, &given)), "io_uring");
  void* rings = map(file, given.cq_off.cqes + given.cq_entries * sizeof(io_uring_cqe) + 4096, IORING_OFF_SQ_RING);
  io_uring_sqe* entries = static_cast<io_uring_sqe*>(map(file, kRing * sizeof(io_uring_sqe), IORING_OFF_SQES));
  unsigned tail = 0, waiting = 0;

  void add(uint8_t operation, int to, const char* frame) {
    io_uring_sqe& entry = entries[tail % kRing] = {};
    entry.opcode = operation, entry.fd = to, entry.addr = reinterpret_cast<uintptr_t>(frame), entry.len = kFrameBytes;
    at<unsigned>(rings, given.sq_off.array + tail % kRing * 4) = tail % kRing;
    ++tail, ++waiting;
  }
  void flush() {
    at<std::atomic<unsigned>>(rings, given.sq_off.tail) = tail;
    must(syscall(SYS_io_uring_enter, file, waiting, waiting, IORING_ENTER_GETEVENTS, 0, 0), "enter");
    must(at<io_uring_cqe>(rings, given.cq_off.cqes).res, "a send");
    at<std::atomic<unsigned>>(rings, given.cq_off.head) = tail;
    waiting = 0;
  }
};

// In copy mode, which is all that a veth has. Its memory is pinned, so frames are first copied into it.
struct Xdp {
  explicit Xdp(unsigned interface) {
    const xdp_umem_reg memory{reinterpret_cast<uintptr_t>(frames), kRing * kSlot, kSlot};
    must(setsockopt(file, SOL_XDP, XDP_UMEM_REG, &memory, sizeof memory), "umem");
    for (const int ring : {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING})
      must(setsockopt(file, SOL_XDP, ring, &kRing, sizeof kRing), "ring");
    socklen_t size = sizeof places;
    getsockopt(file, SOL_XDP, XDP_MMAP_OFFSETS, &places, &size);
    out = map(file, places.tx.desc + kRing * sizeof(xdp_desc), XDP_PGOFF_TX_RING);
    done = map(file, places.cr.desc + kRing * 8, XDP_UMEM_PGOFF_COMPLETION_RING);
    sockaddr_xdp to{AF_XDP, XDP_COPY, interface};
    must(bind(file, reinterpret_cast<sockaddr*>(&to), sizeof to), "bind");
  }
  void send(int count) {
    at<std::atomic<unsigned>>(done, places.cr.consumer) = at<std::atomic<unsigned>>(done, places.cr.producer).load();
    for (; count > 0; --count, ++tail) {
      memcpy(frames + tail % kRing * kSlot, next_frame(), kFrameBytes);
      at<xdp_desc>(out, places.tx.desc + tail % kRing * sizeof(xdp_desc)) = {tail % kRing * kSlot, kFrameBytes};
    }
    at<std::atomic<unsigned>>(out, places.tx.producer) = tail;
    must(sendto(file, nullptr, 0, MSG_DONTWAIT, nullptr, 0), "send");
  }

  int file = must(socket(AF_XDP, SOCK_RAW, 0), "AF_XDP");
  char* frames = static_cast<char*>(aligned_alloc(4096, kRing * kSlot));
  xdp_mmap_offsets places{};
  void *out = nullptr, *done = nullptr;
  unsigned tail = 0;
};

int main(int, char** argv) {
  if (if_nametoindex("eth0") != 0) return fputs("run it under `unshare -rn`\n", stderr), 2;
  cpu_set_t own{};
  CPU_SET(atoi(argv[1]), &own);
  sched_setaffinity(0, sizeof own, &own);
  std::ofstream{"/proc/sys/net/core/rps_default_mask"} << std::hex << (1U << atoi(argv[2]));
  madvise(pool, size_t{kSlot} * kSlots, MADV_HUGEPAGE);
  for (size_t slot = 0; slot < kSlots; ++slot) memcpy(pool + slot * kSlot, "\2\0\0\0\0\7\2\0\0\0\0\1\10\0\x45\0\5\xdc\0\0\x40\0\7\6", 24);

  std::vector<int> sockets, taps;
  std::vector<sockaddr_ll> veths;
  for (int station = 0; station < kStations; ++station) {
    const std::string n = std::to_string(station);
    ifreq tap{};
    ("t" + n).copy(tap.ifr_name, IFNAMSIZ);
    tap.ifr_flags = IFF_TAP | IFF_NO_PI;
    taps.push_back(must(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "tun"));
    must(ioctl(taps.back(), TUNSETIFF, &tap), "tap");
    must(-system(("n=" + n + "; ip link add h$n up type veth peer name s$n; ip link set s$n up; ip link set t$n up").c_str()), "ip");
    veths.push_back({AF_PACKET, htons(ETH_P_IP), static_cast<int>(if_nametoindex(("h" + n).c_str()))});
    sockets.push_back(must(socket(AF_PACKET, SOCK_RAW, 0), "AF_PACKET"));
    const int on = 1;
    setsockopt(sockets.back(), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on);
    sockaddr_ll bound{AF_PACKET, 0, veths.back().sll_ifindex};
    must(bind(sockets.back(), reinterpret_cast<sockaddr*>(&bound), sizeof bound), "bind");
  }

  std::vector<iovec> parts(kRing);
  std::vector<mmsghdr> messages(kRing);
  const auto message = [&](int place, int station) {
    parts[place] = {next_frame(), kFrameBytes};
    messages[place].msg_hdr = {&veths[station], sizeof(sockaddr_ll), &parts[place], 1};
    return &messages[place].msg_hdr;
  };
  measure("packet socket, sendmsg", [&](int station, int count) {
    while (count-- > 0) must(sendmsg(sockets[station], message(0, station), MSG_DONTWAIT), "send");
  });
  measure("packet socket, send", [&](int station, int count) {
    while (count-- > 0) must(send(sockets[station], next_frame(), kFrameBytes, MSG_DONTWAIT), "send");
  });
  measure("sendmmsg for each station", [&](int station, int count) {
    for (int place = 0; place < count; ++place) message(place, station);
    must(sendmmsg(sockets[station], messages.data(), count, MSG_DONTWAIT), "send");
  });
  int gathered = 0;
  measure(
      "one sendmmsg for all", [&](int station, int count) { while (count-- > 0) message(gathered++, station); },
      [&] { must(sendmmsg(sockets[0], messages.data(), gathered, MSG_DONTWAIT), "send"), gathered = 0; });
  Uring uring;
  const auto through_uring = [&](const char* way, uint8_t operation, const std::vector<int>& files) {
    measure(
        way, [&](int station, int count) { while (count-- > 0) uring.add(operation, files[station], next_frame()); },
        [&] { uring.flush(); });
  };
  through_uring("packet socket, io_uring", IORING_OP_SEND, sockets);
  measure("tap, write", [&](int station, int count) {
    while (count-- > 0) must(write(taps[station], next_frame(), kFrameBytes), "write");
  });
  through_uring("tap, io_uring", IORING_OP_WRITE, taps);
  std::vector<Xdp> xdps;
  for (const sockaddr_ll& veth : veths) xdps.emplace_back(veth.sll_ifindex);
  measure("AF_XDP", [&](int station, int count) { xdps[station].send(count); });
}
