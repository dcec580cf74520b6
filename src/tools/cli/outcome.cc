#include "tools/cli/outcome.hh"

#include <fmt/format.h>

#include "tools/client/progress.hh"

namespace skein {
namespace {

void announce(const StoredRun& run, const Revision& revision) {
  fmt::print("{}", describe_summary(nlohmann::json::parse(revision.summary)));
  const std::string outlook =
      run.standing == Standing::kDraft
          ? "; this is a draft, and the result may differ; " + advice_to_adopt(run.run)
          : "; hosts copy it once they can";
  const bool share_disks = run.disks > 0 && run.disks < run.copies;
  const std::string disks =
      share_disks ? fmt::format(" on {} disk{}", run.disks, run.disks == 1 ? "" : "s") : "";
  fmt::print("{}: run {}, revision {}, {} {}{}{}\n", run.saved ? "saved" : "not saved", run.run, revision.id,
             run.copies, run.copies == 1 ? "copy" : "copies", disks, run.saved ? "" : outlook);
  std::fflush(stdout);
}

}  // namespace

// A user who reads "saved" may switch the cluster off, so the parts are downloaded first.
ExitStatus present(Client& client, const StoredRun& run, const Revision& revision,
                   const std::filesystem::path& folder, bool strict, bool is_quiet) {
  const auto tell = [&] {
    if (!is_quiet) announce(run, revision);
  };
  if (folder.empty()) {
    tell();
  } else {
    try {
      client.fetch(run, revision, folder, tell);
    } catch (const RunRemoved&) {
      throw;
    } catch (const std::runtime_error& error) {
      const std::string why = fmt::format("cannot write run {} to {}: {}; `skein fetch` tries again", run.run,
                                          folder.string(), error.what());
      if (dynamic_cast<const NotSaved*>(&error) != nullptr) throw NotSaved(why);
      throw std::runtime_error(why);
    }
    if (!is_quiet) fmt::print("written to {}\n", folder.string());
  }
  return run.saved ? static_cast<ExitStatus>(exit_status_of_json(revision.summary, strict))
                   : ExitStatus::kIncomplete;
}

}  // namespace skein
