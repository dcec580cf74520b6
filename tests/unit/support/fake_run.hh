#pragma once

#include <fmt/format.h>

#include <deque>
#include <sstream>

#include "base/files.hh"
#include "record/block.hh"
#include "results/merge/merge.hh"
#include "support/scratch_folder.hh"

namespace skein {

constexpr RunTime at_ms(int64_t milliseconds) { return run_time(milliseconds * 1'000'000); }

// Writes the parts of a made-up run. Host N has satellite `s/0/N` and endpoint `eN`.
class FakeRun {
 public:
  struct Host {
    void add(const Record& record) { encoder.add(record); }
    void seal() { bytes += encoder.seal(); }
    void checkpoint(RunTime time) {
      add(Checkpoint{time, totals});
      seal();
    }
    void end(RunTime time = at_ms(2000)) {
      checkpoint(time);
      add(PartEnd{time});
      seal();
    }

    BlockEncoder encoder;
    std::string bytes;
    Totals totals;
    uint64_t entered = 0;
  };

  explicit FakeRun(unsigned host_count, const std::function<void(RunHeader&)>& adjust = {},
                   uint32_t format = kPartFormat)
      : hosts(host_count) {
    RunHeader header{.run = "fake",
                     .start_unix_ns = 1'700'000'000'000'000'000,
                     .name = "a run",
                     .duration = std::chrono::seconds{2},
                     .epoch = std::chrono::milliseconds{100},
                     .satellites = host_count,
                     .endpoints = host_count};
    for (unsigned host = 0; host < host_count; ++host) {
      header.hosts.push_back(fmt::format("h{}", host));
      header.node_names.push_back(fmt::format("s/0/{}", host));
      header.host_of_satellite.push_back(static_cast<HostId>(host));
    }
    header.host_of_endpoint = header.host_of_satellite;
    for (unsigned host = 0; host < host_count; ++host) header.node_names.push_back(fmt::format("e{}", host));
    if (adjust) adjust(header);
    for (unsigned host = 0; host < host_count; ++host) {
      hosts[host].add(PartStart{.format = format, .host = static_cast<HostId>(host)});
      hosts[host].add(header);
      hosts[host].seal();
    }
  }

  NodeId endpoint(unsigned host) const { return static_cast<NodeId>(hosts.size() + host); }

  Entry enter(unsigned from, unsigned to, RunTime sent) {
    Host& host = hosts[from];
    const Entry entry{packet_id(static_cast<HostId>(from), ++host.entered),
                      endpoint(from),
                      endpoint(to),
                      17,
                      1000,
                      2000,
                      100,
                      sent};
    host.add(entry);
    ++host.totals.real.offered;
    return entry;
  }

  // After 10 ms of propagation and 1 ms of waiting.
  void deliver(const Entry& entry, Nanos error = Nanos{50'000}) {
    Host& host = hosts[index_of(entry.to) - hosts.size()];
    const Nanos propagation{10'000'000}, wait{1'000'000};
    const RunTime due = entry.sent + propagation + wait;
    host.add(
        Ending{entry, Fate::kDelivered, Detail::kNone, entry.to, due, due + error, 2, propagation, wait});
    ++host.totals.real.delivered;
    if (error > kLateAfter) ++host.totals.real_late;
  }

  void end_all() {
    for (Host& host : hosts) host.end();
  }

  ResultSources sources() const {
    ResultSources sources{.run = "fake",
                          .scenario = {{"scenario.toml", "seed = 1\n"}, {"inputs/a.csv", "a\n"}}};
    for (const Host& host : hosts) {
      sources.parts.push_back({scratch / fmt::format("{}.part", sources.parts.size())});
      write_file(sources.parts.back().path, host.bytes);
    }
    if (proof) {
      BlockEncoder encoder;
      for (const Ending& exact : *proof) encoder.add(exact);
      encoder.add(PartEnd{kNever});
      write_file(sources.proof = scratch / "proof", encoder.seal());
    }
    return sources;
  }

  Summary merge() const { return merge_result(sources(), scratch / "out"); }

  // A merged table without its heading.
  std::vector<std::string> rows(const std::string& table) const {
    std::istringstream text(read_file(scratch / "out" / table));
    std::vector<std::string> lines;
    for (std::string line; std::getline(text, line);) lines.push_back(line);
    return {lines.begin() + 1, lines.end()};
  }

  std::deque<Host> hosts;
  std::optional<std::vector<Ending>> proof;  // The packets that a replay ended otherwise.
  ScratchFolder scratch;
};

inline std::map<std::string, std::string> files_under(const std::filesystem::path& folder) {
  std::map<std::string, std::string> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder))
    if (entry.is_regular_file()) files[entry.path().lexically_relative(folder)] = read_file(entry.path());
  return files;
}

}  // namespace skein
