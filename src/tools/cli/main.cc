#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <map>

#include "base/errors.hh"
#include "base/remark.hh"
#include "base/text.hh"
#include "base/work_watch.hh"
#include "cluster/archive/results.hh"
#include "dataplane/edge/edge.hh"
#include "tools/cli/command.hh"
#include "tools/cli/instruction_set.hh"

namespace skein {
namespace {

// CLI11's own message lists the words backwards.
[[noreturn]] void refuse_extras(const CLI::App& app) {
  std::string command = "skein";
  for (const CLI::App* level = &app; !level->get_subcommands().empty();) {
    level = level->get_subcommands().front();
    command += " " + level->get_name();
  }
  throw InputError(fmt::format("did not expect {}; `{} --help` shows what it takes",
                               fmt::join(app.remaining(true), " "), command));
}

// On a terminal it is one line, which goes when its stage is over.
void show_work(const WorkDone& done) {
  const bool is_terminal = ::isatty(STDERR_FILENO) == 1;
  if (is_terminal) remark("\r\x1b[K");
  if (done.percent < 100)
    remark("{}: {}%{}", without_controls(done.stage), done.percent, is_terminal ? "" : "\n");
}

ExitStatus dispatch(int argc, char** argv) {
  CLI::App app{"Emulates a moving satellite constellation under real applications.", "skein"};
  app.set_version_flag("--version", "skein " SKEIN_VERSION);
  app.require_subcommand(1);

  std::vector<CommandEntry>& entries = registered_commands();
  std::sort(entries.begin(), entries.end(), [](const auto& a, const auto& b) { return a.name < b.name; });
  std::map<const CLI::App*, std::unique_ptr<Command>> commands;
  for (const CommandEntry& entry : entries) {
    CLI::App* const subcommand = app.add_subcommand(entry.name, entry.description);
    Command& command = *(commands[subcommand] = entry.make(*subcommand));
    char** const dashes = std::find(argv, argv + argc, std::string_view{"--"});
    if (dashes != argv + argc && entry.name == argv[1] && command.take_verbatim({dashes + 1, argv + argc})) {
      argc = static_cast<int>(dashes - argv);
    }
  }

  try {
    app.parse(argc, argv);
  } catch (const CLI::ExtrasError&) {
    refuse_extras(app);
  } catch (const CLI::ParseError& error) {
    if (argc == 1) std::cerr << app.help();
    if (argc > 1 && argv[1][0] != '-' && app.get_subcommands().empty()) {
      throw InputError(fmt::format("\"{}\" is not a command; `skein --help` lists them", argv[1]));
    }
    return app.exit(error) == 0 ? ExitStatus::kOk : ExitStatus::kBadInput;
  }
  const WorkWatch watch(show_work);
  return commands.at(app.get_subcommands().front())->run();
}

// Opens any standard stream that is closed. Otherwise the next file to be opened would take its descriptor,
// and get what is printed.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", stream == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// A failure to write the output changes the exit status, but never hides "not saved".
ExitStatus after_flushing_output(ExitStatus status) {
  errno = 0;
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  const std::string cause = errno == 0 ? "" : ": " + std::generic_category().message(errno);
  std::cerr << "skein: cannot write standard output" << cause << '\n';
  return status == ExitStatus::kIncomplete ? status : ExitStatus::kOther;
}

int complain(const std::exception& error, ExitStatus status) {
  std::cerr << "skein: " << without_controls(error.what(), "\n\t") << '\n';
  return static_cast<int>(status);
}

}  // namespace
}  // namespace skein

int main(int argc, char** argv) {
  using skein::ExitStatus;
  skein::run_sandbox_if_asked(argc, argv);
  skein::occupy_closed_streams();
  try {
    // A closed pipe or socket is an error of that one write.
    std::signal(SIGPIPE, SIG_IGN);
    spdlog::set_default_logger(spdlog::stderr_color_mt("skein"));
    skein::choose_instruction_set();
    return static_cast<int>(skein::after_flushing_output(skein::dispatch(argc, argv)));
  } catch (const skein::InputError& error) {
    return skein::complain(error, ExitStatus::kBadInput);
  } catch (const skein::NotSaved& error) {
    return skein::complain(error, ExitStatus::kIncomplete);
  } catch (const std::exception& error) {
    return skein::complain(error, ExitStatus::kOther);
  }
}
