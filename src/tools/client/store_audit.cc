#include "tools/client/store_audit.hh"

#include <fmt/format.h>

#include "tools/client/in_parallel.hh"

namespace skein {

std::vector<std::string> trouble_from_each(const HostDirectory& directory, const ControlMessage& request) {
  const std::vector<Done> answers = in_parallel(directory.size(), [&](size_t host) {
    try {
      return directory.ask_patiently<Done>(*directory.connect(host), request);
    } catch (const std::runtime_error& error) {
      return Done{{error.what()}};
    }
  });
  std::vector<std::string> trouble;
  for (size_t host = 0; host < answers.size(); ++host) {
    for (const std::string& note : answers[host].notes)
      trouble.push_back(directory.cluster().hosts[host].name + ": " + note);
  }
  return trouble;
}

std::vector<std::string> broken_results(const Listing& listing) {
  std::vector<std::string> lines;
  for (const StoredRun& stored : listing.runs) {
    if (stored.standing != Standing::kLost) continue;
    lines.push_back(
        fmt::format("{}; bring back a host or a backup that has it, or give it up with `skein rm {}`",
                    stored.notes.at(0), stored.run));
  }
  return lines;
}

std::set<std::string> saved_runs_in(const Listing& listing) {
  std::set<std::string> runs;
  for (const StoredRun& stored : listing.runs) {
    if (stored.saved) runs.insert(stored.run);
  }
  return runs;
}

}  // namespace skein
