#include "apps/launcher/controller_program.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "apps/launcher/controller_lines.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/outsider.hh"
#include "base/waking_timer.hh"
#include "model/topology/order_room.hh"

namespace skein {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{10};
constexpr size_t kLongestAnswer = 64'000'000;
constexpr int kPipeBytes = 1 << 20;

// It starts in the folder $1, if this machine has that. The watcher of the lifeline is no child of the
// command.
constexpr const char* kStartScript = R"(
( { read -r _ <&3; kill -KILL 0; } >/dev/null 2>&1 & )
cd "$1" 2>/dev/null
exec /bin/sh -c "$2" 3<&-)";

std::vector<std::string> environment_of(const ControllerSetup& setup) {
  const Scenario& scenario = setup.network.scenario();
  std::vector<std::string> environment = setup.environment;
  for (const std::string& variable : {"SKEIN_OUT=" + absolute(setup.apps_folder / setup.name).string(),
                                      fmt::format("SKEIN_SEED={}", scenario.seed),
                                      fmt::format("SKEIN_DURATION_S={}", to_seconds(scenario.duration))}) {
    const std::string name = variable.substr(0, variable.find('=') + 1);
    std::erase_if(environment, [&](const std::string& given) { return given.starts_with(name); });
    environment.push_back(variable);
  }
  return environment;
}

FileDescriptor without_blocking(FileDescriptor pipe) {
  check_call(::fcntl(pipe.get(), F_SETFL, O_NONBLOCK), "set up a pipe");
  ::fcntl(pipe.get(), F_SETPIPE_SZ, kPipeBytes);  // A smaller one is only slower.
  return pipe;
}

}  // namespace

ControllerProgram::ControllerProgram(ControllerSetup setup, std::stop_token stop)
    : setup_(std::move(setup)), stop_(std::move(stop)) {
  create_directories(setup_.apps_folder / setup_.name);
  const std::string log = setup_.apps_folder / (setup_.name + ".err");
  const FileDescriptor errors{::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666),
                              "create " + log};
  const Scratch* scratch = setup_.of_applications;
  if (setup_.own_scratch && scratch == nullptr)
    scratch = &scratch_.emplace(setup_.working_folder, setup_.apps_folder,
                                temporary_folder_in(setup_.environment), *setup_.own_scratch);
  const std::string folder = scratch != nullptr ? scratch->working_folder().string() : setup_.working_folder;
  std::vector<std::string> command{"/bin/sh", "-c", kStartScript, "sh", folder};
  command.push_back(setup_.network.scenario().control.command);
  if (scratch != nullptr) command.insert(command.begin(), {"/proc/self/exe", std::string{kOutsiderArgument}});

  PipeEnds input = make_pipe(), output = make_pipe();
  SocketPair lifeline = make_socket_pair();
  lifeline_ = std::move(lifeline.kept);
  input_ = without_blocking(std::move(input.write));
  output_ = without_blocking(std::move(output.read));
  process_ = spawn(command, {.in = input.read.get(),
                             .out = output.write.get(),
                             .err = errors.get(),
                             .own_session = true,
                             .third = lifeline.given.get(),
                             .default_signals = true,
                             .environment = environment_of(setup_)});
  lifeline.given = {};
  try {
    if (scratch != nullptr) admit_outsider(lifeline_, scratch->spec());
  } catch (...) {
    kill();
    throw;
  }
}

ControllerProgram::~ControllerProgram() {
  if (!status_) kill();
}

void ControllerProgram::kill() const {
  ::kill(-process_, SIGKILL);
  ::waitpid(process_, nullptr, 0);
}

std::optional<ControllerAnswer> ControllerProgram::answer(const NetworkView& view) {
  const std::optional<std::string> line = exchange(view_line(setup_.network, view));
  owes_line_ = !line;
  has_left_ = !line && !stop_.stop_requested();
  if (!line) return std::nullopt;
  try {
    ControllerAnswer answer = read_answer_line(setup_.network, *line);
    if (!answer.orders.links.empty()) check_room(setup_.network, view.ordered.after(answer.orders, 0, 0));
    return answer;
  } catch (const InputError& error) {
    throw InputError(fmt::format("gave a bad answer to the view at {:g} s: {}",
                                 to_seconds(view.epoch.start.time_since_epoch()), error.what()));
  }
}

// It reads while it writes, since a program may answer before it has read all of the question.
std::optional<std::string> ControllerProgram::exchange(std::string_view question) {
  const Nanos timeout = setup_.network.scenario().control.timeout;
  WakingTimer timer{timeout};
  for (size_t searched = 0; !stop_.stop_requested();) {
    searched = std::min(received_.find('\n', searched), received_.size());
    const bool has_line = searched < received_.size();
    if (has_line && question.empty()) {
      std::string line = received_.substr(0, searched);
      received_.erase(0, searched + 1);
      return line;
    }
    if (!has_line && !output_)
      return received_.empty() ? std::nullopt : std::optional{std::exchange(received_, {})};
    if (searched > kLongestAnswer)
      throw InputError(fmt::format("wrote a line of over {} MB", kLongestAnswer / 1'000'000));
    if (timer.has_run_out()) {
      throw InputError(
          fmt::format("did not read and answer a view within {:g} s; it must end and flush each line, or "
                      "needs a longer routing.timeout",
                      to_seconds(timeout)));
    }
    std::array<pollfd, 2> pipes{
        {{question.empty() ? -1 : input_.get(), POLLOUT}, {has_line ? -1 : output_.get(), POLLIN}}};
    ::poll(pipes.data(), pipes.size(), kBetweenLooks.count());
    const bool was_gone = has_exited();  // Its children may keep the pipes open.
    was_gone ? question.remove_prefix(question.size()) : send_some(question);
    if (!has_line && !receive_some() && was_gone) output_ = {};
  }
  return std::nullopt;
}

void ControllerProgram::send_some(std::string_view& rest) {
  if (rest.empty()) return;
  const ssize_t count = ::write(input_.get(), rest.data(), rest.size());
  if (count > 0) rest.remove_prefix(static_cast<size_t>(count));
  if (count < 0 && errno == EPIPE) rest = {};
}

bool ControllerProgram::receive_some() {
  std::array<char, 1 << 16> buffer;
  const ssize_t count = ::read(output_.get(), buffer.data(), buffer.size());
  if (count > 0) received_.append(buffer.data(), static_cast<size_t>(count));
  if (count == 0) output_ = {};
  return count > 0;
}

bool ControllerProgram::has_exited() {
  if (!status_) status_ = poll_child(process_);
  return status_.has_value();
}

// Returns whether that had an answer which no view asked for.
bool ControllerProgram::drop_received() {
  const size_t owed_end = owes_line_ ? received_.find('\n') : 0;
  owes_line_ = owed_end == std::string::npos;
  return std::exchange(received_, {}).find('{', owed_end) != std::string::npos;
}

// As with any application, no status counts once it has been told to end.
AppExit ControllerProgram::end() {
  const bool was_told = !has_left_ && !has_exited();
  input_ = {};
  const Nanos grace = setup_.network.scenario().grace;
  // One that has closed its output is about to exit, and its status matters.
  WakingTimer timer{was_told ? grace : std::max<Nanos>(grace, std::chrono::seconds{2})};
  bool has_extra = false;
  while (!has_exited() && !timer.has_run_out()) {
    if (!output_ || !receive_some()) std::this_thread::sleep_for(kBetweenLooks);
    has_extra |= drop_received();
  }
  const bool is_killed = !status_;
  if (is_killed) ::kill(-process_, SIGKILL);
  const int status = status_ ? *status_ : status_.emplace(wait_for_child(process_));
  lifeline_ = {};
  if (output_) receive_some();
  has_extra |= drop_received();
  std::string cause;
  if (has_extra) {
    cause =
        "wrote more answers than it had views, so some may have held too late; write one line for each view, "
        "and anything else to standard error";
  }
  if (const std::error_code refusal = scratch_ ? scratch_->keep(setup_.host) : std::error_code{})
    cause = "left scratch files that could not be kept: " + refusal.message();
  return {.name = setup_.name,
          .status = status,
          .failed = !cause.empty() || (status != 0 && !was_told),
          .killed = is_killed,
          .cause = cause};
}

}  // namespace skein
