#include "sim/runs/toy_work.hh"

#include "sim/runs/member.hh"

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

// No host can time a delay better than its crystal does.
constexpr int64_t kCrystalOneIn = 20'000;
constexpr Nanos kRounding = 10ns;

}  // namespace

ToyWork::ToyWork(Simulation& simulation, Member& host, const RunRules& rules)
    : simulation_(simulation),
      host_(host),
      hosts_(rules.hosts.size()),
      traffic_ends_(rules.duration),
      facts_{.host = rules.self} {}

RunTime ToyWork::clock() const { return RunTime{host_.shared_time() - zero_.value_or(Nanos::max() / 2)}; }

// It stands still in a pause, and while a peer is silent. Then it catches up at three times the clock's pace.
RunTime ToyWork::progress() {
  const Nanos worked = host_.awake_between(std::exchange(progress_at_, simulation_.now()), simulation_.now());
  if ((host_.out_of_reach() & ~host_.lost()) == 0) progress_ = std::min(now(), progress_ + 3 * worked);
  return progress_;
}

AgreedStart ToyWork::start_after(Nanos lead) const { return {.zero = host_.shared_time() + lead}; }

void ToyWork::begin(const AgreedStart& start) {
  zero_ = start.zero;
  later(-clock().time_since_epoch(), [this] { offer(); });
  for (const Packet& packet : std::exchange(before_start_, {})) take(packet);
}

void ToyWork::later(Nanos delay, std::function<void()> work) {
  simulation_.after(delay, [this, then = std::move(work)] {
    host_.when_sure([this, then] {
      if (moves_packets_ && !host_.was_paused() && !is_fenced()) then();
    });
  });
}

void ToyWork::offer() {
  if (now() >= traffic_ends_) return;
  later(simulation_.between(1ms, 100ms), [this] { offer(); });
  const Nanos delay = simulation_.between(1ms, simulation_.chance(0.05) ? 1500ms : 80ms);
  ++totals_.synthetic.offered;
  ++totals_.in_flight;
  forward({host_.self(), simulation_.now(), delay, clock() + delay, simulation_.below(4)});
}

void ToyWork::take(Packet packet) {
  if (!zero_) return before_start_.push_back(packet);
  ++totals_.in_flight;
  later(packet.hops_left == 0 ? 0ms : simulation_.between(0ms, 30ms), [=, this] { forward(packet); });
}

void ToyWork::forward(Packet packet) {
  const auto next = static_cast<HostId>(simulation_.below(hosts_));
  if (packet.hops_left == 0 || next == host_.self()) {
    const Nanos hold = packet.entered_on == host_.self() ? 0ns : host_.lead_over(packet.entered_on);
    return release_at(packet.due + hold, packet);
  }
  --packet.hops_left;
  --totals_.in_flight;
  const bool sent = host_.send_packet(next, [from = host_.self(), packet](Member& peer) {
    ++peer.work().totals_.synthetic_received[index_of(from)];
    peer.work().take(packet);
  });
  ++(sent ? totals_.synthetic_sent[index_of(next)] : totals_.synthetic.host_lost);
}

// It wakes a little too soon, and again, so as to release at the very instant that the clock allows.
void ToyWork::release_at(RunTime time, const Packet& packet) {
  if (const Nanos left = time - clock(); left > 0ns)
    return later(left - left / 500, [=, this] { release_at(time, packet); });
  const Nanos early = packet.delay - (simulation_.now() - packet.born);
  simulation_.require(early <= packet.delay / kCrystalOneIn + kRounding, "a packet was released early");
  simulation_.require(!host_.has_overslept(), "a host released a packet after it was given up in a pause");
  --totals_.in_flight;
  ++totals_.synthetic.delivered;
  ++totals_.releases.total;
}

bool ToyWork::is_fenced() const { return !host_.look_at_fence(); }

std::vector<HostStall> ToyWork::record_stalls() {
  host_.look_at_fence();
  std::vector<HostStall> stalls = host_.take_stalls();
  for (const HostStall& stall : stalls) facts_.absorb(stall);
  return stalls;
}

HostFacts ToyWork::facts() {
  facts_.taken_down = sky_.taken_down();
  facts_.outvoted = sky_.outvoted();
  return facts_;
}

bool ToyWork::keep_records(RunTime /*end*/) {
  if (now() < facts_.latest.time + 1s) return false;
  facts_.absorb(Checkpoint{now(), totals_});
  return true;
}

void ToyWork::record(const News::Loss& loss) {
  simulation_.require(!contains(recorded_losses_, loss.peer), "a loss was recorded twice");
  recorded_losses_ |= only(loss.peer);
  facts_.absorb(PeerLoss{loss.peer, now(), loss.why});
}

void ToyWork::stop_applications() {
  applications_end_ = simulation_.now() + simulation_.between(0ms, simulation_.chance(0.2) ? 2s : 20ms);
}

void ToyWork::finish(RunTime /*end*/, RunTime /*first_stop*/) {
  moves_packets_ = false;
  facts_.absorb(Checkpoint{now(), totals_});
}

bool ToyWork::save_part() {
  facts_.absorb(PartEnd{now()});
  return true;
}

}  // namespace skein::sim
