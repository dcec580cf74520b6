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

// The first line of a try's notes. Release 0.3.1 left it blank. It saw fewer of a command's names, so a file
// that its notes lack may have been there.
constexpr std::string_view kBegun = "begun\n", kEnded = "ended\n";
// In place of a result's notes that release 0.3.1 wrote over.
constexpr std::string_view kLost = "lost\n";

bool is_of_old_release(std::string_view notes) {
  return !notes.empty() && !notes.starts_with(kBegun) && !notes.starts_with(kEnded);
}

bool is_named_like_log(const fs::path& path) {
  constexpr std::array kLogs{".log", ".err", ".out"};
  return std::ranges::count(kLogs, path.extension()) > 0 || path.stem() == "log";
}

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
      const bool is_first_look = !histories_.contains(name);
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
      history.is_given_program |= is_first_look && history.is_program;
    }
  }
  return last_seen_[run.commands] = std::move(files);
}

AppFiles::Notes AppFiles::parse_notes(std::string_view text) {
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

void AppFiles::write_notes(const PlannedRun& run, std::string_view heading, const Notes& notes) const {
  if (run.commands->empty()) return;
  std::string text{heading};
  for (const auto& [file, noted] : notes)
    text += fmt::format("{}{:016x}{}{}\n", noted.digest, noted.size, static_cast<char>(noted.use), file);
  folder_.note_files(run.name, text);
}

void AppFiles::remember_absent(const PlannedRun& run, const Notes& notes) {
  for (const auto& [file, state] : last_seen_.at(run.commands)) {
    if (!notes.contains(file)) histories_[file].digests.emplace();
  }
}

void AppFiles::remember(const PlannedRun& run, const Notes& notes, Ending ending) {
  for (const auto& [file, noted] : notes) {
    History& history = histories_[file];
    history.was_written |= noted.use == Use::kWritten;
    history.was_touched |= noted.use == Use::kTouched;
    history.was_made |= noted.use == Use::kMade;
    history.has_appeared |= noted.use == Use::kAppeared;
    if (ending != Ending::kSucceeded) continue;
    history.was_steady |= noted.use == Use::kSteady;
    if (noted.use == Use::kWritten) {
      history.changed_in.insert(run.name);
    } else if (noted.use == Use::kTouched && !history.is_program) {
      history.touched_in[run.name] = noted.digest;
    } else {
      history.digests.insert(noted.digest);
    }
  }
}

bool AppFiles::is_likely_output(const std::string& file) {
  const History& history = histories_[file];
  return history.is_surely_output() || history.is_target || (is_named_like_log(file) && !history.is_program);
}

// A sweep that was killed did not note its run's end. What has changed since is the run's own doing only if
// there is some sign of that.
AppFiles::Notes AppFiles::notes_after_gap(const PlannedRun& run, std::string_view text) {
  Notes notes = parse_notes(text);
  if (text.starts_with(kEnded)) return notes;
  for (const auto& [file, now] : last_seen_.at(run.commands)) {
    const auto found = notes.find(file);
    if (found == notes.end()) {
      if (!now.digest.empty())
        notes[file] = {now.digest, now.size, is_likely_output(file) ? Use::kMade : Use::kAppeared};
    } else if (Noted& noted = found->second; noted.use == Use::kUnknown) {
      noted.use = use_of(file, {.digest = noted.digest, .written = now.written, .size = noted.size}, now);
      if (noted.use == Use::kMade && !is_likely_output(file)) noted.use = Use::kWritten;
    }
  }
  return notes;
}

bool AppFiles::recall_result(const PlannedRun& run, const std::string& name, Ending ending) {
  const std::lock_guard lock(mutex_);
  if (run.commands->empty()) return true;
  if (!last_seen_.contains(run.commands)) look_at_files(run);
  if (const std::string old = folder_.files_of_try(name);
      is_of_old_release(old) && folder_.files_of_result(name).empty()) {
    const bool are_of_later_try = folder_.started_as(name).has_value();
    folder_.note_files_of_result(name, are_of_later_try ? kLost : old);
    if (!are_of_later_try) folder_.forget_files_of_try(name);
  }
  const std::string text = folder_.files_of_result(name);
  if (text == kLost) return false;
  const Notes notes = parse_notes(text);
  if (ending == Ending::kSucceeded && text.starts_with(kEnded)) remember_absent(run, notes);
  remember(run, notes, ending);
  return true;
}

void AppFiles::recall_try(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  if (!last_seen_.contains(run.commands)) look_at_files(run);
  if (const std::string text = folder_.files_of_try(run.name); !text.empty())
    remember(run, notes_after_gap(run, text), Ending::kUnfinished);
}

void AppFiles::recall_old_tries(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  for (const std::string& name : folder_.started()) {
    const std::string text = folder_.files_of_try(name);
    if (!is_of_old_release(text)) continue;
    const Notes at_start = parse_notes(text);
    for (const auto& [file, noted] : notes_after_gap(run, text)) {
      if (noted.use == Use::kMade && at_start.contains(file) && is_likely_output(file))
        histories_[file].was_made = true;
    }
  }
}

void AppFiles::check(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  for (const auto& [file, state] : look_at_files(run)) {
    const History& history = histories_[file];
    // A run may make a file, and remove it again. But one that every run has had is missing.
    const bool may_come_and_go = history.is_target || (!at_start_.empty() && history.digests.contains(""));
    const auto differs = [&, now = state.digest](const std::string& digest) {
      if (now.empty() && history.has_appeared) return false;
      return digest != now && !(may_come_and_go && (digest.empty() || now.empty()));
    };
    // If every run so far has written it, one that is under way may be the first to change it.
    const bool differs_from_touched =
        !history.was_steady && at_start_.empty() &&
        std::ranges::any_of(history.touched_in, [&](const auto& touched) { return differs(touched.second); });
    if (history.is_output() || (!differs_from_touched && std::ranges::none_of(history.digests, differs)))
      continue;
    throw InputError(
        fmt::format("\"{}\", which a command names, has changed since some of the sweep's runs; put it back, "
                    "or give a new --out. If the command itself writes it, put it in $SKEIN_OUT",
                    without_controls(file)));
  }
}

bool AppFiles::is_current(const PlannedRun& run) {
  const std::lock_guard lock(mutex_);
  const States& now = look_at_files(run);
  const Notes notes = parse_notes(folder_.files_of_try(run.name));
  const auto is_as_noted = [&](const auto& noted) {
    return now.contains(noted.first) && now.at(noted.first).digest == noted.second.digest;
  };
  // The user may have made it after the run had looked for it.
  const auto has_appeared = [&](const auto& file) {
    return !file.second.digest.empty() && !notes.contains(file.first) && !is_likely_output(file.first);
  };
  return std::ranges::all_of(notes, is_as_noted) &&
         (at_start_.contains(run.name) || std::ranges::none_of(now, has_appeared));
}

std::map<std::string, std::string> AppFiles::spoiled_runs() {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::string> spoiled;
  for (const auto& [file, history] : histories_) {
    if (history.is_output()) continue;
    for (const std::string& run : history.changed_in) spoiled.emplace(run, file);
    for (const auto& [run, digest] : history.touched_in) {
      if (history.was_steady && !history.digests.contains(digest)) spoiled.emplace(run, file);
    }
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
  write_notes(run, kBegun, notes);
}

AppFiles::Use AppFiles::use_of(const std::string& file, const State& before, const State& after) {
  const History& history = histories_[file];
  if (history.is_surely_output()) return Use::kMade;
  const bool was_rebuilt = history.is_given_program && !history.is_target && !history.has_appeared;
  if (before.digest.empty()) return was_rebuilt ? Use::kWritten : Use::kMade;
  if (after.digest == before.digest && after.written == before.written) return Use::kSteady;
  if (history.has_appeared && !(history.is_program && history.was_steady)) return Use::kMade;
  if (after.digest == before.digest) return Use::kTouched;
  const bool is_log = !history.is_program && after.size > before.size &&
                      digest_of_file(after.path, before.size) == before.digest;
  return is_log ? Use::kMade : Use::kWritten;
}

AppFiles::Notes AppFiles::notes_since(const PlannedRun& run, const States& start, Ending ending) {
  Notes notes;
  for (const auto& [file, after] : last_seen_.at(run.commands)) {
    const State before = start.contains(file) ? start.at(file) : State{};
    if (before.digest.empty() && after.digest.empty()) continue;
    const History& history = histories_[file];
    const State& first = before.digest.empty() ? after : before;
    const bool may_be_mend = before.digest.empty() && ending != Ending::kSucceeded &&
                             history.digests.empty() && !history.is_target && !history.is_surely_output();
    notes[file] = {first.digest, first.size, may_be_mend ? Use::kAppeared : use_of(file, before, after)};
  }
  return notes;
}

// A run that an earlier sweep began has passed is_current().
void AppFiles::note_end(const PlannedRun& run, Ending ending) {
  const std::lock_guard lock(mutex_);
  look_at_files(run);
  const auto started = at_start_.extract(run.name);
  const Notes notes = started.empty() ? notes_after_gap(run, folder_.files_of_try(run.name))
                                      : notes_since(run, started.mapped(), ending);
  write_notes(run, kEnded, notes);
  if (ending != Ending::kUnfinished) {
    for (auto& [file, history] : histories_) {
      history.changed_in.erase(run.name);
      history.touched_in.erase(run.name);
    }
  }
  remember(run, notes, ending);
  if (ending != Ending::kSucceeded) return;
  remember_absent(run, notes);
  // The user is asked which program is meant, before any run has the new one.
  for (const auto& [file, noted] : notes) {
    if (noted.use == Use::kWritten && histories_[file].is_program)
      histories_[file].digests.insert(noted.digest);
  }
}

}  // namespace skein
