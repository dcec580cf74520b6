#include "model/timeline/epoch_builder.hh"

#include "base/random.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/route_walk.hh"
#include "model/timeline/digest.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

// Positions in Epoch::limiters.
constexpr uint32_t kUsualSatellite = 0, kUsualIsl = 1;

uint32_t add_limiter(Epoch& epoch, const Limiter& limiter) {
  epoch.limiters.push_back(limiter);
  return static_cast<uint32_t>(epoch.limiters.size() - 1);
}

// An event that is over leaves no trace, so the digest does not show whether it has been forgotten.
uint32_t add_unless_usual(Epoch& epoch, const Limiter& limiter, uint32_t usual) {
  return limiter == epoch.limiters[usual] ? usual : add_limiter(epoch, limiter);
}

void impair(Epoch& epoch, uint32_t link, const BucketChanges::Settings& settings) {
  const Link& ends = epoch.slot->links[link];
  for (const uint32_t way : {link, epoch.slot->find_link(ends.to, ends.from)}) {
    epoch.delay_ns[way] += static_cast<uint32_t>(settings.added_delay.count());
    if (settings.added_delay > Nanos{0}) {
      epoch.added_delays.resize(epoch.delay_ns.size());
      epoch.added_delays[way] += settings.added_delay;
    }
    if (settings.loss.value_or(0) == 0) continue;
    epoch.losses.resize(epoch.delay_ns.size());
    epoch.losses[way] = *settings.loss;
  }
}

uint64_t digest_epoch(const Epoch& epoch) {
  uint64_t digest = key_of(epoch.slot->digest, index_of(epoch.id));
  for (const EndpointLink& link : epoch.endpoints) {
    digest = key_of(digest, link.down, link.propagation.count(), link.added_delay.count(),
                    std::bit_cast<uint64_t>(link.loss.value_or(-1)));
    for (const BucketSpec& bucket : {link.up, link.down_link}) {
      digest = key_of(digest, std::bit_cast<uint64_t>(bucket.rate_bps), bucket.queue.unit,
                      bucket.queue.amount, bucket.burst_bytes);
    }
  }
  if (!epoch.losses.empty()) digest = digest_of(digest, epoch.losses);
  return digest_of(digest, epoch.positions, epoch.delay_ns, epoch.limiters, epoch.limiter_of_satellite,
                   epoch.limiter_of_link);
}

}  // namespace

EpochBuilder::EpochBuilder(const Network& network, BuildOptions options)
    : network_(network),
      only_from_(options.only_from),
      only_to_(options.only_to),
      slot_builder_(network, std::move(options)) {
  network.positions(0, at_slot_end_);
}

void EpochBuilder::build_next(Epoch& epoch) {
  epoch.id = EpochId{static_cast<uint32_t>(number_)};
  epoch.start = network_.epoch_start(number_);
  epoch.end = network_.epoch_start(number_ + 1);
  epoch.slot.reset();
  if (!slot_ || epoch.start == slot_->end) start_slot();
  epoch.slot = slot_;
  locate_satellites(epoch);
  measure_links(epoch);
  apply_rate_events(epoch);
  measure_endpoints(epoch);
  epoch.digest = only_from_ == kNoNode ? digest_epoch(epoch) : 0;
  ++number_;
}

void EpochBuilder::skip_to(uint64_t number) {
  while (number_ < number) {
    const uint64_t end = known().calendar.slot_end(number_);
    if (!slot_ || network_.epoch_start(number_) == slot_->end) start_slot(end > number);
    number_ = std::min(number, end);
  }
}

std::shared_ptr<const Slot> EpochBuilder::pass_slot() {
  skip_to(known().calendar.slot_end(number_));
  return slot_;
}

void EpochBuilder::resume(SkyVersion version, uint64_t number, std::shared_ptr<const Slot> before) {
  number_ = number;
  slot_ = before && before->version.number == version.number ? before : nullptr;
  slot_builder_.resume(std::move(version), network_.epoch_start(number), std::move(before));
  const uint64_t stretch = network_.calendar().stretch_start(number);
  if (stretch == number) return network_.positions(number, at_slot_end_);
  network_.positions(stretch, at_slot_start_);
  network_.positions(network_.calendar().stretch_end(number), at_slot_end_);
}

void EpochBuilder::steer(RouteRows rows) {
  slot_ = nullptr;
  slot_builder_.steer(number_, std::move(rows));
}

void EpochBuilder::start_slot(bool will_be_read) {
  if (number_ == network_.calendar().stretch_start(number_)) {
    std::swap(at_slot_start_, at_slot_end_);
    network_.positions(network_.calendar().stretch_end(number_), at_slot_end_);
  }
  slot_ = will_be_read ? slot_builder_.build(number_, at_slot_start_, at_slot_end_)
                       : slot_builder_.pass_over(number_, at_slot_start_, at_slot_end_);
  if (will_be_read && only_from_ != kNoNode) find_route();
}

void EpochBuilder::find_route() {
  route_links_.clear();
  route_satellites_.clear();
  const NodeId first = first_router(network_, *slot_, only_from_, only_to_);
  if (first == kNoNode) return;
  RouteWalk walk = walk_route(network_, *slot_, first, only_to_);
  if (walk.end != RouteWalk::End::kArrived) return;
  route_links_ = std::move(walk.links);
  for (const NodeId router : walk.routers) {
    if (network_.is_satellite(router)) route_satellites_.push_back(index_of(router));
  }
}

void EpochBuilder::locate_satellites(Epoch& epoch) const {
  if (number_ == network_.calendar().stretch_start(number_) || network_.scenario().time.dilation == 0) {
    epoch.positions = at_slot_start_;
    return;
  }
  // SGP4 may refuse an object for a moment near its perigee, in a slot in which it has links.
  const auto keep_flying = [&](uint32_t satellite) {
    if (!is_flying(epoch.positions[satellite]) && is_flying(at_slot_end_[satellite]))
      epoch.positions[satellite] = at_slot_start_[satellite];
  };
  if (route_satellites_.empty()) {
    network_.positions(number_, epoch.positions);
    for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) keep_flying(satellite);
    return;
  }
  epoch.positions.resize(network_.satellites());
  const OrbitTime time = network_.scenario().time.orbit_time(epoch.start);
  for (const uint32_t satellite : route_satellites_) {
    epoch.positions[satellite] = network_.constellation().position(satellite, time);
    keep_flying(satellite);
  }
}

void EpochBuilder::measure_links(Epoch& epoch) const {
  const Scenario& scenario = network_.scenario();
  const std::vector<Link>& links = slot_->links;
  epoch.delay_ns.reserve(links.capacity());
  epoch.limiter_of_link.reserve(links.capacity());
  epoch.delay_ns.resize(links.size());
  epoch.losses.clear();
  epoch.added_delays.clear();
  epoch.limiters = {Limiter::of(scenario.satellite), Limiter::of(scenario.isl)};
  epoch.limiter_of_satellite.assign(network_.satellites(), kUsualSatellite);
  epoch.limiter_of_link.assign(links.size(), kUsualIsl);

  const auto measure = [&](size_t link) {
    const Vec3 span = network_.router_position(links[link].from, epoch.positions) -
                      network_.router_position(links[link].to, epoch.positions);
    epoch.delay_ns[link] = static_cast<uint32_t>(link_delay(std::sqrt(dot(span, span))).count());
  };
  const auto limit_antenna = [&](size_t up) {
    const Limiter limiter = antenna_limiter(known(), number_, &epoch, links[up].from, links[up].to);
    const uint32_t number = limiter == epoch.limiters.back()
                                ? static_cast<uint32_t>(epoch.limiters.size() - 1)
                                : add_limiter(epoch, limiter);
    epoch.limiter_of_link[up] = epoch.limiter_of_link[slot_->find_link(links[up].to, links[up].from)] =
        number;
  };
  if (only_from_ == kNoNode) {
    for (size_t link = 0; link < links.size(); ++link) measure(link);
    for (size_t up = slot_->first_link[network_.satellites()]; up < links.size(); ++up) limit_antenna(up);
  }
  for (const uint32_t link : route_links_) {
    measure(link);
    if (!network_.is_satellite(links[link].from)) limit_antenna(link);
    if (!network_.is_satellite(links[link].to))
      limit_antenna(slot_->find_link(links[link].to, links[link].from));
  }
}

void EpochBuilder::apply_rate_events(Epoch& epoch) const {
  const std::vector<BucketChanges::Subject>& subjects = known().calendar.changes().subjects();
  std::set<NodeId> gateways;
  for (const auto& [node, other] : subjects) {
    const NodeId last = other == kNoNode ? node : other;
    if (!network_.is_satellite(last)) {
      if (network_.is_router(last)) gateways.insert(last);
    } else if (other == kNoNode) {
      epoch.limiter_of_satellite[index_of(node)] =
          add_unless_usual(epoch, satellite_limiter(known(), number_, node), kUsualSatellite);
    } else {
      set_laser_link(epoch, node, other);
    }
  }
  for (const SatellitePair& ends : network_.link_plan().unusual_pairs()) {
    if (!std::ranges::binary_search(subjects, ends)) set_laser_link(epoch, ends.first, ends.second);
  }
  for (const NodeId gateway : gateways) {
    for (uint32_t up = slot_->first_link[index_of(gateway)]; up < slot_->first_link[index_of(gateway) + 1];
         ++up) {
      impair(epoch, up,
             known().calendar.changes().in(number_, {}, {gateway, kNoNode}, {slot_->links[up].to, gateway}));
    }
  }
}

void EpochBuilder::set_laser_link(Epoch& epoch, NodeId a, NodeId b) const {
  const uint32_t link = slot_->find_link(a, b);
  if (link == kNoSuchLink) return;
  const BucketChanges::Settings settings = isl_settings(known(), number_, a, b);
  epoch.limiter_of_link[link] = epoch.limiter_of_link[slot_->find_link(b, a)] = add_unless_usual(
      epoch, Limiter::of(settings.bucket, 1, limiter_end(network_, settings.end_epoch)), kUsualIsl);
  impair(epoch, link, settings);
}

void EpochBuilder::measure_endpoints(Epoch& epoch) const {
  const Calendar& calendar = known().calendar;
  epoch.endpoints.assign(network_.endpoints(), {});
  for (uint32_t number = 0; number < network_.endpoints(); ++number) {
    const Endpoint& endpoint = network_.scenario().endpoints[number];
    const NodeId node = network_.terminal_node(number);
    if (only_from_ != kNoNode && node != only_from_ && node != only_to_) continue;
    EndpointLink& link = epoch.endpoints[number];
    link.satellite = slot_->satellite_of[number];
    const NodeId router = router_of(network_, *slot_, node);
    const BucketChanges::Settings up = terminal_changes(known(), number_, number, router, Direction::kUp);
    const BucketChanges::Settings down = terminal_changes(known(), number_, number, router, Direction::kDown);
    link.up = up.bucket;
    link.down_link = down.bucket;
    link.added_delay = up.added_delay;
    link.loss = up.loss;
    if (endpoint.is_server()) {
      link.down = std::ranges::all_of(network_.gateways_of(node), [&](NodeId gateway) {
        return calendar.is_severed(node, gateway, number_, number_);
      });
      link.down |= endpoint.satellite && slot_->has_failed[*endpoint.satellite] != 0;
      link.propagation = std::max(endpoint.ground_delay, kMinLinkDelay);
      continue;
    }
    link.down = calendar.is_down(node, number_, number_);
    if (endpoint.link.is_ground) {
      const Site site = network_.terminal_site(number);
      const Look overhead{site, site.position + site.up};
      link.propagation = std::max(endpoint.ground_delay, kMinLinkDelay);
      link.up.rate_bps = terminal_rate_bps(network_, epoch, number, Direction::kUp, up, overhead);
      link.down_link.rate_bps = terminal_rate_bps(network_, epoch, number, Direction::kDown, down, overhead);
    }
    if (link.satellite == kNoNode) continue;
    const Look look{network_.terminal_site(number, number_), epoch.positions[index_of(link.satellite)]};
    link.elevation_deg = trig::degrees(look.elevation());
    link.propagation = link_delay(look.range_m());
    link.up.rate_bps = terminal_rate_bps(network_, epoch, number, Direction::kUp, up, look);
    link.down_link.rate_bps = terminal_rate_bps(network_, epoch, number, Direction::kDown, down, look);
  }
}

}  // namespace skein
