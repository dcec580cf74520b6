#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "apps/api/endpoint_api.hh"
#include "apps/api/forecaster.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// Reads the epochs ahead, and posts and records each notice when its time comes. For one thread.
class NoticePublisher {
 public:
  using Post = std::function<void(EndpointId endpoint, std::string_view line)>;

  // kStepped is for a clock that stands still during a call, and goes only to the time that advance()
  // returns. Epochs are then waited for and read as they were known at that time, so nothing depends on
  // threads' speed.
  enum class Pace : uint8_t { kRealTime, kStepped };

  NoticePublisher(const ApiSetup& setup, const std::vector<EndpointId>& endpoints, Post post,
                  Pace pace = Pace::kRealTime);

  // Run time 0 on the wall clock. A change leaves the notices already written as they are.
  void set_start(int64_t start_unix_ns) { start_unix_ns_ = start_unix_ns; }
  int64_t start_unix_ns() const { return start_unix_ns_; }

  // Does all that is due by the clock, and returns when to call again. With kStepped that is the same time
  // if its epoch cannot be settled yet.
  RunTime advance();

  // For another host's endpoint, once that host is lost. Its last notice is that it has no link.
  void lose(EndpointId endpoint);

  // Nothing if the present epoch is not built yet.
  std::optional<std::string> present_link(EndpointId endpoint);
  // The `planned` notices that are neither done nor cancelled yet, for a reader that has just come.
  std::string open_notices(EndpointId endpoint) const;

 private:
  // Lines are written ahead, since all endpoints' notices may fall due at once.
  struct Item {
    NoticePlan forecast;
    std::string warning, outcome;
    RunTime warned = kNever;
    bool is_logged = false;  // Its warning has been sent, or withheld.
  };
  enum class Step : uint8_t { kWarn, kHappen, kSettle };
  using ItemPointer = std::shared_ptr<Item>;

  // An epoch that was read before it was settled, and the forecasters as it found them.
  struct Unsettled {
    RunTime start{};
    uint32_t version = 0;
    std::vector<Forecaster> before;
  };

  Notice::Audience audience_of(EndpointId endpoint) const {
    Notice::Audience audience = setup_.audience ? setup_.audience(endpoint) : Notice::Audience{};
    audience.is_copy &= !lost_.contains(endpoint);
    return audience;
  }
  const Epoch* read(RunTime time);
  void follow_changes(uint32_t newest, RunTime settled);
  void forget_from(RunTime time);
  void withdraw(RunTime due, Step step, const ItemPointer& item);
  void cancel(const ItemPointer& item, RunTime due);
  void cancel_outdated(RunTime changed);
  bool read_next_epoch(RunTime now);
  void schedule(const NoticePlan& forecast);
  void run_due();
  bool meets_next_change(const Item& item) const;
  bool is_certain(RunTime time);
  void warn(const ItemPointer& item);
  void happen(const ItemPointer& item);
  void record_handover(const Item& item);
  void settle(const ItemPointer& item);
  RunTime announce(const NoticePlan& forecast, Notice::Kind kind, std::string_view line);

  ApiSetup setup_;
  Post post_;
  Pace pace_;
  EpochCursor cursor_;
  RunTime passed_{};  // The cursor has moved to this.
  int64_t start_unix_ns_ = 0;
  RunTime read_until_{};
  RunTime reread_from_{};   // The first time that the last change displaced.
  RunTime reread_until_{};  // How far it had read before the last change.
  std::vector<Forecaster> forecasters_;
  std::deque<Unsettled> unsettled_;
  std::set<EndpointId> lost_;
  uint32_t version_ = 0;  // Of the sky that was last read.
  // Plans from before a change, logged or with their warning still on the agenda. Each is cancelled or
  // withdrawn unless it comes up again.
  std::vector<ItemPointer> in_doubt_;
  std::multimap<RunTime, std::pair<Step, ItemPointer>> agenda_;  // Ties keep their order.
  std::vector<std::vector<ItemPointer>> open_;                   // For each endpoint.
  // For each endpoint: the changes that have happened, and whose outage is not over.
  std::vector<std::vector<ItemPointer>> under_way_;
};

}  // namespace skein
