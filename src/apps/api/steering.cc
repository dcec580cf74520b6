#include "apps/api/steering.hh"

#include <fmt/format.h>

#include "apps/api/messages.hh"
#include "base/text.hh"
#include "model/scenario/section.hh"

namespace skein {
namespace {

using Status = ApiConnection::Status;

}  // namespace

void Steering::keep_up() {
  cursor_.move_to(std::min(setup_.clock.now(), cursor_.settled_until() - Nanos{1}));
}

std::optional<std::string> Steering::present_satellites(EndpointId endpoint, int64_t start_unix_ns) {
  const Epoch* const epoch = present_epoch();
  if (epoch == nullptr) return std::nullopt;
  return satellites_message(setup_.network, start_unix_ns, endpoint,
                            satellites_in_view(setup_.network, *epoch, endpoint), epoch->start);
}

// Each change rebuilds every host's routes, so an endpoint gets one at a time.
void Steering::ask(EndpointId endpoint, ApiConnection& connection, std::string_view body) {
  const Network& network = setup_.network;
  const auto refuse = [&](Status status, std::string_view why) {
    connection.reply(status, error_message(why));
  };
  if (!network.scenario().handover.by_apps || !setup_.request_change)
    return refuse(Status::forbidden, "the scenario does not allow this; set handover.by_apps = true");
  const std::optional<std::string> name = read_handover_request(body);
  if (!name)
    return refuse(Status::bad_request, R"(send {"satellite": "NAME"}, with a name from /satellites)");
  const std::optional<NodeId> satellite = network.find(*name);
  if (!satellite || !network.is_satellite(*satellite))
    return refuse(Status::bad_request, fmt::format("no satellite is named {}", excerpt(*name)));
  const auto last = last_handover_.find(endpoint);
  if (asked_.contains(endpoint) || (last != last_handover_.end() && setup_.clock.now() < last->second))
    return refuse(Status::too_many_requests, "the last handover has not happened yet; ask again after it");

  const std::string own = network.name(network.endpoint_node(endpoint));
  asked_[endpoint] = {
      connection.shared_from_this(), *satellite,
      setup_.request_change(
          {"an application on " + own, {"node=" + toml_string(own), "handover_to=" + toml_string(*name)}})};
}

bool Steering::reply(int64_t start_unix_ns) {
  for (auto next = asked_.begin(); next != asked_.end();) {
    const bool has_come = next->second.outcome.wait_for(Nanos{0}) == std::future_status::ready;
    if (has_come) reply(next->first, next->second, start_unix_ns);
    next = has_come ? asked_.erase(next) : std::next(next);
  }
  return !asked_.empty();
}

void Steering::reply(EndpointId endpoint, Asked& asked, int64_t start_unix_ns) {
  const ChangeOutcome outcome = wait_for_outcome(asked.outcome);
  if (outcome.kind != ChangeOutcome::Kind::kMade) {
    return asked.connection->reply(
        outcome.kind == ChangeOutcome::Kind::kInvalid ? Status::conflict : Status::service_unavailable,
        error_message(outcome.problem));
  }
  last_handover_[endpoint] = outcome.from;
  asked.connection->reply(Status::ok,
                          handover_message(setup_.network, start_unix_ns, asked.satellite, outcome.from));
}

}  // namespace skein
