#include "apps/sandbox/early_copies.hh"

#include <fcntl.h>
#include <fmt/format.h>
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
      room_for_needed_(room),
      room_for_others_(std::min(room, kMostCopiedEarly)),
      looks_left_(kMostLooks) {}

void EarlyCopies::make(const FileDescriptor& original, const fs::path& place) {
  std::vector<File> files = writable_files(original, place);
  std::ranges::sort(files, {}, [](const File& file) {
    return std::pair{file.names.size() == 1, file.bytes};
  });
  const FileDescriptor overlay = hold_place(place);
  for (const auto& [bytes, names, must_copy] : files) {
    uintmax_t& room = must_copy ? room_for_needed_ : room_for_others_;
    if (must_copy && bytes > room && hold_on_same_mount(overlay, names.front())) {
      throw std::runtime_error(
          fmt::format("the sweep's runs change {}, so each needs its own copy, and the store has too little "
                      "room. Remove the "
                      "file or free some: see Scratch files in docs/sweep.md",
                      (place / names.front()).lexically_normal().string()));
    }
    if (bytes > room || (!must_copy && names.size() == 1 && may_change_outside(place / names.front())))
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

bool EarlyCopies::is_needed(const fs::path& file) const {
  return std::ranges::binary_search(spec_.unwatched.to_copy, file.native());
}

// Those that are needed, with all their names, and those of the shallowest entries.
std::vector<EarlyCopies::File> EarlyCopies::writable_files(const FileDescriptor& original,
                                                           const fs::path& place) {
  std::vector<File> files;
  std::map<std::pair<dev_t, ino_t>, size_t> positions;
  std::vector<fs::path> names = {"."};
  for (const fs::path file : spec_.unwatched.to_copy) {
    const bool is_anothers = which_ == Of::kLinkedFiles && is_at_or_below(file, spec_.working());
    if (is_at_or_below(file, place) && !is_anothers) names.push_back("." / file.lexically_relative(place));
  }
  const size_t first_found = names.size();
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
    } else if (S_ISREG(status.st_mode) &&
               (at < first_found ||
                ((status.st_mode & (S_IWUSR | S_IWGRP | S_IWOTH)) != 0 && !is_needed(whole)))) {
      const auto [known, is_new] = positions.try_emplace({status.st_dev, status.st_ino}, files.size());
      if (is_new) files.push_back({.bytes = static_cast<uintmax_t>(status.st_size)});
      files[known->second].names.push_back(name);
      files[known->second].is_needed |= at < first_found;
      if (at < first_found && status.st_nlink > 1) looks_left_ = SIZE_MAX;
    }
  }
  return files;
}

}  // namespace skein
