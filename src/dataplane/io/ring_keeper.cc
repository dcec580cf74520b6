#include "dataplane/io/ring_keeper.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/bytes.hh"
#include "base/cgroup.hh"
#include "base/process.hh"
#include "dataplane/io/packet_ring.hh"

namespace skein {
namespace {

constexpr std::string_view kKeeperArgument = "--keep-ring";
constexpr int kKeepersSocket = STDIN_FILENO, kKeepersFile = STDOUT_FILENO, kEpiloguesFile = 3;

// The rest of the ring lasts 28 ms at a million packets a second.
constexpr uint32_t kMostLeftUnread = SharedRing::kSlots / 8;
constexpr Nanos kKeepEvery = std::chrono::milliseconds{4};
constexpr size_t kBytesPerWrite = 256 << 10;
constexpr uint64_t kBytesPerLookAtMemory = 16 << 20;

class RingKeeping {
 public:
  void run() {
    while (::getppid() == tally_.reader) {
      next_ = std::max<uint64_t>(next_, tally_.taken);
      const bool has_spilled = spill();
      ring_.free_before(next_);
      forget_what_is_read();
      if (!has_spilled) std::this_thread::sleep_for(kKeepEvery);
    }
  }

 private:
  // The reader may take a frame while it is copied. It then skips that copy.
  bool spill() {
    const uint64_t end = tally_.spill_end;
    if (end - tally_.spill_read >= tally_.most_spilled_bytes || !has_memory(end)) return false;
    batch_.clear();
    uint64_t number = next_;
    for (;
         batch_.size() < kBytesPerWrite && ring_.has_come(number + kMostLeftUnread) && ring_.has_come(number);
         ++number) {
      const size_t size = ring_.copy(number, slot_);
      batch_.append(bytes_of(SharedRing::Spilled{number, size})).append(slot_.bytes.data(), size);
    }
    // With no memory for them, frames stay in the ring, which counts those that it has no room for.
    if (batch_.empty() ||
        ::pwrite(kKeepersFile, batch_.data(), batch_.size(), static_cast<off_t>(end)) != std::ssize(batch_))
      return false;
    tally_.spill_end = end + batch_.size();
    next_ = number;
    return true;
  }

  // The keepers of other hosts and runs may be filling the same memory.
  bool has_memory(uint64_t end) {
    if (end < std::max<uint64_t>(granted_from_, tally_.spill_read) + kBytesPerLookAtMemory) return true;
    if (is_memory_short()) return false;
    granted_from_ = end;
    return true;
  }

  void forget_what_is_read() {
    const uint64_t read = tally_.spill_read;
    if (std::exchange(forgotten_, read) == read) return;
    ::fallocate(kKeepersFile, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, SharedRing::kFirstSpilled,
                static_cast<off_t>(read - SharedRing::kFirstSpilled));
  }

  SharedRing ring_{kKeepersSocket, kKeepersFile};
  SharedRing::Tally& tally_ = ring_.tally();
  uint64_t next_ = 0;  // Earlier frames have been taken or spilled.
  uint64_t forgotten_ = SharedRing::kFirstSpilled;
  uint64_t granted_from_ = 0;
  SharedRing::Slot slot_{};
  std::string batch_;
};

}  // namespace

// A process starts on the cores of the thread that starts it.
RingKeeper::RingKeeper(int socket, int spill_file, int epilogues_file, const Cores& cores)
    : process_(std::async(std::launch::async, [&] {
                 name_and_pin_thread("skein-ring", cores);
                 return spawn({"skein", std::string{kKeeperArgument}}, {.in = socket,
                                                                        .out = spill_file,
                                                                        .own_session = true,
                                                                        .program = "/proc/self/exe",
                                                                        .third = epilogues_file});
               }).get()) {}

RingKeeper::~RingKeeper() {
  ::kill(process_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(process_, nullptr, 0));
}

// Signals for all of a service's processes are the host's to act on.
void become_ring_keeper_if_asked(int argc, char** argv, RingKeeper::Epilogue (*prepare)(int epilogues_file)) {
  if (argc != 2 || argv[1] != kKeeperArgument) return;
  for (const int signal : {SIGINT, SIGTERM, SIGXFSZ}) std::signal(signal, SIG_IGN);
  try {
    name_and_pin_thread("skein-ring", {});
    hurry_thread();
    shorten_time_slice();
    const RingKeeper::Epilogue epilogue = prepare(kEpiloguesFile);
    RingKeeping{}.run();
    PacketRing unread{{kKeepersSocket, "take a ring"}, {kKeepersFile, "take a ring"}};
    if (epilogue) epilogue(unread);
  } catch (const std::exception& error) {
    fmt::print(stderr, "skein: cannot keep a packet ring: {}\n", error.what());
    ::_exit(1);
  }
  ::_exit(0);
}

}  // namespace skein
