#include "apps/sandbox/supervisor.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <optional>

#include "apps/sandbox/blocking_output.hh"
#include "apps/sandbox/image_user.hh"
#include "apps/sandbox/launch.hh"
#include "apps/sandbox/one_interrupt.hh"
#include "apps/sandbox/process_ends.hh"
#include "apps/sandbox/process_spaces.hh"
#include "apps/sandbox/processes.hh"
#include "apps/sandbox/side_by_side.hh"
#include "apps/sandbox/wind_down.hh"

namespace skein {
namespace {

using Clock = std::chrono::steady_clock;

// Children inherit the mask, so a signal sent before one has become its command waits until then.
FileDescriptor block_signals_and_watch_children() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  return {signalfd(-1, &signals, SFD_CLOEXEC), "watch for ended processes"};
}

class Supervisor {
 public:
  Supervisor(Channel& channel, const std::vector<Station>& stations, const std::vector<StationLayer>& layers,
             const LeanFork& lean_fork, OutputRelay& relay)
      : channel_(channel),
        stations_(stations),
        layers_(layers),
        fork_(lean_fork),
        relay_(relay),
        child_signals_(block_signals_and_watch_children()),
        spaces_(layers.size(), lean_fork),
        blocking_output_(may_pose_) {}
  // The host has gone. The kernel would end them too, but only after the relay's last look at their pipes.
  ~Supervisor() {
    ensure(getpid() == 1, "the sandbox has its own PID namespace");
    kill(-1, SIGKILL);
    close_side_by_side(std::move(mounts_), kMountsFreedAtOnce);
  }

  void run() {
    channel_.send({{"has_notifier", blocking_output_.requests() >= 0}}, {ends_.take_hosts_socket().get()});
    while (true) {
      std::array<pollfd, 4> ready{{{channel_.fd(), POLLIN, 0},
                                   {child_signals_.get(), POLLIN, 0},
                                   {blocking_output_.requests(), POLLIN, 0},
                                   {ends_.backlog(), POLLOUT, 0}}};
      poll(ready.data(), ready.size(), stop_waiters_.empty() ? -1 : kStoppingPollMs);
      if ((ready[2].revents & POLLIN) != 0)
        blocking_output_.answer([this](pid_t process) { return poses_as_root(process); });
      if (ready[3].revents != 0) ends_.go_on();
      signalfd_siginfo seen{};
      if (ready[1].revents != 0) check_call(read(child_signals_.get(), &seen, sizeof seen), "read a signal");
      // To find that no child has ended, the kernel looks at each.
      if (ready[1].revents != 0 || is_stopping()) follow_children();
      if (ready[0].revents == 0) continue;
      std::optional<Channel::Message> request = channel_.receive();
      if (!request) return;
      obey(*request);
    }
  }

 private:
  static constexpr int kStoppingPollMs = 5;
  static constexpr size_t kMountsFreedAtOnce = 4;

  struct Child {
    uint64_t number = 0;
    bool has_terminal = false;
  };

  bool is_stopping() const { return wind_down_.has_value(); }

  bool poses_as_root(pid_t process) const {
    const std::optional<uint64_t> launch = lineages_.launch_of(process);
    return launch && posing_launches_.contains(*launch);
  }

  void follow_children() {
    if (!reap()) {
      answer_stop_waiters();
    } else if (wind_down_) {
      wind_down_->advance();
    }
  }

  void obey(Channel::Message& request) {
    const nlohmann::json& body = request.body;
    if (body.contains("launch")) {
      const auto spec = body["launch"].get<LaunchSpec>();
      launch(spec, body["open_files"].get<uint64_t>(), {body["process"].get<uint64_t>(), spec.terminal},
             request.files);
    } else if (body.contains("signal")) {
      signal_group(body["process"].get<uint64_t>(), body["signal"].get<int>());
    } else if (body.contains("keep_mounts")) {
      keep_mounts();
    } else if (body.contains("router_probes")) {
      send_router_probes(stations_.at(body["router_probes"].get<size_t>()), std::move(request.files.back()));
    } else {
      stop(Nanos{body["stop_within_ns"].get<int64_t>()}, body["cables"].get<std::set<uint64_t>>());
      stop_waiters_.push_back(std::move(request.files.back()));
    }
  }

  void launch(const LaunchSpec& spec, uint64_t open_files, Child child, std::span<FileDescriptor> files) {
    if (is_stopping()) return report_end(child, 128 + SIGINT);
    pid_t process = 0;
    try {
      if (spec.logs) {
        files[STDOUT_FILENO] = relay_.open(child.number, STDOUT_FILENO, files[STDOUT_FILENO]);
        files[STDERR_FILENO] = relay_.open(child.number, STDERR_FILENO, files[STDERR_FILENO]);
      }
      blocking_output_.keep(files[STDOUT_FILENO]);
      blocking_output_.keep(files[STDERR_FILENO]);
      lineages_.begin(child.number);
      if (may_pose_ && spec.image.layer != 0 && spec.image.user == 0) posing_launches_.insert(child.number);
      process = fork_command(spec, open_files, files);
    } catch (const std::system_error& error) {
      dprintf(files[STDERR_FILENO].get(), "skein: %s\n", error.what());
      return report_end(child, 126);
    }
    hosts_pipes_.insert(pipe_at(getpid(), files[STDIN_FILENO].get()));
    children_.emplace(process, child);
  }

  pid_t fork_command(const LaunchSpec& spec, uint64_t open_files,
                     std::span<const FileDescriptor> files) const {
    const Station& router = stations_.at(spec.station);
    const Station& station = spec.device == 0 ? router : router.on_lan.at(spec.device - 1);
    std::vector<int> needed{station.network.get(), station.ipc.get()};
    if (spec.image.layer != 0) {
      const StationLayer& layer = layers_.at(spec.image.layer - 1);
      needed.insert(needed.end(), {layer.space.get(), layer.machines_root.get()});
    }
    for (const FileDescriptor& file : files) needed.push_back(file.get());
    const auto become = [&](std::span<const int> own) {
      become_command(spec, open_files, station, own, blocking_output_.requests() >= 0);
    };
    return fork_(needed, become,
                 [&] { return spec.image.layer == 0 ? fork() : spaces_.fork_into(spec.image.layer - 1); });
  }

  void keep_mounts() {
    for (const auto& [process, child] : children_) {
      const int space = open(fmt::format("/proc/{}/ns/mnt", process).c_str(), O_RDONLY | O_CLOEXEC);
      if (space >= 0) mounts_.emplace_back(space, "keep a mount namespace");
    }
  }

  static void send_router_probes(const Station& station, FileDescriptor asker) try {
    const std::vector<FileDescriptor> probes = open_router_probes(station);
    std::vector<int> files(probes.size());
    std::ranges::transform(probes, files.begin(), &FileDescriptor::get);
    Channel{std::move(asker)}.send({}, files);
  } catch (const std::system_error&) {
    return;  // It is out of files or processes, which the cable's launch reports next.
  }

  void signal_group(uint64_t child_number, int signal) const {
    for (const auto& [process, child] : children_) {
      // Just after the fork it has no group of its own yet.
      if (child.number == child_number && kill(-process, signal) < 0) kill(process, signal);
    }
  }

  // Everyone gets SIGINT, since a shell passes none on and a daemon leaves its group. An interactive shell
  // ignores it, and ends on a hang-up.
  void stop(Nanos grace, std::set<uint64_t> cables = {}) {
    reap();  // These have ended unasked.
    wind_down_.emplace(grace, hosts_pipes_, lineages_, std::move(cables), spaces_.keepers());
    spaces_.close();
    for (const auto& [process, child] : children_) {
      if (child.has_terminal) kill(process, SIGHUP);
    }
  }

  void answer_stop_waiters() {
    if (stop_waiters_.empty()) return;
    Harms harms = relay_.finish();
    for (const uint64_t number : wind_down_.value().killed_launches()) harms[number].killed = true;
    for (FileDescriptor& waiter : std::exchange(stop_waiters_, {})) Channel{std::move(waiter)}.send(harms);
  }

  // Returns whether any process is left. Orphans become init's children, so none is missed.
  bool reap() {
    int status = 0;
    pid_t process = 0;
    while ((process = waitpid(-1, &status, WNOHANG)) > 0) {
      if (WIFSTOPPED(status)) {
        let_go(process, status);
        continue;
      }
      const auto ended = children_.extract(process);
      if (ended) report_end(ended.mapped(), WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
    }
    return process == 0;
  }

  void report_end(const Child& child, int status) {
    ends_.tell({child.number, {status, is_stopping(), Clock::now()}});
  }

  Channel& channel_;
  const std::vector<Station>& stations_;
  const std::vector<StationLayer>& layers_;
  const bool may_pose_ = !layers_.empty() && !has_every_id();
  std::set<uint64_t> posing_launches_;
  const LeanFork& fork_;
  OutputRelay& relay_;
  FileDescriptor child_signals_;
  const ProcessSpaces spaces_;
  EndTeller ends_;
  std::set<std::string> hosts_pipes_;  // Given as standard input.
  BlockingOutput blocking_output_;
  std::map<pid_t, Child> children_;
  std::vector<FileDescriptor> mounts_;
  Lineages lineages_;
  std::optional<WindDown> wind_down_;
  std::vector<FileDescriptor> stop_waiters_;
};

}  // namespace

void supervise(Channel& channel, const std::vector<Station>& stations,
               const std::vector<StationLayer>& layers, const LeanFork& lean_fork, OutputRelay& relay) {
  Supervisor{channel, stations, layers, lean_fork, relay}.run();
}

}  // namespace skein
