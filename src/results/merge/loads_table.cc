#include "results/merge/loads_table.hh"

#include "base/csv_writer.hh"
#include "results/merge/output_file.hh"
#include "results/merge/parted_totals.hh"
#include "results/merge/windows.hh"
#include "results/verdict/names.hh"

namespace skein {

void write_loads(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                 const std::filesystem::path& folder) {
  if (!header.record_loads) {
    std::filesystem::remove(folder / "loads.csv");
    return;
  }
  OutputFile file(folder / "loads.csv");
  file.write("time_ns,span_ns,from,to,rate_bps,packets,bytes,drops,dropped_bytes,queue_ns\n");
  const Cells cells(header);
  // Hosts that stood still for a silent one take its links over from well before they gave it up.
  std::array<RunTime, kMaxHosts> up_until{};
  for (const HostId host : hosts_in(first_hosts(summary.hosts.size()))) {
    up_until[index_of(host)] =
        std::min(summary.hosts[index_of(host)].down_at.value_or(kNever), handed_on_at(host, parts, summary));
  }
  const auto format = [&](const std::vector<Written<LinkLoads>>& shares) {
    std::string rows;
    for (auto share = shares.begin(); share != shares.end();) {
      const RunTime start = share->record.start, end = share->record.end;
      std::vector<LinkLoad> links;
      for (; share != shares.end() && share->record.start == start; ++share) {
        if (end <= up_until[index_of(share->host)])
          std::ranges::copy(share->record.links, std::back_inserter(links));
      }
      add_up(links);
      for (const auto& [from, to, tally, rate_bps, queue] : links) {
        append_row(rows, start, end - start, cells(from), cells(to),
                   rate_bps > 0 ? std::optional{rate_bps} : std::nullopt, tally.packets, tally.bytes,
                   tally.drops, tally.dropped_bytes, queue);
      }
    }
    return rows;
  };
  merge_table<LinkLoads>(
      parts, [](const LinkLoads& share) { return share.start; }, format,
      [&](const std::string& rows) { file.write(rows); });
}

}  // namespace skein
