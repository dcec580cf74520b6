#include "apps/sandbox/early_copies.hh"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>

#include "apps/sandbox/layers.hh"
#include "apps/sandbox/mount_calls.hh"
#include "apps/sandbox/scratch_survey.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kMostCopiedEarly = 256 << 20;
// These have room of their own, and little, since a large one is usually an input.
constexpr uintmax_t kMostReadOnly = 32 << 20;

// An overlay holds the original of each copy, so a host that removed one to make room would gain none.
bool is_a_store(const std::vector<fs::path>& entries) {
  return std::ranges::any_of(entries, [](const fs::path& entry) { return entry.filename() == "store.lock"; });
}

// Without O_NONBLOCK, another program's lease would hold this up.
bool opens_for(int use, const FileDescriptor& folder, const fs::path& name) {
  const FileDescriptor file = hold_on_same_mount(folder, name);
  const int opened = file ? open(path_of_held(file).c_str(), use | O_NONBLOCK | O_CLOEXEC) : -1;
  return opened >= 0 && close(opened) == 0;
}

// Others may write in the original, so no step follows a symbolic link out of the overlay.
void link_again(const FileDescriptor& overlay, const fs::path& copied, const fs::path& name) {
  constexpr const char* kDraft = ".skein-link";
  const FileDescriptor from = hold_on_same_mount(overlay, copied.parent_path()),
                       to = hold_on_same_mount(overlay, name.parent_path());
  struct stat folder {};
  if (!from || !to || fstat(to.get(), &folder) < 0 ||
      linkat(from.get(), copied.filename().c_str(), to.get(), kDraft, 0) < 0)
    return;
  if (renameat(to.get(), kDraft, to.get(), name.filename().c_str()) < 0) unlinkat(to.get(), kDraft, 0);
  utimensat(to.get(), ".", std::array{folder.st_atim, folder.st_mtim}.data(), 0);
}

}  // namespace

EarlyCopies::EarlyCopies(const ScratchSpec& spec, Of which, uintmax_t room)
    : spec_(spec),
      which_(which),
      bytes_left_(std::min(room, kMostCopiedEarly)),
      read_only_bytes_left_(std::min(room / 8, kMostReadOnly)),
      looks_left_(kMostLooks) {}

void EarlyCopies::make(const FileDescriptor& original, const fs::path& place) {
  std::vector<File> files = files_below(original, place);
  std::ranges::sort(files, {}, [](const File& file) {
    return std::pair{file.names.size() == 1, file.bytes};
  });
  const FileDescriptor overlay = hold_place(place);
  for (const auto& [bytes, names, is_read_only] : files) {
    uintmax_t& room = is_read_only ? read_only_bytes_left_ : bytes_left_;
    if (bytes > room || ((is_read_only || names.size() == 1) && may_change_outside(place / names.front())))
      continue;
    if (!opens_for(O_RDONLY, original, names.front()) || !opens_for(O_WRONLY, overlay, names.front()))
      continue;
    room -= bytes;
    for (const fs::path& name : std::span{names}.subspan(1)) link_again(overlay, names.front(), name);
  }
}

bool EarlyCopies::may_change_outside(const fs::path& file) const {
  return which_ == Of::kLinkedFiles ||
         spec_.unwatched.contains(file.lexically_normal().lexically_relative(spec_.working()));
}

// Of the shallowest entries. A copy that its owner cannot read could not be shown to be unchanged.
std::vector<EarlyCopies::File> EarlyCopies::files_below(const FileDescriptor& original,
                                                        const fs::path& place) {
  std::vector<File> files;
  std::map<std::pair<dev_t, ino_t>, size_t> positions;
  std::vector<fs::path> names = {"."};
  for (size_t at = 0; at < names.size(); ++at) {
    const fs::path name = names[at], whole = (place / name).lexically_normal();
    if (at > 0 && (whole == spec_.working() || whole == folder_of_runs(spec_))) continue;
    const FileDescriptor entry = hold_on_same_mount(original, name);
    struct stat status {};
    if (!entry || fstat(entry.get(), &status) < 0) continue;
    if (S_ISDIR(status.st_mode)) {
      std::vector<fs::path> inside;
      std::error_code hidden;
      for (fs::directory_iterator next{path_of_held(entry), hidden}, end;
           !hidden && next != end && inside.size() < looks_left_; next.increment(hidden))
        inside.push_back(name / next->path().filename());
      if (at > 0 && (is_output_of_skein(inside) || is_a_store(inside))) continue;
      looks_left_ -= inside.size();
      std::ranges::move(inside, std::back_inserter(names));
    } else if (S_ISREG(status.st_mode) && (status.st_mode & S_IRUSR) != 0) {
      const auto [known, is_new] = positions.try_emplace({status.st_dev, status.st_ino}, files.size());
      if (is_new)
        files.push_back({.bytes = static_cast<uintmax_t>(status.st_size),
                         .is_read_only = (status.st_mode & (S_IWUSR | S_IWGRP | S_IWOTH)) == 0});
      files[known->second].names.push_back(name);
    }
  }
  return files;
}

}  // namespace skein
