#include "model/timeline/expected_epoch.hh"

#include "model/timeline/epoch_builder.hh"

namespace skein {

// Each slot on the way is built in full, since it may drop next hops.
Epoch expected_epoch(const Network& network, const Epoch& now, Epoch later) {
  const uint64_t first = index_of(now.id) + 1, last = index_of(later.id);
  const SkyVersion& known = now.slot->version;
  std::optional<Calendar> calendar = known.calendar->without_coming_events(network, first - 1, last);
  if (!calendar) return later;
  EpochBuilder builder{network, {.routes = false}};
  builder.resume({known.number + 1, std::make_shared<Calendar>(std::move(*calendar)), first}, first,
                 now.slot);
  for (uint64_t next = first;; next = std::min(last, network.epoch_at(later.slot->end))) {
    builder.skip_to(next);
    builder.build_next(later);
    if (next == last) return later;
  }
}

}  // namespace skein
