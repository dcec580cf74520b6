#pragma once

#include <optional>
#include <string_view>

#include "base/file_descriptor.hh"
#include "base/run_clock.hh"

namespace skein {

// Holds an application's shell, which is already on its endpoint, until the application's start.
class StartGate {
 public:
  // For `sh -c`, with the gate as descriptor 3. The command waits in the environment, so that nobody who
  // looks for it with `pgrep -f` or `pkill -f` finds the shell that has yet to run it. SKEIN_ENV is set by
  // the shell itself, since a variable such as LD_LIBRARY_PATH is meant for the command, and could break the
  // shell.
  static constexpr std::string_view kScript =
      R"(echo >&3; read SKEIN_GATE <&3 || exit; echo >&3; exec 3>&-; eval "$SKEIN_ENV"; )"
      R"(eval "unset SKEIN_GATE SKEIN_ENV SKEIN_COMMAND SKEIN_REST; $SKEIN_COMMAND$SKEIN_REST")";

  StartGate();

  FileDescriptor take_shells_end() { return std::move(shells_end_); }
  // False if the shell has neither come nor ended by then.
  bool wait_for_shell(Nanos longest) const;
  void open(RunTime now);
  bool is_open() const { return opened_ != kNever; }
  // When the shell passed, if it has.
  std::optional<RunTime> passed(const RunClock& clock);

 private:
  FileDescriptor own_end_, shells_end_;
  RunTime opened_ = kNever;
  unsigned lines_heard_ = 0;
  std::optional<RunTime> passed_;
};

}  // namespace skein
