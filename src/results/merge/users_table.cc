#include "results/merge/users_table.hh"

#include <map>
#include <optional>

#include "base/csv_writer.hh"
#include "base/text.hh"
#include "results/merge/output_file.hh"
#include "results/merge/windows.hh"

namespace skein {
namespace {

std::string name_of_side(const Scenario& scenario, const Traffic& traffic, bool is_sender) {
  const UserSettings& users = *traffic.users;
  if (users.along) return scenario.endpoints[is_sender ? users.along->front() : users.along->back()].name;
  std::vector<std::string> groups;
  for (const uint32_t group : is_sender ? traffic.from : traffic.to)
    groups.push_back(scenario.terminal_groups[group].name);
  if (!groups.empty()) return first_few(groups);
  if (users.pops.size() == 1) return scenario.pops[users.pops.front()].name;
  return users.pops.empty() ? "gateway" : "pop";
}

}  // namespace

std::vector<UserEntry> describe_users(const Scenario& scenario) {
  std::vector<UserEntry> entries;
  for (uint32_t entry = 0; entry < scenario.traffic.size(); ++entry) {
    const Traffic& traffic = scenario.traffic[entry];
    if (!traffic.users) continue;
    entries.push_back({entry, UserSettings::kModelNames.at(index_of(traffic.users->model)),
                       name_of_side(scenario, traffic, true), name_of_side(scenario, traffic, false),
                       traffic.users->flows, traffic.start,
                       std::min(traffic.stop, RunTime{scenario.duration})});
  }
  return entries;
}

std::vector<UserSummary> merge_users(const RunHeader& header, std::span<const Part> parts,
                                     const std::filesystem::path* folder) {
  if (header.user_entries.empty()) return {};
  std::optional<OutputFile> file;
  if (folder) {
    file.emplace(*folder / "users.csv")
        .write(
            "second,entry,sent,received,marked,found_lost,goodput_bytes,timeouts,round_trips,round_trips_ns,"
            "objects_begun,objects,objects_ns,video_bps_sum,stalls,stalled_ns\n");
  }

  using Tallies = std::map<std::pair<uint32_t, uint32_t>, UserTally>;
  const auto add_up = [](const std::vector<Written<UserSecond>>& records) {
    Tallies seconds;
    for (const auto& one : records) seconds[{one.record.second, one.record.entry}] += one.record.tally;
    return seconds;
  };
  std::map<uint32_t, UserTally> sums;
  const auto take = [&](const Tallies& seconds) {
    std::string rows;
    for (const auto& [place, tally] : seconds) {
      append_row(rows, place.first, place.second, tally.sent, tally.received, tally.marked, tally.found_lost,
                 tally.confirmed_bytes, tally.timeouts, tally.round_trips, tally.round_trips_us * 1000,
                 tally.objects_begun, tally.objects, tally.objects_us * 1000, tally.video_kbps * 1000,
                 tally.stalls, tally.stalls_ms * 1'000'000);
      sums[place.second] += tally;
    }
    if (file) file->write(rows);
  };
  merge_table<UserSecond>(
      parts, [](const UserSecond& one) { return one.second; }, add_up, take);

  std::vector<UserSummary> users;
  users.reserve(header.user_entries.size());
  for (const UserEntry& entry : header.user_entries) users.push_back({entry, sums[entry.entry]});
  return users;
}

}  // namespace skein
