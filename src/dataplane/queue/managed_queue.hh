#pragma once

#include "base/prefetch.hh"
#include "dataplane/queue/backlog.hh"

namespace skein {

// Holds the packets that wait under a discipline, in whatever form their owner has them. The owner knows the
// limit, and when the turns come.
template <typename Item>
class ManagedQueue {
 public:
  struct Taken {
    Item item;
    Ticket ticket;
    Treatment treatment = Treatment::kNone;
  };

  explicit ManagedQueue(const Management& management = {})
      : management_(management), backlog_(make_backlog(management, tickets_)) {}
  ManagedQueue(const ManagedQueue&) = delete;

  const Management& management() const { return management_; }
  // Other settings start afresh, with the packets that wait.
  void manage(const Management& management) {
    if (management == management_) return;
    management_ = management;
    backlog_ = make_backlog(management, tickets_);
    for (const uint32_t number : tickets_.oldest_first()) backlog_->push(number);
  }
  Backlog& backlog() const { return *backlog_; }
  // Of a packet that pop() says to drop.
  DropRule drop_rule() const {
    return management_.discipline == Discipline::kDualPi2 ? DropRule::kDualPi2 : DropRule::kCodel;
  }

  bool empty() const { return packets_ == 0; }
  int64_t packets() const { return packets_; }
  int64_t bytes() const { return bytes_; }

  void push(Item&& item, const Ticket& ticket) {
    const uint32_t number = tickets_.issue(ticket);
    if (number == items_.size()) items_.emplace_back();
    items_[number] = std::move(item);
    ++packets_;
    bytes_ += ticket.bytes;
    backlog_->push(number);
  }
  // These require that one is waiting, and the first `priority`.
  const Item& foremost() const { return items_[backlog_->foremost()]; }
  Taken pop(RunTime now) { return take(backlog_->pop(now)); }
  // The one that pop() is likely to take, or null. This starts to fetch the one behind it.
  const Item* likely_next() const {
    const uint32_t next = backlog_->likely_next();
    if (next == Tickets::kNone) return nullptr;
    if (const uint32_t after = tickets_.next_after(next); after != Tickets::kNone) {
      prefetch_all(std::span{&items_[after], 1});
      __builtin_prefetch(&tickets_[after]);
    }
    return &items_[next];
  }
  Taken evict() { return remove(backlog_->victim()); }

  // Shows `takes` each packet and its ticket, oldest first. Returns those for which it is true.
  template <typename Takes>
  std::vector<Taken> take_if(Takes&& takes) {
    std::vector<Taken> taken;
    for (const uint32_t number : empty() ? std::vector<uint32_t>{} : tickets_.oldest_first()) {
      if (takes(items_[number], tickets_[number])) taken.push_back(remove(number));
    }
    return taken;
  }
  std::vector<Taken> take_all() {
    return take_if([](const Item&, const Ticket&) { return true; });
  }
  template <typename Look>
  void show_all(Look&& look) const {
    for (const uint32_t number : tickets_.oldest_first()) look(items_[number]);
  }

 private:
  Taken remove(uint32_t number) {
    backlog_->remove(number);
    return take({number});
  }

  Taken take(Backlog::Choice choice) {
    Taken taken{std::move(items_[choice.number]), tickets_[choice.number], choice.treatment};
    tickets_.retire(choice.number);
    --packets_;
    bytes_ -= taken.ticket.bytes;
    return taken;
  }

  Management management_;
  Tickets tickets_;
  std::vector<Item> items_;  // By their tickets' numbers.
  std::unique_ptr<Backlog> backlog_;
  int64_t packets_ = 0, bytes_ = 0;
};

}  // namespace skein
