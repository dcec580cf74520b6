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

// The summary's `users`, for a run whose traffic ended at `end`.
nlohmann::ordered_json users_json(std::span<const UserSummary> users, RunTime end);

}  // namespace skein
