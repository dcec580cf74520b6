#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "model/scenario/load.hh"
#include "results/verdict/summary.hh"

namespace skein {

struct SyntheticFigures {
  double loss() const { return static_cast<double>(lost) / static_cast<double>(offered); }

  uint64_t offered = 0, lost = 0;
  std::optional<Nanos> mean_delay;
  bool is_mixed = false;  // Some may have been sampled, and some run whole.
};

// What a replay needs of a summary.json.
struct RunFacts {
  // Throws InputError if the folder is no result, or one that cannot be replayed.
  explicit RunFacts(const std::filesystem::path& folder);

  // Only packets that ended before the run was disturbed can be judged.
  bool can_judge(const Ending& recorded, const Ending& replayed) const {
    return disturbed == kNever || std::max(recorded.due, replayed.due) < disturbed;
  }

  std::string run, version, sync;
  Verdict verdict = Verdict::kIncomplete;
  std::vector<std::string> reasons;
  bool is_offline = false, exact = false;
  bool in_order = false;  // So it was exact until it was disturbed.
  uint64_t real_packets = 0;
  bool is_checked = false;
  SyntheticFigures synthetic;  // Of the packets that ran, like `digest`.
  std::string digest;
  RunTime end{};          // Of its records.
  RunTime stop = kNever;  // When synthetic traffic was cut short.
  // From here on something happened that the scenario does not describe: a stop, or the loss of a host.
  RunTime disturbed = kNever;
};

// A result's folder, as the input of a replay.
struct Recording {
  // `sets` are those of --set. Throws InputError.
  Recording(std::filesystem::path result_folder, std::vector<std::string> sets);

  // Turns off any sample, lead and slack. Throws InputError if a controller answered to such a load.
  void make_exact();
  // Writes the controller's answers and then every real packet's Entry as the blocks of a part, in order.
  // Throws InputError.
  void write_entries(const std::filesystem::path& file) const;
  // Shows `see` each packet as it was recorded, and as it is in a replay's result.
  void read_beside(const std::filesystem::path& replay_folder,
                   const std::function<void(const Ending&, const Ending&)>& see) const;

  std::filesystem::path folder;
  RunFacts facts;
  ScenarioBundle bundle;             // Runs on any hosts.
  RunHeader header;                  // Only what describe_network() fills in.
  bool has_exact_background = true;  // In the run.
  bool has_own_controller = false;   // A program, and not the balancer.
  bool balances_afresh = false;      // In place of the recorded answers.
};

}  // namespace skein
