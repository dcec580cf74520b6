#include "apps/sandbox/launch.hh"

#include <fcntl.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <climits>
#include <csignal>
#include <cstdio>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/image_user.hh"
#include "apps/sandbox/layers.hh"
#include "apps/sandbox/mounts.hh"

namespace skein {
namespace {

constexpr int kGate = 3;

// It replaces one of init's descriptors, so nothing may need those later.
void pass_on_gate(int gate) {
  check_call(dup2(gate, kGate), "pass on the gate");
  check_call(fcntl(kGate, F_SETFD, 0), "pass on the gate");
}

// Others wait for the end of some.
void close_inits_files() { syscall(SYS_close_range, kGate + 1, ~0U, 0); }

// /proc/1/fd is a mount of this process's own folder, which gets its new owner only from a look-up by its own
// name. See proc_pid(5).
void give_own_files_to_user() {
  check_call(prctl(PR_SET_DUMPABLE, 1), "become the image's user");
  check_call(access("/proc/self/fd", F_OK), "become the image's user");
}

void wait_at_gate() {
  char line = '\n';
  if (write(kGate, &line, 1) != 1 || read(kGate, &line, 1) != 1 || write(kGate, &line, 1) != 1) _exit(1);
  close(kGate);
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

void enter_machine(const LaunchSpec& spec, const Station& station, std::span<const int> spaces) {
  take_own_mounts();
  enter_station(station, spaces[0], spaces[1], spec.folder);
  if (!spec.bind_at.empty()) show_folder(spec.bind_from, spec.bind_at);
  pass_on_network_capabilities();
}

void enter_image(const LaunchSpec& spec, const Station& station, std::span<const int> spaces) {
  const HeldLayer layer = enter_space_of_layer(spaces[2], spaces[3]);
  mount_own_processes();
  enter_station(station, spaces[0], spaces[1], spec.folder);
  make_layer_the_root(layer, spec);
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

void become_command(LaunchSpec spec, uint64_t open_files, const Station& station, std::span<const int> files,
                    bool init_listens) {
  const bool has_image = spec.image.layer != 0;
  const std::span<const int> own = files.subspan(has_image ? 4 : 2);
  int status = 126;
  try {
    for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      check_call(dup2(own[static_cast<size_t>(standard)], standard), "attach a standard stream");
    }
    check_call(setsid(), "start a session");
    if (spec.terminal) check_call(ioctl(STDIN_FILENO, TIOCSCTTY, 0), "control the terminal");
    (has_image ? enter_image : enter_machine)(spec, station, files);
    if (has_image) become_user_of_image(spec.image, init_listens);
    correct_host_name(spec.environment, station.host_name);
    if (own.size() > kGate) pass_on_gate(own[kGate]);
    set_open_file_limit(open_files);
    restore_signals();
    if (has_image) close_inits_files();
    if (has_image) give_own_files_to_user();
    if (spec.is_held) wait_at_gate();
    run(spec);
  } catch (const std::exception& error) {
    const auto* const refusal = dynamic_cast<const std::system_error*>(&error);
    if (refusal != nullptr && refusal->code() == std::errc::no_such_file_or_directory) status = 127;
    dprintf(STDERR_FILENO, "skein: %s\n", error.what());
  }
  _exit(status);
}

}  // namespace skein
