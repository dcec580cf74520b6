#include "tools/client/remote_shell.hh"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <memory>
#include <semaphore>

#include "base/errors.hh"
#include "base/polling.hh"
#include "base/process.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/client/cluster_origin.hh"
#include "tools/client/key_parcel.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kSshFailed = 255, kRemoteBadInput = 2;
// ssh has no limit of its own for a machine that takes the call and hangs.
constexpr std::chrono::seconds kLongestLogin{60};

// For any login shell: csh expands `!` within quotes, and fish a backslash.
std::string shell_word(const std::string& word) {
  std::string quoted = "'";
  for (const char letter : word) {
    const bool is_special = std::string_view{"'!\\"}.find(letter) != std::string_view::npos;
    quoted += is_special ? fmt::format("'\\{}'", letter) : std::string{letter};
  }
  return quoted + '\'';
}

// A stock sshd, such as a jump host's, drops connections once 10 are logging in. A machine that is down must
// not keep the others waiting for long.
std::optional<int> run_in_turn(const KeyParcel& parcel, const std::string& ssh) {
  constexpr int kLoginsAtOnce = 8;
  static std::counting_semaphore<kLoginsAtOnce> turns(kLoginsAtOnce);
  turns.acquire();
  std::shared_ptr<void> turn(nullptr, [](void* /*nothing*/) { turns.release(); });
  CensoredStream out(parcel, stdout), err(parcel, stderr);
  const pid_t child = spawn({"sh", "-c", "exec env " + ssh},
                            {.in = parcel.open().get(), .out = out.inlet(), .err = err.inlet()});
  std::optional<int> status;
  const auto has_ended = [&] {
    out.pass_on();
    err.pass_on();
    return status || (status = poll_child(child));
  };
  poll_until(2s, has_ended);
  turn.reset();
  if (!poll_until(kLongestLogin, has_ended)) {
    ::kill(child, SIGKILL);
    wait_for_child(child);
  }
  out.finish();
  err.finish();
  return status;
}

// A login that was dropped is tried again, but not one that has waited in vain. Nothing if ssh did not end.
std::optional<int> log_in(const KeyParcel& parcel, const std::string& ssh) {
  constexpr int kTries = 3;
  const auto deadline = std::chrono::steady_clock::now() + kLongestLogin / 2;
  for (int tries = 1;; std::this_thread::sleep_for(500ms * tries++)) {
    const std::optional<int> status = run_in_turn(parcel, ssh);
    if (status != kSshFailed || tries == kTries || std::chrono::steady_clock::now() > deadline) return status;
  }
}

std::string folder_there(const Cluster& cluster) {
  return ".local/share/skein/clusters/" + name_for_keys(cluster.credentials);
}

// Machines may share the home folder, so no file is written where another host may be reading it. Files that
// are there already need no room, and a spare file keeps room for changed ones.
bool send_and_run(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell,
                  const std::string& then) {
  const fs::path folder = cluster.file.parent_path();
  const fs::path keys = cluster.credentials.lexically_relative(folder);
  if (keys.empty() || *keys.begin() == "..") {
    throw InputError(fmt::format("to start {} over ssh, keep the credentials in a folder beside {}",
                                 host.name, cluster.file.string()));
  }
  const std::string there = folder_there(cluster), file = shell_word(cluster.file.filename());
  const std::string files = fmt::format("{} {} {}", file, shell_word(keys / "authority.pem"),
                                        shell_word(keys / (host.name + ".pem")));
  const std::string checksum = fmt::format("cat -- {} | cksum | tr -dc 0-9", files);
  // Each line is a word of its own, since csh allows no newline in quotes.
  std::vector<std::string> origin = origin_here(cluster);
  std::ranges::transform(origin, origin.begin(), shell_word);
  const std::string script = fmt::format(
      "if [ \"$( (cd {there} && {checksum}) 2>/dev/null)\" = \"$0\" ]; then {unpack} >/dev/null; else "
      "rm -f {spare}; mkdir -p {new} {there}/{keys} && {unpack} | TAR_OPTIONS= tar -x -f - --no-same-owner "
      "-C {new} && "
      "mv -f {new}/{keys}/*.pem {there}/{keys} && mv -f {new}/{file} {there} && rm -r {new} || {{ rm -rf "
      "{new}; exit 1; }}; fi; "
      "(printf '%s\\n' {origin} >{new}.origin && mv -f {new}.origin {there}/{origin_file} || rm -f "
      "{new}.origin) 2>/dev/null; "
      "[ -s {spare} ] || (head -c 262144 /dev/urandom >{spare}) 2>/dev/null; "
      "{then}",
      fmt::arg("unpack", KeyParcel::kUnpack), fmt::arg("checksum", checksum),
      fmt::arg("origin", fmt::format("{}", fmt::join(origin, " "))), fmt::arg("origin_file", kOriginFile),
      fmt::arg("new", there + shell_word("/.new-" + host.name) + ".$$"), fmt::arg("there", there),
      fmt::arg("keys", shell_word(keys)), fmt::arg("file", file),
      fmt::arg("spare", there + shell_word("/.room-" + host.name)), fmt::arg("then", then));
  const std::optional<int> ended =
      log_in(KeyParcel(fmt::format("TAR_OPTIONS= tar -c -f - --no-unquote --dereference -C {} -- {}",
                                   shell_word(folder), files)),
             fmt::format("{} {} {}\"$(cd {} && {})\"", shell.ssh, shell_word(host.address),
                         shell_word("sh -c " + shell_word(script) + ' '), shell_word(folder), checksum));
  if (!ended) {
    throw std::runtime_error(fmt::format("could not start {} on {}: {} had not ended after {} s", host.name,
                                         host.address, shell.ssh, kLongestLogin.count()));
  }
  const int status = *ended;
  if (status == 0 || status == kFolderTakenStatus) return status == 0;
  const std::string failure = fmt::format("could not start {} on {}: {} exited with status {}", host.name,
                                          host.address, shell.ssh, status);
  if (status == kRemoteBadInput) throw StartRefused(failure);
  throw std::runtime_error(failure);
}

}  // namespace

void send_cluster_file(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell) {
  send_and_run(cluster, host, shell, shell.program + " --version >/dev/null");
}

bool start_host_there(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell,
                      const std::vector<std::string>& accounted, Arrival arrival) {
  const fs::path was_in = noted_whereabouts(cluster, host.name);
  std::string options = was_in.empty() ? "" : " --was-in " + shell_word(was_in);
  for (const std::string& name : accounted) options += " --accounted=" + name;
  for (const std::string& option : arrival.options()) options += ' ' + option;
  return send_and_run(
      cluster, host, shell,
      fmt::format("{} cluster up {}/{} --here {} --carry-over{}", shell.program, folder_there(cluster),
                  shell_word(cluster.file.filename()), shell_word(host.name), options));
}

}  // namespace skein
