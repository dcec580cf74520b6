#include "cluster/transport/dialer.hh"

#include <atomic>

#include "cluster/transport/errors.hh"
#include "cluster/transport/lookout.hh"

namespace skein {
namespace {

constexpr Nanos kDialAgainAfter = std::chrono::milliseconds{200};
// In a crowd, a machine that has taken the call is more likely busy than cut off, and another call would add
// to its load.
constexpr Nanos kDialAgainAfterOpen = std::chrono::seconds{2};

class DialRace {
 public:
  void win(std::shared_ptr<Connection> connection) {
    if (!is_won_.test_and_set()) outcome_.set_value(std::move(connection));
  }
  void fail(std::exception_ptr error) {
    if (!is_won_.test_and_set()) outcome_.set_exception(std::move(error));
  }
  // Throws if there is no need to go on.
  void note_open() {
    if (is_won_.test()) throw WireError("another connection came first");
    opened_ = after(Nanos{0});
  }
  bool wants_another() const { return after(-kDialAgainAfterOpen) >= opened_.load(); }
  std::future<std::shared_ptr<Connection>> outcome() { return outcome_.get_future(); }

 private:
  std::atomic_flag is_won_;
  std::atomic<Deadline> opened_{Deadline::min()};
  std::promise<std::shared_ptr<Connection>> outcome_;
};

}  // namespace

std::shared_ptr<Connection> Dialer::dial(const HostSpec& host, const Greeting& greeting, Deadline deadline) {
  const Nanos patience = deadline - after(Nanos{0});
  require_not_silent(host, deadline);
  look_up(host);
  const HandshakeTurns::Turn turn{turns_, host};
  deadline = after(patience);

  const bool was_busy = is_busy(host);
  const auto race = std::make_shared<DialRace>();
  std::future<std::shared_ptr<Connection>> outcome = race->outcome();
  const auto conclude = [&] {
    try {
      std::shared_ptr<Connection> connection = outcome.get();
      note_busy(host, false);
      return connection;
    } catch (const Unanswered&) {
      note_busy(host, true);
      throw;
    }
  };
  for (bool is_last = false; !is_last;) {
    is_last = after(kDialAgainAfter) >= deadline;
    run_aside([this, host, greeting, deadline, race, is_last] {
      try {
        race->win(skein::dial(self_, host, greeting, deadline, [&] { race->note_open(); }));
      } catch (const Refused&) {
        race->fail(std::current_exception());
      } catch (const NobodyListens&) {
        race->fail(std::current_exception());
      } catch (const std::exception&) {
        if (is_last) race->fail(std::current_exception());
      }
    });
    do {
      if (outcome.wait_for(kDialAgainAfter) == std::future_status::ready) return conclude();
    } while ((was_busy || turns_.is_crowded()) && !race->wants_another() &&
             after(kDialAgainAfter) < deadline);
  }
  return conclude();
}

bool Dialer::is_busy(const HostSpec& host) {
  const std::lock_guard lock(mutex_);
  return busy_.contains(host.name);
}

void Dialer::note_busy(const HostSpec& host, bool is_so) {
  const std::lock_guard lock(mutex_);
  is_so ? void(busy_.insert(host.name)) : void(busy_.erase(host.name));
}

void Dialer::run_aside(std::function<void()> attempt) {
  const std::lock_guard lock(mutex_);
  attempts_.remove_if([](const auto& each) { return each.wait_for(Nanos{0}) == std::future_status::ready; });
  attempts_.push_back(std::async(std::launch::async, std::move(attempt)));
}

}  // namespace skein
