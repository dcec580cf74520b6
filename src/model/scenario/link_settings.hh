#pragma once

#include "model/scenario/scenario.hh"
#include "model/scenario/section.hh"

// Settings of links that several tables share.
namespace skein {

// Multiplied by `scale`, in the resolved scenario too.
double read_rate(Section& section, std::string_view key, const Range& range, double scale,
                 std::string_view fallback = {});
// The section's `rate_scale`, times `scale`. Files are stored as they are, so the resolved scenario keeps
// there what --scale does to their rates.
double read_rate_scale(Section& section, double scale);
inline constexpr Range kLinkRates{Dimension::kRate, "1 kbit/s", "100 Tbit/s"};

QueueLimit read_queue(Section& section, std::string_view key, bool allows_packets,
                      std::string_view fallback = {});
int64_t read_burst(Section& section, std::string_view fallback = {});

// With no `discipline`, `target` and `interval` alter the one that is inherited.
Management read_management(Section& section, Management inherited = {});
// `own` and those three.
Words with_management_keys(Words own);

// Refuses `key` if the bucket's queue or burst would last too long at its rate.
void check_bucket(const BucketSpec& bucket, const Section& section, std::string_view key);

// `own` and the keys of the terminal table.
Words with_terminal_keys(Words own);
// Lays the section's terminal keys over `settings`.
// A range for its own handover.phase is drawn from `phase_key`.
TerminalSettings read_endpoint_settings(Section& section, TerminalSettings settings, uint64_t phase_key);
TerminalSettings read_group_settings(Section& section, TerminalSettings settings);

uint64_t phase_key(const Scenario& scenario, const Endpoint& endpoint);

}  // namespace skein
