#include <fmt/format.h>

#include "base/remark.hh"
#include "tools/cli/options.hh"
#include "tools/cli/outcome.hh"

namespace skein {
namespace {

class FetchCommand final : public Command {
 public:
  explicit FetchCommand(CLI::App& app) {
    app.add_option("RUN", run_, "The run's id, or `last`")->required();
    app.add_option("--out", out_, "Where the result's files go")->required()->type_name("DIR");
    app.add_option("--revision", revision_, "A revision's id, or `latest`; by default, the one first saved");
    add_cluster_option(app, cluster_);
  }

  ExitStatus run() override {
    check_result_folder(out_);
    Client client(cluster_);
    StoredRun stored = client.settle(run_, revision_ == "latest");
    const Revision& revision = stored.revision(revision_);
    const bool is_later = stored.standing == Standing::kFixed && revision.id != stored.usual().id;
    if (is_later) client.keep_revision(stored, revision.id);
    present(client, stored, revision, out_);
    if (revision_.empty() && revision.id != stored.revisions.back().id) {
      remark("skein: more of this run has turned up since; `--revision latest` includes it\n");
    }
    // The run's result is given with 0 even from its last copy. Its client was told whether it was saved.
    const bool is_short = stored.standing == Standing::kDraft || (is_later && !stored.saved);
    return is_short ? ExitStatus::kIncomplete : ExitStatus::kOk;
  }

 private:
  std::string run_, revision_;
  std::filesystem::path out_, cluster_;
};

const Registration<FetchCommand> kFetch{"fetch", "Write a saved result's files into a folder"};

}  // namespace
}  // namespace skein
