#include "results/merge/users_table.hh"

#include <map>
#include <optional>

#include "base/csv_writer.hh"
#include "base/text.hh"
#include "results/merge/change_log.hh"
#include "results/merge/lost_viewers.hh"
#include "results/merge/output_file.hh"
#include "results/merge/parted_totals.hh"
#include "results/merge/windows.hh"

namespace skein {
namespace {

// A sum of nanoseconds over millions of users may not fit 64 bits.
std::string scaled(uint64_t sum, const char* zeros) { return std::to_string(sum) + (sum == 0 ? "" : zeros); }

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

// How far a host's users are the result's.
struct Keeping {
  RunTime parted = kNever;     // Its later seconds are another side's.
  RunTime handed_on = kNever;  // Its users then started anew on another host.
};
using Keepings = std::array<Keeping, kMaxHosts>;

Keepings keepings_of(std::span<const Part> parts, const Summary& summary) {
  Keepings hosts;
  for (const Part& part : parts) {
    Keeping& host = hosts[index_of(part.facts.host)];
    const SyntheticTotals* const parting = parting_of(part, parts, summary);
    if (parting != nullptr && part.format >= 7) host.parted = parting->time;
    host.handed_on = handed_on_at(part.facts.host, parts, summary);
  }
  return hosts;
}

// Adds up the hosts' seconds, which it must be given in order.
class UserSums {
 public:
  UserSums(const RunHeader& header, const Summary& summary, const Keepings& hosts)
      : hosts_(hosts), down_(~hosts_up(summary)) {
    const RunTime end = summary.stop ? summary.stop->time : summary.time;
    for (const UserEntry& entry : header.user_entries) entries_[entry.entry].stop = std::min(entry.stop, end);
  }

  void add(HostId host, const UserSecond& second) {
    if (std::exchange(second_, second.second) != second.second) close_before(second.second);
    EntrySums& entry = entries_[second.entry];
    UserTally& row = open_rows_[{second.second, second.entry}] += second.tally;
    for (const Playback& playback : second.playbacks) entry.viewers.take(host, playback, row);
    if (hosts_[index_of(host)].handed_on < entry.stop)
      entry.objects_given_up += second.tally.objects_begun - second.tally.objects;
  }

  void close_before(uint32_t second) {
    for (auto& [number, entry] : entries_) {
      if (const uint32_t last = second_of(entry.stop - Nanos{1}); last < second)
        entry.viewers.close(entry.stop, down_, open_rows_[{last, number}]);
    }
    for (const auto& [place, tally] : std::exchange(open_rows_, {})) {
      if (tally == UserTally{}) continue;
      append_row(rows_, place.first, place.second, tally.sent, tally.received, tally.marked, tally.found_lost,
                 tally.confirmed_bytes, tally.timeouts, tally.round_trips,
                 scaled(tally.round_trips_us, "000"), tally.objects_begun, tally.objects,
                 scaled(tally.objects_us, "000"), tally.video_kbps * 1000, tally.stalls,
                 scaled(tally.stalls_ms, "000000"));
      entries_[place.second].sum += tally;
    }
  }

  std::string take_rows() { return std::exchange(rows_, {}); }

  // An object that was lost with its user's host is not on its way at the end.
  UserTally sum_of(uint32_t number) const {
    const EntrySums& entry = entries_.at(number);
    UserTally sum = entry.sum;
    sum.objects_begun -= entry.objects_given_up;
    return sum;
  }

 private:
  struct EntrySums {
    RunTime stop{};
    UserTally sum;
    LostViewers viewers;
    uint64_t objects_given_up = 0;
  };

  const Keepings& hosts_;
  const HostSet down_;
  std::map<uint32_t, EntrySums> entries_;
  uint32_t second_ = 0;
  std::map<std::pair<uint32_t, uint32_t>, UserTally> open_rows_;  // By second and entry.
  std::string rows_;
};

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
                                     const Summary& summary, const std::filesystem::path* folder) {
  if (header.user_entries.empty()) return {};
  std::optional<OutputFile> file;
  if (folder) {
    file.emplace(*folder / "users.csv")
        .write(
            "second,entry,sent,received,marked,found_lost,goodput_bytes,timeouts,round_trips,round_trips_ns,"
            "objects_begun,objects,objects_ns,video_bps_sum,stalls,stalled_ns\n");
  }

  using Records = std::vector<Written<UserSecond>>;
  const Keepings hosts = keepings_of(parts, summary);
  // Within a second, a lost host goes before the one that took its users.
  const auto select = [&](Records records) {
    std::erase_if(records, [&](const Written<UserSecond>& one) {
      return RunTime{std::chrono::seconds{one.record.second}} >= hosts[index_of(one.host)].parted;
    });
    std::ranges::stable_sort(records, {}, [&](const Written<UserSecond>& one) {
      return std::pair{one.record.second, hosts[index_of(one.host)].handed_on};
    });
    return records;
  };
  UserSums sums(header, summary, hosts);
  const auto take = [&](const Records& records) {
    for (const auto& [host, second] : records) sums.add(host, second);
    if (const std::string rows = sums.take_rows(); file) file->write(rows);
  };
  merge_table<UserSecond>(
      parts, [](const UserSecond& one) { return one.second; }, select, take);
  sums.close_before(UINT32_MAX);
  take({});

  std::vector<UserSummary> users;
  users.reserve(header.user_entries.size());
  for (const UserEntry& entry : header.user_entries) users.push_back({entry, sums.sum_of(entry.entry)});
  return users;
}

}  // namespace skein
