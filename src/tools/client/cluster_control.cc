#include "tools/client/cluster_control.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <csignal>
#include <regex>
#include <thread>

#include "base/files.hh"
#include "base/process.hh"
#include "base/text.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

fs::path beside_data(const HostSpec& host, const char* suffix) {
  return (host.data / "").parent_path() += suffix;
}

template <typename Condition>
bool wait_until(Nanos longest, const Condition& condition) {
  for (const Deadline deadline = after(longest); !condition(); std::this_thread::sleep_for(10ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

std::string shell_word(const std::string& word) {
  std::string quoted = "'";
  for (const char letter : word) letter == '\'' ? quoted += "'\\''" : quoted += letter;
  return quoted + '\'';
}

// The machine gets the cluster file and only its own key, in a folder of the ssh user's.
void start_host_there(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell) {
  const fs::path folder = cluster.file.parent_path();
  const fs::path keys = cluster.credentials.lexically_relative(folder);
  if (keys.empty() || *keys.begin() == "..") {
    throw InputError(fmt::format("to start {} over ssh, keep the credentials in a folder beside {}",
                                 host.name, cluster.file.string()));
  }
  const std::string authority = read_file(cluster.credentials / "authority.pem");
  const std::string there =
      fmt::format(".local/share/skein/clusters/{:016x}", XXH3_64bits(authority.data(), authority.size()));
  const std::string file = shell_word(cluster.file.filename());
  // Machines may share the home folder, so no file is written where another host may be reading it.
  const std::string remote = fmt::format(
      "mkdir -p {new} {there}/{keys} && tar -x --no-same-owner -C {new} && "
      "mv -f {new}/{keys}/*.pem {there}/{keys} && mv -f {new}/{file} {there} && rm -r {new} && "
      "{skein} cluster up {there}/{file} --here {name}",
      fmt::arg("new", there + shell_word("/.new-" + host.name)), fmt::arg("there", there),
      fmt::arg("keys", shell_word(keys)), fmt::arg("file", file), fmt::arg("skein", shell.program),
      fmt::arg("name", shell_word(host.name)));
  const std::string command = fmt::format(
      "tar -c -C {} -- {} {} {} | {} {} {}", shell_word(folder), file, shell_word(keys / "authority.pem"),
      shell_word(keys / (host.name + ".pem")), shell.ssh, shell_word(host.address), shell_word(remote));
  if (const int status = wait_for_child(spawn({"sh", "-c", command}, {}))) {
    throw std::runtime_error(fmt::format("could not start {} on {}: {} exited with status {}", host.name,
                                         host.address, shell.ssh, status));
  }
}

bool bring_up_host(const HostDirectory& directory, size_t position, const RemoteShell& shell) {
  const HostSpec& host = directory.cluster().hosts[position];
  Reply reply = directory.ask(position);
  if (reply.refused) throw Refused(reply.trouble);
  if (!reply.status) {
    host.is_loopback() ? start_host_here(directory.cluster(), host)
                       : start_host_there(directory.cluster(), host, shell);
  }
  if (reply.status || wait_until(10s, [&] { return (reply = directory.ask(position)).status.has_value(); }))
    return true;
  throw std::runtime_error(fmt::format("{} is running, but does not answer: {}", host.name, reply.trouble));
}

// Gives the trouble, or nothing.
std::string bring_down_host(const HostDirectory& directory, size_t position) {
  const HostSpec& host = directory.cluster().hosts[position];
  bool told = true;
  try {
    directory.connect(position)->ask<Done>(AskShutDown{}, HostDirectory::kAnswerWithin);
  } catch (const Refused&) {
    throw;
  } catch (const WireError& error) {
    if (!host.is_loopback()) return error.what();
    told = false;
  }
  if (told && !wait_until(30s, [&] { return !directory.ask(position).status; }))
    return host.name + " did not stop";
  if (!host.is_loopback()) return {};

  const auto has_gone = [&] { return !data_folder_owner(host.data); };
  if (!wait_until(told ? 30s : 0s, has_gone)) {
    if (const pid_t stalled = data_folder_owner(host.data).value_or(0); stalled > 0) ::kill(stalled, SIGKILL);
    if (!wait_until(10s, has_gone)) return host.name + " did not stop";
  }
  fs::remove(beside_data(host, ".pid"));
  return {};
}

}  // namespace

HostSpec parse_host(const std::string& text, size_t position) {
  static const std::regex kForm(R"((?:([^=]+)=)?(?:\[([^\]]+)\]|([^:=\[\]]+))(?::([0-9]{1,5}))?)");
  std::smatch found;
  const bool fits = text.size() < 1000 && std::regex_match(text, found, kForm);
  const unsigned long port = fits && found[4].matched ? std::stoul(found[4]) : kDefaultPort;
  if (!fits || port == 0 || port > UINT16_MAX) {
    throw InputError(
        fmt::format("\"{}\" is not a host; write ADDRESS, NAME=ADDRESS or NAME=ADDRESS:PORT", text));
  }
  const std::string name = found[1].matched ? found[1].str() : fmt::format("h{}", position);
  return {.name = name,
          .address = found[2].str() + found[3].str(),
          .port = static_cast<uint16_t>(port),
          .data = name};
}

void start_host_here(const Cluster& cluster, const HostSpec& host) {
  // One that was killed a moment ago may still be exiting.
  if (!wait_until(2s, [&] { return !data_folder_owner(host.data); })) return;
  const fs::path log = beside_data(host, ".log");
  fs::create_directories(log.parent_path());
  const FileDescriptor nothing{::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"};
  const FileDescriptor output{::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666),
                              "open " + log.string()};
  const size_t earlier = fs::file_size(log);
  const pid_t process =
      spawn({own_program(), "host", "--cluster", cluster.file, "--name", host.name},
            {.in = nothing.get(), .out = output.get(), .err = output.get(), .own_session = true});
  write_file(beside_data(host, ".pid"), fmt::format("{}\n", process));

  bool exited = false;
  const auto said = [&] { return read_file(log).substr(earlier); };
  wait_until(60s, [&] {
    return (exited = poll_child(process).has_value()) || said().find("listening") != std::string::npos;
  });
  if (exited) throw std::runtime_error(fmt::format("{} did not start: {}", host.name, trimmed(said())));
}

std::vector<std::string> bring_up(const HostDirectory& directory, const RemoteShell& shell) {
  in_parallel(directory.size(), [&](size_t host) { return bring_up_host(directory, host, shell); });
  std::vector<std::string> trouble;
  const auto repair = [&](size_t host) {
    return directory.ask_patiently<Done>(*directory.connect(host), AskRepair{});
  };
  const std::vector<Done> answers = in_parallel(directory.size(), repair);
  for (size_t host = 0; host < answers.size(); ++host) {
    for (const std::string& note : answers[host].notes)
      trouble.push_back(directory.cluster().hosts[host].name + ": " + note);
  }
  return trouble;
}

std::vector<std::string> bring_down(const HostDirectory& directory) {
  const std::vector<std::string> runs = runs_among(directory.survey());
  in_parallel(runs.size(), [&](size_t run) {
    try {
      Watcher watcher(directory, runs[run]);
      stop_and_wait(watcher);
    } catch (const Unreachable&) {
      // Hosts on this machine that have stalled are still to be killed.
    }
    return true;
  });
  std::vector<std::string> trouble =
      in_parallel(directory.size(), [&](size_t host) { return bring_down_host(directory, host); });
  std::erase(trouble, "");
  return trouble;
}

void stop_and_wait(Watcher& watcher) {
  while (const std::optional<Status> status = watcher.poll()) {
    ask_to_stop(watcher.directory(), status->run);
    std::this_thread::sleep_for(100ms);
  }
}

// Hosts pass a stop on, but not across a partition.
void ask_to_stop(const HostDirectory& directory, const std::string& run) {
  in_parallel(directory.size(), [&](size_t host) {
    try {
      directory.connect(host)->ask<Done>(AskStop{run}, HostDirectory::kAnswerWithin);
      return true;
    } catch (const WireError&) {
      return false;
    }
  });
}

}  // namespace skein
