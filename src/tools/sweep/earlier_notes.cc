#include "tools/sweep/earlier_notes.hh"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <sstream>

#include "base/mapped_file.hh"
#include "base/text.hh"

namespace skein {
namespace {

// What became of a file during a run.
constexpr char kLeftAlone = '=', kTouched = '^', kWritten = '~', kMade = '+';

std::string earlier_digest_of(const std::filesystem::path& path) try {
  if (!std::filesystem::is_regular_file(path)) return "";
  const MappedFile file{std::filesystem::canonical(path)};
  return fmt::format("{:016x}", XXH3_64bits(file.bytes().data(), file.bytes().size()));
} catch (const std::exception&) {
  return "";
}

}  // namespace

// A line is a digest, a size, a use and a name.
void EarlierNotes::add(const std::string& run, std::string_view text) {
  if (text == "lost\n") lost_.insert(run);
  std::vector<Noted>& files = by_run_[run];
  while (!text.empty()) {
    constexpr size_t kDigits = 16;
    const std::string_view line = take_line(text);
    if (line.size() <= 2 * kDigits + 1) continue;
    files.push_back(
        {std::string{line.substr(2 * kDigits + 1)}, std::string{line.substr(0, kDigits)}, line[2 * kDigits]});
    if (files.back().use == kLeftAlone) steady_.insert(files.back().name);
    if (files.back().use == kMade) made_.insert(files.back().name);
  }
}

std::filesystem::path EarlierNotes::path_of(const std::string& name) const {
  constexpr std::string_view kOnPath = " on PATH";
  const char* const search = std::getenv("PATH");
  if (!name.ends_with(kOnPath) || search == nullptr) return folder_ / name;
  std::istringstream entries{search};
  for (std::string entry; std::getline(entries, entry, ':');) {
    std::filesystem::path program = folder_ / entry / name.substr(0, name.size() - kOnPath.size());
    if (::access(program.c_str(), X_OK) == 0) return program;
  }
  return {};
}

bool EarlierNotes::is_spoiled(const std::string& run) const {
  return lost_.contains(run) || std::ranges::any_of(by_run_.at(run), [&](const Noted& file) {
           return file.use == kWritten && !made_.contains(file.name) &&
                  (steady_.contains(file.name) || ::access(path_of(file.name).c_str(), X_OK) == 0);
         });
}

std::set<std::string> EarlierNotes::names() const {
  std::set<std::string> names;
  for (const auto& [run, files] : by_run_) {
    for (const Noted& file : files) names.insert(file.name);
  }
  return names;
}

std::set<std::string> EarlierNotes::changed_since(const std::string& run) {
  std::set<std::string> changed;
  for (const Noted& file : by_run_.at(run)) {
    if ((file.use != kLeftAlone && file.use != kTouched) || made_.contains(file.name)) continue;
    if (!digests_.contains(file.name)) digests_[file.name] = earlier_digest_of(path_of(file.name));
    if (digests_[file.name] != file.digest) changed.insert(file.name);
  }
  return changed;
}

}  // namespace skein
