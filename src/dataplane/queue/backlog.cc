#include "dataplane/queue/backlog.hh"

#include "base/errors.hh"

namespace skein {

std::unique_ptr<Backlog> make_backlog(const Management& management, Tickets& tickets) {
  switch (management.discipline) {
    case Discipline::kTailDrop:
      return make_fifo(tickets, false);
    case Discipline::kHeadDrop:
      return make_fifo(tickets, true);
    case Discipline::kFqCodel:
      return make_fq_codel(tickets, management);
    case Discipline::kCodel:
      return make_codel(tickets, management);
    case Discipline::kDualPi2:
      return make_dualpi2(tickets, management);
    case Discipline::kPriority:
      return make_priority(tickets);
  }
  abort_broken("every discipline has a case", __FILE__, __LINE__);
}

}  // namespace skein
