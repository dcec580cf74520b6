#include "record/folder_watch.hh"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/files.hh"
#include "base/long_path.hh"
#include "record/part_file.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// The first has the boot's id and the look's number. It is overwritten in place, which a full disk allows.
constexpr const char *kLastLookFile = "last-look", *kShrunkFile = "shrunk";
constexpr std::chrono::seconds kBetweenNoteSyncs{1};

const std::string& this_boot() {
  static const std::string id = read_file("/proc/sys/kernel/random/boot_id");
  return id;
}

std::map<std::string, FileVersion> versions_under(const fs::path& folder) {
  std::map<std::string, FileVersion> found;
  for (std::vector<fs::path> unvisited{folder}; !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    struct stat facts {};
    if (::lstat(ShortPath(path).c_str(), &facts) < 0) continue;
    if (S_ISREG(facts.st_mode)) {
      found[path.lexically_relative(folder)] = version_of(facts);
    } else if (S_ISDIR(facts.st_mode)) {
      std::error_code error;
      std::ranges::move(paths_in(path, error), std::back_inserter(unvisited));
    }
  }
  return found;
}

// How many of the bytes the disk took. It opens the file if need be.
size_t write_note(FileDescriptor& file, const fs::path& path, int mode, std::string_view bytes) {
  if (!file) {
    const int opened = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | mode, 0600);
    if (opened < 0) return 0;
    file = FileDescriptor{opened, "open " + path.string()};
  }
  ::lseek(file.get(), 0, SEEK_SET);
  return static_cast<size_t>(std::max<ssize_t>(0, ::write(file.get(), bytes.data(), bytes.size())));
}

}  // namespace

FileVersion version_of(const struct stat& facts) {
  return {facts.st_ino, static_cast<uint64_t>(facts.st_size),
          facts.st_mtim.tv_sec * 1'000'000'000 + facts.st_mtim.tv_nsec};
}

std::shared_ptr<const FolderLook> FolderWatch::look() {
  FolderLook now{last_->number + 1, versions_under(folder_)};
  if (now.files != last_->files) {
    note(now);
    last_ = std::make_shared<FolderLook>(std::move(now));
  }
  sync_notes();
  return last_;
}

void FolderWatch::note(const FolderLook& look) {
  write_note(last_look_file_, folder_.parent_path() / kLastLookFile, 0,
             this_boot() + std::to_string(look.number));
  for (const auto& [path, before] : last_->files) {
    const auto found = look.files.find(path);
    if (found == look.files.end() || found->second.size < before.size)
      encoder_.add(FileOutdated{path, look.number});
  }
  if (!encoder_.plain().empty()) unwritten_ += encoder_.seal();
  if (unwritten_.empty()) return;
  unwritten_.erase(0, write_note(shrunk_file_, folder_.parent_path() / kShrunkFile, O_APPEND, unwritten_));
  is_synced_ = false;
}

// On another thread, so that a slow disk does not keep the output from its mirrors.
void FolderWatch::sync_notes() {
  const auto now = std::chrono::steady_clock::now();
  if (is_synced_ || now < next_sync_ ||
      (syncing_.valid() && syncing_.wait_for(Nanos{0}) == std::future_status::timeout))
    return;
  is_synced_ = true;
  next_sync_ = now + kBetweenNoteSyncs;
  syncing_ = std::async(std::launch::async | std::launch::deferred,
                        [file = shrunk_file_.get(), holder = folder_.parent_path()] {
                          ::fdatasync(file);
                          sync_path(holder);
                        });
}

std::vector<Record> notes_on_deserted(const fs::path& folder) {
  const fs::path last_look = folder.parent_path() / kLastLookFile,
                 shrunk = folder.parent_path() / kShrunkFile;
  std::map<std::string, uint64_t> latest;
  // Until a machine restarts, its kernel has all that was written, synced or not.
  if (const std::string text = fs::exists(last_look) ? read_file(last_look) : "";
      text.starts_with(this_boot())) {
    uint64_t look = 0;
    std::from_chars(text.data() + this_boot().size(), text.data() + text.size(), look);
    latest[""] = look + 1;
  }
  if (fs::exists(shrunk)) {
    const PartFile file(shrunk);
    BlockDecoder decoder;
    file.read({0, file.size()}, decoder, kKinds<FileOutdated>, [&](const Record& record) {
      const auto& outdated = std::get<FileOutdated>(record);
      latest[outdated.path] = outdated.before_look;
    });
  }
  std::vector<Record> all;
  all.reserve(latest.size());
  for (const auto& [path, look] : latest) all.emplace_back(FileOutdated{path, look});
  for (const auto& [path, version] : versions_under(folder))
    all.emplace_back(FileTime{path, version.modified});
  return all;
}

}  // namespace skein
