#pragma once

#include <future>
#include <map>
#include <optional>

#include "apps/api/api_connection.hh"
#include "apps/api/endpoint_api.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// Lets applications choose their endpoint's satellite. For one thread.
class Steering {
 public:
  explicit Steering(const ApiSetup& setup)
      : setup_(setup), cursor_(setup.timeline, EpochCursor::Needs::kLinks) {}

  // Call it often: it lets go of old epochs.
  void keep_up();
  // Null if it is not built yet.
  const Epoch* present_epoch() { return cursor_.try_at(std::max(setup_.clock.now(), RunTime{})); }
  // Nothing if the present epoch is not built yet.
  std::optional<std::string> present_satellites(EndpointId endpoint, int64_t start_unix_ns);
  // For POST /handover. Refuses it at once, or asks the run for the change.
  void ask(EndpointId endpoint, ApiConnection& connection, std::string_view body);
  // Replies to those whose outcome has come. Returns whether any is still waiting.
  bool reply(int64_t start_unix_ns);

 private:
  struct Asked {
    std::shared_ptr<ApiConnection> connection;
    NodeId satellite{};
    std::future<ChangeOutcome> outcome;
  };

  void reply(EndpointId endpoint, Asked& asked, int64_t start_unix_ns);

  const ApiSetup setup_;
  EpochCursor cursor_;
  std::map<EndpointId, Asked> asked_;
  std::map<EndpointId, RunTime> last_handover_;
};

}  // namespace skein
