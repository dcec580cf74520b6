#include "results/merge/waits_table.hh"

#include <fmt/format.h>

#include "base/csv_writer.hh"
#include "results/merge/output_file.hh"
#include "results/merge/windows.hh"
#include "results/verdict/names.hh"

namespace skein {

void write_waits(const RunHeader& header, std::span<const Part> parts, const std::filesystem::path& folder) {
  if (header.format < 3) return;
  OutputFile file(folder / "waits.csv");
  std::string heading =
      "second,host,span_ns,behind_ns,workers_ns,edge_ns,link_state_ns,peers_ns,busiest_load,mean_load,stolen_"
      "ns";
  for (const std::string& peer : header.hosts) heading += ',' + csv_cell(fmt::format("peer_{}_ns", peer));
  const bool has_lead = header.background.has_lead() && !header.offline;
  file.write(heading + (has_lead ? ",lead_left_ns\n" : "\n"));

  const Cells cells(header);
  const auto format = [&](const std::vector<Written<Waits>>& records) {
    std::string rows;
    for (const auto& written : records) {
      const Waits& waits = written.record;
      append_row(rows, waits.second(), cells(written.host), waits.span, waits.behind, waits.for_workers,
                 waits.for_edge, waits.for_link_state, waits.for_peers(),
                 fmt::format("{:.3f}", waits.busiest_load), fmt::format("{:.3f}", waits.mean_load),
                 waits.stolen);
      rows.pop_back();
      for (size_t peer = 0; peer < std::min<size_t>(header.hosts.size(), kMaxHosts); ++peer)
        append_cell(rows += ',', waits.for_peer[peer]);
      if (has_lead) rows += ',';
      if (waits.has_lead()) append_cell(rows, waits.lead_left);
      rows += '\n';
    }
    return rows;
  };
  merge_table<Waits>(
      parts, [](const Waits& waits) { return waits.second(); }, format,
      [&](const std::string& rows) { file.write(rows); });
}

void write_stalls(const RunHeader& header, std::span<const Part> parts, const std::filesystem::path& folder) {
  if (header.format < 6) return;
  OutputFile file(folder / "stalls.csv");
  file.write("time_ns,host,length_ns,endpoints\n");
  const Cells cells(header);
  std::array<unsigned, kMaxHosts> endpoints{};
  for (const HostId host : header.host_of_endpoint) ++endpoints.at(index_of(host));
  const auto format = [&](const std::vector<Written<HostStall>>& records) {
    std::string rows;
    for (const auto& [host, stall] : records)
      append_row(rows, stall.time, cells(host), stall.length, endpoints.at(index_of(host)));
    return rows;
  };
  merge_table<HostStall>(
      parts, [](const HostStall& stall) { return stall.time; }, format,
      [&](const std::string& rows) { file.write(rows); });
}

}  // namespace skein
