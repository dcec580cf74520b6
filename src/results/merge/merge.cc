#include "results/merge/merge.hh"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "results/merge/answers_file.hh"
#include "results/merge/app_files.hh"
#include "results/merge/change_log.hh"
#include "results/merge/demands_table.hh"
#include "results/merge/format_4_mirrors.hh"
#include "results/merge/handover_totals.hh"
#include "results/merge/loads_table.hh"
#include "results/merge/mirrored_files.hh"
#include "results/merge/output_file.hh"
#include "results/merge/output_warnings.hh"
#include "results/merge/packets.hh"
#include "results/merge/parted_totals.hh"
#include "results/merge/pcap.hh"
#include "results/merge/saved_summary.hh"
#include "results/merge/tables.hh"
#include "results/merge/users_table.hh"
#include "results/merge/waits_table.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

RunHeader header_of(const ResultSources& sources, std::span<const Part> parts) {
  for (const Part& part : parts)
    if (part.header) return *part.header;
  return RunHeader{.run = sources.run};
}

PacketTally tally_packets(const ResultSources& sources, const RunHeader& header, std::span<const Part> parts,
                          std::span<const Part> exact, const fs::path* folder, Selection selection) {
  if (sources.proof.empty()) return merge_packets(header, parts, nullptr, exact, folder, selection);
  const Part proof{PartFile(sources.proof)};
  return merge_packets(header, parts, proof.facts.ended ? &proof : nullptr, exact, folder, selection);
}

// Files that were saved late are missing no more, if they are what the run left. And every application leaves
// some, if only its empty logs, so a host that had one and reports no fault has files somewhere.
void account_for_files(HostFacts& host, const ResultSources& sources, const RunHeader& header,
                       Evidence& evidence) {
  const auto is_of_files = [](const NotStored& fault) { return !fault.folder.empty(); };
  if (sources.with_files.value()[index_of(host.host)]) {
    const auto rescued = sources.rescued_files.find(host.host);
    for (const NotStored& fault : host.not_stored) {
      if (!is_of_files(fault) || host.format < 10 || rescued == sources.rescued_files.end() ||
          std::ranges::count(fault.digests, rescued->second) > 0)
        continue;
      host.doubts.push_back({fmt::format(
          "host {} stored its applications' files after the run, and they may not be all that it left: {}",
          host_name(header, host.host), fault.cause)});
    }
    std::erase_if(host.not_stored, is_of_files);
  } else if (!host.apps.empty() && (host.ended || host.format < 8) &&
             std::ranges::none_of(host.not_stored, is_of_files)) {
    evidence.without_files.set(index_of(host.host));
  }
}

Summary summarize(const ResultSources& sources, const RunHeader& header, std::span<const Part> parts,
                  PacketTally packets, const Summary* exact) {
  Evidence evidence{std::move(packets), find_disputed_epoch(parts), std::vector<RunTime>(header.endpoints)};
  evidence.absent = sources.absent;
  evidence.exact = exact;
  std::vector<HostFacts> hosts;
  for (const Part& part : parts) {
    hosts.push_back(part.facts);
    evidence.brief_stalls[part.facts.host] = part.brief_stalls;
    // Format 1 had the files in the part itself.
    if (sources.with_files && part.format > 1) account_for_files(hosts.back(), sources, header, evidence);
    for (size_t endpoint = 0; endpoint < std::min<size_t>(header.endpoints, part.last_entry.size());
         ++endpoint)
      evidence.last_entry[endpoint] = std::max(evidence.last_entry[endpoint], part.last_entry[endpoint]);
  }
  Summary summary = final_summary(header, hosts, evidence);
  bool is_recounted = false;
  for (size_t at = 0; at < parts.size(); ++at) {
    if (const SyntheticTotals* const parting = parting_of(parts[at], parts, summary)) {
      count_only_until(*parting, hosts[at]);
      if (header.format >= 8)
        hosts[at].latest.totals.synthetic_skipped = skipped_with_the_rest(parts[at], parts, summary);
      is_recounted = true;
    }
    // Results of earlier formats keep the totals that they were saved with.
    if (summary.stop && summary.part_format >= 7) {
      count_handovers_until(summary.stop->time, parts[at], hosts[at]);
      is_recounted = true;
    }
  }
  if (is_recounted) summary = final_summary(header, hosts, evidence);
  summary.copies = sources.copies;
  std::ranges::move(warn_of_lost_output(sources, header, parts), std::back_inserter(summary.warnings));
  std::ranges::move(warn_of_other_sides(parts, summary), std::back_inserter(summary.warnings));
  if (std::optional<std::string> cause = why_no_demands(header, parts, summary))
    summary.warnings.push_back(std::move(*cause));
  return summary;
}

// A run's replay in the exact model. It has no parts if the run has not been checked.
struct ExactRun {
  explicit ExactRun(const ResultSources& sources)
      : parts(read_parts(sources.exact_parts)), header(header_of(sources, parts)) {
    if (!parts.empty()) summary = summarize({}, header, parts, {}, nullptr);
  }
  const Summary* if_checked() const { return parts.empty() ? nullptr : &summary; }
  SyntheticSide side_or(SyntheticSide own) const {
    return parts.empty() ? own : SyntheticSide{header, parts, summary};
  }

  std::vector<Part> parts;
  RunHeader header;
  Summary summary;  // Its real packets are not counted.
};

}  // namespace

Summary merge_result(const ResultSources& sources, const fs::path& folder, Selection selection) {
  std::vector<Part> file_parts;
  const std::vector<Part> parts = read_parts(sources.parts, &file_parts);
  const RunHeader header = header_of(sources, parts);
  const ExactRun exact(sources);
  fs::create_directories(folder / "apps");
  fs::remove(folder / "summary.json");

  auto tables = std::async(std::launch::async, [&] { write_tables(header, parts, folder, selection); });
  PacketTally packets = tally_packets(sources, header, parts, exact.parts, &folder, selection);
  tables.get();
  write_waits(header, parts, folder);
  write_stalls(header, parts, folder);
  if (selection.is_whole()) {
    if (header.record_pcap) write_captures(header, parts, folder / "pcap");
    write_app_files(file_parts, parts, folder / "apps");
    for (const fs::path& output : sources.outputs) add_format_4_mirror(output, file_parts, folder / "apps");
    add_mirrored_files(sources, header, folder);
    if (!sources.mirrors.empty() || header.format >= 10) add_log_ends(parts, folder / "apps");
  }

  Summary summary = summarize(sources, header, parts, std::move(packets), exact.if_checked());
  restore_host_states(summary, sources.saved_summary);
  const SyntheticSide side = exact.side_or({header, parts, summary});
  write_one_sides_tables(header, parts, summary, side, folder);
  summary.users = merge_users(side.header, side.parts, side.summary, &folder);
  if (selection.is_whole()) write_demands(side.header, side.parts, side.summary, folder);
  if (selection.is_whole()) write_loads(side.header, side.parts, side.summary, folder);
  if (selection.has_all_packets() || selection.has_hops()) write_answers(header, parts, summary, folder);
  for (const auto& [name, bytes] : sources.scenario) {
    if (name == kRoundingEntry) continue;
    OutputFile(inside(folder, name))
        .write(name == "scenario.toml" ? bytes + merge_changes(parts, summary) : bytes);
  }
  write_file(folder / "summary.json", to_json_as_saved(summary, sources.saved_summary));
  return summary;
}

Summary merge_summary(const ResultSources& sources) {
  const std::vector<Part> parts = read_parts(sources.parts);
  const RunHeader header = header_of(sources, parts);
  const ExactRun exact(sources);
  Summary summary = summarize(
      sources, header, parts,
      tally_packets(sources, header, parts, exact.parts, nullptr, Selection::excerpt()), exact.if_checked());
  const SyntheticSide side = exact.side_or({header, parts, summary});
  summary.users = merge_users(side.header, side.parts, side.summary, nullptr);
  return summary;
}

}  // namespace skein
