#pragma once

#include <string_view>

// Tells a program's report of a failure from its measures, by English words.
namespace skein {

// Of a line with no one number. "Request timed out.", "error: connection reset" and "12:00:01 no reply" are
// failures. "timeout: off" and "upload: failed" are names with a value.
bool is_failure(std::string_view whole_line);

// Of a line's text `before` and `after` its one number. "timeout after 1000 ms" and "probe 3 failed" are
// failures. "timeout 30 s", "lost_at_handover=3" and "packets: 3 lost" are measures.
bool is_numbered_failure(std::string_view before, std::string_view after);

// Of a line with no number. "all done" and "status: ok" are surely no failures.
bool says_all_is_well(std::string_view line);

// Of a row's field. error = "reset", status = "timeout", timed_out = true and ok = false are failures.
// error = null and timeout = "5 s" are not.
bool is_failed_field(std::string_view name, std::string_view value);

}  // namespace skein
