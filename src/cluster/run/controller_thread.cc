#include "cluster/run/controller_thread.hh"

#include <fmt/format.h>

#include "base/thread_failures.hh"
#include "model/routing/load_balancer.hh"
#include "model/timeline/expected_epoch.hh"
#include "record/packed_answer.hh"

namespace skein {

ControllerThread::ControllerThread(ControllerSetup setup, const Cores& cores, Recorder& recorder,
                                   std::function<void()> wake)
    : setup_(std::move(setup)),
      recorder_(recorder),
      wake_(std::move(wake)),
      thread_([this, cores](const std::stop_token& stop) {
        guarded([&] {
          name_and_pin_thread("skein-control", cores);
          run(stop);
        });
        has_ended_ = true;
      }) {}

void ControllerThread::ask(NetworkView view) {
  const std::lock_guard lock{mutex_};
  view_ = std::move(view);
  changed_.notify_all();
}

std::optional<LoggedAnswer> ControllerThread::take() {
  const std::lock_guard lock{mutex_};
  return std::exchange(answer_, std::nullopt);
}

void ControllerThread::run(const std::stop_token& stop) {
  std::optional<ControllerProgram> program;
  std::string cause;
  try {
    if (setup_.network.scenario().control.balances) {
      LoadBalancer balancer{setup_.network};
      serve(balancer, stop);
    } else {
      serve(program.emplace(setup_, stop), stop);
    }
  } catch (const std::exception& error) {
    cause = cause_of(error);
  }
  give({.is_last = true});
  AppExit exit = program ? program->end() : AppExit{setup_.name};
  exit.failed |= !cause.empty();
  if (!cause.empty()) exit.cause = cause;
  if (program || exit.failed) recorder_.report(exit);
}

void ControllerThread::serve(Controller& controller, const std::stop_token& stop) {
  constexpr uint64_t kMostBytes = 32'000'000'000;
  while (true) {
    std::unique_lock lock{mutex_};
    changed_.wait(lock, stop, [this] { return view_.has_value(); });
    std::optional<NetworkView> view = std::exchange(view_, std::nullopt);
    lock.unlock();
    if (!view) return;
    add_up(view->loads);
    if (view->ahead.slot) view->ahead = expected_epoch(setup_.network, view->epoch, std::move(view->ahead));
    const std::optional<ControllerAnswer> answer = controller.answer(*view);
    if (!answer) return;
    std::string rows = pack_answer(*answer);
    if ((bytes_ += rows.size()) > kMostBytes)
      throw InputError(fmt::format("passed the limit of {} GB of answers", kMostBytes / 1'000'000'000));
    give({view->holds_from, std::move(rows)});
  }
}

void ControllerThread::give(LoggedAnswer answer) {
  {
    const std::lock_guard lock{mutex_};
    answer_ = std::move(answer);
  }
  wake_();
}

}  // namespace skein
