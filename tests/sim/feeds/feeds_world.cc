#include <deque>
#include <set>

#include "base/bytes.hh"
#include "dataplane/frame/frame.hh"
#include "dataplane/front/feed_port.hh"
#include "model/scenario/load.hh"
#include "record/no_recorder.hh"
#include "sim/core/simulation.hh"

// A lead on 2 to 5 hosts: their feeds, ports and holes. A toy background writes pages that say who wrote them
// and when, and a toy front reads them.
namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr RunTime kFeedsEnd{400ms};
constexpr Nanos kToyLookahead = 3ms;

// Its frames are its progress.
class ToyBorder final : public PeerPort {
 public:
  explicit ToyBorder(size_t hosts) : heard(hosts), told_(hosts) {}

  void collect(HostId to, std::string& frame) override {
    if (std::exchange(told_[index_of(to)], at) != at) append_values(frame, at);
  }
  bool receive(HostId from, std::string_view frame) override {
    return take_values(frame, heard[index_of(from)]) && frame.empty();
  }
  void caught_up() override {}
  RunTime progress() const noexcept override { return at; }
  bool is_held_up() const noexcept override { return false; }
  RunTime peers_progress() const noexcept override { return kNever; }

  RunTime at{};
  std::vector<RunTime> heard;

 private:
  std::vector<RunTime> told_;
};

struct ToyWorld {
  explicit ToyWorld(Nanos lead)
      : network(scenario_from_toml(fmt::format(
            R"(shells = [{{name = "r", altitude = "1000 km", inclination = 0, planes = 1, per_plane = 24, phasing = 0}}]
               endpoints = [{{name = "a", lat = 0, lon = 0}}, {{name = "b", lat = 0, lon = 30}}]
               background.lead = "{} ns")",
            lead.count()))) {}

  skein::Network network;
  Demand demand{network};
  Timeline timeline{network, {.ahead = 100ms}};
  NoRecorder recorder;
  Fence fence;
};

class FeedsWorld {
 public:
  explicit FeedsWorld(Simulation& simulation) : simulation_(simulation) {
    for (const HostId self : hosts_in(first_hosts(placement_.hosts))) hosts_.emplace_back(*this, self);
    for (uint32_t faults = simulation.below(3); faults > 0; --faults)
      simulation.after(simulation.between(0ms, 300ms), [this] { strike(); });
    for (Host& host : hosts_) step(host);
  }

  void check_end() {
    for (const Host& host : hosts_)
      simulation_.require(!host.is_alive || host.lead.feed.read_until() >= kFeedsEnd,
                          "a host waits for ever");
  }

 private:
  struct Host {
    Host(FeedsWorld& all, HostId self)
        : setup{.network = all.world_.network,
                .demand = all.world_.demand,
                .placement = all.placement_,
                .host = self,
                .threads = {.workers = 1 + all.simulation_.below(2)},
                .recorder = all.world_.recorder,
                .fence = all.world_.fence},
          lead(setup, all.world_.timeline),
          border(all.placement_.hosts),
          port(setup, lead, border),
          arrivals(all.placement_.hosts) {}

    EngineSetup setup;
    Lead lead;
    ToyBorder border;
    FeedPort port;
    std::vector<Nanos> arrivals;  // Of its last frame for each peer.
    HostSet lost = 0;
    bool is_alive = true;
  };

  Host& front() { return hosts_[index_of(*placement_.front)]; }
  Host& any_host() { return hosts_[simulation_.below(hosts_.size())]; }

  void step(Host& host) {
    if (!host.is_alive || simulation_.now() > 1min || is_over()) return;
    simulation_.after(simulation_.chance(0.01) ? 100ms : simulation_.between(0ms, 2ms), [&] { step(host); });
    for (uint32_t pages = simulation_.below(8); pages > 0; --pages) write_page(host);
    for (uint32_t pages = simulation_.below(8); pages > 0 && &host == &front(); --pages) read_page();
    host.port.caught_up();
    for (const HostId to : hosts_in(first_hosts(hosts_.size()) & ~host.lost & ~only(host.setup.host))) {
      std::string frame;
      host.port.collect(to, frame);
      if (!frame.empty()) send(host, hosts_[index_of(to)], std::move(frame));
    }
  }

  bool is_over() const {
    return std::ranges::all_of(
        hosts_, [](const Host& host) { return !host.is_alive || host.lead.feed.read_until() >= kFeedsEnd; });
  }

  void send(Host& from, Host& to, std::string frame) {
    Nanos& arrival = from.arrivals[index_of(to.setup.host)];
    arrival = std::max(arrival, simulation_.now() + simulation_.between(0ms, 5ms));
    simulation_.after(arrival - simulation_.now(),
                      [&to, this, sender = from.setup.host, bytes = std::move(frame)] {
                        if (to.is_alive && !contains(to.lost, sender))
                          simulation_.require(to.port.receive(sender, bytes), "a sound frame was refused");
                      });
  }

  void write_page(Host& host) {
    const RunTime time = host.border.at, end = time + Feed::kPageSpan;
    const HostId self = host.setup.host;
    bool is_flawed = false;
    for (const HostId peer : hosts_in(first_hosts(hosts_.size()) & ~only(self))) {
      if (end <= host.border.heard[index_of(peer)] + kToyLookahead) continue;
      if (!contains(host.lost, peer)) return;
      is_flawed |= time < std::min(down_from_[index_of(peer)], down_from_[index_of(self)]);
    }
    Feed& feed = host.lead.feed;
    if (end > feed.horizon()) return;
    if (!contains(host.lost, *placement_.front)) {
      const auto needed = std::ranges::lower_bound(sightings_, end - lead_) - sightings_.begin();
      simulation_.require(std::ssize(host.lead.plan.sightings_from(0)) >= needed,
                          "a pair is learnt too late");
    }
    const size_t lines =
        simulation_.chance(0.001) ? kFullFrame / sizeof(BucketSummary) : simulation_.below(3);
    if (lines > 3) simulation_.count("pages that fill over a frame");
    for (unsigned worker = 0; worker < host.setup.threads.slabs(); ++worker) {
      feed.page(worker, time).summaries.assign(lines, {NodeId{index_of(self)}, NodeId{}, time});
      feed.note_written(worker, end);
    }
    written_[{time, self}] = {lines * host.setup.threads.slabs(), is_flawed};
    host.border.at = end;
  }

  void read_page() {
    Lead& lead = front().lead;
    const RunTime time = lead.feed.read_until();
    if (time >= lead.feed.written_until()) return;
    std::vector<size_t> lines(hosts_.size());
    for (unsigned writer = 0; writer < lead.feed.workers(); ++writer) {
      for (const BucketSummary& line : lead.feed.page(writer, time).summaries) {
        simulation_.require(line.busy_until == time, "the front read another time's page");
        ++lines[index_of(line.from)];
      }
    }
    const bool has_hole = lead.holes.has(time);
    for (const HostId host : hosts_in(first_hosts(hosts_.size()))) {
      const auto page = written_.find({time, host});
      const bool is_whole = page != written_.end() && page->second.lines == lines[index_of(host)];
      const bool is_down = time >= down_from_[index_of(host)];
      simulation_.require(is_whole || contains(front().lost, host), "a page was lost on its way");
      simulation_.require(has_hole || is_down || (is_whole && !page->second.is_flawed),
                          "a hole is not marked");
      if (contains(front().lost, host) && lines[index_of(host)] > 0)
        simulation_.require(time < front().port.fed_until(),
                            "a lost host's page is past where the log may change");
    }
    simulation_.require(!has_hole || has_fault_, "a sound run has a hole");
    if (has_hole) simulation_.count("pages in holes");
    const NodeId a = world_.network.terminal_node(0), b = world_.network.terminal_node(1);
    if (simulation_.chance(0.05) && lead.plan.try_to_learn({{time, {{a, b}}}})) sightings_.push_back(time);
    lead.feed.note_read(time + Feed::kPageSpan);
  }

  // A death, or one broken link. Each end notices in its own time, and the log then takes one host down.
  void strike() {
    Host &victim = any_host(), &other = any_host();
    const HostId self = victim.setup.host;
    const bool dies = &victim == &other || simulation_.chance(0.5);
    simulation_.note("h{} {}", index_of(self), dies ? "dies" : "loses a link");
    has_fault_ = true;
    victim.is_alive &= !dies;
    for (Host& host : hosts_) {
      if (&host == &victim || (!dies && &host != &other)) continue;
      simulation_.after(simulation_.between(0ms, 50ms), [&host, self] { lose(host, self); });
      simulation_.after(simulation_.between(0ms, 50ms), [&] { lose(victim, host.setup.host); });
    }
    simulation_.after(simulation_.between(50ms, 100ms), [self, this] {
      RunTime& down = down_from_[index_of(self)];
      if (down != kNever) return;
      down = std::ranges::max_element(hosts_, {}, [](const Host& host) { return host.border.at; })->border.at;
      front().lead.holes.mend(self, down, front().lead.feed.read_until());
    });
  }

  static void lose(Host& host, HostId peer) {
    if (!host.is_alive || contains(host.lost, peer)) return;
    host.lost |= only(peer);
    host.port.lose(peer);
  }

  struct Written {
    size_t lines = 0;
    bool is_flawed = false;  // It may lack a lost peer's packets.
  };

  Placement place_hosts() {
    const unsigned hosts = 2 + simulation_.below(4);
    return {.hosts = hosts, .front = static_cast<HostId>(simulation_.below(hosts))};
  }

  Simulation& simulation_;
  const Nanos lead_ = simulation_.between(10ms, simulation_.chance(0.5) ? 12ms : 200ms);
  ToyWorld world_{lead_};
  const Placement placement_ = place_hosts();
  std::deque<Host> hosts_;
  std::map<std::pair<RunTime, HostId>, Written> written_;
  std::vector<RunTime> sightings_;
  std::vector<RunTime> down_from_ = std::vector<RunTime>(placement_.hosts, kNever);
  bool has_fault_ = false;
};

const World kFeeds{"feeds", [](Simulation& simulation) {
                     FeedsWorld world(simulation);
                     simulation.run();
                     world.check_end();
                   }};

}  // namespace
}  // namespace skein::sim
