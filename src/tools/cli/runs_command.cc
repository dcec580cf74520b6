#include <fmt/format.h>

#include <algorithm>

#include "base/remark.hh"
#include "tools/cli/command.hh"
#include "tools/cli/options.hh"
#include "tools/client/client.hh"
#include "tools/client/progress.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

Json row_of(const std::string& run, const char* state, const std::string& summary_text) {
  const Json summary = summary_text.empty() ? Json::object() : Json::parse(summary_text);
  return {{"run", run},
          {"name", summary.value("name", "")},
          {"state", state},
          {"verdict", summary.value("verdict", "")},
          {"copies", 0},
          {"disks", 0},
          {"revisions", Json::array()}};
}

const char* state_of(const StoredRun& stored) {
  if (stored.standing == Standing::kRunning) return "running";
  if (stored.standing == Standing::kUnknown || stored.standing == Standing::kDisputed) return "unknown";
  return stored.saved ? "saved" : "not saved";
}

Json row_of(const StoredRun& stored) {
  const bool has_result = !stored.revisions.empty() && stored.standing != Standing::kDisputed;
  Json row = row_of(stored.run, state_of(stored), has_result ? stored.usual().summary : "");
  row["copies"] = stored.copies;
  row["disks"] = stored.disks;
  for (const Revision& revision : stored.revisions) row["revisions"].push_back(revision.id);
  return row;
}

void print_table(const Json& rows) {
  constexpr std::string_view kRow = "{:<30}  {:<9}  {:<10}  {:>6}  {:>5}  {:>9}  {}\n";
  fmt::print(kRow, "RUN", "STATE", "VERDICT", "COPIES", "DISKS", "REVISIONS", "NAME");
  for (const Json& row : rows) {
    fmt::print(kRow, row["run"].get<std::string>(), row["state"].get<std::string>(),
               row["verdict"].get<std::string>(), row["copies"].get<unsigned>(), row["disks"].get<unsigned>(),
               row["revisions"].size(), printable(row["name"]));
  }
}

class RunsCommand final : public Command {
 public:
  explicit RunsCommand(CLI::App& app) {
    app.add_flag("--json", json_, "Print JSON");
    add_cluster_option(app, cluster_);
  }

  ExitStatus run() override {
    Client client(cluster_);
    const std::vector<Status> running = client.running();
    std::vector<std::string> ids;
    ids.reserve(running.size());
    for (const Status& status : running) ids.push_back(status.run);
    const Listing listing = client.results().list(ids);

    Json rows = Json::array();
    for (const StoredRun& stored : listing.runs) rows.push_back(row_of(stored));
    for (const Status& status : running) {
      if (std::ranges::count(listing.removed, status.run) > 0) {
        remark("skein: run {} was removed, but a host that it lost is still in it; `skein stop` ends that\n",
               status.run);
      } else if (std::ranges::count(listing.runs, status.run, &StoredRun::run) == 0) {
        rows.push_back(row_of(status.run, "running", status.summary));
      }
    }
    for (Json& row : rows)
      row["may_be_removed"] = !listing.sight.has_every_removal && row["state"] != "running";
    json_ ? fmt::print("{}\n", rows.dump(2)) : print_table(rows);
    for (const std::string& note : notes_of(listing)) remark("skein: {}\n", note);
    return ExitStatus::kOk;
  }

 private:
  bool json_ = false;
  std::filesystem::path cluster_;
};

const Registration<RunsCommand> kRuns{"runs", "List the saved runs, and those under way"};

}  // namespace
}  // namespace skein
