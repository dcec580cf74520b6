#include "apps/sandbox/removal.hh"

#include <net/if.h>
#include <sys/ioctl.h>

#include <thread>

#include "apps/sandbox/side_by_side.hh"
#include "base/process.hh"

namespace skein {

Removal::Removal(Channel& from_init) {
  while (std::optional<Channel::Message> message = from_init.receive()) {
    std::vector<FileDescriptor>& kept = message->body == kPacketSocket ? sockets_ : networks_;
    (in_hub_ ? kept.emplace_back() : in_hub_) = std::move(message->files.at(0));
  }
}

void Removal::start() {
  constexpr size_t kClosedAtOnce = 128;
  PipeEnds parents_copies = make_pipe();
  const pid_t heir = networks_.size() > kStationsRemovedAtOnce ? fork() : -1;
  if (heir < 0) return close_side_by_side(std::move(sockets_), kClosedAtOnce);
  if (heir > 0) return sockets_.clear();
  // It must keep nobody waiting for the end of a pipe, and no disk busy.
  for (const int standard : {STDOUT_FILENO, STDERR_FILENO}) close(standard);
  const bool may_linger = chdir("/") == 0;
  // The last close must be this process's.
  parents_copies.write = {};
  char none = 0;
  TEMP_FAILURE_RETRY(read(parents_copies.read.get(), &none, 1));
  close_side_by_side(std::move(sockets_), kClosedAtOnce);
  if (may_linger) free_in_turn();
  _exit(0);
}

// A station's veth leaves the hub when the kernel gets to it.
void Removal::free_in_turn() {
  while (networks_.size() > kStationsRemovedAtOnce) {
    networks_.resize(networks_.size() - kStationsRemovedAtOnce);
    const auto deadline = std::chrono::steady_clock::now() + kRemovalPatience;
    while (veths_left(networks_.size(), kStationsRemovedAtOnce) > kStationsRemovedAtOnce / 2) {
      if (std::chrono::steady_clock::now() > deadline) return;
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
    }
  }
}

size_t Removal::veths_left(size_t first, size_t count) const {
  size_t left = 0;
  for (size_t station = first; station < first + count; ++station) {
    ifreq request{.ifr_ifru{.ifru_ivalue = kFirstHubInterface + static_cast<int>(station)}};
    if (ioctl(in_hub_.get(), SIOCGIFNAME, &request) == 0) ++left;
  }
  return left;
}

}  // namespace skein
