#include "tools/client/stored_replay.hh"

#include <nlohmann/json.hpp>

#include "base/remark.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/private_cluster.hh"

namespace skein {
namespace {

void require_sound(const nlohmann::json& summary) {
  const auto fail = [](const std::string& why) {
    throw NotSaved("the replay proves nothing, because " + why);
  };
  if (was_interrupted()) fail("it was stopped");
  if (verdict_named(summary.at("verdict").get<std::string>()) > Verdict::kLate)
    fail(summary.at("reasons").at(0));
  if (summary.at("releases").at("out_of_order") != 0) fail("it ran hops out of order");
}

}  // namespace

void write_packets(Client& client, const StoredRun& run, const std::filesystem::path& folder) {
  const TemporaryFolder parts(folder.parent_path());
  const Selection packets = Selection::all_packets();
  merge_result(gather(client.results(), run.run, run.usual(), parts, packets), folder, packets);
}

StoredReplay::StoredReplay(Client& client, const Recording& recording, const std::filesystem::path& entries,
                           RunOptions options, const CarryOut& carry_out)
    : client_(client) {
  options.offline = true;
  options.replay = {recording.facts.run, recording.facts.stop, entries, recording.facts.real_packets,
                    recording.balances_afresh};
  recording.write_entries(entries);
  if (was_interrupted()) throw NotSaved("the replay was stopped before it began");
  const std::string id = new_run_id() + kReplaySuffix;
  client.assume({});
  hold_ = carry_out(id, recording.bundle, options);
  stored_ = client.conclude(id);
  try {
    require_sound(nlohmann::json::parse(stored_.usual().summary));
  } catch (const std::exception&) {
    discard();
    throw;
  }
}

void StoredReplay::discard() noexcept {
  try {
    client_.remove(stored_.run);
  } catch (const std::exception& error) {
    remark("skein: the replay is still stored; `skein rm {}` removes it: {}\n", stored_.run, error.what());
  }
}

bool awaits_check(const StoredRun& run) {
  return run.standing == Standing::kFixed && awaits_exact_check(run.usual().summary);
}

StoredRun check_against_exact_model(Client& client, const StoredRun& run, const RunOptions& options,
                                    const CarryOut& carry_out) try {
  // The tables can be gigabytes, and the temporary directory is often memory.
  std::filesystem::create_directories(data_home());
  const TemporaryFolder scratch(data_home());
  write_packets(client, run, scratch.path() / "run");
  Recording recording(scratch.path() / "run", {});
  recording.make_exact();
  const RunOptions same_cores{.least_hosts = options.least_hosts,
                              .cores = options.cores,
                              .workers = options.workers,
                              .on_stall = options.on_stall};
  const StoredReplay replay(client, recording, scratch.path() / "entries", same_cores, carry_out);
  return client.add_check(run.run, replay.stored().run);
} catch (const std::exception& error) {
  remark("skein: run {} stays unchecked: {}\n", run.run, error.what());
  return run;
}

}  // namespace skein
