#include "tools/sweep/file_list.hh"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <map>
#include <memory>

#include "apps/sandbox/folder_survey.hh"
#include "base/errors.hh"
#include "base/long_path.hh"
#include "base/text.hh"
#include "results/report/report.hh"
#include "tools/sweep/own_outputs.hh"
#include "tools/sweep/sweep_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// The journal's "A sweep is told" has what these cost.
constexpr size_t kMostListed = 500'000, kMostFilesRead = 20'000;
constexpr off_t kMostBytesRead = off_t{512} << 20;
// Some file systems keep times to 2 s, so a file that is newer than that may change again under one stamp.
constexpr int64_t kCoarsestTimeNs = 2'000'000'000;

using FileId = std::pair<dev_t, ino_t>;

FileId id_of(const struct stat& status) { return {status.st_dev, status.st_ino}; }

int64_t nanos_of(const timespec& time) { return time.tv_sec * int64_t{1'000'000'000} + time.tv_nsec; }

uint64_t never_zero(uint64_t digest) { return std::max<uint64_t>(digest, 1); }

bool is_in_folder(std::string_view path) { return !path.starts_with('/') && !lies_within(path, ".."); }

bool matches_any(const std::set<std::string>& patterns, const std::string& path) {
  return std::ranges::any_of(patterns,
                             [&](const std::string& pattern) { return matches_pattern(pattern, path); });
}

// Of the path, and of each folder on the way to it.
template <typename Test>
bool any_level(std::string_view path, const Test& test) {
  for (size_t end = 0; end != std::string_view::npos;) {
    end = path.find('/', end + 1);
    if (test(std::string{path.substr(0, end)})) return true;
  }
  return false;
}

// 0 if it cannot be read, and nothing for a page that `skein report` wrote.
std::optional<uint64_t> content_of(const fs::path& path, bool is_executable) {
  const int opened = ::open(ShortPath(path).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (opened < 0) return 0;
  const FileDescriptor file{opened, "open"};
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state{XXH3_createState(), &XXH3_freeState};
  XXH3_64bits_reset_withSeed(state.get(), is_executable ? 1 : 0);
  const bool is_page = path.extension() == ".html";
  std::string page;
  std::array<char, 1 << 16> piece;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (ssize_t count = 0; (count = ::read(file.get(), piece.data(), piece.size())) != 0;) {
    if (count < 0) return 0;
    XXH3_64bits_update(state.get(), piece.data(), static_cast<size_t>(count));
    if (is_page) page.append(piece.data(), static_cast<size_t>(count));
  }
  if (is_page && is_unchanged_report(page)) return std::nullopt;
  return never_zero(XXH3_64bits_digest(state.get()));
}

class FileLister {
 public:
  explicit FileLister(const ListRequest& request) : request_(request) {
    list_.inputs = request.inputs;
    list_.ignored = request.ignored;
    list_.begun_ns = std::chrono::nanoseconds{std::chrono::system_clock::now().time_since_epoch()}.count();
    for (const std::string& path : request.own) set_aside(path);
    for (const fs::path& path : {request.out, request.out / "runs"})
      if (struct stat status{}; ::stat(path.c_str(), &status) == 0) written_.insert(id_of(status));
    // Their files change by themselves.
    for (const char* const path : {"/proc", "/sys", "/dev"}) set_aside(path);
  }

  FileList list(const FileList& earlier) {
    for (const std::string& input : request_.inputs) walk(input, true);
    walk(".", false);
    for (const std::string& log : own_logs()) set_aside(log);  // Only now, since tee may start late.
    std::erase_if(entries_, [&](const Entry& entry) {
      if (aside_.contains(entry.id)) list_.own.insert(entry.state.path);
      return aside_.contains(entry.id);
    });
    read_contents(earlier);
    for (Entry& entry : entries_) {
      if (!entry.is_report) list_.files.push_back(std::move(entry.state));
    }
    std::ranges::stable_sort(list_.files, {}, &ListedFile::path);
    const auto are_twins = [](const ListedFile& a, const ListedFile& b) { return a.path == b.path; };
    list_.files.erase(std::unique(list_.files.begin(), list_.files.end(), are_twins), list_.files.end());
    return std::move(list_);
  }

 private:
  struct Entry {
    ListedFile state;
    FileId id;
    off_t size = 0;
    int depth = 0;  // Below its top, and less for `inputs`.
    bool is_executable = false, is_report = false;
  };
  struct Folder {
    std::string path;
    FileId id;
    int depth = 0;
  };

  void set_aside(const std::string& path) {
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0) aside_.insert(id_of(status));
  }

  bool is_within_input(const std::string& path) const {
    return std::ranges::any_of(request_.inputs,
                               [&](const std::string& top) { return lies_within(path, top); });
  }

  // Links come last, so that a folder is listed under its own name.
  void walk(const std::string& top, bool is_input) {
    std::set<FileId> seen;
    const int top_depth = is_input ? -1'000'000 : 0;
    add(AT_FDCWD, (request_.folder / top).c_str(), top, top_depth);
    while (!folders_.empty() || !linked_.empty()) {
      std::deque<Folder>& queue = folders_.empty() ? linked_ : folders_;
      const Folder folder = std::move(queue.front());
      queue.pop_front();
      const bool is_top = folder.depth == top_depth;
      if (aside_.contains(folder.id) && !is_top) {
        list_.own.insert(folder.path);
      } else if (seen.insert(folder.id).second) {
        add_all_in(folder, is_top, is_input);
      }
    }
  }

  void add_all_in(const Folder& folder, bool is_top, bool is_input) {
    const ShortPath place{request_.folder / folder.path};
    const std::unique_ptr<DIR, int (*)(DIR*)> opened{::opendir(place.c_str()), ::closedir};
    if (!opened) return;  // Nor could an application list it.
    std::vector<std::string> names;
    while (const dirent* entry = ::readdir(opened.get())) {  // NOLINT(concurrency-mt-unsafe)
      if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
    }
    std::ranges::sort(names);
    if (std::ranges::binary_search(names, SweepFolder::kWatch)) {
      for (const std::string& log : SweepFolder::logs_of(place.get())) set_aside(log);
    }
    std::set<std::string> own = entries_of_hosts(place.get(), names, is_top);
    if (!is_input || written_.contains(folder.id)) own.merge(entries_of_results(place.get(), names));
    const std::string prefix = folder.path == "." ? "" : folder.path == "/" ? "/" : folder.path + "/";
    for (const std::string& name : names) {
      const std::string path = prefix + name;
      if (own.contains(name)) {
        if (is_input || !is_within_input(path)) list_.own.insert(path);
      } else if (is_input || !matches_any(request_.ignored, path)) {
        add(::dirfd(opened.get()), name.c_str(), path, folder.depth + 1);
      }
    }
  }

  void add(int folder, const char* name, const std::string& path, int depth) {
    if (++count_ > kMostListed) refuse_size();
    struct stat status {};
    if (::fstatat(folder, name, &status, AT_SYMLINK_NOFOLLOW) != 0) return;
    const bool is_link = S_ISLNK(status.st_mode);
    if (is_link) {
      const struct stat link = status;
      if (::fstatat(folder, name, &status, 0) != 0 || !S_ISREG(status.st_mode)) {
        std::array<char, PATH_MAX> target{};
        const ssize_t size = std::max<ssize_t>(::readlinkat(folder, name, target.data(), target.size()), 0);
        entries_.push_back({state_of(path, link), id_of(status)});
        entries_.back().state.content = never_zero(XXH3_64bits(target.data(), static_cast<size_t>(size)));
      }
    }
    if (S_ISDIR(status.st_mode)) (is_link ? linked_ : folders_).push_back({path, id_of(status), depth});
    if (S_ISREG(status.st_mode))
      entries_.push_back(
          {state_of(path, status), id_of(status), status.st_size, depth, (status.st_mode & S_IXUSR) != 0});
  }

  static ListedFile state_of(const std::string& path, const struct stat& status) {
    const std::array<int64_t, 3> facts{status.st_size, nanos_of(status.st_mtim), nanos_of(status.st_ctim)};
    return {path, 0, XXH3_64bits(facts.data(), sizeof facts), nanos_of(status.st_ctim)};
  }

  void read_contents(const FileList& earlier) {
    std::ranges::stable_sort(entries_, {}, [](const Entry& entry) {
      return std::pair{entry.depth, entry.size};
    });
    size_t files = 0;
    off_t bytes = 0;
    for (Entry& entry : entries_) {
      ListedFile& state = entry.state;
      if (state.content != 0 || bytes + entry.size > kMostBytesRead) continue;
      if (++files > kMostFilesRead) return;
      bytes += entry.size;
      const ListedFile* const known = earlier.find(state.path);
      if (known != nullptr && known->stamp == state.stamp &&
          state.changed_ns + kCoarsestTimeNs < earlier.begun_ns)
        state.content = known->content;
      if (state.content != 0) continue;
      const std::optional<uint64_t> content = content_of(request_.folder / state.path, entry.is_executable);
      state.content = content.value_or(0);
      entry.is_report = !content;
      if (entry.is_report) list_.own.insert(state.path);
    }
  }

  [[noreturn]] void refuse_size() const {
    std::map<std::string_view, size_t> sizes;
    for (const Entry& entry : entries_)
      ++sizes[std::string_view{entry.state.path}.substr(0, entry.state.path.find('/', 1))];
    const auto largest = std::ranges::max_element(sizes, {}, [](const auto& size) { return size.second; });
    throw InputError(fmt::format(
        "a sweep watches the scenario's folder and `inputs` for changes, and they have over {} files{}; give "
        "the "
        "scenario a folder of its own, or give --ignore '*' and list what applications read in `inputs`",
        kMostListed, largest == sizes.end() ? "" : ", with the most in " + excerpt(largest->first)));
  }

  const ListRequest& request_;
  FileList list_;
  std::set<FileId> aside_;
  std::set<FileId> written_;  // The folders that get this sweep's results, which are none of its inputs.
  std::deque<Folder> folders_, linked_;
  std::vector<Entry> entries_;
  size_t count_ = 0;
};

}  // namespace

bool lies_within(std::string_view path, std::string_view top) {
  if (top == ".") return is_in_folder(path);
  return path.starts_with(top) && (path.size() == top.size() || path[top.size()] == '/' || top == "/");
}

std::string listed_path(const fs::path& folder, const fs::path& given) {
  std::string path = given.lexically_normal();
  if (given.is_absolute()) {
    const std::string relative = fs::path{path}.lexically_relative(folder.lexically_normal());
    if (!relative.empty() && is_in_folder(relative)) path = relative;
  }
  if (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

const ListedFile* FileList::find(std::string_view path) const {
  const auto found = std::ranges::lower_bound(files, path, {}, &ListedFile::path);
  return found != files.end() && found->path == path ? &*found : nullptr;
}

bool FileList::ignores(std::string_view path) const {
  return any_level(path, [&](const std::string& level) { return matches_any(ignored, level); });
}

bool FileList::covers(std::string_view path) const {
  if (find(path) != nullptr) return true;
  // An input may itself be part of a result.
  const auto is_under = [&](const std::string& top) {
    const size_t above = top == "." ? 0 : top.size();
    return lies_within(path, top) && !any_level(path, [&](const std::string& level) {
             return level.size() > above && own.contains(level);
           });
  };
  return std::ranges::any_of(inputs, is_under) || (is_under(".") && !ignores(path));
}

FileList list_files(const ListRequest& request, const FileList& earlier) {
  return FileLister{request}.list(earlier);
}

}  // namespace skein
