#include "tools/client/exec.hh"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>
#include <semaphore>
#include <thread>

#include "base/process.hh"
#include "cluster/host/signals.hh"

namespace skein {
namespace {

constexpr std::chrono::milliseconds kLookUp{50};

// Passes every key on untouched: the terminal at the other end does the editing.
class RawTerminal {
 public:
  RawTerminal() {
    check_call(::tcgetattr(STDIN_FILENO, &original_), "read the terminal's settings");
    termios raw = original_;
    ::cfmakeraw(&raw);
    check_call(::tcsetattr(STDIN_FILENO, TCSADRAIN, &raw), "set up the terminal");
  }
  RawTerminal(const RawTerminal&) = delete;
  ~RawTerminal() { ::tcsetattr(STDIN_FILENO, TCSADRAIN, &original_); }

 private:
  termios original_{};
};

// Output that has come, and waits for its reader. It is not left in the connection, where it would be lost if
// the host ended with the run.
class HeldOutput {
 public:
  // Nothing marks the end.
  void push(std::optional<Piece> piece) {
    const std::lock_guard lock{mutex_};
    pieces_.push_back(std::move(piece));
    has_piece_.notify_one();
  }

  std::optional<Piece> pop() {
    std::unique_lock lock{mutex_};
    has_piece_.wait(lock, [this] { return !pieces_.empty(); });
    std::optional<Piece> piece = std::move(pieces_.front());
    pieces_.pop_front();
    return piece;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_piece_;
  std::deque<std::optional<Piece>> pieces_;
};

WindowSize window_size() {
  winsize size{};
  ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  return {size.ws_row, size.ws_col};
}

// As after `&`, or under timeout(1) in a script. Reading the terminal or setting it up would stop the
// process.
bool is_in_background() {
  const pid_t foreground = ::tcgetpgrp(STDIN_FILENO);
  return foreground > 0 && foreground != ::getpgrp();
}

AskExec request_for(const std::string& endpoint, const std::vector<std::string>& command) {
  AskExec request{
      .endpoint = endpoint,
      .command = command,
      .terminal = ::isatty(STDIN_FILENO) == 1 && ::isatty(STDOUT_FILENO) == 1 && !is_in_background(),
      .window = window_size(),
      .errors_apart = ::isatty(STDERR_FILENO) != 1};
  if (command.empty()) request.command = {"sh", "-c", "exec \"${SHELL:-sh}\""};
  return request;
}

// This user's environment may hold secrets, and means little on another machine.
std::vector<std::string> environment_to_send(const HostSpec& host) {
  const bool is_here = host.is_loopback();
  std::vector<std::string> environment = own_environment();
  std::erase_if(environment, [&](const std::string& variable) {
    return is_here ? variable.starts_with("PWD=") : !variable.starts_with("TERM=");
  });
  if (is_here) environment.push_back("PWD=" + std::filesystem::current_path().string());
  return environment;
}

// Whether another of the run's hosts has that one down, or is done with the run.
bool goes_on_without(const HostDirectory& directory, const Status& run, const std::string& name) {
  const auto hosts_of = [](const Status& status) {
    return nlohmann::json::parse(status.summary).at("hosts");
  };
  if (!run.is_running()) return true;
  const std::vector<Reply> replies = directory.survey();
  return std::ranges::any_of(hosts_of(run), [&](const nlohmann::json& other) {
    const std::optional<Status>& status =
        replies[index_of(directory.cluster().find(other.at("name").get<std::string>()))].status;
    if (!status || other.at("name") == name) return false;
    return status->run != run.run || !status->is_running() ||
           std::ranges::any_of(hosts_of(*status), [&](const nlohmann::json& host) {
             return host.at("name") == name && host.at("state") == "down";
           });
  });
}

// Earlier commands may be keeping all of the host's cores busy.
std::unique_ptr<ControlChannel> connect_when_free(const HostDirectory& directory, size_t host,
                                                  const Status* run = nullptr) {
  for (const Deadline end = after(ControlChannel::kPatience);; std::this_thread::sleep_for(kLookUp)) {
    try {
      return directory.connect(host);
    } catch (const Unanswered&) {
      if (after(Nanos{0}) >= end) throw;
      if (run != nullptr && goes_on_without(directory, *run, directory.cluster().hosts[host].name)) throw;
    }
  }
}

std::unique_ptr<ControlChannel> start_command(const HostDirectory& directory, size_t host, const Status& run,
                                              AskExec request) {
  std::unique_ptr<ControlChannel> channel;
  const auto ask = [&](size_t at) {
    request.environment = environment_to_send(directory.cluster().hosts[at]);
    channel = connect_when_free(directory, at, &run);
    channel->send(request);
    return channel->receive();
  };
  ControlMessage answer = ask(host);
  if (const auto* elsewhere = std::get_if<Elsewhere>(&answer))
    answer = ask(index_of(directory.cluster().find(elsewhere->host)));
  ControlChannel::expect<Done>(std::move(answer));
  return channel;
}

// `room` counts the pieces that the host can still take.
void send_input(const std::stop_token& stop, ControlChannel& host, std::counting_semaphore<>& room) {
  std::signal(SIGTTIN, SIG_IGN);  // So a read in the background fails, and takes nothing.
  std::array<char, 65536> buffer{};
  for (ssize_t count = 1; count > 0 && !stop.stop_requested();) {
    if (!wait_until_readable(STDIN_FILENO, kLookUp) || !room.try_acquire_for(kLookUp)) continue;
    const bool was_in_background = is_in_background();
    const ssize_t result = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (result < 0 && (errno == EAGAIN || was_in_background || is_in_background())) {
      room.release();
      std::this_thread::sleep_for(kLookUp);
      continue;
    }
    count = std::max<ssize_t>(0, result);
    host.send(Piece{STDIN_FILENO, {buffer.data(), static_cast<size_t>(count)}}, kNoHurry);
  }
}

// As under nohup. An ignored signal still reaches the queue, since it is blocked.
bool ignores_hang_up() {
  struct sigaction action {};
  return ::sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

// If a signal cannot be sent, because the host has stalled, a second one hangs up, which kills the command.
void send_signals(const std::stop_token& stop, ControlChannel& host, SignalQueue& signals,
                  std::atomic<bool>& is_impatient) {
  std::future<void> sending;
  while (!stop.stop_requested()) {
    const std::optional<int> number = signals.wait(kLookUp);
    if (!number || (*number == SIGHUP && ignores_hang_up())) continue;
    if (*number != SIGWINCH) is_impatient = true;
    if (sending.valid() && sending.wait_for(kLookUp) != std::future_status::ready) {
      if (*number != SIGWINCH) host.shut_down();
      continue;
    }
    const ControlMessage message = *number == SIGWINCH ? ControlMessage{window_size()} : Signal{*number};
    sending = std::async(std::launch::async, [&host, message] { host.send(message, kNoHurry); });
  }
}

// It rides out whatever the run would, unless the user has sent a signal that nothing has come of.
int receive_output(const HostDirectory& directory, ControlChannel& host, const Status& run,
                   std::counting_semaphore<>& room, HeldOutput& output, std::atomic<bool>& is_impatient) {
  const std::shared_ptr<void> end(nullptr, [&](void* /*none*/) {
    host.shut_down();
    output.push(std::nullopt);
  });
  while (true) {
    ControlMessage message = directory.receive_while(host, [&](const Reply& reply, Nanos silence) {
      return !is_impatient && reply.is_unseen() && (reply.is_stalled || silence < run.host_timeout) &&
             !goes_on_without(directory, run, host.peer());
    });
    is_impatient = false;
    if (std::holds_alternative<InputPassed>(message)) {
      room.release();
      continue;
    }
    auto* const piece = std::get_if<Piece>(&message);
    if (piece == nullptr) return ControlChannel::expect<Exited>(std::move(message)).status;
    output.push(std::move(*piece));
  }
}

// Another program that shares the stream may have made it non-blocking.
void write_and_wait(int stream, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(stream, bytes.data(), bytes.size());
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) {
      pollfd room{.fd = stream, .events = POLLOUT};
      ::poll(&room, 1, -1);
    } else {
      bytes.remove_prefix(static_cast<size_t>(check_call(count, "write the output")));
    }
  }
}

void write_output(HeldOutput& output, ControlChannel& host) {
  // Under `stty tostop` a write in the background would stop this process, and not its command. It could then
  // pass no signal on.
  std::signal(SIGTTOU, SIG_IGN);
  size_t untold = 0;
  while (const std::optional<Piece> piece = output.pop()) {
    write_and_wait(piece->stream == STDERR_FILENO ? STDERR_FILENO : STDOUT_FILENO, piece->bytes);
    try {
      for (untold += piece->bytes.size(); untold >= AskExec::kOutputStep; untold -= AskExec::kOutputStep)
        host.send(OutputWritten{}, kNoHurry);
    } catch (const WireError&) {
      // The command has ended, or the receiving side reports the failure.
    }
  }
}

}  // namespace

int exec_on_endpoint(const HostDirectory& directory, size_t host, const std::string& run,
                     const std::string& endpoint, const std::vector<std::string>& command) {
  AskExec request = request_for(endpoint, command);
  request.run = run;
  const Status at_start = connect_when_free(directory, host)->ask<Status>(AskStatus{});
  const std::unique_ptr<ControlChannel> channel = start_command(directory, host, at_start, request);
  SignalQueue signals{SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGWINCH};
  std::optional<RawTerminal> raw;
  if (request.terminal) raw.emplace();

  std::counting_semaphore<> room{AskExec::kPiecesAhead};
  const std::jthread input([&](const std::stop_token& stop) {
    try {
      send_input(stop, *channel, room);
    } catch (const WireError&) {
      // The receiving side meets the same failure, and reports it.
    }
  });
  std::atomic<bool> is_impatient = false;
  const std::jthread relay(
      [&](const std::stop_token& stop) { send_signals(stop, *channel, signals, is_impatient); });
  HeldOutput output;
  std::future<int> status = std::async(std::launch::async, [&] {
    return receive_output(directory, *channel, at_start, room, output, is_impatient);
  });
  // Frees the threads above if they are waiting for the host.
  const std::shared_ptr<void> hang_up(nullptr, [&](void* /*none*/) { channel->shut_down(); });
  write_output(output, *channel);
  return status.get();
}

}  // namespace skein
