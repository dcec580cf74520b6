#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace skein {

struct ListedFile {
  std::string path;        // From the scenario's folder, unless `inputs` gives it whole.
  uint64_t content = 0;    // A digest, or 0 if it was not read.
  uint64_t stamp = 0;      // A digest of its size and times, which every write changes.
  int64_t changed_ns = 0;  // Its ctime. It is not stored.

  bool is_like(const ListedFile& other) const {
    return content != 0 && other.content != 0 ? content == other.content : stamp == other.stamp;
  }
};

// Whether `path` is `top`, or lies below it. Both are as ListedFile has them.
bool lies_within(std::string_view path, std::string_view top);
// An entry of `inputs`, as ListedFile has it.
std::string listed_path(const std::filesystem::path& folder, const std::filesystem::path& given);

// The files of a scenario's folder and of its applications' `inputs`, at one moment.
struct FileList {
  std::vector<ListedFile> files;  // By path.
  std::set<std::string> inputs;
  std::set<std::string> ignored;  // Patterns. They do not reach into `inputs`.
  std::set<std::string> own;      // The paths of skein's outputs.
  int64_t begun_ns = 0;           // Unix time.

  const ListedFile* find(std::string_view path) const;
  bool ignores(std::string_view path) const;
  // Whether it would have a file at that path.
  bool covers(std::string_view path) const;
};

struct ListRequest {
  std::filesystem::path folder;
  std::set<std::string> inputs, ignored;
  std::set<std::string> own;  // Files and folders to leave out, besides those that are found to be skein's.
  std::filesystem::path out;  // The sweep's own folder.
};

// It follows links. It reads the smallest files that are nearest the top, up to a budget, but for those that
// `earlier` has unchanged. Throws InputError if there are too many to list.
FileList list_files(const ListRequest& request, const FileList& earlier);

}  // namespace skein
