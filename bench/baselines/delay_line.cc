// delay_line NAME DELAY_US JITTER_US: makes the interface NAME, which hands each packet back that much later,
// and in order. The jitter is exponential, and is drawn afresh each millisecond. It ends with its input.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <deque>
#include <random>
#include <string>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;
using Micros = std::chrono::duration<double, std::micro>;

int open_tun(const std::string& name) {
  const int tun = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return tun >= 0 && ::ioctl(tun, TUNSETIFF, &request) == 0 ? tun : -1;
}

}  // namespace

int main(int count, char** arguments) {
  const int tun = count == 4 ? open_tun(arguments[1]) : -1;
  if (tun < 0) {
    std::perror("delay_line NAME DELAY_US JITTER_US");
    return 1;
  }
  const Micros delay{std::stod(arguments[2])}, mean_jitter{std::stod(arguments[3])};
  ::prctl(PR_SET_TIMERSLACK, 1);
  std::puts("ready");
  std::fflush(stdout);

  std::mt19937 random{std::random_device{}()};
  std::exponential_distribution<double> draw;
  Clock::duration held_for{};
  Clock::time_point next_draw;
  std::deque<std::pair<Clock::time_point, std::string>> held;
  std::array<char, 65536> packet{};
  for (std::array<pollfd, 2> inputs{{{tun, POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}}}; inputs[1].revents == 0;) {
    const Clock::time_point now = Clock::now();
    if (now >= next_draw) {
      held_for = std::chrono::duration_cast<Clock::duration>(delay + mean_jitter * draw(random));
      next_draw = now + std::chrono::milliseconds{1};
    }
    for (ssize_t size = 0; (size = ::read(tun, packet.data(), packet.size())) > 0;)
      held.emplace_back(now + held_for, std::string(packet.data(), static_cast<size_t>(size)));
    for (; !held.empty() && held.front().first <= now; held.pop_front()) {
      if (::write(tun, held.front().second.data(), held.front().second.size()) < 0) std::perror("write");
    }
    const std::chrono::nanoseconds wait =
        held.empty() ? std::chrono::seconds{1} : held.front().first - Clock::now();
    const timespec limit{0, std::clamp<long>(wait.count(), 0, 100'000'000)};
    ::ppoll(inputs.data(), inputs.size(), &limit, nullptr);
  }
}
