#include "cluster/store/disk_watch.hh"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/cores.hh"
#include "base/file_descriptor.hh"
#include "cluster/store/write_progress.hh"

namespace skein {
namespace {

constexpr std::chrono::milliseconds kLookInterval{250};
constexpr int kLooksPerProbe = 4;

}  // namespace

// Shared with the probing thread, which cannot be joined while the disk keeps it.
struct DiskWatch::Probe {
  enum class State : uint8_t { kIdle, kAsked, kEnded };

  explicit Probe(const std::filesystem::path& path)
      : folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + path.string()) {}

  void set(State next) {
    state = next;
    state.notify_one();
  }

  // Setting the times takes no room. It waits for a frozen file system, and the sync for a hung device.
  void serve() {
    name_and_pin_thread("disk-probe", {});
    for (state.wait(State::kIdle); state != State::kEnded; state.wait(State::kIdle)) {
      ::futimens(folder.get(), nullptr);
      ::fsync(folder.get());
      State asked = State::kAsked;
      state.compare_exchange_strong(asked, State::kIdle);
    }
  }

  const FileDescriptor folder;
  WriteProgress device{folder};  // Only the timing thread uses it.
  std::atomic<State> state = State::kIdle;
};

DiskWatch::DiskWatch(const std::filesystem::path& folder, std::function<bool()> is_in_use,
                     std::function<void(bool is_stalled)> report) {
  const auto probe = std::make_shared<Probe>(folder);
  std::thread([probe] { probe->serve(); }).detach();
  timer_ = std::jthread(
      [probe, is_in_use = std::move(is_in_use), report = std::move(report)](const std::stop_token& stop) {
        name_and_pin_thread("disk-watch", {});
        std::mutex mutex;
        std::condition_variable_any stopped;
        std::unique_lock lock(mutex);
        // Looks are counted, and not the time, so that a pause of the process is not blamed on its disk.
        for (int64_t looks = 0; !stop.stop_requested(); ++looks) {
          const bool is_asked = probe->state == Probe::State::kAsked;
          // A probe waits behind the writes that were queued before it, however many they are.
          if (is_asked && probe->device.has_written()) looks = 0;
          report(is_asked && looks * kLookInterval >= kPatience);
          if (!is_asked && looks >= kLooksPerProbe && is_in_use()) {
            probe->set(Probe::State::kAsked);
            looks = 0;
          }
          stopped.wait_for(lock, stop, kLookInterval, [] { return false; });
        }
        probe->set(Probe::State::kEnded);
      });
}

}  // namespace skein
