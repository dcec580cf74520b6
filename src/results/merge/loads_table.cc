#include "results/merge/loads_table.hh"

#include "base/csv_writer.hh"
#include "results/merge/output_file.hh"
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
  const auto up_until = [&](HostId host) {
    return index_of(host) < summary.hosts.size() ? summary.hosts[index_of(host)].down_at.value_or(kNever)
                                                 : RunTime{};
  };
  const auto format = [&](const std::vector<Written<LinkLoads>>& shares) {
    std::string rows;
    for (auto share = shares.begin(); share != shares.end();) {
      const RunTime start = share->record.start, end = share->record.end;
      std::vector<LinkLoad> links;
      for (; share != shares.end() && share->record.start == start; ++share) {
        if (end <= up_until(share->host)) std::ranges::copy(share->record.links, std::back_inserter(links));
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
