#include "dataplane/queue/backlog.hh"

namespace skein {
namespace {

class Fifo final : public Backlog {
 public:
  Fifo(Tickets& tickets, bool drops_oldest) : tickets_(tickets), drops_oldest_(drops_oldest) {}

  void push(uint32_t number) override { tickets_.append(line_, number); }
  Choice pop(RunTime /*now*/) override { return {tickets_.remove(line_, line_.first)}; }
  uint32_t victim() const override { return drops_oldest_ ? line_.first : line_.last; }
  void remove(uint32_t number) override { tickets_.remove(line_, number); }
  uint32_t likely_next() const override { return line_.first; }

 private:
  Tickets& tickets_;
  const bool drops_oldest_;
  Tickets::Line line_;
};

}  // namespace

std::unique_ptr<Backlog> make_fifo(Tickets& tickets, bool drops_oldest) {
  return std::make_unique<Fifo>(tickets, drops_oldest);
}

}  // namespace skein
