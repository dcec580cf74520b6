#pragma once

#include <filesystem>
#include <system_error>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"
#include "base/ids.hh"
#include "base/temporary_folder.hh"

namespace skein {

// The TMPDIR among these KEY=VALUE, or nothing.
std::string temporary_folder_in(const std::vector<std::string>& environment);

// A host's side of the scratch files that one run has to itself: see cover_with_layers().
class Scratch {
 public:
  // The layers go beside `out_folder`, which stays the machine's. `temporary` is the applications' TMPDIR.
  Scratch(const std::filesystem::path& working_folder, const std::filesystem::path& out_folder,
          const std::filesystem::path& temporary, const Unwatched& unwatched, bool is_lent = false);

  const ScratchSpec& spec() const { return spec_; }
  // The one that was asked for, or an empty one if this machine lacks that.
  const std::filesystem::path& working_folder() const { return working_folder_; }

  // Moves the files that were made or changed in the working folder to scratch@HOST in the output folder, and
  // those in the temporary folders to scratch@HOST+tmp, under their whole paths. Each is made only if there
  // are any. Call it once the applications have gone. Returns the first error, having moved all that it can.
  // scratch@HOST+uncopied lists any changed_without_copies().
  std::error_code keep(const FileDescriptor& layers, HostId host) const;

 private:
  TemporaryFolder room_;
  std::filesystem::path working_folder_;
  ScratchSpec spec_;
};

// What those lists name, in a result's folder.
std::vector<std::string> uncopied_files_in(const std::filesystem::path& result);

// A sandbox's, for an outsider to share.
struct LentScratch {
  const Scratch* scratch = nullptr;  // Null if it has none.
  std::span<const FileDescriptor> layers;
};

}  // namespace skein
