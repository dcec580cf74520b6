#include "base/long_path.hh"

#include <fcntl.h>

#include <climits>
#include <string>

namespace skein {
namespace {

namespace fs = std::filesystem;

// It leaves room for a few more names.
constexpr size_t kLongestPlainPath = PATH_MAX - 4 * (NAME_MAX + 1);

}  // namespace

ShortPath::ShortPath(const fs::path& path) {
  if (path.native().size() <= kLongestPlainPath) {
    name_ = path;
    return;
  }
  for (const fs::path& step : path) {
    if (name_.native().size() > kLongestPlainPath) {
      const int opened = ::open(name_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
      if (opened < 0) {
        name_ /= step;
        return;
      }
      folder_ = FileDescriptor{opened, "open a folder"};
      name_ = "/proc/self/fd/" + std::to_string(opened);
    }
    name_ /= step;
  }
}

void make_folders(const fs::path& path) {
  std::vector<fs::path> missing{path};
  while (missing.back().has_parent_path() && !fs::exists(ShortPath(missing.back()).get()))
    missing.push_back(missing.back().parent_path());
  for (; !missing.empty(); missing.pop_back()) fs::create_directories(ShortPath(missing.back()).get());
}

std::vector<fs::path> paths_in(const fs::path& folder, std::error_code& error) {
  std::vector<fs::path> paths;
  for (fs::directory_iterator entry(ShortPath(folder).get(), error), end; !error && entry != end;
       entry.increment(error))
    paths.push_back(folder / entry->path().filename());
  return paths;
}

std::vector<fs::path> paths_in(const fs::path& folder) {
  std::error_code error;
  std::vector<fs::path> paths = paths_in(folder, error);
  if (error) throw fs::filesystem_error("cannot list a folder", folder, error);
  return paths;
}

}  // namespace skein
