#include "cluster/run/answer_gate.hh"

#include "record/packed_answer.hh"

namespace skein {

std::optional<uint64_t> AnswerGate::first_hold(const RunPlan& plan, const Network& network) {
  const ControlSettings& control = network.scenario().control;
  if (!plan.offline || !control.has_controller()) return std::nullopt;
  return network.epoch_at(RunTime{control.lag});
}

AnswerGate::AnswerGate(const RunPlan& plan, const Network& network, Timeline& timeline)
    : network_(network), timeline_(timeline), is_offline_(plan.offline) {
  if (!network.scenario().control.has_controller()) return;
  if (starts_controller(plan, network.scenario())) {
    await(RunTime{network.scenario().control.lag});
  } else {
    recording_.emplace(plan.replay.value().entries);
    await_recorded();
  }
  if (is_offline_) timeline.release({});
}

void AnswerGate::await(RunTime time) {
  awaited_ = time < RunTime{network_.scenario().duration} ? time : kNever;
  if (is_offline_)
    timeline_.await(awaited_ == kNever ? std::nullopt : std::optional{network_.epoch_at(awaited_)});
}

// Two hosts may each have proposed one, if they have lost each other.
std::optional<LoggedAnswer> AnswerGate::take(LoggedAnswer answer, uint64_t epoch) {
  if (answer.holds_from != awaited_) return std::nullopt;
  const uint64_t due = network_.epoch_at(awaited_);
  if (epoch > due && is_offline_) timeline_.hold(due);
  if (epoch > due && !is_offline_ && !answer.is_last) answer = {.holds_from = awaited_, .is_late = true};
  if (answer.is_late) late_.push_back(awaited_);
  steer(answer);
  await(answer.is_last ? kNever : awaited_ + network_.scenario().control.period);
  return answer;
}

std::optional<LoggedAnswer> AnswerGate::take_recorded(RunTime progress) {
  constexpr Nanos kAhead = std::chrono::seconds{3};
  if (!recording_ || awaited_ > progress + kAhead) return std::nullopt;
  const uint64_t due = network_.epoch_at(awaited_);
  try {
    if (timeline_.hold(due) != due) throw InputError("the controller's answers are not this scenario's");
    steer(recorded_.front());
  } catch (const InputError&) {
    timeline_.release({});
    throw;
  }
  timeline_.release({});
  LoggedAnswer answer = std::move(recorded_.front());
  recorded_.pop_front();
  await_recorded();
  return answer;
}

// They come first in the file, which has the run's packets too.
void AnswerGate::await_recorded() {
  if (recorded_.empty()) {
    offset_ = recording_.value().read(
        {offset_, offset_ + 1}, decoder_, kKinds<LoggedAnswer>,
        [this](const Record& record) { recorded_.push_back(std::get<LoggedAnswer>(record)); });
  }
  await(recorded_.empty() ? kNever : recorded_.front().holds_from);
}

void AnswerGate::steer(const LoggedAnswer& answer) {
  const uint64_t epoch = network_.epoch_at(answer.holds_from);
  ControllerAnswer rows = unpack_answer(network_, answer.rows);
  if (!recording_ && !rows.orders.links.empty())
    ordered_ = ordered_.after({.links = rows.orders.links}, 0, 0);
  if (!rows.orders.empty()) timeline_.order_from(epoch, std::move(rows.orders));
  if (!rows.routes.weights.empty() || !rows.routes.next_hops.empty())
    timeline_.steer_from(epoch, [routes = std::move(rows.routes)]() mutable { return std::move(routes); });
}

}  // namespace skein
