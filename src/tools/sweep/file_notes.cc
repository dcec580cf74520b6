#include "tools/sweep/file_notes.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>

namespace skein {
namespace {

// After it, a record is a letter, two numbers in hexadecimal, a path and a zero byte.
constexpr std::string_view kNotesHeading = "watched files 1\n";
constexpr size_t kHexDigits = 16;

enum class RecordKind : char {
  kFile = 'f',
  kInput = 'i',
  kIgnored = 'p',
  kOwn = 'o',
  kList = 'l',
  kAbsent = 'a',
  kUnsteady = 'u'
};

void add_record(std::string& text, RecordKind kind, const ListedFile& state) {
  fmt::format_to(std::back_inserter(text), "{}{:016x}{:016x}{}{}", static_cast<char>(kind), state.content,
                 state.stamp, state.path, '\0');
}

template <typename Take>
bool read_records(std::string_view text, const Take& take) {
  if (!text.starts_with(kNotesHeading)) return false;
  for (text.remove_prefix(kNotesHeading.size()); !text.empty();) {
    const size_t end = text.find('\0');
    if (end == std::string_view::npos || end <= 2 * kHexDigits) return false;
    ListedFile state{std::string{text.substr(1 + 2 * kHexDigits, end - 1 - 2 * kHexDigits)}};
    std::from_chars(&text[1], &text[1 + kHexDigits], state.content, 16);
    std::from_chars(&text[1 + kHexDigits], &text[1 + 2 * kHexDigits], state.stamp, 16);
    take(static_cast<RecordKind>(text.front()), std::move(state));
    text.remove_prefix(end + 1);
  }
  return true;
}

}  // namespace

std::string id_of_list(const FileList& list) {
  uint64_t digest = 0;
  for (const ListedFile& file : list.files) {
    digest = XXH3_64bits_withSeed(file.path.data(), file.path.size(), digest);
    digest = XXH3_64bits_withSeed(file.content != 0 ? &file.content : &file.stamp, sizeof(uint64_t), digest);
  }
  return fmt::format("{:016x}", digest);
}

std::string text_of_list(const FileList& list) {
  using enum RecordKind;
  std::string text{kNotesHeading};
  for (const auto& [kind, paths] :
       {std::pair{kInput, &list.inputs}, {kIgnored, &list.ignored}, {kOwn, &list.own}}) {
    for (const std::string& path : *paths) add_record(text, kind, {path});
  }
  for (const ListedFile& file : list.files) add_record(text, kFile, file);
  return text;
}

std::optional<FileList> list_from_text(std::string_view text) {
  FileList list;
  const bool is_whole = read_records(text, [&](RecordKind kind, ListedFile state) {
    using enum RecordKind;
    if (kind == kFile) {
      list.files.push_back(std::move(state));
    } else {
      (kind == kInput ? list.inputs : kind == kIgnored ? list.ignored : list.own).insert(state.path);
    }
  });
  return is_whole ? std::optional{std::move(list)} : std::nullopt;
}

std::string FileNotes::text() const {
  using enum RecordKind;
  std::string text{kNotesHeading};
  add_record(text, kList, {.path = list, .stamp = static_cast<uint64_t>(begun_ns)});
  for (const auto& [path, state] : other)
    add_record(text, state ? kFile : kAbsent, state.value_or(ListedFile{path}));
  for (const std::string& path : unsteady) add_record(text, kUnsteady, {path});
  return text;
}

std::optional<FileNotes> FileNotes::from_text(std::string_view text) {
  FileNotes notes;
  const bool is_whole = read_records(text, [&](RecordKind kind, const ListedFile& state) {
    using enum RecordKind;
    if (kind == kList) {
      notes.list = state.path;
      notes.begun_ns = static_cast<int64_t>(state.stamp);
    } else if (kind == kUnsteady) {
      notes.unsteady.insert(state.path);
    } else {
      notes.other[state.path] = kind == kFile ? std::optional{state} : std::nullopt;
    }
  });
  const bool is_id = notes.list.size() == kHexDigits &&
                     notes.list.find_first_not_of("0123456789abcdef") == std::string::npos;
  return is_whole && is_id ? std::optional{std::move(notes)} : std::nullopt;
}

}  // namespace skein
