#include "tools/client/outage.hh"

#include <algorithm>

#include "base/remark.hh"
#include "tools/client/interrupts.hh"

namespace skein {
namespace {

constexpr Nanos kCallAgainAfter = std::chrono::milliseconds{200};
// Lookouts find their hosts again within this time of each other.
constexpr Nanos kAllBackWithin = std::chrono::seconds{1};

bool is_cut_off(const std::vector<Reply>& replies) {
  return std::ranges::none_of(replies, &Reply::has_spoken) && std::ranges::any_of(replies, &Reply::is_unseen);
}

}  // namespace

OutageWait::OutageWait(const HostDirectory& directory, Nanos patience)
    : OutageWait({.call_roll = [directory] { return directory.call_roll(); },
                  .tell_of_wait =
                      [patience] {
                        remark("skein: no host answers; the run may be going on, so waiting up to {:.0f} s\n",
                               to_seconds(patience));
                      },
                  .must_stop = was_interrupted},
                 patience, system_scheduler()) {}

OutageWait::Outcome OutageWait::wait() {
  Outcome outcome;
  if (has_given_up_) return outcome;
  const Nanos end = scheduler_.now() + patience_;
  std::vector<Reply> replies = surroundings_.call_roll();
  while (is_cut_off(replies)) {
    has_given_up_ = scheduler_.now() >= end || surroundings_.must_stop();
    if (has_given_up_) return {};
    if (!std::exchange(outcome.was_cut_off, true)) surroundings_.tell_of_wait();
    scheduler_.sleep(kCallAgainAfter);
    if (is_cut_off(surroundings_.call_roll())) continue;
    scheduler_.sleep(kAllBackWithin);
    replies = surroundings_.call_roll();
  }
  for (size_t host = 0; host < replies.size(); ++host) {
    if (replies[host].status) outcome.answering.push_back(host);
  }
  return outcome;
}

}  // namespace skein
