#include "dataplane/queue/backlog.hh"

#include "base/errors.hh"

namespace skein {

std::unique_ptr<Backlog> make_backlog(Discipline discipline) {
  switch (discipline) {
    case Discipline::kTailDrop:
      return nullptr;
    case Discipline::kHeadDrop:
      return make_head_drop();
    case Discipline::kFqCodel:
      return make_fq_codel();
    default:
      break;
  }
  abort_broken("every discipline has a case", __FILE__, __LINE__);
}

}  // namespace skein
