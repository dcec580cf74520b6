#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "model/scenario/queue_horizon.hh"

namespace skein {

inline constexpr size_t kMaxChanges = 200'000;

// What somebody wants changed in a running scenario.
struct ChangeRequest {
  std::string by;                 // Who asks, for the log.
  std::vector<std::string> keys;  // KEY=VALUE, for those of [[changes]] that a run does not fill in.
};

// What became of a request.
struct ChangeOutcome {
  enum class Kind : uint8_t {
    kMade,
    kInvalid,    // It could never be made, or not at that time.
    kRefused,    // The run is in no state to make it.
    kUncertain,  // This host lost touch with most others while they agreed.
  };
  Kind kind = Kind::kRefused;
  RunTime from{};  // When a change that was made holds.
  std::string problem;
};

// Any thread may call it. The promise is broken if the run ends first.
using RequestChange = std::function<std::future<ChangeOutcome>(ChangeRequest)>;
ChangeOutcome wait_for_outcome(std::future<ChangeOutcome>& outcome);

// One entry of a run's log of changes.
struct Change {
  std::string text;  // A [[changes]] table, which gives the same events when it is added to the scenario.
  std::vector<Event> events;
  bool is_put_off = false;       // Until queues have sent what they took before it was known.
  std::optional<Event> written;  // With its times before they were rounded.
};

// Reads requests as a scenario's own [[changes]] are read.
class ChangeReader {
 public:
  explicit ChangeReader(const Scenario& scenario);
  ~ChangeReader();

  // Throws InputError.
  Change read(const ChangeRequest& request, RunTime known, SeenQueues seen = {}) const;
  // See QueueHorizon.
  RunTime first_handover(RunTime known) const;
  // Later changes wait for the queues that this one leaves.
  void note(const Change& made);

 private:
  struct Context;
  std::unique_ptr<Context> context_;
};

// The request that takes a lost host's satellites down until then, which may be kNever.
ChangeRequest take_down(std::string_view host, const std::vector<std::string>& satellites,
                        RunTime until = kNever);
// The [[changes]] table that gives a scenario this gap.
std::string change_text_of(BirthGap gap);
// Whether a Change::text was made by either.
bool is_loss_of_host(std::string_view change_text);

}  // namespace skein
