#include "cluster/run/own_mirrors.hh"

#include <spdlog/spdlog.h>

#include "base/cores.hh"
#include "base/rest.hh"
#include "base/thread_failures.hh"

namespace skein {
namespace {

// The first looks come sooner, since a holder may refuse.
constexpr Nanos kFirstRenewal = std::chrono::milliseconds{50}, kBetweenRenewals = std::chrono::seconds{1};
// The end of a run may have to wait this long.
constexpr Nanos kHolderAnswersWithin = std::chrono::milliseconds{500};
// One slice of what a new mirror has missed is under way at a time, so no packet waits behind more. It is
// longer only where the network itself holds more. It never shrinks for a queue, which may be another's.
constexpr double kLeastResentSlice = 8 << 10, kResentOverDistance = 3 << 20;  // The second is for a second.
// However fast the network, a new mirror gains on the part by 32 MiB a second at most.
constexpr Nanos kBetweenResentSlices = std::chrono::microseconds{250};

}  // namespace

OwnMirrors::OwnMirrors(const RunHeader& header, HostId host, const Cluster& cluster,
                       const Credentials& credentials, Replicator& replicator, Peers& peers, Spool& spool)
    : cluster_(cluster),
      credentials_(credentials),
      replicator_(replicator),
      peers_(peers),
      spool_(spool),
      next_terms_{spool.key().run, host, static_cast<HostId>(header.hosts.size()),
                  HostTimeout{header.host_timeout}.longest_blockage()} {
  const size_t hosts = header.hosts.size();
  std::vector<HostId> next;
  for (size_t step = 1; step < hosts; ++step)
    next.push_back(cluster.find(header.hosts[(index_of(host) + step) % hosts]));
  for (const HostId holder : replicator.mirror_holders(next_terms_.run, next)) {
    has_another_disk_ |= replicator.sites().disks(std::array{replicator.self(), holder}) > 1;
    const size_t in_run = std::ranges::find(header.hosts, cluster[holder].name) - header.hosts.begin();
    mirrors_.push_back(in_run < hosts ? Mirror{holder, static_cast<HostId>(in_run)}
                                      : add_outsider(holder, nullptr));
    up_to_date_.push_back(mirrors_.back().number);
  }
  count_ = mirrors_.size();
}

OwnMirrors::Mirror OwnMirrors::add_outsider(HostId holder, std::shared_ptr<Connection> connection) {
  peers_.mirror_feed().add_outsider(credentials_, cluster_[holder], next_terms_, std::move(connection));
  return {holder, std::exchange(next_terms_.holder, static_cast<HostId>(index_of(next_terms_.holder) + 1))};
}

void OwnMirrors::append(std::string_view bytes) {
  const std::lock_guard lock(appending_);
  for (const HostId number : up_to_date_) peers_.send_to_mirror(number, bytes);
  spool_.append(bytes);
  appended_ += bytes.size();
}

void OwnMirrors::start(const std::filesystem::path& output) {
  output_.emplace(next_terms_.from, output, peers_.mirror_feed(), peers_.mesh().clock());
  for (const Mirror& mirror : mirrors_) output_->add(mirror.number, false);
  renewing_ = std::jthread([this](const std::stop_token& stop) { guarded([&] { renew(stop); }); });
}

void OwnMirrors::stop() {
  renewing_ = {};
  resending_.clear();
  output_.reset();
}

// A holder that has long been silent keeps its mirror, but is not counted on.
std::optional<HostId> OwnMirrors::next_holder(HostSet tried) const {
  std::vector<HostId> holders{replicator_.self()};
  for (const Mirror& mirror : mirrors_) {
    if (peers_.mirror_feed().has_ended(mirror.number)) continue;
    tried |= only(mirror.holder);
    if (!peers_.mirror_feed().is_silent(mirror.number)) holders.push_back(mirror.holder);
  }
  std::vector<HostId> untried;
  for (size_t step = 1; step < replicator_.hosts(); ++step) {
    const auto host = static_cast<HostId>((index_of(replicator_.self()) + step) % replicator_.hosts());
    if (!contains(tried, host)) untried.push_back(host);
  }
  const std::vector<HostId> further = replicator_.sites().further_holders(holders, untried);
  return further.empty() ? std::nullopt : std::optional(further.front());
}

// After a host's loss a new mirror waits for the next look, since a takeover may be under way.
void OwnMirrors::renew(const std::stop_token& stop) {
  name_and_pin_thread("skein-renewal", {});
  bool was_short = false;
  for (Nanos rest = kFirstRenewal; !stop.stop_requested(); rest = std::min(2 * rest, kBetweenRenewals)) {
    rest_for(rest, stop);
    if (!std::exchange(was_short, next_holder(0).has_value()) && peers_.mesh().lost() != 0) continue;
    HostSet tried = 0;
    while (const std::optional<HostId> holder = next_holder(tried)) {
      if (stop.stop_requested() || index_of(next_terms_.holder) == UINT16_MAX) return;
      tried |= only(*holder);
      make_mirror(*holder);
    }
  }
}

void OwnMirrors::make_mirror(HostId holder) try {
  mirrors_.push_back(add_outsider(
      holder, dial(credentials_, cluster_[holder], {Service::kMirror}, after(kHolderAnswersWithin))));
  spdlog::info("run {}: {} is sent a new mirror of this host", next_terms_.run, cluster_[holder].name);
  output_->add(mirrors_.back().number, true);
  resending_.emplace_back([this, number = mirrors_.back().number](const std::stop_token& stop) {
    guarded([&] { send_from_the_start(number, stop); });
  });
} catch (const std::runtime_error& error) {
  spdlog::debug("no mirror on {}: {}", cluster_[holder].name, error.what());
}

// A disk that fails to give the rest is asked again, ever less often.
void OwnMirrors::send_from_the_start(HostId number, const std::stop_token& stop) {
  name_and_pin_thread("skein-resending", {});
  uint64_t sent = 0;
  for (Nanos rest = kFirstRenewal; !stop.stop_requested() && !peers_.mirror_feed().has_ended(number);
       rest *= 2) {
    try {
      if (join(number, sent) || send_from_disk(number, sent, stop)) return;
    } catch (const std::runtime_error& error) {
      spdlog::debug("mirror {} is not whole yet: {}", index_of(number), error.what());
    }
    rest_for(rest, stop);
  }
}

// As much as the part grows by goes at once, as to any mirror.
bool OwnMirrors::send_from_disk(HostId number, uint64_t& sent, const std::stop_token& stop) {
  MirrorFeed& feed = peers_.mirror_feed();
  Nanos quickest = Nanos::max();
  uint64_t to_skip = sent, matched = appended_, allowed = 1;
  bool has_joined = false;
  spool_.read_back([&](std::string_view block) {
    const size_t skipped = std::min<uint64_t>(to_skip, block.size());
    to_skip -= skipped;
    for (block.remove_prefix(skipped); !block.empty();) {
      const std::string_view slice = block.substr(0, allowed);
      feed.send(number, slice);
      sent += slice.size();
      block.remove_prefix(slice.size());
      allowed -= slice.size();
      if (allowed > 0) continue;
      const std::optional<Nanos> trip = feed.round_trip(number, stop);
      if (!trip) return false;
      rest_for(kBetweenResentSlices - *trip, stop);
      quickest = std::min(quickest, *trip);
      const uint64_t before = std::exchange(matched, appended_);
      allowed =
          static_cast<uint64_t>(std::max(kLeastResentSlice, kResentOverDistance * to_seconds(quickest))) +
          (matched - before);
    }
    has_joined = join(number, sent);
    return !has_joined && !stop.stop_requested();
  });
  return has_joined;
}

bool OwnMirrors::join(HostId number, uint64_t sent) {
  const std::lock_guard lock(appending_);
  const std::optional<std::string> rest = spool_.rest_from(sent);
  if (!rest) return false;
  peers_.send_to_mirror(number, *rest);
  up_to_date_.push_back(number);
  return true;
}

}  // namespace skein
