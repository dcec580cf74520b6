#include "cluster/run/live_feed.hh"

#include "base/files.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Reading the routers' counts takes their cache lines from the workers.
constexpr Nanos kNodesInterval = 1s;
constexpr Nanos kPathsInterval = 200ms, kPathOutlivesPackets = 5s;
constexpr size_t kMaxOpenRows = 1024;

HostSecond second_totals(const Checkpoint& checkpoint) {
  const Totals& totals = checkpoint.totals;
  return {.time = checkpoint.time,
          .delivered = totals.synthetic.delivered + totals.real.delivered,
          .dropped = totals.synthetic.dropped() + totals.real.dropped(),
          .releases = totals.releases.total,
          .late = totals.releases.late};
}

}  // namespace

class LiveFeed::Tally final : public SheetTally {
 public:
  explicit Tally(LiveFeed& feed) : feed_(feed) {}

  void add(std::span<const Entry> packets) override { flows_.add(packets); }
  void add(std::span<const Ending> packets) override {
    flows_.add(packets);
    drops_.add(packets);
  }
  size_t bytes() const override { return flows_.bytes(); }
  void hand_in() override {
    if (flows_.size() == 0) return;
    feed_.add(flows_, drops_);
    flows_.clear();
    drops_.clear();
  }

 private:
  LiveFeed& feed_;
  Flows flows_{kLiveInterval};
  RealDrops drops_;
};

std::string machine_id() { return read_file("/proc/sys/kernel/random/boot_id"); }

void LiveFeed::observe(const Record& record) {
  const std::lock_guard lock(mutex_);
  if (const auto* header = std::get_if<RunHeader>(&record)) routers_ = header->satellites + header->gateways;
  if (const auto* handover = std::get_if<Handover>(&record)) handovers_.add(*handover);
  if (const auto* notice = std::get_if<Notice>(&record); notice != nullptr && !notice->false_alarm)
    notices_.add(*notice);
  if (const auto* checkpoint = std::get_if<Checkpoint>(&record)) seconds_.add(second_totals(*checkpoint));
}

std::unique_ptr<SheetTally> LiveFeed::make_tally() { return std::make_unique<Tally>(*this); }

void LiveFeed::add(const Flows& flows, const RealDrops& drops) {
  const std::lock_guard lock(mutex_);
  open_flows_.add(flows);
  real_drops_.add(drops);
  if (open_flows_.size() >= kMaxOpenRows) close_flows();
}

void LiveFeed::close_flows() {
  for (const FlowRow& row : open_flows_.take(true)) {
    flows_.add(row);
    if (last_packet_.size() < kMaxLivePairs || last_packet_.contains({row.from, row.to}))
      last_packet_[{row.from, row.to}] = now_;
  }
}

void LiveFeed::sample(RunTime now, const Probes& probes) {
  const std::lock_guard lock(mutex_);
  now_ = now;
  if (now >= next_paths_ && std::exchange(paths_wanted_, false)) {
    next_paths_ = now + kPathsInterval;
    paths_time_ = now;
    endpoints_down_ = probes.endpoints_down();
    without_satellite_ = probes.without_satellite();
    paths_.clear();
    std::erase_if(last_packet_, [&](const auto& each) { return now - each.second > kPathOutlivesPackets; });
    for (const auto& [ends, heard] : last_packet_) {
      std::vector<NodeId> nodes = probes.path(ends.first, ends.second);
      if (!nodes.empty()) paths_.push_back({now, std::move(nodes)});
    }
  }
  if (now >= next_nodes_ && std::exchange(nodes_wanted_, false)) {
    next_nodes_ = now + kNodesInterval;
    nodes_time_ = now;
    nodes_ = real_drops_.added_to(probes.nodes(), routers_);
    ++node_samples_;
  }
}

void LiveFeed::note_loads(std::span<const LinkLoads> shares) {
  if (const std::lock_guard lock(mutex_); !std::exchange(links_wanted_, false)) return;
  std::vector<LinkLoad> loads;
  for (const LinkLoads& share : shares) loads.insert(loads.end(), share.links.begin(), share.links.end());
  add_up(loads);
  const double seconds = to_seconds(shares.front().end - shares.front().start);
  std::vector<LiveLink> links;
  for (const auto& [from, to, tally, rate_bps, queue] : loads) {
    if (from == to || rate_bps == 0 || tally.is_empty()) continue;
    const double share = 8 * static_cast<double>(tally.bytes) / seconds / static_cast<double>(rate_bps);
    links.push_back({from, to, static_cast<uint32_t>(1e6 * std::min(share, 1.0)), tally.drops > 0});
  }
  keep_fullest(links);
  const std::lock_guard lock(mutex_);
  links_ = std::move(links);
}

Live LiveFeed::read(LiveBookmark bookmark) {
  const std::lock_guard lock(mutex_);
  paths_wanted_ = nodes_wanted_ = links_wanted_ = true;
  close_flows();
  Live live{.flows = flows_.since(bookmark.flows),
            .handovers = handovers_.since(bookmark.handovers),
            .seconds = seconds_.since(bookmark.seconds),
            .paths = paths_,
            .nodes_time = nodes_time_,
            .notices = notices_.since(bookmark.notices),
            .paths_time = paths_time_,
            .endpoints_down = endpoints_down_,
            .without_satellite = without_satellite_};
  if (std::exchange(bookmark.node_samples, node_samples_) != node_samples_) {
    live.nodes = nodes_;
    live.links = links_;
  }
  live.bookmark = bookmark;
  return live;
}

}  // namespace skein
