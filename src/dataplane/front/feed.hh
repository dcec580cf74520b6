#pragma once

#include <vector>

#include "dataplane/exchange/watermarks.hh"
#include "model/bucket/ticks.hh"
#include "model/routing/course.hh"
#include "model/traffic/identity.hh"

namespace skein {

// A synthetic packet as it reaches the router of its first hot bucket.
struct Copy {
  Identity identity;
  Course course;  // With its time in its window, and its HopBudget.
  NodeId to{};
  uint16_t bytes = 0;
  uint16_t window = 0;  // Counted from its page's start.
};

// A cold bucket that has a noticeable backlog in the background. With `from` as `to`, a satellite's own.
struct BucketSummary {
  NodeId from{}, to{};
  TickTime busy_until{};
};

inline constexpr Nanos kSummaryEvery = std::chrono::milliseconds{10};

// All that the background tells the front, a millisecond to a page. Each worker writes a ring of pages, and
// the front reads them all. The background is never more than its lead ahead, so a ring never fills, and
// neither side takes a lock.
class Feed {
 public:
  static constexpr Nanos kPageSpan = std::chrono::milliseconds{1};

  struct alignas(64) Page {
    std::vector<Copy> copies;
    std::vector<BucketSummary> summaries;  // As the page starts.
  };

  Feed(unsigned workers, Nanos lead)
      : lead_(lead),
        pages_each_(static_cast<size_t>(lead / kPageSpan) + kSparePages),
        pages_(workers * pages_each_),
        written_(workers, RunTime{}) {}

  static bool starts_page(RunTime time) { return time.time_since_epoch() % kPageSpan == Nanos{0}; }
  unsigned workers() const { return static_cast<unsigned>(pages_.size() / pages_each_); }
  Page& page(unsigned worker, RunTime time) {
    const auto number = static_cast<size_t>(time.time_since_epoch() / kPageSpan);
    return pages_[worker * pages_each_ + number % pages_each_];
  }

  // The worker's pages before `time` are whole. The front runs no window past the least of these.
  void note_written(unsigned worker, RunTime time) { written_[worker].raise_to(time); }
  RunTime written_until() const { return written_.least(); }
  // The front has run the windows before `time`.
  void note_read(RunTime time) { read_.raise_to(time); }
  RunTime read_until() const { return read_.get(); }
  // The background runs no window past this.
  RunTime horizon() const { return read_until() + lead_; }

 private:
  // The two that are being read and written, and one that a worker opens as it closes the last.
  static constexpr size_t kSparePages = 3;

  const Nanos lead_;
  const size_t pages_each_;
  std::vector<Page> pages_;
  Marks written_;
  Mark read_;
};

}  // namespace skein
