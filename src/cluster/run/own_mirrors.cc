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
// A new mirror is sent twice what the part grows by, and a slice more in each turn, which is 3 MiB a second.
// So it catches up in less time than it has missed, and leaves the network to the packets.
constexpr size_t kResentSlice = 32 << 10;
constexpr Nanos kResendingTurn = std::chrono::milliseconds{10};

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
  for (const Mirror& mirror : mirrors_) output_->add(mirror.number);
  renewing_ = std::jthread([this](const std::stop_token& stop) { guarded([&] { renew(stop); }); });
}

void OwnMirrors::stop() {
  renewing_ = {};
  output_.reset();
}

// A holder that has long been silent keeps its mirror, but is not counted on.
std::optional<HostId> OwnMirrors::next_holder(HostSet tried) const {
  std::vector<HostId> holders{replicator_.self()};
  for (const auto& [holder, number] : mirrors_) {
    if (peers_.mirror_feed().has_ended(number)) continue;
    tried |= only(holder);
    if (!peers_.mirror_feed().is_silent(number)) holders.push_back(holder);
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
      make_mirror(*holder, stop);
    }
  }
}

void OwnMirrors::make_mirror(HostId holder, const std::stop_token& stop) try {
  mirrors_.push_back(add_outsider(
      holder, dial(credentials_, cluster_[holder], {Service::kMirror}, after(kHolderAnswersWithin))));
  spdlog::info("run {}: {} is sent a new mirror of this host", next_terms_.run, cluster_[holder].name);
  output_->add(mirrors_.back().number);
  send_from_the_start(mirrors_.back().number, stop);
} catch (const std::runtime_error& error) {
  spdlog::debug("no whole mirror on {}: {}", cluster_[holder].name, error.what());
}

void OwnMirrors::send_from_the_start(HostId number, const std::stop_token& stop) {
  if (join(number, 0)) return;
  MirrorFeed& feed = peers_.mirror_feed();
  const uint64_t missed = appended_;
  uint64_t sent = 0, turns = 0;
  spool_.read_back([&](std::string_view block) {
    while (!stop.stop_requested() && !feed.has_ended(number)) {
      if (block.empty()) return !join(number, sent);
      if (!feed.is_keeping_up(number)) {
        rest_for(kResendingTurn / 10, stop);
      } else if (sent >= 2 * (appended_ - missed) + turns * kResentSlice) {
        rest_for(kResendingTurn, stop);
        ++turns;
      } else {
        const std::string_view slice = block.substr(0, kResentSlice);
        feed.send(number, slice);
        sent += slice.size();
        block.remove_prefix(slice.size());
      }
    }
    return false;
  });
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
