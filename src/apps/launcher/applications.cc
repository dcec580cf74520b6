#include "apps/launcher/applications.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>

#include "apps/sandbox/cable.hh"
#include "apps/sandbox/steering.hh"
#include "base/cgroup.hh"
#include "base/files.hh"
#include "base/thread_failures.hh"
#include "model/scenario/app_image.hh"
#include "model/scenario/devices.hh"
#include "model/scenario/environment.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kLookInterval = std::chrono::milliseconds{200};
// Past this the run begins without the rest, since a shell may be stuck on a dead file system.
constexpr Nanos kLongestWaitForShell = std::chrono::seconds{10};
constexpr size_t kLongestPiece = 100'000;  // Of a command, in one variable.
// Hosts keep telling each other of these. Any more are only recorded.
constexpr size_t kMostEarlyFailures = 32;

class Guest final : public GuestProcess {
 public:
  explicit Guest(SandboxProcess process) : process_(std::move(process)) {}
  ~Guest() override { process_.signal(SIGKILL); }

  void signal(int number) override { process_.signal(number); }
  int wait() override { return process_.wait().status; }

 private:
  SandboxProcess process_;
};

std::string log_name(const App& app, int stream) {
  return app.name + (stream == STDOUT_FILENO ? ".out" : ".err");
}

FileDescriptor create_log(const fs::path& path) {
  return {open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0666),
          "create " + path.string()};
}

void set_variable(std::vector<std::string>& environment, std::string_view name, std::string_view value) {
  const std::string prefix = fmt::format("{}=", name);
  std::erase_if(environment, [&](const std::string& variable) { return variable.starts_with(prefix); });
  environment.push_back(prefix + std::string{value});
}

// Shells that wait must leave most of the processes that are allowed to applications that run.
size_t most_waiting_shells() {
  constexpr double kShare = 0.25, kMostOfLinux = 1 << 22;
  rlimit limit{};
  check_call(getrlimit(RLIMIT_NPROC, &limit), "read the limit on processes");
  const double allowed =
      std::min(static_cast<double>(limit.rlim_cur), cgroup_limits().free_tasks.value_or(kMostOfLinux));
  return static_cast<size_t>(std::max(1.0, kShare * allowed));
}

// Only root's applications have more than one user to choose from.
bool may_change_user() { return geteuid() == 0; }

// No endpoint can reach the machine's proxy, and curl would try it even for SKEIN_API. An image
// has none of the machine's variables.
bool names_a_proxy(std::string_view variable) {
  const std::string_view name = variable.substr(0, variable.find('='));
  return name.ends_with("_proxy") || name.ends_with("_PROXY");
}

}  // namespace

Applications::Applications(const AppSetup& setup, Sandbox& sandbox,
                           const std::vector<uint32_t>& station_of_endpoint)
    : setup_(setup),
      sandbox_(sandbox),
      station_of_endpoint_(station_of_endpoint),
      folder_(fs::absolute(setup.apps_folder)),
      shown_folder_(folder_),
      no_input_(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"),
      most_waiting_(most_waiting_shells()) {
  fs::create_directories(folder_);
  if (may_change_user())
    fs::permissions(folder_, fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add);
  if (may_change_user() || fs::canonical(folder_).string().find("/.") != std::string::npos) make_alias();
  for (const App& app : setup.network.scenario().apps) {
    if (setup.placement.host_of_endpoint[app.endpoint] != setup.host) continue;
    make_out_folder(app.name);
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) create_log(folder_ / log_name(app, stream));
    jobs_.push_back({&app});
  }
  std::stable_sort(jobs_.begin(), jobs_.end(),
                   [](const Job& a, const Job& b) { return a.app->start < b.app->start; });
  while (prepared_ < std::min(jobs_.size(), most_waiting_)) prepare(jobs_[prepared_++]);
  for (const Job& job : std::span{jobs_}.first(prepared_)) {
    if (!job.gate.value().wait_for_shell(kLongestWaitForShell)) break;
  }
  sandbox_.keep_mounts();
}

Applications::~Applications() { stop_launching(); }

// AppArmor profiles, such as Debian's for tcpdump, forbid hidden folders like ~/.local, and allow /tmp. They
// see through a symbolic link, but not through a mount. So the alias is a mount for applications, and a link
// for programs outside, such as a container daemon. No data is kept in /tmp.
void Applications::make_alias() {
  try {
    const fs::path link = alias_.emplace("/tmp").path() / folder_.filename();
    fs::create_directory_symlink(folder_, link);
    shown_folder_ = link;
  } catch (const std::system_error&) {
    alias_.reset();  // Without the alias, the real path works for all but confined programs.
  }
}

// A program that drops root reaches it through the alias. On the machine, a folder above keeps others out.
// It is not sticky, or fs.protected_regular would keep even root from a file that another user has made.
void Applications::make_out_folder(const std::string& name) const {
  if (fs::create_directories(folder_ / name) && may_change_user())
    fs::permissions(folder_ / name, fs::perms::all);
}

void Applications::start() {
  const std::set<std::string>& algorithms = sandbox_.congestion_controls();
  setup_.recorder.describe({kernel_release(),
                            {algorithms.begin(), algorithms.end()},
                            sandbox_.stand_in_control(),
                            !jobs_.empty() && !sandbox_.has_notifier()});
  launcher_ = std::thread{[this] { guarded([this] { start_in_turn(); }); }};
}

LaunchSpec Applications::launch_of(const App& app) const {
  LaunchSpec spec = app.image ? setup_.images.launch_of(app) : LaunchSpec{.environment = setup_.environment};
  spec.folder = setup_.working_folder;
  spec.logs = true;
  spec.device = app.device;
  place(spec, EndpointId{app.endpoint}, app.name);
  if (app.image) set_variable(spec.environment, "SKEIN_OUT", kOutInImage);
  if (app.image && app.image->uses_entry_point) {
    spec.is_held = true;
    for (const std::string_view variable : app.image->environment) {
      const size_t sign = variable.find('=');
      set_variable(spec.environment, variable.substr(0, sign), variable.substr(sign + 1));
    }
    return spec;
  }
  spec.command = {"/bin/sh", "-c", std::string{StartGate::kScript}};
  // A shell with no trap dies of SIGINT, and so hides the status of a program that has caught it.
  set_variable(spec.environment, "SKEIN_ENV", app.exports + (app.status_counts ? "trap : INT" : ""));
  // The longest command would leave a single variable no room for its name.
  const size_t cut = std::min(app.command.size(), kLongestPiece);
  set_variable(spec.environment, "SKEIN_COMMAND", app.command.substr(0, cut));
  set_variable(spec.environment, "SKEIN_REST", app.command.substr(cut));
  return spec;
}

void Applications::prepare(Job& job) {
  const App& app = *job.app;
  const FileDescriptor out = create_log(folder_ / log_name(app, STDOUT_FILENO)),
                       err = create_log(folder_ / log_name(app, STDERR_FILENO)),
                       gate = job.gate.emplace().take_shells_end();
  job.process = sandbox_.launch(launch_of(app), no_input_.get(), out.get(), err.get(), gate.get());
}

void Applications::start_in_turn() {
  name_and_pin_thread("skein-apps", {});
  RunTime next_look{};
  for (size_t started = 0; !is_stopping_ && !jobs_.empty();) {
    const RunTime now = setup_.clock.now();
    const RunTime start = started == prepared_ ? kNever : RunTime{jobs_[started].app->start};
    if (now >= start) {
      jobs_[started++].gate.value().open(now);
    } else if (prepared_ < std::min(jobs_.size(), started + most_waiting_)) {
      prepare(jobs_[prepared_++]);
    } else if (now >= next_look) {
      look_at(std::span{jobs_}.first(started));
      next_look = setup_.clock.now() + kLookInterval;
    } else {
      std::unique_lock lock{mutex_};
      stopping_.wait_for(lock, std::min(start, next_look) - now, [this] { return is_stopping_.load(); });
    }
  }
}

void Applications::look_at(std::span<Job> started) {
  for (Job& job : started) {
    if (job.outcome) continue;
    job.gate.value().passed(setup_.clock);
    if (!job.process.value().has_ended()) continue;
    const AppOutcome& outcome = outcome_of(job);
    const AppExit exit{.name = outcome.name,
                       .endpoint = outcome.endpoint,
                       .status = outcome.status,
                       .failed = outcome.failed,
                       .start_late = outcome.start_late};
    const bool is_news = job.app->ends_run || (outcome.failed && ++failures_reported_ <= kMostEarlyFailures);
    is_news ? setup_.recorder.report(exit) : setup_.recorder.note(exit);
  }
}

const AppOutcome& Applications::outcome_of(Job& job) const {
  if (job.outcome) return *job.outcome;
  const RunTime start{job.app->start}, run_end{setup_.network.scenario().duration};
  AppOutcome& outcome = job.outcome.emplace(AppOutcome{job.app->name, EndpointId{job.app->endpoint}});
  outcome.status_counts = job.app->status_counts;
  if (job.gate && job.gate->is_open()) {
    const ProcessEnd end = job.process.value().wait();
    const std::optional<RunTime> began = job.gate->passed(setup_.clock);
    // One that could not be prepared has failed.
    if (began || !end.was_told_to_stop) {
      outcome.status = end.status;
      outcome.start_late = began.value_or(start) - start;
      outcome.ended = std::max(start, setup_.clock.now() - (std::chrono::steady_clock::now() - end.time));
      outcome.failed = end.status != 0 && (outcome.status_counts || !end.was_told_to_stop);
      outcome.excuse_exit_from(run_end);
      if (job.app->ends_run && end.was_told_to_stop)
        outcome.fail_if_status_counts("had not ended when the run did");
      return outcome;
    }
  }
  outcome.never_started = true;
  outcome.failed = outcome.status_counts;
  outcome.start_late = std::max(std::min(stopped_, run_end) - start, Nanos{0});
  return outcome;
}

void Applications::stop_launching() {
  {
    const std::lock_guard lock{mutex_};
    is_stopping_ = true;
  }
  stopping_.notify_all();
  if (launcher_.joinable()) launcher_.join();
}

void Applications::place(LaunchSpec& spec, EndpointId endpoint, const std::string& out_name) const {
  const Scenario& scenario = setup_.network.scenario();
  spec.station = station_of_endpoint_[index_of(endpoint)];
  if (alias_) {
    spec.bind_from = folder_;
    spec.bind_at = shown_folder_;
  }
  if (spec.image.layer == 0) std::erase_if(spec.environment, names_a_proxy);
  for (const auto& [name, value] : scenario_variables(scenario, index_of(endpoint)))
    set_variable(spec.environment, name, value);
  if (const NodeId carrier = setup_.network.carrier_of(setup_.network.endpoint_node(endpoint));
      carrier != kNoNode)
    set_variable(spec.environment, "SKEIN_SATELLITE", setup_.network.name(carrier));
  if (const std::optional<uint32_t> index = scenario.endpoints[index_of(endpoint)].index)
    set_variable(spec.environment, "SKEIN_INDEX", std::to_string(*index));
  set_variable(spec.environment, "SKEIN_OUT", (shown_folder_ / out_name).string());
  set_variable(spec.environment, "SKEIN_API", fmt::format("http://127.0.0.1:{}", kServicePort));
}

std::unique_ptr<GuestProcess> Applications::exec(EndpointId endpoint, LaunchSpec spec, int in, int out,
                                                 int err) {
  const std::string out_name = fmt::format(
      "{}{}", kGuestPrefix, name_of(setup_.network.scenario(), {index_of(endpoint), spec.device}));
  make_out_folder(out_name);
  // A sweep must learn of its run's guests, and a result keeps no empty folder.
  if (setup_.is_of_sweep) write_file(folder_ / out_name / ".guest", "");
  spec.folder = setup_.working_folder;
  for (const std::string& variable : spec.environment) {
    constexpr std::string_view kFolder = "PWD=";
    if (variable.starts_with(kFolder)) spec.folder = variable.substr(kFolder.size());
  }
  place(spec, endpoint, out_name);
  const bool is_cable = spec.command.size() == 2 && spec.command[1] == kLanEndArgument;
  return std::make_unique<Guest>(is_cable ? sandbox_.launch_cable(spec, in, out, err)
                                          : sandbox_.launch(spec, in, out, err));
}

std::vector<AppOutcome> Applications::stop(Nanos grace) {
  const bool has_begun = launcher_.joinable();
  stop_launching();
  if (has_begun) stopped_ = setup_.clock.now();
  Harms harms = sandbox_.stop(grace);
  std::vector<AppOutcome> outcomes;
  for (Job& job : std::exchange(jobs_, {})) {
    AppOutcome& outcome = outcomes.emplace_back(outcome_of(job));
    if (outcome.never_started || !job.process) continue;
    const Harm& harm = harms[job.process->number()];
    outcome.killed = harm.killed;
    if (harm.killed) outcome.fail_if_status_counts("left a process that had to be killed");
    for (const UnwrittenLog& log : harm.unwritten)
      outcome.unwritten.push_back({log_name(*job.app, log.stream), log.offset, log.bytes});
    outcome.lost_output = {harm.lost_output, std::generic_category()};
    outcome.may_be_cut = harm.may_be_cut;
  }
  return outcomes;
}

}  // namespace skein
