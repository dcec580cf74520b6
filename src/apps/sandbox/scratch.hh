#pragma once

#include <filesystem>
#include <system_error>

#include "apps/sandbox/copied_tree.hh"
#include "apps/sandbox/folder_rules.hh"
#include "apps/sandbox/folder_survey.hh"
#include "apps/sandbox/spec.hh"
#include "base/ids.hh"
#include "base/temporary_folder.hh"

namespace skein {

// The TMPDIR among these KEY=VALUE, or nothing.
std::string temporary_folder_in(const std::vector<std::string>& environment);

// The files that one run of a sweep has to itself on a host: a copy of the scenario's folder, and empty
// temporary folders.
class Scratch {
 public:
  // They go beside `out_folder`, which stays the machine's, unless that disk runs no programs or has little
  // room. `temporary` is the applications' TMPDIR.
  Scratch(const std::filesystem::path& working_folder, const std::filesystem::path& out_folder,
          const std::filesystem::path& temporary, const FolderRules& rules);

  // For mount_scratch().
  const ScratchSpec& spec() const { return spec_; }
  // The one that was asked for, or an empty one if this machine lacks that.
  const std::filesystem::path& working_folder() const { return working_folder_; }

  // Moves the files that were made or changed in the working folder to scratch@HOST in the output folder, and
  // those in the temporary folders to scratch@HOST+tmp, under their whole paths. Call it once the
  // applications have gone. Returns the first error, having moved all that it can.
  std::error_code keep(HostId host) const;

 private:
  bool covers(const std::filesystem::path& path) const;
  std::filesystem::path open_way_to(const std::filesystem::path& path);
  void show_in_place(const std::filesystem::path& path, bool is_read_only);

  std::filesystem::path out_folder_;
  FolderSurvey survey_;
  TemporaryFolder room_;
  CopiedTree tree_;
  std::filesystem::path working_folder_;
  std::vector<std::filesystem::path> own_folders_;
  ScratchSpec spec_;
};

// Puts a run's scratch files in their places, in the caller's mount namespace.
void mount_scratch(const ScratchSpec& spec);

}  // namespace skein
