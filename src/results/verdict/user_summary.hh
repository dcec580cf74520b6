#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "record/user_second.hh"

namespace skein {

// Over all hosts, and the whole run.
struct UserSummary {
  UserEntry entry;
  UserTally tally;
};

// The summary's `users`, for a run whose traffic ended at `end`. Unless every host's tallies are whole, a
// packet may be counted at only one of its ends, so the losses are not known.
nlohmann::ordered_json users_json(std::span<const UserSummary> users, RunTime end, bool is_whole);

}  // namespace skein
