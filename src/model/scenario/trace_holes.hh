#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/scenario/link_trace.hh"

namespace skein {

// A span in which a log that otherwise keeps its pace has no values, as a log of pings has none while
// the link is down.
struct Hole {
  Nanos start{0}, end{0};  // From when the next row was due.
  Nanos usual_step{0};
  size_t line = 0;       // Of the row before it.
  bool is_last = false;  // No row after it has a value, so it holds as a last row does.
  bool is_in_steady_log = true;

  // Too long for a row that was late, or a packet or two that were lost. Never in a log of uneven steps.
  bool is_long() const;
  bool operator==(const Hole&) const = default;
};

class HoleFinder {
 public:
  enum class Row : uint8_t { kEmpty, kWorking, kDown };

  struct Entry {
    Nanos time{0};
    size_t line = 0;
    Row kind = Row::kEmpty;
    bool lacks_ping = false;  // It has other values.
    std::optional<double> ping_number;
    bool sets_pace = true;
    bool has_working_way = false;  // A direction that the trace tells of is not down.
    uint8_t filled = 0;            // A bit for each series that it has a value for.
  };

  void add(const Entry& row) { rows_.push_back(row); }
  // From now on a row is down only if it has no working direction. That does not suit holes_of_pings().
  void heed_working_ways();
  // In order. There is none after a row that says that the link is down, or between a ping and the next.
  // Among uneven steps only a dated log has any, and they are far longer than its other steps.
  std::vector<Hole> holes(bool is_dated, std::optional<Nanos> pace = {}) const;
  // For that, if so many rows are missing that the median step does not show it. Nearly every step is then a
  // multiple of the shortest, which is still about the most common.
  std::optional<Nanos> hidden_pace() const;
  // The pace of the series that has most values, if it has one and other loggers' rows lie between its own.
  std::optional<Nanos> merged_pace() const;
  // Those of the round trips, at their own pace. None if every row with a value has one. See
  // Rule::kPingsAsDue.
  std::vector<Hole> holes_of_pings(bool is_dated, bool as_due) const;

 private:
  std::vector<Nanos> sorted_steps() const;
  void add_missed_pings(const Hole& gap, std::vector<Hole>& found) const;

  std::vector<Entry> rows_;
};

// `loss`, with every packet lost in each hole. If it is empty, `untraced` holds between them.
StepSeries with_outages(const StepSeries& loss, double untraced, std::span<const Hole> holes);

}  // namespace skein
