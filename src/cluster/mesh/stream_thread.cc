#include "cluster/mesh/stream_thread.hh"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <array>

#include "base/thread_failures.hh"
#include "cluster/clock/shared_clock.hh"
#include "cluster/transport/socket.hh"

namespace skein {
namespace {

constexpr size_t kBytesPerTurn = 512 << 10;

}  // namespace

StreamThread::StreamThread(PeerRoster& roster, Stream stream, MessageHandler& handler,
                           const std::vector<HostId>& peers)
    : roster_(roster),
      stream_(stream),
      handler_(handler),
      polled_(peers.size() + 1),
      alarm_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an eventfd") {
  for (const HostId peer : peers) links_.push_back({.peer = peer});
  polled_.back() = {alarm_.get(), POLLIN, 0};
}

void StreamThread::start(const char* name, const Cores& cores) {
  for (Link& link : links_) {
    link.connection = roster_.connection(link.peer, stream_);
    link.unread = true;  // Some may have come in with the answer to the greeting.
  }
  thread_ = std::thread{[this, name, cores] {
    guarded([&] {
      name_and_pin_thread(name, cores);
      ::prctl(PR_SET_TIMERSLACK, 1000);
      serve();
    });
    if (!stopping_) handler_.failed();
  }};
}

void StreamThread::stop() {
  stopping_ = true;
  wake();
  if (thread_.joinable()) thread_.join();
}

void StreamThread::poll() {
  polled_at_.store(own_time(), std::memory_order_relaxed);
  if (const std::unique_lock lock{turn_mutex_, std::try_to_lock}) turn(Nanos{0});
}

bool StreamThread::has_input() const {
  std::array<pollfd, kMaxHosts> wanted;  // NOLINT(*-member-init): only `count` are used.
  nfds_t count = 0;
  for (const Link& link : links_) {
    if (!roster_.is_closed(link.peer, stream_) && !link.connection->is_stranded())
      wanted[count++] = {link.connection->descriptor(), POLLIN, 0};
  }
  return ::poll(wanted.data(), count, 0) > 0;
}

void StreamThread::wake() noexcept {
  if (!woken_ && !woken_.exchange(true)) ::eventfd_write(alarm_.get(), 1);
}

void StreamThread::serve() {
  constexpr Nanos kPollingEnded = std::chrono::milliseconds{20};
  for (bool again = false; !stopping_;) {
    if (own_time() - polled_at_.load(std::memory_order_relaxed) < kPollingEnded) {
      std::this_thread::sleep_for(kPollingEnded / 2);
    } else {
      const std::lock_guard lock{turn_mutex_};
      again = turn(again ? Nanos{0} : next_tick_);
    }
  }
}

// Waits for something to do, at most until own time `until`. Returns whether more is left to do at once.
bool StreamThread::turn(Nanos until) {
  wait(until);
  const Nanos now = own_time();
  const bool ticking = now >= next_tick_;
  if (ticking) next_tick_ = now + handler_.interval();

  bool again = false;
  for (Link& link : links_) {
    if (ticking && link.connection->is_moving()) link.unread = link.blocked = true;
    if (!link.unread || !link.reading || !handler_.is_ready_for(link.peer)) continue;
    read(link);
    again |= link.unread;
  }
  if (!again) handler_.caught_up();
  if (ticking) handler_.tick(now);
  // Writing comes last, so that what is only passing through leaves in the same turn.
  for (Link& link : links_) {
    again |= write(link, ticking ? MessageHandler::Occasion::kTick : MessageHandler::Occasion::kSpare);
    if (!link.reading && !link.writing && !link.blocked) roster_.close(link.peer, stream_);
  }
  return again;
}

void StreamThread::wait(Nanos until) {
  for (size_t at = 0; at < links_.size(); ++at) {
    const Link& link = links_[at];
    const bool listening = link.reading && handler_.is_ready_for(link.peer);
    const auto events = static_cast<short>((listening ? POLLIN : 0) | (link.blocked ? POLLOUT : 0));
    polled_[at] = {events != 0 && !link.connection->is_stranded() ? link.connection->descriptor() : -1,
                   events, 0};
  }
  wait_for(polled_, Deadline{until});
  for (size_t at = 0; at < links_.size(); ++at) links_[at].unread |= (polled_[at].revents & ~POLLOUT) != 0;
  if (polled_.back().revents != 0) {
    eventfd_t count = 0;
    ::eventfd_read(alarm_.get(), &count);
    woken_ = false;
  }
}

// A cut peer is read to the end too: what it sent before it died may be all that is left of its records.
void StreamThread::read(Link& link) {
  try {
    for (size_t bytes = 0; bytes < kBytesPerTurn;) {
      const std::optional<std::string_view> message = link.connection->next();
      link.unread = message.has_value();
      if (!message) return;
      if (message->empty()) {
        link.reading = false;
        roster_.begin_parting(link.peer);
        return handler_.heard_goodbye(link.peer);
      }
      handler_.handle(link.peer, *message);
      bytes += message->size();
    }
  } catch (const WireError& error) {
    roster_.cut(link.peer, error.what());
    link.reading = false;
  }
}

bool StreamThread::write(Link& link, MessageHandler::Occasion occasion) {
  if (roster_.is_lost(link.peer)) link.writing = link.blocked = false;
  try {
    if (link.blocked) link.blocked = !link.connection->flush();
    if (!link.writing || (link.blocked && !handler_.may_overfill(link.peer))) return false;
    link.writing = !(roster_.is_parting(link.peer) && handler_.may_say_goodbye(link.peer));
    const bool again =
        handler_.fill(link.peer, *link.connection, link.writing ? occasion : MessageHandler::Occasion::kLast);
    if (!link.writing) link.connection->queue("");
    link.blocked = !link.connection->flush();
    return again;
  } catch (const WireError& error) {
    roster_.cut(link.peer, error.what());
    return true;
  }
}

}  // namespace skein
