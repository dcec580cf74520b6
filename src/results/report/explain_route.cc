#include "results/report/explain_route.hh"

#include <fmt/format.h>

#include "model/link/order_times.hh"
#include "model/routing/route_reasons.hh"
#include "model/scenario/without_terminals.hh"
#include "model/timeline/epoch_builder.hh"
#include "record/packed_answer.hh"
#include "results/merge/answers_file.hh"
#include "results/report/result_scenario.hh"

namespace skein {
namespace {

// Builds a run's routes to one node again, as far as a packet's choices need them.
class RouteHistory {
 public:
  RouteHistory(const Network& network, NodeId to, std::span<const RouteChoice> choices)
      : network_(network), to_(to), builder_(network, {.only_to = to}), untold_(choices) {}

  void tell_until(RunTime time) {
    for (; !untold_.empty() && untold_.front().time < time; untold_ = untold_.subspan(1))
      tell(untold_.front());
  }

  void take(const LoggedAnswer& logged) {
    tell_until(logged.holds_from);
    if (untold_.empty()) return;
    const uint64_t number = network_.epoch_at(logged.holds_from);
    ControllerAnswer answer = unpack_answer(network_, logged.rows);
    if (!answer.orders.empty()) {
      if (number > 0) build(number - 1);
      const SkyVersion old = builder_.slots().version();
      const SkyOrders waiting = take_orders_that_wait(network_, answer.orders);
      const uint64_t later = network_.epoch_at(std::max(logged.holds_from, logged.put_off_until));
      const auto calendar = std::make_shared<Calendar>(
          old.calendar->with_orders(number, answer.orders).with_orders(later, waiting, later - number));
      builder_.resume({old.number + 1, calendar, number}, number, epoch_.slot);
    }
    builder_.skip_to(number);
    if (!answer.routes.weights.empty() || !answer.routes.next_hops.empty())
      builder_.steer(std::move(answer.routes));
  }

  const std::string& text() const { return text_; }

 private:
  void build(uint64_t number) {
    if (epoch_.slot && number <= index_of(epoch_.id)) return;
    builder_.skip_to(number);
    builder_.build_next(epoch_);
  }

  // An endpoint may have a gateway's name.
  NodeId router_named(const std::string& name) const {
    const std::vector<Gateway>& gateways = network_.scenario().gateways;
    const auto gateway = std::ranges::find(gateways, name, &Gateway::name);
    if (gateway == gateways.end()) return network_.find(name).value_or(kNoNode);
    return network_.gateway_node(static_cast<uint32_t>(gateway - gateways.begin()));
  }

  void tell(const RouteChoice& choice) {
    const NodeId router = router_named(choice.node);
    if (!network_.is_router(router)) return;
    build(network_.epoch_at(choice.time));
    const NodeId next =
        untold_.size() == 1 && choice.next == network_.name(to_) ? to_ : router_named(choice.next);
    const std::string why = choice.next.empty() ? why_no_hop(network_, *epoch_.slot, router, to_)
                                                : why_hop(network_, *epoch_.slot, router, to_, next);
    const std::string line =
        fmt::format("  {}{}{}: {}\n", choice.node, choice.next.empty() ? "" : " > ", choice.next, why);
    if (!why.empty() && text_.find(line) == std::string::npos) text_ += line;  // A loop is told once.
  }

  const Network& network_;
  const NodeId to_;
  EpochBuilder builder_;
  Epoch epoch_;
  std::span<const RouteChoice> untold_;
  std::string text_;
};

}  // namespace

std::string explain_route(const std::filesystem::path& folder, const std::string& destination,
                          std::span<const RouteChoice> choices) {
  if (choices.empty() || !exists(folder / "scenario.toml")) return {};
  if (scenario_text_of_result(folder).find("\n[routing]\n") == std::string::npos)
    return choices.front().next.empty() ? "" : "\nEach router sent it the shortest way by distance.\n";
  Scenario scenario = load_bundle(bundle_of_result(folder));
  const bool has_controller = scenario.control.has_controller();
  const Network network{has_controller ? std::move(scenario) : without_terminals(std::move(scenario))};
  const std::optional<NodeId> to = network.find(destination);
  if (!to) return {};

  RouteHistory history{network, *to, choices};
  if (has_controller) read_answers(folder, [&](const LoggedAnswer& answer) { history.take(answer); });
  // No packet outlives its run by more than its hops' longest waits.
  history.tell_until(RunTime{network.scenario().duration + std::chrono::hours{5}});
  return history.text().empty() ? "" : "\nWhy it went that way:\n" + history.text();
}

}  // namespace skein
