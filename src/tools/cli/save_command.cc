#include "tools/cli/options.hh"
#include "tools/cli/outcome.hh"

namespace skein {
namespace {

class SaveCommand final : public Command {
 public:
  explicit SaveCommand(CLI::App& app) {
    app.add_option("RUN", run_, "The run's id, or `last`")->required();
    add_cluster_option(app, cluster_);
  }

  ExitStatus run() override {
    Client client(cluster_);
    const StoredRun stored = client.adopt(run_);
    present(client, stored, stored.usual(), {});
    return stored.saved ? ExitStatus::kOk : ExitStatus::kIncomplete;
  }

 private:
  std::string run_;
  std::filesystem::path cluster_;
};

const Registration<SaveCommand> kSave{"save", "Make the draft of a run that is not saved its result"};

}  // namespace
}  // namespace skein
