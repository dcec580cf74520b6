#include "apps/sandbox/launch.hh"

#include <fcntl.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <climits>
#include <csignal>
#include <cstdio>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/mounts.hh"

namespace skein {
namespace {

constexpr int kGate = 3;

// It replaces one of init's descriptors, so nothing may need those later.
void pass_on_gate(int gate) {
  check_call(dup2(gate, kGate), "pass on the gate");
  check_call(fcntl(kGate, F_SETFD, 0), "pass on the gate");
}

// A host started in a shell's background ignores SIGINT, and its applications would inherit that.
void restore_signals() {
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
}

void enter_station(const Station& station, int network, int ipc, const std::string& folder) {
  check_call(setns(network, CLONE_NEWNET), "enter a network namespace");
  check_call(setns(ipc, CLONE_NEWIPC), "enter an IPC namespace");
  const std::string name = station.host_name.substr(0, HOST_NAME_MAX);
  check_call(sethostname(name.data(), name.size()), "set the host name");
  mount_station_files(station, folder);
}

// Shells and containers export it, and programs take it for the machine's name.
void correct_host_name(std::vector<std::string>& environment, const std::string& name) {
  for (std::string& variable : environment) {
    if (variable.starts_with("HOSTNAME=")) variable = "HOSTNAME=" + name;
  }
}

std::vector<char*> null_terminated(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

[[noreturn]] void run(LaunchSpec& spec) {
  std::vector<char*> arguments = null_terminated(spec.command);
  std::vector<char*> environment = null_terminated(spec.environment);
  environ = environment.data();
  execvp(spec.command.at(0).c_str(), arguments.data());
  throw_system_error(spec.command[0]);
}

}  // namespace

void become_command(LaunchSpec spec, uint64_t open_files, const Station& station,
                    std::span<const int> files) {
  const std::span<const int> own = files.subspan(2);
  int status = 126;
  try {
    for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      check_call(dup2(own[static_cast<size_t>(standard)], standard), "attach a standard stream");
    }
    check_call(setsid(), "start a session");
    if (spec.terminal) check_call(ioctl(STDIN_FILENO, TIOCSCTTY, 0), "control the terminal");
    enter_station(station, files[0], files[1], spec.folder);
    correct_host_name(spec.environment, station.host_name);
    if (!spec.bind_at.empty()) show_folder(spec.bind_from, spec.bind_at);
    pass_on_network_capabilities();
    if (own.size() > kGate) pass_on_gate(own[kGate]);
    set_open_file_limit(open_files);
    restore_signals();
    run(spec);
  } catch (const std::exception& error) {
    const auto* const refusal = dynamic_cast<const std::system_error*>(&error);
    if (refusal != nullptr && refusal->code() == std::errc::no_such_file_or_directory) status = 127;
    dprintf(STDERR_FILENO, "skein: %s\n", error.what());
  }
  _exit(status);
}

}  // namespace skein
