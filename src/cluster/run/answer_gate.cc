#include "cluster/run/answer_gate.hh"

#include "model/link/order_times.hh"
#include "record/packed_answer.hh"

namespace skein {
namespace {

// Before part format 7, an answer became known only as it held.
RunTime known_from(const LoggedAnswer& answer) {
  return answer.known > RunTime{} ? std::min(answer.known, answer.holds_from) : answer.holds_from;
}

}  // namespace

std::optional<uint64_t> AnswerGate::first_hold(const RunPlan& plan, const Network& network) {
  const ControlSettings& control = network.scenario().control;
  if (!plan.offline || !control.has_controller()) return std::nullopt;
  return network.epoch_at(RunTime{control.lag - lead_of_orders(network)});
}

AnswerGate::AnswerGate(const RunPlan& plan, const Network& network, Timeline& timeline)
    : network_(network), timeline_(timeline), is_offline_(plan.offline), lead_(lead_of_orders(network)) {
  if (!network.scenario().control.has_controller()) return;
  if (starts_controller(plan, network.scenario())) {
    await(RunTime{network.scenario().control.lag});
  } else {
    recording_.emplace(plan.replay.value().entries);
    await_recorded();
  }
  if (is_offline_) timeline.release({});
}

void AnswerGate::await(RunTime time, RunTime known) {
  awaited_ = time < RunTime{network_.scenario().duration} ? time : kNever;
  known_from_ = awaited_ == kNever ? kNever : known;
  if (is_offline_)
    timeline_.await(awaited_ == kNever ? std::nullopt : std::optional{network_.epoch_at(known)});
}

// Two hosts may each have proposed one, if they have lost each other.
std::optional<LoggedAnswer> AnswerGate::take(LoggedAnswer answer, uint64_t epoch,
                                             const ChangeReader& changes) {
  if (answer.holds_from != awaited_) return std::nullopt;
  const uint64_t due = network_.epoch_at(awaited_);
  if (const uint64_t first = network_.epoch_at(known_from_); epoch > first && is_offline_)
    timeline_.hold(first);
  if (epoch > due && !is_offline_ && !answer.is_last) answer = {.holds_from = awaited_, .is_late = true};
  if (answer.is_late) late_.push_back(awaited_);
  if (!answer.is_late) late_listed_ = late_.size();
  if (!answer.rows.empty()) {
    answer.known = is_offline_ ? known_from_ : std::max(known_from_, network_.epoch_start(epoch));
    answer.put_off_until = changes.first_handover(answer.known);
  }
  steer(answer);
  await(answer.is_last ? kNever : awaited_ + network_.scenario().control.period);
  return answer;
}

std::optional<LoggedAnswer> AnswerGate::take_recorded(RunTime progress) {
  constexpr Nanos kAhead = std::chrono::seconds{3};
  if (!recording_ || known_from_ > progress + kAhead) return std::nullopt;
  const uint64_t due = network_.epoch_at(known_from_);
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
  recorded_.empty() ? open() : await(recorded_.front().holds_from, known_from(recorded_.front()));
}

void AnswerGate::steer(const LoggedAnswer& answer) {
  const uint64_t epoch = network_.epoch_at(answer.holds_from);
  ControllerAnswer rows = unpack_answer(network_, answer.rows);
  if (!recording_ && !rows.orders.links.empty())
    ordered_ = ordered_.after({.links = rows.orders.links}, 0, 0);
  const uint64_t known = network_.epoch_at(known_from(answer));
  const uint64_t later = network_.epoch_at(std::max(answer.holds_from, answer.put_off_until));
  if (SkyOrders waiting = take_orders_that_wait(network_, rows.orders); !waiting.empty())
    timeline_.order_from(later, std::move(waiting), later - known);
  if (!rows.orders.empty()) timeline_.order_from(epoch, std::move(rows.orders), epoch - known);
  if (!rows.routes.weights.empty() || !rows.routes.next_hops.empty())
    timeline_.steer_from(epoch, [routes = std::move(rows.routes)]() mutable { return std::move(routes); });
}

}  // namespace skein
