#include "results/replay/recording.hh"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.hh"
#include "dataplane/packet/real_packet.hh"
#include "model/scenario/replayed.hh"
#include "record/silence.hh"
#include "results/merge/answers_file.hh"
#include "results/merge/describe.hh"
#include "results/replay/entry_file.hh"
#include "results/replay/packet_reader.hh"
#include "results/report/report_data.hh"
#include "results/report/result_scenario.hh"
#include "results/verdict/agreement.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// Any other setting would make it another run, which proves nothing about this one.
void check_sets(const std::vector<std::string>& sets) {
  for (const std::string& set : sets) {
    if (set.starts_with("record.hops=") || set.starts_with("record.buckets=") ||
        set.starts_with("record.loads="))
      continue;
    throw InputError(
        fmt::format("a replay cannot take --set {}; only record.hops, record.buckets and record.loads leave "
                    "the run as it was",
                    set));
  }
}

// When the first packet that was lost with a host was sent, or kNever.
RunTime first_lost_with_host(const fs::path& folder, const RunHeader& header) {
  PacketReader reader(folder, header);
  while (const std::optional<Ending> packet = reader.next())
    if (packet->fate == Fate::kHostLost) return packet->entry.sent;
  return kNever;
}

}  // namespace

RunFacts::RunFacts(const fs::path& folder) try {
  const auto summary = read_summary(folder);
  run = summary.at("run");
  version = release_of(summary);
  if (summary.value("part_format", 1) == 1) {
    throw InputError(fmt::format(
        "run {} cannot be replayed: skein {} did not record all that decides a packet's fate, and its links "
        "behaved otherwise; run its scenario.toml again",
        run, version));
  }
  sync = summary.at("sync");
  verdict = verdict_named(summary.at("verdict").get<std::string>());
  reasons = summary.at("reasons").get<std::vector<std::string>>();
  is_offline = summary.at("offline");
  exact = summary.at("exact");
  in_order = exact || (summary.at("part_format") > 3 && summary.at("releases").at("out_of_order") == 0 &&
                       summary.at("real").at("slipped") == 0);
  real_packets = summary.at("real").at("offered");
  is_checked = summary.contains("exact_check") && !summary["exact_check"].is_null();
  const auto& counts = is_checked ? summary["exact_check"].at("synthetic_as_run") : summary.at("synthetic");
  synthetic.offered = counts.at("offered");
  synthetic.lost = synthetic.offered - counts.at("delivered").get<uint64_t>();
  const auto& delay = counts.at("mean_delay_ns");
  if (!delay.is_null() && synthetic.lost < synthetic.offered)
    synthetic.mean_delay = Nanos{delay.get<int64_t>()};
  synthetic.is_mixed = counts.contains("mixed") ||
                       (summary.contains("exact_check") && summary.at("background").contains("sample"));
  digest = counts.at("digest");
  end = run_time(summary.at("time_ns").get<int64_t>());
  if (const auto& stopped = summary.at("stopped"); !stopped.is_null())
    stop = run_time(stopped.at("time_ns").get<int64_t>());
  if (verdict == Verdict::kIncomplete) stop = std::min(stop, end);
  disturbed = stop;
  if (stop >= run_time(summary.at("duration_ns").get<int64_t>())) stop = kNever;
  const Nanos host_timeout{summary.value("host_timeout_ns", kHostSilence.count())};
  std::vector<HostStall> stalls;
  for (const auto& stall : summary.value("stalls", nlohmann::json::array()))
    stalls.push_back(
        {run_time(stall.at("time_ns").get<int64_t>()), Nanos{stall.at("length_ns").get<int64_t>()}});
  for (const auto& host : summary.at("hosts")) {
    const auto& down = host.at("down_at_ns");
    if (down.is_null()) continue;
    const RunTime silent = earliest_silence(run_time(down.get<int64_t>()), host_timeout, stalls);
    disturbed = std::min(disturbed, std::max(RunTime{}, silent));
  }
} catch (const nlohmann::json::exception& error) {
  throw InputError(fmt::format("{} is damaged ({}); fetch the result again",
                               (folder / "summary.json").string(), error.what()));
}

Recording::Recording(fs::path result_folder, std::vector<std::string> sets)
    : folder(std::move(result_folder)), facts(folder) {
  check_sets(sets);
  sets.emplace_back("record.pcap=false");  // A result does not keep the packets' bytes.
  LoadedScenario loaded = resolve_bundle(bundle_of_result(folder), {.sets = std::move(sets)});
  bundle = without_pins(std::move(loaded.bundle));
  has_exact_background = loaded.scenario.background.is_exact();
  has_own_controller = !loaded.scenario.control.command.empty();
  header = describe_network(Network(std::move(loaded.scenario)));
  if (facts.verdict >= Verdict::kDegraded)
    facts.disturbed = std::min(facts.disturbed, first_lost_with_host(folder, header));
}

void Recording::make_exact() {
  if (has_exact_background) return;
  if (has_own_controller) {
    throw InputError(
        "the run's controller answered to a sampled load, and a replay cannot ask it again; run its "
        "scenario.toml with `--sample 1`");
  }
  bundle = with_exact_background(std::move(bundle));
  balances_afresh = header.has_controller;
}

void Recording::write_entries(const fs::path& file) const {
  EntryFile output(file);
  if (header.has_controller && !balances_afresh)
    read_answers(folder, [&](const LoggedAnswer& answer) { output.add(answer); });
  uint64_t count = 0;
  PacketReader reader(folder, header);
  for (std::optional<Ending> packet; (packet = reader.next()); ++count) {
    const Entry& entry = packet->entry;
    // A replay runs on until its last packet has ended. Only a whole real-time run says when that was.
    const bool is_in_time =
        entry.sent <= facts.end || facts.is_offline || facts.verdict >= Verdict::kDegraded;
    if (!is_in_time || (!is_endpoint(header, entry.from) && entry.bytes > kMtu)) {
      throw InputError(fmt::format("packet {} in {} is none of this run's; fetch the result again",
                                   index_of(entry.id), (folder / "packets.csv").string()));
    }
    output.add(entry);
    if (packet->fate != Fate::kDelivered && has_arrived(*packet)) output.add_refusal(*packet);
  }
  output.finish();
  if (count != facts.real_packets) {
    throw InputError(fmt::format("{} has {} packets, and the run had {}; fetch the result again",
                                 (folder / "packets.csv").string(), count, facts.real_packets));
  }
}

void Recording::read_beside(const fs::path& replay_folder,
                            const std::function<void(const Ending&, const Ending&)>& see) const {
  PacketReader in_run(folder, header), in_replay(replay_folder, header);
  while (const std::optional<Ending> recorded = in_run.next()) {
    const std::optional<Ending> replayed = in_replay.next();
    if (!replayed || replayed->entry.id != recorded->entry.id)
      throw std::runtime_error(fmt::format("the replay has no packet {}", index_of(recorded->entry.id)));
    see(*recorded, *replayed);
  }
}

}  // namespace skein
