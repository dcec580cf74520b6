#include "base/process.hh"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <system_error>

namespace skein {
namespace {

std::optional<int> reap(pid_t child, int flags) {
  int status = 0;
  if (check_call(TEMP_FAILURE_RETRY(::waitpid(child, &status, flags)), "wait for a process") == 0) return {};
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

std::vector<char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

std::vector<std::string> own_environment() {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  return environment;
}

// A new install may have taken its place, and the link itself still leads to this one.
std::filesystem::path own_program() {
  const std::filesystem::path link = "/proc/self/exe", target = std::filesystem::read_symlink(link);
  std::error_code replaced;
  return std::filesystem::equivalent(link, target, replaced) ? target : link;
}

PipeEnds make_pipe() {
  std::array<int, 2> ends{};
  check_call(::pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  return {{ends[0], "make a pipe"}, {ends[1], "make a pipe"}};
}

pid_t spawn(const std::vector<std::string>& command, const SpawnOptions& options) {
  const std::vector<char*> arguments = pointers_to(command);
  const std::vector<char*> variables =
      options.environment ? pointers_to(*options.environment) : std::vector<char*>{};

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (options.in >= 0) posix_spawn_file_actions_adddup2(&actions, options.in, STDIN_FILENO);
  if (options.out >= 0) posix_spawn_file_actions_adddup2(&actions, options.out, STDOUT_FILENO);
  if (options.err >= 0) posix_spawn_file_actions_adddup2(&actions, options.err, STDERR_FILENO);
  if (options.third >= 0) posix_spawn_file_actions_adddup2(&actions, options.third, STDERR_FILENO + 1);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + (options.third >= 0 ? 2 : 1));

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes, (options.default_signals ? POSIX_SPAWN_SETSIGDEF : 0) |
                                            (options.keep_signal_mask ? 0 : POSIX_SPAWN_SETSIGMASK) |
                                            (options.own_session ? POSIX_SPAWN_SETSID : 0));

  const std::string& program = options.program.empty() ? command[0] : options.program;
  pid_t child = 0;
  const int error = ::posix_spawnp(&child, program.c_str(), &actions, &attributes, arguments.data(),
                                   options.environment ? variables.data() : environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "start " + command[0]);
  return child;
}

int wait_for_child(pid_t child) { return reap(child, 0).value_or(-1); }

std::optional<int> poll_child(pid_t child) { return reap(child, WNOHANG); }

bool is_killed(pid_t process) {
  // The signals pending for the whole process, as a mask. SIGKILL is never taken from there.
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  for (std::string line; std::getline(status, line);) {
    constexpr std::string_view kLabel = "ShdPnd:";
    if (line.starts_with(kLabel))
      return ((std::stoull(line.substr(kLabel.size()), nullptr, 16) >> (SIGKILL - 1)) & 1U) != 0;
  }
  return false;
}

}  // namespace skein
