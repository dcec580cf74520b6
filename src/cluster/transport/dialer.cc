#include "cluster/transport/dialer.hh"

#include <atomic>

namespace skein {
namespace {

constexpr Nanos kDialAgainAfter = std::chrono::milliseconds{200};

struct DialRace {
  std::atomic_flag is_won;
  std::promise<std::shared_ptr<Connection>> outcome;
};

}  // namespace

std::shared_ptr<Connection> Dialer::dial(const HostSpec& host, Service service, Deadline deadline) {
  const auto race = std::make_shared<DialRace>();
  std::future<std::shared_ptr<Connection>> outcome = race->outcome.get_future();
  do {
    run_aside([this, host, service, deadline, race] {
      try {
        std::shared_ptr<Connection> connection = skein::dial(self_, host, {service}, deadline);
        if (!race->is_won.test_and_set()) race->outcome.set_value(std::move(connection));
      } catch (const std::exception&) {
        if (!race->is_won.test_and_set()) race->outcome.set_exception(std::current_exception());
      }
    });
  } while (outcome.wait_for(kDialAgainAfter) != std::future_status::ready &&
           std::chrono::steady_clock::now() < deadline);
  return outcome.get();
}

void Dialer::run_aside(std::function<void()> attempt) {
  const std::lock_guard lock(mutex_);
  attempts_.remove_if([](const auto& each) { return each.wait_for(Nanos{0}) == std::future_status::ready; });
  attempts_.push_back(std::async(std::launch::async, std::move(attempt)));
}

}  // namespace skein
