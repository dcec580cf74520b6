#include <fmt/format.h>

#include "cluster/run/local_work.hh"

namespace skein {

void LocalWork::start_control(const Cores& cores) {
  if (!starts_controller(plan_, layout_->network.scenario())) return;
  const std::string name = self_ == HostId{0}
                               ? std::string{kControllerName}
                               : fmt::format("{}@{}", kControllerName, plan_.hosts[index_of(self_)]);
  control_.emplace(
      ControlLoop::Parts{.controller = {layout_->network, name, part_.app_folder(), plan_.working_folder,
                                        plan_.environment.empty() ? own_environment() : plan_.environment,
                                        self_, plan_.own_scratch, shard_->lend_scratch()},
                         .self = self_,
                         .clock = plan_.offline ? nullptr : &peers_.mesh().clock(),
                         .timeline = shard_->engine().timeline(),
                         .gate = sky_->answers(),
                         .cores = cores,
                         .recorder = part_.writer(),
                         .wake = [this] { peers_.wake_run(); }});
  control_->ask_ahead();
}

void LocalWork::take_loads(HostId from, const LoadReport& report) {
  if (control_) control_->hear(from, report);
}

std::optional<LoggedAnswer> LocalWork::next_answer(HostSet up, HostSet lost) {
  return control_ ? control_->step(up, lost) : std::nullopt;
}

void LocalWork::record_loads(RunTime end) {
  for (std::vector<LinkLoads> shares; !(shares = shard_->engine().take_loads()).empty();) {
    if (shares.front().end > end) continue;
    if (control_ && sky_->answers().awaited() != kNever) report_loads(shares);
    part_.live().note_loads(shares);
    if (!header_.record_loads) continue;
    for (LinkLoads& share : shares) share.flows.clear();
    part_.writer().append_all(
        std::vector<Record>{std::move_iterator{shares.begin()}, std::move_iterator{shares.end()}});
  }
}

void LocalWork::report_loads(std::span<const LinkLoads> shares) {
  constexpr size_t kMostInMessage = 100'000;
  LoadReport report{{shares.front().start, shares.front().end}};
  const auto send = [&] {
    take_loads(self_, report);
    if (plan_.hosts.size() > 1) peers_.broadcast(report);
    report.loads = {report.loads.start, report.loads.end};
  };
  const auto add = [&](auto& loads, const auto& load) {
    loads.push_back(load);
    if (loads.size() == kMostInMessage) send();
  };
  for (const LinkLoads& share : shares) {
    for (const LinkLoad& load : share.links) {
      if (!load.is_idle()) add(report.loads.links, load);
    }
    for (const FlowLoad& load : share.flows) add(report.loads.flows, load);
  }
  report.is_last = true;
  send();
}

}  // namespace skein
