#include "cluster/run/control_loop.hh"

#include <algorithm>

namespace skein {

ControlLoop::ControlLoop(Parts parts)
    : my_(std::move(parts)),
      settings_(my_.controller.network.scenario().control),
      cursor_(std::in_place, my_.timeline, EpochCursor::Needs::kLinks) {
  views_[RunTime{}].heard = ~HostSet{0};
  follow_epochs();
}

void ControlLoop::ask_ahead() {
  if (my_.self != HostId{0} || my_.clock == nullptr || my_.gate.awaited() == kNever) return;
  ask(views_[RunTime{}]);
}

bool ControlLoop::awaits_answer() {
  if (is_asking_) {
    answer_ = thread_.value().take();
    is_asking_ = !answer_;
  }
  return is_asking_;
}

void ControlLoop::hear(HostId from, const LoadReport& report) {
  if (!cursor_) return;
  OpenView& open = views_[report.loads.end];
  open.view.span = report.loads.end - report.loads.start;
  open.view.loads.insert(open.view.loads.end(), report.loads.links.begin(), report.loads.links.end());
  open.view.flows.insert(open.view.flows.end(), report.loads.flows.begin(), report.loads.flows.end());
  if (report.is_last) open.heard |= only(from);
}

// To look at an epoch settles it, so that waits until this host's workers have come to it.
void ControlLoop::follow_epochs() {
  for (; cursor_ && contains(views_[next_view_].heard, my_.self); next_view_ += settings_.period) {
    const Epoch* const epoch = cursor_->try_at(next_view_);
    if (epoch == nullptr) return;
    views_[next_view_].view.epoch = *epoch;
    cursor_->move_to(next_view_);
    cursor_->stand_at(*epoch);
    if (settings_.balances) views_[next_view_].view.ahead = cursor_->links_at(next_view_ + settings_.lag);
  }
}

std::optional<LoggedAnswer> ControlLoop::step(HostSet up, HostSet lost) {
  const RunTime due = my_.gate.awaited();
  if (due == kNever) stop();
  if (!cursor_) return std::nullopt;
  follow_epochs();
  const RunTime time = due - settings_.lag;
  views_.erase(views_.begin(), views_.lower_bound(std::min(time, next_view_)));
  const HostSet left = up & ~lost;
  if (proposed_ == due || (left != 0 && lowest_of(left) != my_.self)) return std::nullopt;

  const bool is_busy = awaits_answer();
  if (answer_ && answer_->is_last) answer_->holds_from = due;
  if (answer_ && answer_->holds_from != due) answer_.reset();
  if (!answer_ && my_.clock != nullptr && my_.clock->now() >= due)
    answer_ = {.holds_from = due, .is_late = true};
  if (answer_) {
    proposed_ = due;
    return answer_->is_last ? answer_ : std::exchange(answer_, std::nullopt);
  }
  if (!is_busy && time < next_view_ && (left & ~views_[time].heard) == 0) ask(views_[time]);
  return std::nullopt;
}

void ControlLoop::ask(OpenView& open) {
  if (!thread_) thread_.emplace(my_.controller, my_.cores, my_.recorder, my_.wake);
  open.view.holds_from = my_.gate.awaited();
  open.view.ordered = my_.gate.ordered();
  late_told_ = std::max(late_told_, my_.gate.late_listed());
  for (; late_told_ < my_.gate.late().size(); ++late_told_)
    open.view.late.push_back(my_.gate.late()[late_told_] - settings_.lag);
  thread_->ask(std::move(open.view));
  is_asking_ = true;
}

void ControlLoop::stop() {
  cursor_.reset();
  views_.clear();
  if (thread_) thread_->stop();
}

}  // namespace skein
