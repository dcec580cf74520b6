#include "tools/sweep/app_files.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <memory>

#include "base/errors.hh"
#include "base/text.hh"
#include "tools/sweep/named_files.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// Release 0.3.1 left this line blank. It saw fewer of a command's names, so a file that its notes lack may
// have been there.
constexpr std::string_view kNotesHeading = "2\n";

bool is_program(const fs::path& path) {
  constexpr std::array kScripts{".sh",  ".bash", ".py",  ".pl",  ".rb", ".js",
                                ".mjs", ".lua",  ".php", ".jar", ".R"};
  std::error_code gone;
  return std::ranges::count(kScripts, path.extension()) > 0 ||
         (fs::status(path, gone).permissions() & fs::perms::owner_exec) != fs::perms::none;
}

// Those of the kernel change by themselves.
bool is_stored_file(const fs::path& path) {
  std::error_code none;
  return fs::is_regular_file(path, none) && !path.native().starts_with("/sys/") &&
         !path.native().starts_with("/proc/");
}

// Of its first `size` bytes.
std::string digest_of_file(const fs::path& path, uintmax_t size) {
  const std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> state(XXH3_createState(),
                                                                              XXH3_freeState);
  XXH3_64bits_reset(state.get());
  std::ifstream file(path, std::ios::binary);
  for (std::string piece(1 << 16, '\0'); size > 0 && file; size -= static_cast<size_t>(file.gcount())) {
    file.read(piece.data(), static_cast<std::streamsize>(std::min<uintmax_t>(size, piece.size())));
    XXH3_64bits_update(state.get(), piece.data(), static_cast<size_t>(file.gcount()));
  }
  return fmt::format("{:016x}", XXH3_64bits_digest(state.get()));
}

}  // namespace

const AppFiles::States& AppFiles::look_at_files(const PlannedRun& run) {
  States files;
  for (const std::string& script : *run.commands) {
    for (const auto& [name, file] : files_named_in(script, plan_.working_folder())) {
      History& history = histories_[name];
      history.is_target |= file.is_target;
      State& state = files[name];
      if (!is_stored_file(file.path)) continue;
      std::error_code gone;
      const int64_t written = fs::last_write_time(file.path, gone).time_since_epoch().count();
      const uintmax_t size = fs::file_size(file.path, gone);
      State& known = hashed_[file.path];
      if (known.digest.empty() || known.written != written || known.size != size)
        known = {digest_of_file(file.path, size), written, size, file.path};
      state = known;
      history.is_program |= is_program(file.path);
    }
  }
  return last_seen_[run.commands] = std::move(files);
}

std::optional<AppFiles::Notes> AppFiles::read_notes(const std::string& name) const {
  const std::string text = folder_.files_of(name);
  if (text.empty()) return std::nullopt;
  Notes notes;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view line = take_line(rest);
    constexpr size_t kDigits = 16;
    if (line.size() <= 2 * kDigits + 1) continue;
    Noted& noted = notes[std::string{line.substr(2 * kDigits + 1)}];
    noted = {.digest = std::string{line.substr(0, kDigits)}, .use = static_cast<Use>(line[2 * kDigits])};
    std::from_chars(&line[kDigits], &line[2 * kDigits], noted.size, 16);
  }
  return notes;
}

void AppFiles::write_notes(const std::string& name, const Notes& notes) const {
  std::string text{kNotesHeading};
  for (const auto& [file, noted] : notes)
    text += fmt::format("{}{:016x}{}{}\n", noted.digest, noted.size, static_cast<char>(noted.use), file);
  folder_.note_files(name, text);
}

void AppFiles::remember_absent(const PlannedRun& run, const Notes& notes, Ending ending) {
  for (const auto& [file, state] : last_seen_.at(run.commands)) {
    if (notes.contains(file)) continue;
    History& history = histories_[file];
    if (ending == Ending::kSucceeded) history.digests.emplace();
    history.was_made |= ending == Ending::kUnfinished && !state.digest.empty();
  }
}

void AppFiles::remember(const PlannedRun& run, const Notes& notes, Ending ending) {
  for (const auto& [file, noted] : notes) {
    History& history = histories_[file];
    history.was_written |= noted.use == Use::kWritten || noted.use == Use::kTouched;
    history.was_made |= noted.use == Use::kMade;
    if (ending != Ending::kSucceeded) continue;
    history.was_steady |= noted.use == Use::kSteady;
    noted.use == Use::kWritten ? history.changed_in.insert(run.name) : history.digests.insert(noted.digest);
  }
}

void AppFiles::recall(const PlannedRun& run, const std::string& name, Ending ending) {
  const std::lock_guard lock(mutex_);
  if (!last_seen_.contains(run.commands)) look_at_files(run);
  std::optional<Notes> notes = read_notes(name);
  if (!notes) return;
  // A sweep that was killed did not note its run's end.
  for (const auto& [file, now] : last_seen_.at(run.commands)) {
    const auto noted = notes->find(file);
    if (noted != notes->end() && noted->second.use == Use::kUnknown && noted->second.digest != now.digest)
      noted->second.use = use_of(file, {.digest = noted->second.digest, .size = noted->second.size}, now);
  }
  if (folder_.files_of(name).starts_with(kNotesHeading)) remember_absent(run, *notes, ending);
  remember(run, *notes, ending);
}

void AppFiles::check(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  for (const auto& [file, state] : look_at_files(run)) {
    const History& history = histories_[file];
    // A run may make a file, and remove it again.
    const bool may_come_and_go = history.is_target || !at_start_.empty();
    const auto differs = [&, now = state.digest](const std::string& digest) {
      return digest != now && !(may_come_and_go && (digest.empty() || now.empty()));
    };
    if (history.is_output() || std::ranges::none_of(history.digests, differs)) continue;
    throw InputError(
        fmt::format("\"{}\", which a command names, has changed since some of the sweep's runs; put it back, "
                    "or give a new --out. If the command itself writes it, put it in $SKEIN_OUT",
                    without_controls(file)));
  }
}

bool AppFiles::is_current(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  const States& now = look_at_files(run);
  return std::ranges::all_of(read_notes(run.name).value_or(Notes{}), [&](const auto& noted) {
    return now.contains(noted.first) && now.at(noted.first).digest == noted.second.digest;
  });
}

std::map<std::string, std::string> AppFiles::spoiled_runs() {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::string> spoiled;
  for (const auto& [file, history] : histories_) {
    if (history.is_output()) continue;
    for (const std::string& run : history.changed_in) spoiled.emplace(run, file);
  }
  return spoiled;
}

// A run's notes replace those of its earlier try, which may be all that showed a file to be output.
void AppFiles::note_start(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  Notes notes;
  for (const auto& [file, state] : at_start_[run.name] = look_at_files(run)) {
    if (!state.digest.empty())
      notes[file] = {state.digest, state.size,
                     histories_[file].is_surely_output() ? Use::kMade : Use::kUnknown};
  }
  write_notes(run.name, notes);
}

AppFiles::Use AppFiles::use_of(const std::string& file, const State& before, const State& after) {
  const History& history = histories_[file];
  if (history.is_surely_output() || before.digest.empty()) return Use::kMade;
  if (after.digest == before.digest) return after.written == before.written ? Use::kSteady : Use::kTouched;
  const bool is_log = !history.is_program && after.size > before.size &&
                      digest_of_file(after.path, before.size) == before.digest;
  return is_log ? Use::kMade : Use::kWritten;
}

// A run that an earlier sweep began has passed is_current().
void AppFiles::note_end(const PlannedRun& run, bool is_finished) {
  const std::lock_guard lock(mutex_);
  auto started = at_start_.extract(run.name);
  const Notes earlier = read_notes(run.name).value_or(Notes{});
  Notes notes;
  for (const auto& [file, after] : look_at_files(run)) {
    const State before = !started.empty() ? started.mapped()[file] : earlier.contains(file) ? after : State{};
    if (before.digest.empty() && after.digest.empty()) continue;
    const State& first = before.digest.empty() ? after : before;
    notes[file] = {first.digest, first.size, use_of(file, before, after)};
  }
  write_notes(run.name, notes);
  if (is_finished) {
    for (auto& [file, history] : histories_) history.changed_in.erase(run.name);
  }
  const Ending ending = is_finished ? Ending::kSucceeded : Ending::kUnfinished;
  remember_absent(run, notes, ending);
  remember(run, notes, ending);
  // The user is asked which program is meant, before any run has the new one.
  for (const auto& [file, noted] : notes) {
    if (noted.use == Use::kWritten && histories_[file].is_program)
      histories_[file].digests.insert(noted.digest);
  }
}

}  // namespace skein
