#include "tools/client/result_folder.hh"

#include <fmt/format.h>

#include <future>
#include <vector>

#include "base/files.hh"
#include "base/folder_lock.hh"
#include "base/mapped_file.hh"
#include "base/temporary_folder.hh"
#include "results/report/report.hh"
#include "tools/client/own_files.hh"
#include "tools/client/working_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolderRemedy = "move it away, or choose another folder";

// All that a result's folder may hold. The first is removed first, and comes back last.
const std::vector<std::string>& result_entries() {
  static const std::vector<std::string> entries{"summary.json",
                                                "scenario.toml",
                                                "inputs",
                                                "apps",
                                                "pcap",
                                                "report.html",
                                                "delays.csv",
                                                "epochs.csv",
                                                "flows.csv",
                                                "hops.csv",
                                                "handovers.csv",
                                                "links.csv",
                                                "nodes.csv",
                                                "notices.csv",
                                                "packets.csv",
                                                "places.csv",
                                                "paths.csv",
                                                "seconds.csv",
                                                "waits.csv",
                                                "buckets.csv",
                                                "mirrored.csv",
                                                "users.csv",
                                                "loads.csv",
                                                "demands.csv",
                                                "answers.bin",
                                                "exact_check.csv",
                                                "stalls.csv",
                                                "handovers_after_end.csv",
                                                kWorkingFolderFile};
  return entries;
}

[[noreturn]] void refuse_unwritable(const fs::path& folder, const std::system_error& error) {
  throw InputError(
      fmt::format("cannot write to {}: {}; choose another folder", folder.string(), error.code().message()));
}

}  // namespace

void check_result_folder(const fs::path& folder) {
  if (!fs::exists(folder)) return;
  if (!fs::is_directory(folder)) throw InputError(fmt::format("{} is not a folder", folder.string()));
  const FolderLock exclusive{folder};
  OwnFiles(folder).check(result_entries(), kFolderRemedy);
}

void make_result_folder(const fs::path& folder) {
  try {
    check_result_folder(folder);
    fs::create_directories(folder);
    check_call(::access(folder.c_str(), W_OK), "access");
  } catch (const std::system_error& error) {
    refuse_unwritable(folder, error);
  }
}

// What is missing is made aside, since another command may be about to use it.
void try_result_folder(const fs::path& folder) {
  try {
    const fs::path whole = fs::weakly_canonical(fs::absolute(folder));
    fs::path present = whole;
    while (!fs::exists(fs::symlink_status(present))) present = present.parent_path();
    if (present == whole) return make_result_folder(folder);
    const TemporaryFolder aside(present);
    fs::create_directories(aside.path() / whole.lexically_relative(present));
  } catch (const std::system_error& error) {
    refuse_unwritable(folder, error);
  }
}

void write_result_folder(const fs::path& folder, const WriteDraft& write, const WriteDraft& add) {
  make_result_folder(folder);
  const TemporaryFolder draft(folder);
  write(draft.path());
  auto sealing = std::async(std::launch::async, OwnFiles::seal, draft.path(), entries_in(draft.path()));
  if (add) add(draft.path());
  sealing.wait();
  const FolderLock exclusive{folder};
  OwnFiles(folder).replace(result_entries(), draft.path(), kFolderRemedy, sealing.get());
}

void write_report_file(const fs::path& file, std::string_view page) {
  const fs::file_status status = fs::symlink_status(file);
  if (fs::exists(status) && !fs::is_regular_file(status)) {
    throw InputError(
        fmt::format("{} is not an ordinary file; remove it, or name another file with --out", file.string()));
  }
  // An empty file may be from mktemp.
  if (fs::exists(status) && !fs::is_empty(file) && !is_unchanged_report(MappedFile(file).bytes())) {
    OwnFiles(fs::absolute(file).parent_path())
        .check(std::vector<std::string>{file.filename()}, "remove it, or name another file with --out");
    // Any other file that skein lists is part of a result.
    if (file.filename() != "report.html")
      throw InputError(fmt::format("{} is part of a result; name another file with --out", file.string()));
  }
  replace_file(file, page);
}

void write_report_through(const fs::path& file, std::string_view page) {
  if (fs::exists(file) && (!fs::is_regular_file(file) || fs::is_empty(file))) return write_file(file, page);
  write_report_file(fs::weakly_canonical(fs::absolute(file)), page);
}

}  // namespace skein
