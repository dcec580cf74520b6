#pragma once

#include <array>
#include <numeric>
#include <vector>

#include "dataplane/exchange/front_cut.hh"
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
  uint8_t window = 0;  // Counted from its page's start.
  uint8_t part = 0;    // Of the satellite that runs its router: see front_cut.hh.
};

// A cold bucket that has a noticeable backlog in the background, or one that turns hot. With `from` as `to`,
// a satellite's own.
struct BucketSummary {
  NodeId from{}, to{};
  TickTime busy_until{};  // For a cold link, as if its satellite's bucket had no backlog.
  // In place of that, for a link whose delay may have fallen: no packet gets to its far end before this.
  RunTime last_arrival{};
};

inline constexpr Nanos kSummaryEvery = std::chrono::milliseconds{10};

// All that the background tells the front, a millisecond to a page. Each worker writes a ring of pages, and
// the front reads them all. The background is never more than its lead ahead, so a ring never fills, and
// neither side takes a lock.
class Feed {
 public:
  static constexpr Nanos kPageSpan = std::chrono::milliseconds{1};

  struct alignas(64) Page {
    using Sizes = std::array<size_t, kFrontParts>;
    Sizes sizes() const {
      Sizes all{};
      for (unsigned part = 0; part < kFrontParts; ++part) all[part] = copies[part].size();
      return all;
    }
    size_t count_copies() const {
      const Sizes all = sizes();
      return std::accumulate(all.begin(), all.end(), size_t{0});
    }

    // By part. No cache has them after a lead, so a slab must not have to read the others'.
    std::array<std::vector<Copy>, kFrontParts> copies;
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
