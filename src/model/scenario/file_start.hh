#pragma once

#include "model/scenario/drawn_time.hh"
#include "model/scenario/reading.hh"

// Where in an endpoint's track and trace the run starts, and whether they last until its end.
namespace skein {

struct FileStart {
  DrawnTime offset;
  bool is_given = false;
  std::optional<DatedFile> dated;
  std::string name;  // Of a track's file.
};

// What the files of all an endpoint's links have in common.
struct SharedStart {
  uint64_t key = 0;               // For the draw of an offset.
  std::optional<OrbitTime> date;  // Where the run starts in those that have dates, offsets included.
};

// Reads `track_offset` or `trace_offset`.
FileStart read_file_start(const Scenario& scenario, Section& section, std::string_view key,
                          const SharedStart& shared);
// When all the dated ones have begun. None unless they were recorded together, and have like offsets.
std::optional<OrbitTime> common_date(std::vector<FileStart> starts);
// Moves a dated file on to the shared date, if there is one.
void move_on(FileStart& start, const SharedStart& shared);
// Moves the earlier of two dated files on to where the other starts, unless their offsets differ.
void put_in_step(Reading& reading, FileStart& track, FileStart& trace);
// Warns if another endpoint's file was recorded at the same time, but is at another date when the run starts.
void compare_with_other_endpoints(Reading& reading, const FileStart& start);

void check_offset(const Section& section, std::string_view key, const DrawnTime& offset, Nanos length);
void reject_late_start(InputFile& file, Nanos start, Nanos run_end);

enum class FileEnd : uint8_t { kUnstated, kHold, kRepeat };

// Reads `track_end` or `trace_end`.
FileEnd read_file_end(Section& section, std::string_view key);
// Both times are the file's.
void reject_early_end(Reading& reading, const std::string& file_name, std::string_view key, Nanos end,
                      Nanos run_end);

}  // namespace skein
