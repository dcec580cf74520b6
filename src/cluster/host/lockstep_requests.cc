#include <future>

#include "cluster/host/host.hh"
#include "cluster/transport/greeting.hh"

// A host's part in a lockstep test.
namespace skein {
namespace {

constexpr std::chrono::seconds kMeetWithin{4};

bool is_fit(const LockstepPlan& plan) {
  constexpr double kMostBytesPerS = 1e9;
  const auto is_short = [](Nanos lookahead) { return lookahead <= std::chrono::milliseconds{10}; };
  return plan.hosts.size() <= kMaxHosts && plan.lookahead.size() == plan.hosts.size() &&
         std::ranges::all_of(plan.lookahead, is_short) && plan.duration >= std::chrono::milliseconds{10} &&
         plan.duration <= kLongestCheckup && plan.busy >= 0 && plan.busy <= 1 && plan.bytes_per_s >= 0 &&
         plan.bytes_per_s <= kMostBytesPerS;
}

}  // namespace

// Each host dials those before it.
void Host::answer(ControlChannel& client, const LockstepPlan& plan) {
  refuse_if_busy();
  const auto self = static_cast<size_t>(std::ranges::find(plan.hosts, spec_.name) - plan.hosts.begin());
  if (self == plan.hosts.size() || !is_fit(plan)) throw InputError("the lockstep test's plan is unfit");
  const Deadline deadline = after(kMeetWithin);
  std::vector<std::future<std::shared_ptr<Connection>>> dialled;
  for (size_t host = 0; host < self; ++host) {
    dialled.push_back(std::async(std::launch::async, [&, host] {
      return dial(credentials_, cluster_[cluster_.find(plan.hosts[host])], {Service::kLockstep, plan.id},
                  deadline);
    }));
  }
  std::vector<std::shared_ptr<Connection>> peers(plan.hosts.size());
  for (size_t host = 0; host < peers.size(); ++host) {
    if (host != self)
      peers[host] =
          host < self ? dialled[host].get() : lockstep_peers_.take(plan.id, plan.hosts[host], deadline);
  }
  LockstepReport report = run_lockstep(plan, peers);
  report.host = spec_.name;
  report.machine = machine_id();
  client.send(report);
}

void Host::admit_to_lockstep(Caller& caller) {
  lockstep_peers_.offer(caller.greeting().run, caller.accept(), after(kMeetWithin));
}

}  // namespace skein
