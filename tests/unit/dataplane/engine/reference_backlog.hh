#pragma once

#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "model/scenario/scenario.hh"

namespace skein::reference {

// What a discipline sees of a packet.
struct Header {
  uint64_t flow = 0;
  uint32_t bytes = 0;
  int dscp = 0, ecn = 0;
};

// The packets that wait for a link, after the pseudocode of RFC 8289, section 4 of RFC 8290 and appendix A of
// RFC 9332. A Packet has its `header`.
template <typename Packet>
class Backlog {
 public:
  using Drop = std::function<void(const Packet&)>;

  int64_t packets() const {
    int64_t sum = 0;
    for (const auto& [number, flow] : flows_) sum += std::ssize(flow.packets);
    return sum;
  }
  int64_t bytes() const {
    int64_t sum = 0;
    for (const auto& [number, flow] : flows_) sum += flow.bytes();
    return sum;
  }

  // False if that changes nothing.
  bool manage(const Management& management) {
    if (management == rules_) return false;
    const std::vector<Queued> waiting = in_order();
    *this = {};
    rules_ = management;
    for (const Queued& one : waiting) push(one, one.since);
    return true;
  }

  void push(const Packet& packet, RunTime now) {
    update_until(now);
    if (packets() == 0) {
      for (auto& [number, idle] : flows_) idle.forget_if_empty();
    }
    Flow& flow = flows_[queue_for(packet.header)];
    flow.packets.push_back({packet, now, ++pushes_});
    if (std::ranges::count(new_flows_, &flow) + std::ranges::count(old_flows_, &flow) > 0) return;
    flow.credits = kQuantum;
    new_flows_.push_back(&flow);
  }

  // Oldest first.
  std::vector<Packet> all() const {
    const std::vector<Queued> waiting = in_order();
    return {waiting.begin(), waiting.end()};
  }
  void erase_if(const std::function<bool(const Packet&)>& is_gone) {
    for (auto& [number, flow] : flows_) {
      if (std::erase_if(flow.packets, is_gone) > 0) flow.forget_if_empty();
    }
  }

  Packet evict() {
    if (is(Discipline::kHeadDrop) || is(Discipline::kFqCodel))
      return std::ranges::max_element(flows_, {}, [](const auto& one) { return one.second.bytes(); })
          ->second.take();
    Flow* loser = nullptr;
    for (auto& [number, flow] : flows_) {
      if (flow.packets.empty()) continue;
      if (!loser || (is(Discipline::kDualPi2) && flow.packets.back().order > loser->packets.back().order))
        loser = &flow;
    }
    const Packet newest = loser->packets.back();
    loser->packets.pop_back();
    loser->forget_if_empty();
    return newest;
  }

  // Empty if it has dropped them all.
  std::optional<Packet> pop(RunTime now, const Drop& drop) {
    if (is(Discipline::kCodel)) return flows_[0].dequeue(rules_, now, drop);
    if (is(Discipline::kFqCodel)) return pop_fairly(now, drop);
    if (is(Discipline::kDualPi2)) return pop_coupled(now, drop);
    return std::find_if(flows_.rbegin(), flows_.rend(), [](auto& one) { return !one.second.packets.empty(); })
        ->second.take();
  }

  void rest_if_empty() {
    if (packets() > 0) return;
    new_flows_.clear();
    old_flows_.clear();
  }
  bool is_at_rest(RunTime now) {
    update_until(now);
    return packets() == 0 && p_ == 0 && prevq_ == Nanos{0};
  }

 private:
  static constexpr int64_t kQuantum = 1500;
  static constexpr int kCe = 3;

  struct Queued : Packet {
    RunTime since{};
    uint64_t order = 0;
  };

  struct Flow {
    std::deque<Queued> packets;
    int64_t credits = 0;
    std::optional<RunTime> first_above_time;
    RunTime drop_next{};
    int count = 0, last_count = 0;
    bool dropping = false, ok_to_drop = false;
    double likelihoods = 0;

    int64_t bytes() const {
      int64_t sum = 0;
      for (const Packet& packet : packets) sum += packet.header.bytes;
      return sum;
    }
    Nanos time(RunTime now) const { return packets.empty() ? Nanos{0} : now - packets.front().since; }

    Queued take() {
      const Queued head = packets.front();
      packets.pop_front();
      forget_if_empty();
      return head;
    }

    void forget_if_empty() {
      if (!packets.empty()) return;
      first_above_time.reset();
      dropping = false;
    }

    std::optional<Packet> do_dequeue(const Management& rules, RunTime now, int64_t other_bytes) {
      if (packets.empty()) {
        first_above_time.reset();
        ok_to_drop = false;
        return std::nullopt;
      }
      const Queued head = packets.front();
      packets.pop_front();
      if (now - head.since < rules.target || bytes() + other_bytes <= kQuantum) {
        first_above_time.reset();
      } else if (!first_above_time) {
        first_above_time = now + rules.interval;
      }
      ok_to_drop = first_above_time && now >= *first_above_time;
      return head;
    }

    // A packet whose sender understands ECN is marked and sent, in place of being dropped.
    std::optional<Packet> dequeue(const Management& rules, RunTime now, const Drop& drop,
                                  int64_t other_bytes = 0) {
      const auto control_law = [&](RunTime time) {
        return time + std::chrono::duration_cast<Nanos>(rules.interval / std::sqrt(count));
      };
      std::optional<Packet> head = do_dequeue(rules, now, other_bytes);
      const auto is_marked_or_replaced = [&] {
        if (head->header.ecn != 0) return head->header.ecn = kCe, true;
        drop(*std::exchange(head, do_dequeue(rules, now, other_bytes)));
        return false;
      };
      if (!dropping && ok_to_drop) {
        is_marked_or_replaced();
        dropping = true;
        const int delta = count - last_count;
        last_count = count = delta > 1 && now - drop_next < 16 * rules.interval ? delta : 1;
        drop_next = control_law(now);
        return head;
      }
      for (dropping &= ok_to_drop; dropping && now >= drop_next;) {
        ++count;
        const bool is_marked = is_marked_or_replaced();
        dropping = ok_to_drop;
        drop_next = control_law(drop_next);  // After the last drop too, where the RFC leaves it.
        if (is_marked) break;
      }
      return head;
    }

    bool recur(double likelihood) {
      likelihoods += likelihood;
      if (likelihoods <= 1) return false;
      return likelihoods -= 1, true;
    }
  };

  bool is(Discipline discipline) const { return rules_.discipline == discipline; }

  uint64_t queue_for(const Header& header) const {
    if (is(Discipline::kFqCodel)) return header.flow;
    return is(Discipline::kPriority) ? header.dscp : is(Discipline::kDualPi2) ? header.ecn % 2 : 0;
  }

  std::vector<Queued> in_order() const {
    std::vector<Queued> waiting;
    for (const auto& [number, flow] : flows_)
      waiting.insert(waiting.end(), flow.packets.begin(), flow.packets.end());
    if (flows_.size() > 1) std::ranges::sort(waiting, {}, &Queued::order);
    return waiting;
  }

  Packet pop_fairly(RunTime now, const Drop& drop) {
    for (;;) {
      std::deque<Flow*>& list = new_flows_.empty() ? old_flows_ : new_flows_;
      Flow& flow = *list.front();
      if (flow.credits > 0) {
        const int64_t other_bytes = rules_.spares_short_flows ? 0 : bytes() - flow.bytes();
        if (const std::optional<Packet> packet = flow.dequeue(rules_, now, drop, other_bytes)) {
          flow.credits -= packet->header.bytes;
          return *packet;
        }
      }
      list.pop_front();
      if (flow.credits <= 0) {
        flow.credits += kQuantum;
        old_flows_.push_back(&flow);
      } else if (&list == &new_flows_) {
        old_flows_.push_back(&flow);
      }
    }
  }

  void update_until(RunTime now) {
    if (!is(Discipline::kDualPi2)) return;
    const Nanos t_update = std::min(rules_.target, rules_.interval / 3);
    const double rtt_max = to_seconds(rules_.interval);
    const double alpha = 0.1 * to_seconds(t_update) / (rtt_max * rtt_max), beta = 0.3 / rtt_max;
    for (; timer_ <= now; timer_ += t_update) {
      const Nanos curq = std::max(flows_[0].time(timer_), flows_[1].time(timer_));
      p_ = std::clamp(p_ + alpha * to_seconds(curq - rules_.target) + beta * to_seconds(curq - prevq_), 0.0,
                      1.0);
      prevq_ = curq;
    }
  }

  std::optional<Packet> pop_coupled(RunTime now, const Drop& drop) {
    update_until(now);
    Flow &cq = flows_[0], &lq = flows_[1];
    const double p_cl = 2 * p_, p_c = p_ * p_;
    while (packets() > 0) {
      const bool has_both = !cq.packets.empty() && !lq.packets.empty();
      if (!has_both) l4s_bytes_ = classic_bytes_ = 0;
      const bool is_l4s = !lq.packets.empty() && l4s_bytes_ <= 15 * classic_bytes_;
      Queued packet = (is_l4s ? lq : cq).take();
      bool is_dropped = false, is_marked = false;
      if (!is_l4s) {
        is_marked = cq.recur(p_c);
        is_dropped = is_marked && (packet.header.ecn == 0 || p_c >= 0.25);
      } else if (p_cl < 1) {
        is_marked = lq.recur(std::max(lq.packets.size() > 1 ? laqm(now - packet.since) : 0, p_cl));
      } else {
        is_dropped = lq.recur(p_c);
        is_marked = true;
      }
      if (is_dropped) {
        drop(packet);
        continue;
      }
      if (is_marked) packet.header.ecn = kCe;
      if (has_both) (is_l4s ? l4s_bytes_ : classic_bytes_) += packet.header.bytes;
      return packet;
    }
    return std::nullopt;
  }

  static double laqm(Nanos qdelay) {
    constexpr Nanos kMinTh{800'000}, kRange{400'000};
    if (qdelay >= kMinTh + kRange) return 1;
    return qdelay > kMinTh ? to_seconds(qdelay - kMinTh) / to_seconds(kRange) : 0;
  }

  Management rules_;
  uint64_t pushes_ = 0;
  std::map<uint64_t, Flow> flows_;
  std::deque<Flow*> new_flows_, old_flows_;
  RunTime timer_{};
  Nanos prevq_{0};
  double p_ = 0;
  int64_t l4s_bytes_ = 0, classic_bytes_ = 0;
};

}  // namespace skein::reference
