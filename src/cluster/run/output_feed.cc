#include "cluster/run/output_feed.hh"

#include "base/cores.hh"
#include "base/rest.hh"
#include "base/thread_failures.hh"

namespace skein {
namespace {

constexpr Nanos kOutputInterval = std::chrono::milliseconds{100};
// Fewer bytes take only their share of a turn.
constexpr std::ptrdiff_t kLeastSpread = 128 << 10;
// However many files there are, it rests this many times as long as it works.
constexpr int kRestPerWork = 4;
constexpr uint64_t kTurnsPerCall = 10;

template <typename Work>
std::jthread output_thread(Work work) {
  return std::jthread([work](const std::stop_token& stop) {
    guarded([&] {
      name_and_pin_thread("skein-output", {});
      work(stop);
    });
  });
}

}  // namespace

OutputFeed::OutputFeed(HostId host, const std::filesystem::path& folder, MirrorFeed& mirrors,
                       const RunClock& clock)
    : host_(host),
      folder_(folder),
      mirrors_(mirrors),
      clock_(clock),
      watch_(folder),
      watcher_(output_thread([this](const std::stop_token& stop) { watch(stop); })) {}

void OutputFeed::add(HostId holder, bool is_remade) {
  feeders_.push_back(output_thread([this, holder, is_remade](const std::stop_token& stop) {
    feed(holder, FileTail(host_, folder_, is_remade), stop);
  }));
}

// The watcher ends first, so that the last turn has its last look.
OutputFeed::~OutputFeed() {
  watcher_ = {};
  feeders_.clear();
}

void OutputFeed::watch(const std::stop_token& stop) {
  for (Nanos rest = kOutputInterval; !stop.stop_requested();) {
    rest_for(rest, stop);
    const auto began = std::chrono::steady_clock::now();
    std::shared_ptr<const FolderLook> look = watch_.look(clock_.now());
    rest = std::max<Nanos>(kOutputInterval, kRestPerWork * (std::chrono::steady_clock::now() - began));
    const std::lock_guard lock(mutex_);
    look_ = std::move(look);
    ++turns_;
    looked_.notify_all();
  }
}

void OutputFeed::feed(HostId holder, FileTail tail, const std::stop_token& stop) {
  OutputPace pace;
  uint64_t turns = 0;
  for (bool is_last = false; !is_last && !mirrors_.has_ended(holder);) {
    std::unique_lock lock(mutex_);
    looked_.wait(lock, stop, [&] { return turns_ > turns; });
    is_last = stop.stop_requested();
    turns = turns_;
    const std::shared_ptr<const FolderLook> look = look_;
    lock.unlock();
    if (!mirrors_.is_keeping_up(holder)) continue;
    const auto began = std::chrono::steady_clock::now();
    const std::string changes =
        tail.catch_up(*look, is_last ? OutputPace::kGreatestTurn : pace.turn(kOutputInterval));
    const auto taken = std::chrono::steady_clock::now();
    send_evenly(holder, changes, pace, stop);
    // Only its answers show that a holder is there, and has room.
    if (changes.empty() && !is_last && turns % kTurnsPerCall == 0) mirrors_.send_output(holder, {}, stop);
    rest_for(taken + kRestPerWork * (taken - began) - std::chrono::steady_clock::now(), stop);
  }
}

void OutputFeed::send_evenly(HostId holder, std::string_view bytes, OutputPace& pace,
                             const std::stop_token& stop) {
  const auto began = std::chrono::steady_clock::now();
  for (size_t sent = 0; sent < bytes.size();) {
    const Nanos due = kOutputInterval * static_cast<int64_t>(sent) /
                      std::clamp<std::ptrdiff_t>(std::ssize(bytes), kLeastSpread, OutputPace::kGreatestTurn);
    rest_for(began + due - std::chrono::steady_clock::now(), stop);
    const std::string_view slice = bytes.substr(sent, stop.stop_requested() ? bytes.size() : pace.slice());
    sent += slice.size();
    if (const std::optional<Nanos> trip = mirrors_.send_output(holder, slice, stop))
      rest_for(pace.rest_after(*trip), stop);
  }
}

}  // namespace skein
