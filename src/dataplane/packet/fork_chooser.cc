#include "dataplane/packet/fork_chooser.hh"

namespace skein {

// Which packets are at a fork cannot be foreseen, so they are listed without a branch.
std::span<const uint32_t> ForkChooser::glance_at(const RouteTable& routes, std::span<const Packet> due) {
  constexpr size_t kAhead = 32;
  const Forks::Glancer glancer = routes.forks->glancer();
  uint8_t* const entries = entries_.data();
  uint32_t* unsure = unsure_.data();
  const auto fetch = [&](Course course) { __builtin_prefetch(glancer.byte(course.node(), course.column())); };
  for (const Packet& packet : due.first(std::min(kAhead, due.size()))) fetch(packet.course);
  for (size_t at = 0; at < due.size(); ++at) {
    fetch(due[std::min(at + kAhead, due.size() - 1)].course);
    const uint8_t entry = glancer.entry(due[at].course.node(), due[at].course.column());
    entries[at] = entry;
    *unsure = static_cast<uint32_t>(at);
    unsure += entry == Forks::Glancer::kUnsure ? 1 : 0;
  }
  return {unsure_.data(), unsure};
}

const uint8_t* ForkChooser::choose(const RouteTable& routes, std::span<const Packet> due,
                                   const SplitKeys& keys) {
  constexpr size_t kAhead = 16;
  if (entries_.size() < due.size()) {
    entries_.resize(2 * due.size());
    unsure_.resize(2 * due.size());
  }
  const std::span<const uint32_t> unsure = glance_at(routes, due);
  const Forks& forks = *routes.forks;
  const RouteTable::View table = routes.view();
  uint8_t* const entries = entries_.data();
  for (size_t at = 0; at < unsure.size() + kAhead; ++at) {
    if (at < unsure.size()) {
      const Packet& coming = due[unsure[at]];
      forks.prefetch(coming.course.node(), coming.course.column());
      if (!coming.is_real()) __builtin_prefetch(&keys.buffers[coming.buffer()]);
    }
    if (at < kAhead) continue;
    const Packet& packet = due[unsure[at - kAhead]];
    const Course course = packet.course;
    const uint32_t port = forks.choose(course.node(), course.column(), keys.of(packet));
    entries[unsure[at - kAhead]] = port == Forks::kAsInTable
                                       ? *table.entry(course.node(), course.column())
                                       : RouteTable::entry_for(static_cast<uint8_t>(port));
  }
  return entries;
}

}  // namespace skein
