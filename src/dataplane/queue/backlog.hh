#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "dataplane/queue/ticket.hh"

namespace skein {

// What a discipline does to a packet at its turn.
enum class Treatment : uint8_t { kNone, kMark, kDrop };

// A queue discipline: it orders the tickets of the packets that wait, and has some marked or dropped. It
// decides only by those and the times that it is given, so the same one serves endpoints, cells and routers.
class Backlog {
 public:
  struct Choice {
    uint32_t number = 0;
    Treatment treatment = Treatment::kNone;
  };

  virtual ~Backlog() = default;

  virtual void push(uint32_t number) = 0;
  // Takes out the one whose turn it is. Requires that one is waiting.
  virtual Choice pop(RunTime now) = 0;
  // The one to drop when the last push has put the queue over its limit.
  virtual uint32_t victim() const = 0;
  virtual void remove(uint32_t number) = 0;
  // The one that pop() will take, if the discipline ranks packets by their DSCP.
  virtual uint32_t foremost() const { return Tickets::kNone; }
  // The one that pop() is likely to take, or kNone. It serves only to fetch packets ahead.
  virtual uint32_t likely_next() const { return Tickets::kNone; }

  // These two are for an empty queue. The first ends what it keeps only while packets wait.
  virtual void rest(RunTime /*now*/) {}
  // Whether it would let a packet through untouched. Once true, that holds until the next push.
  virtual bool is_at_rest(RunTime /*now*/) { return true; }

  // All that it remembers besides its tickets. restore() follows their pushes, and is false if bytes lack.
  virtual void save(std::string& /*bytes*/) const {}
  virtual bool restore(std::string_view& /*bytes*/) { return true; }
};

std::unique_ptr<Backlog> make_backlog(const Management& management, Tickets& tickets);

// When it is full, it drops its oldest packet or else its newest.
std::unique_ptr<Backlog> make_fifo(Tickets& tickets, bool drops_oldest);
// RFC 8289, with ECN.
std::unique_ptr<Backlog> make_codel(Tickets& tickets, const Management& management);
// RFC 8290, with ECN.
std::unique_ptr<Backlog> make_fq_codel(Tickets& tickets, const Management& management);
// RFC 9332, appendix A.
std::unique_ptr<Backlog> make_dualpi2(Tickets& tickets, const Management& management);
// The greatest DSCP goes first. When it is full, it drops the newest packet of the least.
std::unique_ptr<Backlog> make_priority(Tickets& tickets);

}  // namespace skein
