#include "tools/sweep/app_measures.hh"

#include <fmt/format.h>
#include <fnmatch.h>
#include <zlib.h>

#include <algorithm>
#include <cctype>
#include <memory>

#include "base/data_folder.hh"
#include "base/errors.hh"
#include "base/long_path.hh"
#include "base/mapped_file.hh"
#include "base/text.hh"
#include "base/utf8.hh"
#include "tools/sweep/app_failures.hh"
#include "tools/sweep/app_json.hh"
#include "tools/sweep/app_lines.hh"
#include "tools/sweep/app_tables.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr size_t kStartOfFile = 100;

// A program that is stopped loses what its buffer held, so its file may end in the middle of a number. No
// usual buffer is smaller than this.
std::string_view whole_lines(std::string_view text, FileMeans& means) {
  constexpr size_t kSmallestBuffer = 1000;
  const size_t end = text.find_last_of("\r\n") + 1;
  if (text.size() < kSmallestBuffer || end == text.size()) return text;
  means.note("its last line has no ending and may be cut short, so it is left out");
  return text.substr(0, end);
}

struct Unpacked {
  std::string bytes;
  bool is_whole = true;
};

// At most a little over the limit.
Unpacked unpacked(FileDescriptor file, size_t limit, const FileMeans& means) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> packed(gzdopen(file.get(), "rb"), gzclose);
  if (!packed) throw std::system_error(errno, std::generic_category(), "read " + means.file);
  file.release();
  std::string bytes, piece(1 << 16, '\0');
  for (int count = 0; bytes.size() <= limit &&
                      (count = gzread(packed.get(), piece.data(), static_cast<unsigned>(piece.size()))) > 0;)
    bytes.append(piece, 0, static_cast<size_t>(count));
  int error = Z_OK;
  gzerror(packed.get(), &error);
  return {std::move(bytes), error == Z_OK};
}

using Form = NamedMeasure::Form;

// As `measures` says, or else by the extension.
Form form_of(const fs::path& extension, FileMeans& means) {
  static const std::map<std::string, Form> forms{
      {".json", Form::kPointer}, {".jsonl", Form::kPointer}, {".ndjson", Form::kPointer},
      {".csv", Form::kColumn},   {".tsv", Form::kColumn},    {".txt", Form::kLine},
      {"", Form::kLine}};
  std::set<Form> told;
  for (const FileMeans::Asked& asked : means.asked) told.insert(asked.entry->form);
  told.erase(Form::kNone);
  if (told.size() > 1) means.refuse("`measures` must keep to one of column, pointer and line for it");
  if (!told.empty()) return *told.begin();
  if (const auto form = forms.find(extension); form != forms.end()) return form->second;
  if (means.asked.empty()) return Form::kNone;
  return means.asked.front().entry->failure.value_or("").starts_with('/') ? Form::kPointer : Form::kLine;
}

// A capture holds other programs' JSON, and like other binary files it has a zero byte near its start. A text
// that was truncated under its writer begins with some.
bool is_text(std::string_view bytes) {
  bytes.remove_prefix(std::min(bytes.find_first_not_of('\0'), bytes.size()));
  return bytes.substr(0, kStartOfFile).find('\0') == std::string_view::npos;
}

void look_in_text(const fs::path& result, const fs::path& file, bool is_packed, FileMeans& means) {
  if (!is_packed) {
    const MappedFile mapped(ShortPath(result / file).get());
    if (is_text(mapped.bytes())) look_for_error_objects(mapped.bytes(), means);
  } else if (is_text(unpacked(open_data_file(result, file), kStartOfFile, means).bytes)) {
    look_for_error_objects(unpacked(open_data_file(result, file), kLargestSearchedFile, means).bytes, means);
  }
}

void measure_file(const fs::path& result, FileMeans& means, AppMeasurements& found) {
  const fs::path file = fs::path{"apps"} / means.file;
  std::string lower = file.filename();
  std::ranges::transform(lower, lower.begin(), [](unsigned char c) { return std::tolower(c); });
  const fs::path kind = lower;
  const bool is_packed = kind.extension() == ".gz";
  const Form form = form_of((is_packed ? kind.stem() : kind).extension(), means);
  if (form != Form::kPointer) look_in_text(result, file, is_packed, means);
  if (form == Form::kNone) return found.other_files.push_back(means.file);
  const size_t limit = means.asked.empty() ? kLargestMeasuredFile : kLargestNamedFile;
  const bool is_searched = !signs_of_failure(means, form).empty();
  const size_t most_read = is_searched ? kLargestSearchedFile : limit;
  const auto check_size = [&](size_t size, size_t most) {
    if (size <= most) return;
    if (most == kLargestSearchedFile) {
      means.is_needed = true;
      means.refuse(fmt::format(
          R"(it is over {} MiB, which is too much to search for a failure; give it failure = "" in `measures`)",
          most >> 20));
    }
    means.refuse(fmt::format("it is over {} MiB{}", most >> 20,
                             means.asked.empty() ? ", and `measures` does not name it" : ""));
  };
  check_size(fs::file_size(ShortPath(result / file).get()), most_read);
  const auto [bytes, is_whole] = is_packed ? unpacked(open_data_file(result, file), most_read, means)
                                           : Unpacked{read_data_file(result, file, most_read)};
  check_size(bytes.size(), most_read);
  if (is_searched) {
    // A file that was truncated under its writer begins with zero bytes.
    std::string searched = bytes;
    std::erase(searched, '\0');
    look_for_failure(plain_text(searched, means.file), form, means);
  }
  const std::string_view text = plain_text(bytes, means.file);
  if (!is_whole) means.refuse("it is damaged, or was cut short");

  means.is_needed =
      std::ranges::any_of(means.asked, [](const auto& asked) { return asked.entry->form != Form::kNone; });
  if (bytes.empty()) means.refuse("it is empty");
  check_size(bytes.size(), limit);
  if (form == Form::kPointer) {
    read_app_json(text, means);
  } else {
    (form == Form::kColumn ? read_app_table : read_app_lines)(whole_lines(text, means), means);
  }
  if (!is_utf8(means.file)) means.refuse("its name is not UTF-8");
  means.give_to(found);
}

bool needs_file(const NamedMeasure& entry) {
  return entry.form != Form::kNone || !entry.failure.value_or("").empty();
}

std::vector<FileMeans::Asked> asked_of(const fs::path& file, const NamedMeasures& named) {
  std::vector<FileMeans::Asked> asked;
  const auto entries = named.find(*file.begin());
  if (entries == named.end()) return asked;
  const std::string within = file.lexically_relative(*file.begin());
  for (const NamedMeasure& entry : entries->second) {
    const std::string pattern = fs::path{entry.file}.lexically_normal();
    if (pattern == within || ::fnmatch(pattern.c_str(), within.c_str(), FNM_PATHNAME) == 0)
      asked.push_back({.entry = &entry});
  }
  return asked;
}

// Within apps/, in order, with each NAME.out. What runs left in the scenario's folder is no application's,
// and nor is a mirror's copy beside a folder.
std::set<fs::path> files_of_apps(const fs::path& result) {
  std::set<fs::path> files;
  if (!has_data_folder(result, "apps")) return files;
  const fs::path apps = result / "apps";
  const bool has_mirrors = fs::exists(result / "mirrored.csv");
  for (std::vector<fs::path> unvisited = paths_in(apps); !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    const bool is_at_top = path.parent_path() == apps;
    const std::string name = path.filename();
    if (is_at_top &&
        (name.starts_with("scratch@") || (has_mirrors && name.find("+mirror") != std::string::npos)))
      continue;
    const fs::file_status status = fs::symlink_status(ShortPath(path).get());
    if (fs::is_directory(status)) std::ranges::move(paths_in(path), std::back_inserter(unvisited));
    if (fs::is_regular_file(status) && (!is_at_top || path.extension() == ".out"))
      files.insert(path.lexically_relative(apps));
  }
  return files;
}

// What an application printed gives no numbers, but may report a failure. `measures` calls it "-".
void look_in_printed(const fs::path& result, const fs::path& file, const NamedMeasures& named,
                     AppMeasurements& found) {
  FileMeans means{.file = file.stem() / "-"};
  means.asked = asked_of(means.file, named);
  std::erase_if(means.asked, [](const FileMeans::Asked& asked) { return asked.entry->file != "-"; });
  look_for_error_objects(MappedFile(result / "apps" / file).bytes(), means);
  if (!means.failure.empty())
    found.failures.push_back(file.string() + means.failure.substr(means.file.size()));
}

}  // namespace

NamedMeasures named_measures_of(const Scenario& scenario) {
  NamedMeasures named;
  for (const App& app : scenario.apps) {
    if (!app.measures.empty()) named[app.name] = app.measures;
  }
  return named;
}

AppMeasurements measure_apps(const fs::path& result, const NamedMeasures& named) {
  AppMeasurements found;
  std::set<const NamedMeasure*> met;
  std::set<std::string> notes;
  for (const fs::path& file : files_of_apps(result)) {
    if (!file.has_parent_path()) {
      look_in_printed(result, file, named, found);
      continue;
    }
    FileMeans means{.file = file, .asked = asked_of(file, named)};
    for (const FileMeans::Asked& asked : means.asked) {
      met.insert(asked.entry);
      means.is_needed |= needs_file(*asked.entry);
    }
    try {
      measure_file(result, means, found);
    } catch (const InputError& error) {
      means.notes = {error.what()};
      if (means.is_needed && means.failure.empty()) means.failure = error.what();
    }
    for (const FileMeans::Asked& asked : means.asked)
      if (means.failure.empty()) means.failure = asked.problem;
    notes.insert(means.notes.begin(), means.notes.end());
    if (!means.failure.empty()) found.failures.push_back(means.failure);
  }
  for (const auto& [app, entries] : named) {
    for (const NamedMeasure& entry : entries) {
      if (met.contains(&entry) || !needs_file(entry)) continue;
      const auto [note, is_new] =
          notes.insert(fmt::format("{}/{}: `measures` names it, but there is no such file", app, entry.file));
      if (is_new) found.failures.push_back(*note);
    }
  }
  found.unread.assign(notes.begin(), notes.end());
  return found;
}

}  // namespace skein
