#include "cluster/archive/spool.hh"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/cores.hh"
#include "base/files.hh"
#include "cluster/transport/connection.hh"

namespace skein {
namespace {

constexpr std::chrono::seconds kSyncInterval{1};
constexpr std::chrono::milliseconds kRetryInterval{50};
// How long a finished part waits for room on the disk.
constexpr std::chrono::seconds kPatienceAtEnd{5};

}  // namespace

Spool::Spool(Store& store, ObjectKey key, Limits limits)
    : store_(store), key_(std::move(key)), limits_(limits) {
  thread_ = std::thread([this] {
    name_and_pin_thread("spool", {});
    try {
      writer_ = store_.stream(key_);
      write_until_closed();
      if (is_overrun_) throw std::runtime_error("the disk did not keep up");
    } catch (const std::exception& error) {
      spdlog::error("cannot write {}: {}", key_.name, error.what());
      error_ = std::current_exception();
      is_refused_ = true;
      const std::lock_guard lock(mutex_);
      has_failed_ = true;
      changed_.notify_all();
    }
  });
}

Spool::~Spool() { close(); }

void Spool::append(std::string_view bytes) {
  std::unique_lock lock(mutex_);
  while (!closed_ && waiting_.size() >= limits_.most_waiting) {
    if (has_failed_ || limits_.when_full == WhenFull::kGiveUp ||
        (limits_.when_full == WhenFull::kWaitUnlessStalled && store_.is_stalled())) {
      is_overrun_ = closed_ = true;
    } else {
      changed_.wait_for(lock, kRetryInterval);
    }
  }
  if (closed_) return;
  waiting_ += bytes;
  changed_.notify_all();
}

uint64_t Spool::sync_soon() {
  const std::lock_guard lock(mutex_);
  changed_.notify_all();
  return ++last_ticket_;
}

std::optional<std::string> Spool::rest_from(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  if (closed_ || offset < written_) return std::nullopt;
  return (writing_ + waiting_).substr(offset - written_);
}

void Spool::read_back(const std::function<bool(std::string_view)>& take) {
  if (const std::lock_guard lock(mutex_); written_ == 0) return;
  writer_->read_back(take);
}

void Spool::seal(bool torn) {
  close(torn ? Nanos{} : kPatienceAtEnd);
  if (error_) {
    writer_.reset();
    std::rethrow_exception(error_);
  }
  writer_->seal(torn);
}

void Spool::discard() {
  close();
  if (writer_) writer_->discard();
}

void Spool::write_until_closed() {
  Deadline next_sync = after(kSyncInterval);
  for (bool last = false; !last;) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, next_sync,
                        [&] { return closed_ || synced_ < last_ticket_ || !waiting_.empty(); });
    written_ += writing_.size();
    writing_ = std::exchange(waiting_, {});
    const uint64_t ticket = is_overrun_ ? synced_.load() : last_ticket_;
    const bool sync = synced_ < ticket || std::chrono::steady_clock::now() >= next_sync;
    last = closed_;
    lock.unlock();
    changed_.notify_all();

    write(writing_);
    if (!sync) continue;
    writer_->sync();
    synced_ = ticket;
    next_sync = after(kSyncInterval);
  }
}

void Spool::write(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view block = bytes.substr(0, kMaxBlock);
    try {
      writer_->append(block);
      bytes.remove_prefix(block.size());
      is_refused_ = false;
    } catch (const std::system_error& error) {
      is_refused_ = true;
      if (!is_disk_full(error) || !wait_for_room()) throw;
    }
  }
}

// False if it is time to give up.
bool Spool::wait_for_room() {
  std::this_thread::sleep_for(kRetryInterval);
  const std::lock_guard lock(mutex_);
  return closed_ ? std::chrono::steady_clock::now() < give_up_at_ : waiting_.size() < kMaxWaiting;
}

void Spool::close(Nanos patience) {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    give_up_at_ = after(patience);
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
}

}  // namespace skein
