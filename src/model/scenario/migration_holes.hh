#pragma once

#include <span>
#include <vector>

#include "model/scenario/reading.hh"
#include "model/scenario/trace_holes.hh"

// How holes are guessed from a table's pace without Rule::kLogsAsStated. This must never change.
namespace skein {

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

std::vector<Hole> earlier_holes_of_pings(InputFile& file, const HoleFinder& finder, bool is_dated);
// `is_regular` says that the table cannot be one with a row only where something changes.
std::vector<Hole> earlier_holes_of_rows(InputFile& file, HoleFinder& finder, bool is_dated, bool is_regular);
// Refuses or warns of those between two times of the file.
void check_earlier_holes(Reading& reading, const BothWays& trace, Nanos from, Nanos to);

}  // namespace skein
