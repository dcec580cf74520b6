#pragma once

#include <optional>

#include "cluster/archive/folders.hh"
#include "tools/cli/options.hh"
#include "tools/client/client.hh"

namespace skein {

// RUN and --cluster, for commands that read a result's files. RUN is a folder, or else a stored run.
class ResultOptions {
 public:
  explicit ResultOptions(CLI::App& app) {
    app.add_option("RUN", run_, "A run's id, `last`, or a result's folder")->required();
    add_cluster_option(app, cluster_);
  }

  bool is_folder() const { return std::filesystem::is_directory(run_); }

  // Where the files are. Those selected of a stored run go into a folder that lasts as long as this object.
  std::filesystem::path open(Selection selection) {
    if (is_folder()) return run_;
    Client client(cluster_);
    const StoredRun stored = selection.only_packet() ? client.find(run_) : client.settle(run_);
    const TemporaryFolder parts(std::filesystem::temp_directory_path());
    std::filesystem::path folder =
        fetched_.emplace(std::filesystem::temp_directory_path()).path() / stored.run;
    merge_result(gather(client.results(), stored.run, stored.usual(), parts, selection), folder, selection);
    return folder;
  }

 private:
  std::string run_;
  std::filesystem::path cluster_;
  std::optional<TemporaryFolder> fetched_;
};

}  // namespace skein
