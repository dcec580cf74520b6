#pragma once

#include "tools/client/client.hh"
#include "tools/view/follower.hh"
#include "tools/view/view_server.hh"

namespace skein {

// The web page and metrics of a run.
class LiveView {
 public:
  // Listens at once, and says where on stderr. Throws InputError.
  explicit LiveView(const std::string& address);
  // Lingers a moment if a page has yet to hear of the run's end.
  ~LiveView();

  // Shows this run for as long as the result is kept.
  std::unique_ptr<RunFollower> follow(const HostDirectory& directory, const std::string& run);
  // `summary` is the saved result's.
  void show_end(const std::string& summary) { board_.post(Board::Stage::kEnded, summary); }

  // Shows the run with this id, or with "" each run in turn, until it is interrupted.
  void show_runs(const std::filesystem::path& cluster_file, const std::string& run);

 private:
  // The run on show, until it is certain how that ended.
  struct Unsettled {
    std::string run;
    std::optional<Deadline> result_due;  // Once it is certain that the hosts saw it through.
    bool is_shown_from_parts = false;
  };

  // Returns whether that is final.
  bool show_end_of(const Client& client, Unsettled& shown);
  void show_run(const Client& client, const HostDirectory& directory, const std::string& run);

  Board board_;
  ViewServer server_;
  std::optional<RunFollower> follower_;  // Of show_runs.
};

}  // namespace skein
