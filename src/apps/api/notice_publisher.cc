#include "apps/api/notice_publisher.hh"

#include <algorithm>
#include <utility>

#include "apps/api/messages.hh"
#include "apps/api/trace_gaps.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Epochs are read this long before their first notice can be due.
constexpr Nanos kReadEarly = 200ms;
// A change may be made only 50 ms ahead.
constexpr Nanos kLongestWait = 20ms;

Notice::Kind outcome_of(const LinkChange& change) {
  return change.false_alarm ? Notice::Kind::kCancelled : Notice::Kind::kDone;
}

// When what happens as this epoch starts became known: with the last change that starts or ends there, or
// else with the last of all.
RunTime known_at(const Network& network, const Epoch& epoch) {
  const SkyVersion& version = epoch.slot->version;
  uint64_t known = 0;
  for (const PlannedEvent* planned : version.calendar->events_at(index_of(epoch.id)))
    known = std::max(known, planned->known_epoch);
  return network.epoch_start(known > 0 ? known : version.first_epoch);
}

// Whether the link that an earlier plan promised is no longer there when its `done` is due.
bool overtakes(const NoticePlan& later, const NoticePlan& earlier) {
  const LinkChange& change = later.change;
  if (later.revises_gap || later.settle_at > earlier.settle_at || !change.next.is_up) return true;
  return change.at < earlier.settle_at && change.next.satellite != earlier.change.next.satellite;
}

}  // namespace

NoticePublisher::NoticePublisher(const ApiSetup& setup, const std::vector<EndpointId>& endpoints, Post post,
                                 Pace pace)
    : setup_(setup),
      post_(std::move(post)),
      pace_(pace),
      cursor_(setup.timeline, EpochCursor::Needs::kLinks),
      open_(setup.network.endpoints()),
      under_way_(setup.network.endpoints()) {
  forecasters_.reserve(endpoints.size());
  for (const EndpointId endpoint : endpoints) forecasters_.emplace_back(setup.network, endpoint);
}

RunTime NoticePublisher::advance() {
  const RunTime now = setup_.clock.now();
  RunTime next = now + kLongestWait;
  if (pace_ == Pace::kStepped) {
    const Epoch* const present = cursor_.try_at(now);
    if (present == nullptr) return now;
    cursor_.stand_at(*present);
    follow_changes(present->slot->version.number, present->end);
    next = present->end;
  } else {
    const RunTime settled = cursor_.settled_until();
    follow_changes(cursor_.newest_version(), settled);
  }
  run_due();
  while (read_next_epoch(now)) run_due();
  const RunTime needed = std::min({now, read_until_, cursor_.settled_until() - 1ns,
                                   unsettled_.empty() ? kNever : unsettled_.front().start});
  cursor_.move_to(passed_ = std::max(needed, passed_));
  const RunTime due = agenda_.empty() ? kNever : agenda_.begin()->first;
  // What is overdue waits for an epoch.
  return due <= now || read_until_ < reread_until_ ? now + 1ms : std::min(next, due);
}

void NoticePublisher::lose(EndpointId endpoint) {
  if (!lost_.insert(endpoint).second) return;
  const auto is_its = [&](const ItemPointer& item) { return item->forecast.change.endpoint == endpoint; };
  std::erase_if(agenda_, [&](const auto& entry) { return is_its(entry.second.second); });
  std::erase_if(in_doubt_, is_its);
  const RunTime now = std::max(setup_.clock.now(), RunTime{});
  for (const ItemPointer& item : std::exchange(open_[index_of(endpoint)], {})) cancel(item, now);
  LinkChange change{.endpoint = endpoint, .at = now};
  if (const Epoch* const epoch = read(passed_))
    change.from = view_link(setup_.network, *epoch, endpoint).satellite;
  announce({change, now, now}, Notice::Kind::kDone,
           notice_message(setup_.network, start_unix_ns_, Notice::Kind::kDone, change));
}

const Epoch* NoticePublisher::read(RunTime time) {
  return pace_ == Pace::kStepped ? &cursor_.links_at(time) : cursor_.peek(time);
}

// Reads again from the first epoch that a change has displaced.
void NoticePublisher::follow_changes(uint32_t newest, RunTime settled) {
  if (std::exchange(version_, newest) != newest) {
    const auto is_displaced = [this](const Unsettled& earlier) {
      const Epoch* const epoch = read(earlier.start);
      return epoch == nullptr || epoch->slot->version.number != earlier.version;
    };
    if (const auto first = std::ranges::find_if(unsettled_, is_displaced); first != unsettled_.end()) {
      forecasters_ = std::move(first->before);
      forget_from(first->start);
      while (!unsettled_.empty() && unsettled_.back().start >= read_until_) unsettled_.pop_back();
    }
  }
  while (!unsettled_.empty() && unsettled_.front().start < settled) unsettled_.pop_front();
}

void NoticePublisher::forget_from(RunTime time) {
  reread_from_ = time;
  reread_until_ = std::max(reread_until_, std::exchange(read_until_, time));
  std::erase_if(agenda_, [&](const auto& entry) {
    const auto& [step, item] = entry.second;
    if (item->forecast.change.at < time) return false;
    // The epochs take time to build again, and a warning that the change leaves alone must not wait for them.
    const bool stands = step == Step::kWarn && pace_ == Pace::kRealTime;
    const bool was_logged = step == Step::kSettle && item->is_logged;
    if ((stands || was_logged) && std::ranges::count(in_doubt_, item) == 0) in_doubt_.push_back(item);
    return !stands;
  });
}

void NoticePublisher::withdraw(RunTime due, Step step, const ItemPointer& item) {
  const auto [first, last] = agenda_.equal_range(due);
  agenda_.erase(std::find_if(first, last, [&](const auto& entry) {
    return entry.second == std::pair{step, item};
  }));
}

void NoticePublisher::cancel(const ItemPointer& item, RunTime due) {
  NoticePlan& forecast = item->forecast;
  forecast.settle_at = due;
  announce(forecast, Notice::Kind::kCancelled,
           notice_message(setup_.network, start_unix_ns_, Notice::Kind::kCancelled, forecast.change));
  std::erase(open_[index_of(forecast.change.endpoint)], item);
}

void NoticePublisher::cancel_outdated(RunTime changed) {
  std::erase_if(in_doubt_, [&](const ItemPointer& item) {
    if (item->forecast.change.at >= read_until_) return false;
    if (item->is_logged) {
      cancel(item, std::max(changed, item->forecast.warn_at));
    } else {
      withdraw(item->forecast.warn_at, Step::kWarn, item);
    }
    return true;
  });
}

bool NoticePublisher::read_next_epoch(RunTime now) {
  const NoticeSettings& settings = setup_.network.scenario().notices;
  if (read_until_ > std::max(now, RunTime{}) + settings.lead + settings.jitter + kReadEarly) return false;
  const Epoch* const epoch = read(read_until_);
  if (epoch == nullptr) return false;
  unsettled_.push_back({epoch->start, epoch->slot->version.number, forecasters_});
  std::vector<NoticePlan> forecasts;
  for (Forecaster& forecaster : forecasters_) forecaster.look_at(*epoch, forecasts);
  // A notice cannot be due before the change that brings it about was made, and is due once that is known.
  const bool is_reread = read_until_ < reread_until_;
  const RunTime made =
      is_reread ? std::min(now, std::max(reread_from_, known_at(setup_.network, *epoch))) : now;
  for (NoticePlan& forecast : forecasts) {
    if (is_reread) forecast.warn_at = std::clamp(made, forecast.warn_at, forecast.change.at);
    schedule(forecast);
  }
  read_until_ = epoch->end;
  cancel_outdated(made);
  return true;
}

void NoticePublisher::schedule(const NoticePlan& forecast) {
  const LinkChange& change = forecast.change;
  if (lost_.contains(change.endpoint)) return;
  LinkChange told = change;
  told.outage = forecast.told_outage;
  const auto item = std::make_shared<Item>(
      Item{forecast, notice_message(setup_.network, start_unix_ns_, Notice::Kind::kPlanned, told),
           notice_message(setup_.network, start_unix_ns_, outcome_of(change), change)});
  if (forecast.is_silent) {
    agenda_.insert({change.at, {Step::kHappen, item}});
    return;
  }
  // Nobody has read the delay and rates of a withheld warning, so a change may alter those.
  const auto same = std::ranges::find_if(in_doubt_, [&](const ItemPointer& doubted) {
    const LinkChange& old = doubted->forecast.change;
    if (old.endpoint != change.endpoint) return false;
    if (!doubted->is_logged || !doubted->forecast.missed) return doubted->warning == item->warning;
    return forecast.missed && old.at == change.at && old.from == change.from &&
           old.next.satellite == change.next.satellite;
  });
  if (same == in_doubt_.end()) {
    agenda_.insert({forecast.warn_at, {Step::kWarn, item}});
  } else if (!(*same)->is_logged) {
    item->forecast.warn_at = (*same)->forecast.warn_at;
    withdraw(item->forecast.warn_at, Step::kWarn, *same);
    agenda_.insert({item->forecast.warn_at, {Step::kWarn, item}});
    in_doubt_.erase(same);
  } else {
    item->is_logged = true;
    item->warned = (*same)->warned;
    item->forecast.missed = (*same)->forecast.missed;
    std::ranges::replace(open_[index_of(change.endpoint)], *same, item);
    in_doubt_.erase(same);
  }
  agenda_.insert({change.at, {Step::kHappen, item}});
  agenda_.insert({forecast.settle_at, {Step::kSettle, item}});
}

void NoticePublisher::run_due() {
  while (!agenda_.empty() && agenda_.begin()->first <= setup_.clock.now()) {
    const RunTime due = agenda_.begin()->first;
    const auto [step, item] = agenda_.begin()->second;
    if (step != Step::kWarn && (due >= read_until_ || !is_certain(due))) return;
    agenda_.erase(agenda_.begin());
    if (step == Step::kWarn) {
      warn(item);
    } else if (step == Step::kHappen) {
      happen(item);
    } else if (meets_next_change(*item)) {
      agenda_.insert({due, {step, item}});  // Behind that change, which may overtake it.
    } else {
      settle(item);
    }
  }
}

// Whether its outage ends just as the endpoint's link changes again.
bool NoticePublisher::meets_next_change(const Item& item) const {
  const NoticePlan& forecast = item.forecast;
  if (forecast.settle_at == forecast.change.at) return false;
  const auto [first, last] = agenda_.equal_range(forecast.settle_at);
  return std::any_of(first, last, [&](const auto& entry) {
    const auto& [step, other] = entry.second;
    return step == Step::kHappen && other->forecast.change.endpoint == forecast.change.endpoint;
  });
}

// Whether what was read of that time can no longer change.
bool NoticePublisher::is_certain(RunTime time) {
  if (pace_ == Pace::kStepped) return true;
  if (time >= cursor_.settled_until() && cursor_.try_at(time) == nullptr) return false;
  return cursor_.newest_version() == version_;
}

void NoticePublisher::warn(const ItemPointer& item) {
  item->is_logged = true;
  item->warned = announce(item->forecast, Notice::Kind::kPlanned, item->warning);
  if (!item->forecast.missed) open_[index_of(item->forecast.change.endpoint)].push_back(item);
}

void NoticePublisher::happen(const ItemPointer& item) {
  if (!audience_of(item->forecast.change.endpoint).is_copy) record_handover(*item);
  const NoticePlan& forecast = item->forecast;
  if (forecast.is_silent || forecast.change.false_alarm) return;
  std::vector<ItemPointer>& under_way = under_way_[index_of(forecast.change.endpoint)];
  std::erase_if(under_way, [&](const ItemPointer& earlier) {
    if (!overtakes(forecast, earlier->forecast)) return false;
    withdraw(earlier->forecast.settle_at, Step::kSettle, earlier);
    cancel(earlier, forecast.change.at);
    return true;
  });
  if (forecast.settle_at > forecast.change.at) under_way.push_back(item);
}

void NoticePublisher::record_handover(const Item& item) {
  const LinkChange& change = item.forecast.change;
  const NodeId to = change.next.satellite;
  if (change.false_alarm || item.forecast.revises_gap || change.from == kNoNode || to == kNoNode) return;
  const Slot& slot = *cursor_.at(std::max(change.at, passed_)).slot;
  const bool cross_host = slot.host_before(change.from) != slot.host_of[index_of(to)];
  setup_.recorder.write(Handover{change.at, change.endpoint, change.from, to, item.forecast.own_outage,
                                 item.warned, cross_host});
}

void NoticePublisher::settle(const ItemPointer& item) {
  const LinkChange& change = item->forecast.change;
  announce(item->forecast, outcome_of(change), item->outcome);
  std::erase(open_[index_of(change.endpoint)], item);
  std::erase(under_way_[index_of(change.endpoint)], item);
}

// Returns when the notice was sent. A plan that nobody heard of is cancelled only in the log.
RunTime NoticePublisher::announce(const NoticePlan& forecast, Notice::Kind kind, std::string_view line) {
  const LinkChange& change = forecast.change;
  const bool is_warning = kind == Notice::Kind::kPlanned;
  const bool withheld = forecast.missed && kind != Notice::Kind::kDone;
  const RunTime sent = withheld ? kNever : setup_.clock.now();
  if (!withheld) post_(change.endpoint, line);
  setup_.recorder.write(Notice{.endpoint = change.endpoint,
                               .kind = kind,
                               .missed = withheld,
                               .false_alarm = change.false_alarm,
                               .due = is_warning ? forecast.warn_at : forecast.settle_at,
                               .sent = sent,
                               .at = change.at,
                               .from = change.from,
                               .to = change.next.satellite,
                               .audience = audience_of(change.endpoint)});
  return sent;
}

std::optional<std::string> NoticePublisher::present_link(EndpointId endpoint) {
  const RunTime now = setup_.clock.now();
  const Epoch* const epoch = cursor_.try_at(std::max(now, RunTime{}));
  if (epoch == nullptr) return std::nullopt;
  LinkView link = view_link(setup_.network, *epoch, endpoint);
  if (notices_gaps(setup_.network, endpoint))
    link.outage_end = std::max(link.outage_end, TraceGaps{setup_.network, *epoch, endpoint}.end_of(now));
  return link_message(setup_.network, start_unix_ns_, endpoint, link, now);
}

std::string NoticePublisher::open_notices(EndpointId endpoint) const {
  std::string lines;
  for (const ItemPointer& item : open_[index_of(endpoint)]) lines += item->warning;
  return lines;
}

}  // namespace skein
