#include "results/merge/output_warnings.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hh"
#include "results/merge/mirrored_files.hh"

namespace skein {
namespace {

using MirroredEntries = std::map<std::string, std::vector<MirroredEntry>>;

// A summary is text for people, and a file's name may be any bytes.
std::string readable_path(std::string_view path) {
  constexpr size_t kLongest = 120;
  std::string text(path.substr(0, kLongest));
  std::ranges::replace_if(
      text, [](unsigned char each) { return each < ' ' || each > '~'; }, '?');
  return "apps/" + text + (path.size() > kLongest ? "..." : "");
}

// The rest of a sentence on mirrors that stand in for a disk.
std::string describe_stand_ins(const MirroredEntries& entries) {
  RunTime earliest = kNever;
  uint64_t untold = 0;
  std::vector<std::string> lacking, unchecked;
  for (const auto& [name, copies] : entries) {
    const FilesLook& look = copies.front().mirror->index.look();
    if (!is_log_path(name)) earliest = std::min(earliest, look.time);
    untold = std::max(untold, look.untold);
    for (const auto& [path, file] : copies.front().files) {
      if (is_lacking(*file)) lacking.push_back(readable_path(path));
      if (file->copy == FileState::Copy::kUnchecked) unchecked.push_back(readable_path(path));
    }
  }
  if (earliest == kNever) earliest = entries.begin()->second.front().mirror->index.look().time;
  std::string text = fmt::format("; they date from {:.1f} s", to_seconds(earliest.time_since_epoch()));
  if (!lacking.empty()) text += fmt::format(", and lack the latest of {}", first_few(lacking));
  if (!unchecked.empty()) text += fmt::format(", and may mix versions of {}", first_few(unchecked));
  if (untold > 0) text += fmt::format(", and had yet to hear of changes to {} files", untold);
  return fmt::format("{}; see {}", text, kMirroredTable);
}

}  // namespace

// Only a host that ends its part can have stored all that its applications wrote.
std::vector<std::string> warn_of_lost_output(const ResultSources& sources, const RunHeader& header,
                                             std::span<const Part> parts) {
  std::vector<std::string> warnings;
  if (header.format < 4 || !sources.with_files) return warnings;
  const bool is_format_4 = header.format == 4;
  for (size_t at = 0; at < header.hosts.size(); ++at) {
    const auto host = static_cast<HostId>(at);
    const bool has_ended = std::ranges::any_of(
        parts, [&](const Part& part) { return part.facts.host == host && part.facts.ended; });
    const MirroredEntries mirrored = choose_mirrors(sources.mirrors, host);
    const auto warn = [&](const std::string& what) {
      warnings.push_back(fmt::format("the output of host {}'s applications {}", header.hosts[at], what));
    };
    if (sources.rescued_files.contains(host)) {
      const std::string beside =
          mirrored.empty() ? ""
                           : fmt::format("; {} lists anything else that its mirrors had", kMirroredTable);
      if (!has_ended) {
        warn("is what was left when it died, and may lack its end" + beside);
      } else if (!is_format_4) {
        warn("was stored after the run, and may lack its end if that machine lost power meanwhile" + beside);
      }
    } else if ((*sources.with_files)[at]) {
      if (!has_ended && !is_format_4) warn("may have gaps, which its lost records would have named");
    } else if (is_format_4 ? sources.with_output[at] : !mirrored.empty()) {
      warn("is what its mirrors had, and may lack its end" +
           (is_format_4 ? "" : describe_stand_ins(mirrored)));
    } else if (!has_ended && std::ranges::count(header.host_of_endpoint, host) > 0) {
      warnings.push_back(
          fmt::format("if host {} ran applications, their output is missing", header.hosts[at]));
    }
  }
  return warnings;
}

}  // namespace skein
