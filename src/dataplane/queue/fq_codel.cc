#include <unordered_map>
#include <utility>

#include "base/bytes.hh"
#include "dataplane/queue/codel.hh"

namespace skein {
namespace {

struct FlowQueue {
  uint32_t flow = 0;
  CodelLine queue;
  int64_t credit = 0;
  bool is_listed = false;
  FlowQueue* next = nullptr;  // In its list.
  size_t place = 0;           // In Fattest.
};

class FlowList {
 public:
  FlowQueue* first() const { return first_; }
  void append(FlowQueue& flow) {
    (first_ == nullptr ? first_ : last_->next) = &flow;
    last_ = &flow;
    flow.is_listed = true;
  }
  void remove_first() {
    first_->is_listed = false;
    first_ = std::exchange(first_->next, nullptr);
  }

 private:
  FlowQueue *first_ = nullptr, *last_ = nullptr;
};

// The flows that have packets, in a heap by their bytes. A full queue asks for the top at every arrival, and
// a gateway's link may have thousands of flows.
class Fattest {
 public:
  const FlowQueue& top() const { return *heap_.front(); }

  void grow(FlowQueue& flow) {
    if (flow.queue.line().packets == 1) {
      flow.place = heap_.size();
      heap_.push_back(&flow);
    }
    rise(flow);
  }

  void shrink(FlowQueue& flow) {
    if (!flow.queue.line().empty()) return sink(flow);
    FlowQueue& last = *heap_.back();
    trade_places(flow, last);
    heap_.pop_back();
    if (&last == &flow) return;
    rise(last);
    sink(last);
  }

 private:
  static bool is_fatter(const FlowQueue& a, const FlowQueue& b) {
    return std::pair{a.queue.line().bytes, b.flow} > std::pair{b.queue.line().bytes, a.flow};
  }

  void trade_places(FlowQueue& a, FlowQueue& b) {
    std::swap(heap_[a.place], heap_[b.place]);
    std::swap(a.place, b.place);
  }

  void rise(FlowQueue& flow) {
    while (flow.place > 0 && is_fatter(flow, *heap_[(flow.place - 1) / 2]))
      trade_places(flow, *heap_[(flow.place - 1) / 2]);
  }

  void sink(FlowQueue& flow) {
    for (size_t child = 2 * flow.place + 1; child < heap_.size(); child = 2 * flow.place + 1) {
      if (child + 1 < heap_.size() && is_fatter(*heap_[child + 1], *heap_[child])) ++child;
      if (is_fatter(flow, *heap_[child])) return;
      trade_places(flow, *heap_[child]);
    }
  }

  std::vector<FlowQueue*> heap_;
};

class FqCodel final : public Backlog {
 public:
  FqCodel(Tickets& tickets, const Management& management) : tickets_(tickets), management_(management) {}

  void push(uint32_t number) override {
    if (bytes_ == 0) stand_all_down();
    FlowQueue& flow = queue_for(tickets_[number].flow);
    flow.queue.push(tickets_, number);
    bytes_ += tickets_[number].bytes;
    fattest_.grow(flow);
    if (flow.is_listed) return;
    flow.credit = kQuantum;
    new_flows_.append(flow);
  }

  Choice pop(RunTime now) override {
    FlowQueue& flow = next_flow(now);
    const int64_t other_bytes = management_.spares_short_flows ? 0 : bytes_ - flow.queue.line().bytes;
    const Choice choice = flow.queue.pop(tickets_, management_, now, other_bytes);
    bytes_ -= tickets_[choice.number].bytes;
    fattest_.shrink(flow);
    if (choice.treatment != Treatment::kDrop) flow.credit -= tickets_[choice.number].bytes;
    return choice;
  }

  uint32_t victim() const override { return fattest_.top().queue.line().first; }

  void remove(uint32_t number) override {
    FlowQueue& flow = queue_for(tickets_[number].flow);
    flow.queue.remove(tickets_, number);
    bytes_ -= tickets_[number].bytes;
    fattest_.shrink(flow);
  }

  void rest(RunTime now) override {
    for (FlowList* list : {&new_flows_, &old_flows_}) {
      while (list->first() != nullptr) dismiss_first(*list, now);
    }
  }

  void save(std::string& bytes) const override {
    const auto save_flow = [&](const FlowQueue& flow, Listed listed) {
      append_values(bytes, flow.flow, listed, flow.credit);
      flow.queue.save(bytes);
    };
    append_values(bytes, flows_.size());
    for (const FlowQueue* flow = new_flows_.first(); flow != nullptr; flow = flow->next)
      save_flow(*flow, Listed::kNew);
    for (const FlowQueue* flow = old_flows_.first(); flow != nullptr; flow = flow->next)
      save_flow(*flow, Listed::kOld);
    for (const auto& [number, flow] : flows_) {
      if (!flow.is_listed) save_flow(flow, Listed::kNowhere);
    }
  }

  // Flows that the bytes lack keep the places that their pushes gave them.
  bool restore(std::string_view& bytes) override {
    std::vector<FlowQueue*> pushed;
    for (; new_flows_.first() != nullptr; new_flows_.remove_first()) pushed.push_back(new_flows_.first());
    size_t left = 0;
    bool is_whole = take_values(bytes, left);
    for (; is_whole && left > 0; --left) is_whole = restore_flow(bytes);
    for (FlowQueue* flow : pushed) {
      if (!flow->is_listed) new_flows_.append(*flow);
    }
    return is_whole;
  }

 private:
  static constexpr int64_t kQuantum = kMtu;
  enum class Listed : uint8_t { kNowhere, kNew, kOld };

  FlowQueue& queue_for(uint32_t flow) { return flows_.try_emplace(flow, FlowQueue{flow}).first->second; }

  // An idle link has found every flow empty, also where they stay listed.
  void stand_all_down() {
    for (const FlowList* list : {&new_flows_, &old_flows_}) {
      for (FlowQueue* flow = list->first(); flow != nullptr; flow = flow->next) flow->queue.stand_down();
    }
  }

  // Deficit round robin, new flows first. An emptied new flow passes through the old list, or a flow could
  // stay new for ever.
  FlowQueue& next_flow(RunTime now) {
    while (true) {
      const bool is_new = new_flows_.first() != nullptr;
      FlowList& list = is_new ? new_flows_ : old_flows_;
      FlowQueue& flow = *list.first();
      const bool has_credit = flow.credit > 0;
      if (has_credit && !flow.queue.line().empty()) return flow;
      if (has_credit) flow.queue.stand_down();
      if (!has_credit) flow.credit += kQuantum;
      if (is_new || !has_credit) {
        list.remove_first();
        old_flows_.append(flow);
      } else {
        dismiss_first(list, now);
      }
    }
  }

  // An idle flow is forgotten once nothing could tell it from one that was never seen.
  void dismiss_first(FlowList& list, RunTime now) {
    const auto is_spent = [&](const FlowQueue& flow) {
      return !flow.is_listed && !flow.queue.would_resume(management_, now);
    };
    FlowQueue& first = *list.first();
    first.queue.stand_down();
    list.remove_first();
    if (const uint32_t number = first.flow; is_spent(first)) {
      flows_.erase(number);
    } else if (now >= next_sweep_) {
      std::erase_if(flows_, [&](const auto& one) { return is_spent(one.second); });
      next_sweep_ = now + 16 * management_.interval;
    }
  }

  bool restore_flow(std::string_view& bytes) {
    uint32_t number = 0;
    Listed listed{};
    if (!take_values(bytes, number, listed)) return false;
    FlowQueue& flow = queue_for(number);
    if (flow.is_listed || !take_values(bytes, flow.credit) || !flow.queue.restore(bytes)) return false;
    if (listed != Listed::kNowhere) (listed == Listed::kNew ? new_flows_ : old_flows_).append(flow);
    return true;
  }

  Tickets& tickets_;
  const Management management_;
  std::unordered_map<uint32_t, FlowQueue> flows_;
  FlowList new_flows_, old_flows_;
  Fattest fattest_;
  int64_t bytes_ = 0;
  RunTime next_sweep_{};
};

}  // namespace

std::unique_ptr<Backlog> make_fq_codel(Tickets& tickets, const Management& management) {
  return std::make_unique<FqCodel>(tickets, management);
}

}  // namespace skein
