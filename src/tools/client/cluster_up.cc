#include "tools/client/cluster_up.hh"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <regex>

#include "base/decimal.hh"
#include "base/files.hh"
#include "base/process.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/client/carry_over.hh"
#include "tools/client/cluster_down.hh"
#include "tools/client/dropped_hosts.hh"
#include "tools/client/host_process.hh"
#include "tools/client/in_parallel.hh"
#include "tools/client/other_version.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// For any login shell: csh expands `!` within quotes, and fish a backslash.
std::string shell_word(const std::string& word) {
  std::string quoted = "'";
  for (const char letter : word) {
    const bool is_special = std::string_view{"'!\\"}.find(letter) != std::string_view::npos;
    quoted += is_special ? fmt::format("'\\{}'", letter) : std::string{letter};
  }
  return quoted + '\'';
}

std::string name_for_keys(const fs::path& credentials) {
  const std::string authority = read_file(credentials / "authority.pem");
  return fmt::format("{:016x}", XXH3_64bits(authority.data(), authority.size()));
}

// The lines of kOriginFile, each as a word of its own, since csh allows no newline in quotes.
std::string origin_in(const fs::path& folder) {
  std::string origin = shell_word(fs::canonical(folder));
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (::access((entry / "authority.pem").c_str(), R_OK) == 0) origin += ' ' + name_for_keys(entry);
  }
  return origin;
}

// The machine gets the cluster file and only its own key, in a folder of the ssh user's.
void start_host_there(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell) {
  const fs::path folder = cluster.file.parent_path();
  const fs::path keys = cluster.credentials.lexically_relative(folder);
  if (keys.empty() || *keys.begin() == "..") {
    throw InputError(fmt::format("to start {} over ssh, keep the credentials in a folder beside {}",
                                 host.name, cluster.file.string()));
  }
  const std::string there = ".local/share/skein/clusters/" + name_for_keys(cluster.credentials);
  const std::string file = shell_word(cluster.file.filename());
  const fs::path was_in = noted_whereabouts(cluster, host.name);
  // Machines may share the home folder, so no file is written where another host may be reading it.
  const std::string remote = fmt::format(
      "mkdir -p {new} {there}/{keys} && tar -x --no-same-owner -C {new} && "
      "printf '%s\\n' {origin} >{new}/{origin_file} && mv -f {new}/{keys}/*.pem {there}/{keys} && "
      "mv -f {new}/{origin_file} {new}/{file} {there} && rm -r {new} && "
      "{skein} cluster up {there}/{file} --here {name} --carry-over{was_in}",
      fmt::arg("was_in", was_in.empty() ? "" : " --was-in " + shell_word(was_in)),
      fmt::arg("origin", origin_in(folder)), fmt::arg("origin_file", kOriginFile),
      fmt::arg("new", there + shell_word("/.new-" + host.name)), fmt::arg("there", there),
      fmt::arg("keys", shell_word(keys)), fmt::arg("file", file), fmt::arg("skein", shell.program),
      fmt::arg("name", shell_word(host.name)));
  const std::string command =
      fmt::format("tar -c --dereference -C {} -- {} {} {} | {} {} {}", shell_word(folder), file,
                  shell_word(keys / "authority.pem"), shell_word(keys / (host.name + ".pem")), shell.ssh,
                  shell_word(host.address), shell_word(remote));
  if (const int status = wait_for_child(spawn({"sh", "-c", command}, {}))) {
    throw std::runtime_error(fmt::format("could not start {} on {}: {} exited with status {}", host.name,
                                         host.address, shell.ssh, status));
  }
}

// A host reads the cluster file only as it starts. Returns the trouble, or an empty text.
std::string end_if_outdated(const HostDirectory& directory, size_t position) {
  const Setup own = setup_of(directory.cluster()), theirs = learn_setup(directory, position);
  const bool can_restart = theirs.is_by_cluster_up;
  // A file that someone else has given it may rightly have other addresses.
  if (theirs.names == own.names && (theirs.places == own.places || !can_restart)) return {};
  const std::string outdated =
      fmt::format("{} goes by another cluster file, with the hosts {}",
                  directory.cluster().hosts[position].name, fmt::join(theirs.names, ", "));
  if (!can_restart) return outdated + "; give it this one, and restart it";

  const std::unique_ptr<ControlChannel> no_new_runs = directory.connect(position);
  no_new_runs->ask<Done>(Hold{.bars_runs = true});
  const std::optional<Status> status = directory.ask(position).status;
  if (!status || !status->is_idle() || !status->awaited.empty())
    return outdated + "; repeat this command once its run has ended";
  return end_host(directory, position);
}

bool nobody_listens(const HostDirectory& directory, size_t position) {
  try {
    directory.connect(position);
    return false;
  } catch (const WireError& error) {
    return dynamic_cast<const NobodyListens*>(&error) != nullptr;
  }
}

// Returns the trouble, or an empty text.
std::string bring_up_host(const HostDirectory& directory, size_t position, const RemoteShell& shell,
                          bool may_restart) {
  const Cluster& cluster = directory.cluster();
  const HostSpec& host = cluster.hosts[position];
  Reply reply = directory.ask(position);
  if (reply.refused) {
    if (!is_of_other_version(reply.trouble)) throw Refused(reply.trouble);
    throw Refused(fmt::format("{}. `skein cluster down {}` stops hosts of any version", reply.trouble,
                              cluster.file.string()));
  }
  if (reply.status) {
    if (!may_restart) return {};
    std::string trouble = end_if_outdated(directory, position);
    if (!trouble.empty() || !nobody_listens(directory, position)) return trouble;
  } else if (const std::string why = why_unfit(directory, position); !why.empty()) {
    throw NotSaved(why);
  }
  // One that has just been stopped may keep its data folder for a while, and is then taken for running.
  for (int tries = 0; tries == 0 || (tries < 3 && nobody_listens(directory, position)); ++tries) {
    if (host.is_loopback()) {
      refuse_twin(host, noted_whereabouts(cluster, host.name));
      start_host_here(cluster, host, true);
    } else {
      start_host_there(cluster, host, shell);
    }
    if (!poll_until(10s, [&] { return (reply = directory.ask(position)).status.has_value(); })) continue;
    learn_setup(directory, position);
    return {};
  }
  throw std::runtime_error(fmt::format("{} is running, but does not answer: {}", host.name, reply.trouble));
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
          .address = without_leading_zeros(found[2].str() + found[3].str()),
          .port = static_cast<uint16_t>(port),
          .data = name};
}

std::vector<std::string> bring_up(const HostDirectory& directory, const RemoteShell& shell) {
  std::vector<std::string> trouble = retire_dropped_hosts(directory);
  const bool may_restart = trouble.empty();
  const auto start = [&](size_t host) { return bring_up_host(directory, host, shell, may_restart); };
  std::ranges::move(in_parallel(directory.size(), start), std::back_inserter(trouble));
  std::erase(trouble, "");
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

}  // namespace skein
