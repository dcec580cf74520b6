#include <cmath>
#include <deque>
#include <list>
#include <map>

#include "base/random.hh"
#include "dataplane/packet/ip_packet.hh"
#include "dataplane/queue/backlog.hh"

namespace skein {
namespace {

constexpr Nanos kTarget = std::chrono::milliseconds{5};
constexpr Nanos kInterval = std::chrono::milliseconds{100};
constexpr uint64_t kFlowQueues = 1024;
constexpr int64_t kQuantum = kMtu;

// One flow's queue under CoDel (RFC 8289).
class CodelQueue {
 public:
  bool empty() const { return packets_.empty(); }
  size_t bytes() const { return bytes_; }

  void push(Waiting waiting) {
    bytes_ += waiting.packet->entry.bytes;
    packets_.push_back(std::move(waiting));
  }

  Waiting take_head() {
    Waiting head = std::move(packets_.front());
    packets_.pop_front();
    bytes_ -= head.packet->entry.bytes;
    if (empty()) stand_down();
    return head;
  }

  void sift(const std::function<bool(Waiting&)>& takes) {
    std::erase_if(packets_, [&](Waiting& waiting) {
      const size_t bytes = waiting.packet->entry.bytes;
      const bool is_taken = takes(waiting);
      bytes_ -= is_taken ? bytes : 0;
      return is_taken;
    });
    if (empty()) stand_down();
  }

  // Requires that one is waiting. The last packet is never dropped, so there is always one to return.
  Waiting pop(RunTime now, OverflowObserver& observer) {
    while (true) {
      Waiting head = take_head();
      RealPacket& packet = *head.packet;
      if (!must_signal(now - packet.time, now)) return head;
      if (packet.entry.ecn) {
        packet.is_marked = 1;
        mark_congestion({packet.payload.data(), packet.entry.bytes});
        return head;
      }
      packet.drop_rule = DropRule::kCodel;
      observer.overflow(std::move(head), now);
    }
  }

 private:
  void stand_down() {
    above_since_ = kNever;
    signalling_ = false;
  }

  bool must_signal(Nanos sojourn, RunTime now) {
    if (sojourn < kTarget || bytes_ <= kMtu) {
      stand_down();
      return false;
    }
    above_since_ = std::min(above_since_, now);
    if (now - above_since_ < kInterval || (signalling_ && now < next_signal_)) return false;
    if (signalling_) {
      ++count_;
    } else {
      start_signalling(now);
    }
    next_signal_ += Nanos{static_cast<int64_t>(static_cast<double>(kInterval.count()) / std::sqrt(count_))};
    return true;
  }

  // Soon after the last episode, it resumes near the rate that brought the queue down then.
  void start_signalling(RunTime now) {
    const uint32_t last_episode = count_ - count_at_start_;
    count_ = last_episode > 1 && now - next_signal_ < 16 * kInterval ? last_episode : 1;
    count_at_start_ = count_;
    next_signal_ = now;
    signalling_ = true;
  }

  std::deque<Waiting> packets_;
  size_t bytes_ = 0;
  RunTime above_since_ = kNever, next_signal_{};
  bool signalling_ = false;
  uint32_t count_ = 0, count_at_start_ = 0;
};

// Only a datagram's first fragment has ports, so, as in Linux, the ports of all fragments are ignored.
uint64_t queue_for(const Entry& entry) {
  const uint16_t src_port = entry.fragment ? 0 : entry.src_port,
                 dst_port = entry.fragment ? 0 : entry.dst_port;
  return key_of(index_of(entry.from), index_of(entry.to), entry.protocol, src_port, dst_port) % kFlowQueues;
}

class FqCodel final : public Backlog {
 public:
  void push(Waiting waiting) override {
    Flow& flow = flows_[queue_for(waiting.packet->entry)];
    flow.queue.push(std::move(waiting));
    if (flow.is_listed) return;
    flow.is_listed = true;
    flow.credit = kQuantum;
    new_flows_.push_back(&flow);
  }

  Waiting pop(RunTime now, OverflowObserver& observer) override {
    Flow& flow = next_flow();
    Waiting next = flow.queue.pop(now, observer);
    flow.credit -= next.packet->entry.bytes;
    return next;
  }

  Waiting evict() override {
    const auto is_thinner = [](const auto& a, const auto& b) {
      return a.second.queue.bytes() < b.second.queue.bytes();
    };
    return std::max_element(flows_.begin(), flows_.end(), is_thinner)->second.queue.take_head();
  }

  void sift(const std::function<bool(Waiting&)>& takes) override {
    for (auto& [number, flow] : flows_) flow.queue.sift(takes);
  }

 private:
  struct Flow {
    CodelQueue queue;
    int64_t credit = 0;
    bool is_listed = false;
  };

  // Deficit round robin, new flows first. An emptied new flow passes through the old list, or a flow could
  // stay new for ever.
  Flow& next_flow() {
    while (true) {
      const bool is_new = !new_flows_.empty();
      std::list<Flow*>& list = is_new ? new_flows_ : old_flows_;
      Flow& flow = *list.front();
      const bool has_credit = flow.credit > 0;
      if (has_credit && !flow.queue.empty()) return flow;
      if (!has_credit) flow.credit += kQuantum;
      if (is_new || !has_credit) {
        old_flows_.splice(old_flows_.end(), list, list.begin());
      } else {
        flow.is_listed = false;
        list.pop_front();
      }
    }
  }

  std::map<uint64_t, Flow> flows_;  // In order, so that evict() breaks a tie the same way on any host.
  std::list<Flow*> new_flows_, old_flows_;
};

}  // namespace

std::unique_ptr<Backlog> make_fq_codel() { return std::make_unique<FqCodel>(); }

}  // namespace skein
