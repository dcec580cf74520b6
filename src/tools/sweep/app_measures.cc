#include "tools/sweep/app_measures.hh"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <cctype>
#include <memory>

#include "base/data_folder.hh"
#include "base/errors.hh"
#include "base/long_path.hh"
#include "base/text.hh"
#include "tools/sweep/app_json.hh"
#include "tools/sweep/app_lines.hh"
#include "tools/sweep/app_tables.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// A program that is stopped loses what its buffer held, so its file may end in the middle of a number. No
// usual buffer is smaller than this.
std::string_view whole_lines(std::string_view text, FileMeans& means) {
  constexpr size_t kSmallestBuffer = 1000;
  const size_t end = text.find_last_of("\r\n") + 1;
  if (text.size() < kSmallestBuffer || end == text.size()) return text;
  means.note("its last line has no ending and may be cut short, so it is left out");
  return text.substr(0, end);
}

void read_table(std::string_view text, FileMeans& means) { read_app_table(whole_lines(text, means), means); }
void read_lines(std::string_view text, FileMeans& means) { read_app_lines(whole_lines(text, means), means); }

// At most a little over the limit.
std::string unpacked(FileDescriptor file, const std::string& name, const FileMeans& means) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> packed(gzdopen(file.get(), "rb"), gzclose);
  if (!packed) throw std::system_error(errno, std::generic_category(), "read " + name);
  file.release();
  std::string bytes, piece(1 << 16, '\0');
  for (int count = 0; bytes.size() <= kLargestMeasuredFile &&
                      (count = gzread(packed.get(), piece.data(), static_cast<unsigned>(piece.size()))) > 0;)
    bytes.append(piece, 0, static_cast<size_t>(count));
  int error = Z_OK;
  gzerror(packed.get(), &error);
  if (error != Z_OK) means.refuse("it is damaged, or was cut short");
  return bytes;
}

void measure_file(const fs::path& result, const std::string& name, AppMeasurements& found) {
  const fs::path file = fs::path{"apps"} / name;
  static const std::map<std::string, void (*)(std::string_view, FileMeans&)> readers{
      {".json", read_app_json}, {".jsonl", read_app_json}, {".ndjson", read_app_json},
      {".csv", read_table},     {".tsv", read_table},      {".txt", read_lines},
      {"", read_lines}};
  std::string lower = file.filename();
  std::ranges::transform(lower, lower.begin(), [](unsigned char c) { return std::tolower(c); });
  const fs::path kind = lower;
  const bool is_packed = kind.extension() == ".gz";
  const auto reader = readers.find((is_packed ? kind.stem() : kind).extension());
  if (reader == readers.end()) return found.other_files.push_back(name);
  FileMeans means(name);
  const auto check_size = [&](size_t size) {
    if (size == 0) means.refuse("it is empty");
    if (size > kLargestMeasuredFile)
      means.refuse(fmt::format("it is over {} MiB", kLargestMeasuredFile >> 20));
  };
  check_size(fs::file_size(ShortPath(result / file).get()));
  const std::string bytes = is_packed ? unpacked(open_data_file(result, file), name, means)
                                      : read_data_file(result, file, kLargestMeasuredFile);
  check_size(bytes.size());
  reader->second(plain_text(bytes, name), means);
  means.give_to(found);
}

}  // namespace

AppMeasurements measure_apps(const fs::path& result) {
  AppMeasurements found;
  if (!has_data_folder(result, "apps")) return found;
  const fs::path apps = result / "apps";
  for (std::vector<fs::path> unvisited = paths_in(apps); !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    const fs::file_status status = fs::symlink_status(ShortPath(path).get());
    if (fs::is_directory(status)) std::ranges::move(paths_in(path), std::back_inserter(unvisited));
    if (path.parent_path() == apps || !fs::is_regular_file(status)) continue;
    try {
      measure_file(result, path.lexically_relative(apps), found);
    } catch (const InputError& error) {
      found.unread.emplace_back(error.what());
    }
  }
  return found;
}

}  // namespace skein
