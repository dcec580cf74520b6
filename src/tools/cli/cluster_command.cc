#include <fmt/format.h>

#include "base/remark.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/cli/command.hh"
#include "tools/cli/whole_number.hh"
#include "tools/client/carry_over.hh"
#include "tools/client/cluster_down.hh"
#include "tools/client/cluster_origin.hh"
#include "tools/client/cluster_up.hh"
#include "tools/client/host_process.hh"
#include "tools/client/known_hosts.hh"
#include "tools/client/places.hh"

namespace skein {
namespace {

void warn(const std::vector<std::string>& trouble) {
  for (const std::string& line : trouble) remark("skein: {}\n", line);
}

class ClusterCommand final : public Command {
 public:
  explicit ClusterCommand(CLI::App& app)
      : init_(app.add_subcommand("init", "Write a cluster file and its credentials")),
        up_(app.add_subcommand("up", "Start the hosts that are not running")),
        down_(app.add_subcommand("down", "Stop and save every run, and stop every host")) {
    app.require_subcommand(1);
    init_->add_option("FILE", file_, "The cluster file to write")->required();
    init_->add_option("HOST", machines_, "Each machine, as [NAME=]ADDRESS[:PORT]")->required();
    down_->add_option("FILE", file_, "The cluster file")->required();

    CLI::Option* const file = up_->add_option("FILE", file_, "The cluster file");
    CLI::Option* const hosts =
        up_->add_option("--hosts", hosts_, "Make a cluster of this many, on this machine");
    CLI::Option* const folder = up_->add_option("--dir", folder_, "Where that cluster's file and data go");
    hosts->type_name("N")->transform(whole_number(1, kMaxHosts))->needs(folder)->excludes(file);
    folder->type_name("DIR")->needs(hosts);
    up_->add_option("--here", here_, "Start only this host, on this machine")->type_name("NAME")->needs(file);
    // For the command that `cluster up` runs over ssh.
    up_->add_flag("--carry-over", carries_over_)->group("");
    up_->add_option("--was-in", was_in_)->group("");
    up_->add_option("--accounted", accounted_)->group("");
    up_->add_flag("--joining", arrival_.is_joining)->group("");
    up_->add_flag("--heir", arrival_.is_heir)->group("");
    up_->add_option("--ssh", shell_.ssh, "How to reach other machines")
        ->type_name("COMMAND")
        ->capture_default_str();
    up_->add_option("--skein", shell_.program, "This program, on other machines")
        ->type_name("PATH")
        ->capture_default_str();
  }

  ExitStatus run() override { return init_->parsed() ? init() : up_->parsed() ? up() : down(); }

 private:
  ExitStatus init() const {
    std::vector<HostSpec> hosts;
    for (const std::string& machine : machines_) hosts.push_back(parse_host(machine, hosts.size()));
    const Cluster cluster = create_cluster(file_, hosts);
    inherit_whereabouts(cluster);
    KnownHosts known;
    for (const HostSpec& host : cluster.hosts) known.hosts.push_back({host});
    write_known_hosts(cluster, known);
    fmt::print("wrote {0}, and credentials in {1}; start the hosts with `skein cluster up {0}`\n",
               file_.string(), cluster.credentials.string());
    return ExitStatus::kOk;
  }

  ExitStatus up() const {
    if (file_.empty() && hosts_ == 0) throw InputError("give a cluster file, or --hosts N --dir DIR");
    const Cluster cluster = file_.empty() ? local_cluster() : load_cluster(file_);
    if (!here_.empty()) return up_here(cluster, cluster[cluster.find(here_)]);
    note_keys(cluster);
    note_try(cluster);
    const auto [hosts_up, trouble] = bring_up(HostDirectory(cluster), shell_);
    if (trouble.empty()) forget_tries(cluster);
    warn(trouble);
    fmt::print("{} up; use --cluster {}\n",
               hosts_up == 1 ? "1 host is" : fmt::format("{} hosts are", hosts_up), cluster.file.string());
    return trouble.empty() ? ExitStatus::kOk : ExitStatus::kIncomplete;
  }

  ExitStatus up_here(const Cluster& cluster, const HostSpec& host) const {
    std::filesystem::path was_in = was_in_.empty() ? noted_whereabouts(cluster, here_) : was_in_;
    if (carries_over_) {
      carry_data_over(cluster, host);
      refuse_anothers_machine(cluster, host, accounted_);
      if (is_other_clusters(was_in, cluster)) was_in.clear();
      const std::filesystem::path by_hand = remembered_place(cluster, host);
      if (was_in.empty() && !is_other_clusters(by_hand, cluster)) refuse_first_start(host, by_hand);
    }
    refuse_twin(host, was_in);
    const bool is_started = start_host_here(cluster, host, carries_over_, arrival_);
    if (carries_over_) return is_started ? ExitStatus::kOk : static_cast<ExitStatus>(kFolderTakenStatus);
    const std::vector<std::string> trouble = check_host_here(cluster, host);
    warn(trouble);
    return trouble.empty() ? ExitStatus::kOk : ExitStatus::kIncomplete;
  }

  Cluster local_cluster() const {
    const std::filesystem::path file = folder_ / "cluster.toml";
    if (!std::filesystem::exists(file)) return create_cluster(file, local_hosts(hosts_));
    Cluster cluster = load_cluster(file);
    if (cluster.hosts.size() == hosts_) return cluster;
    throw InputError(fmt::format("{} already has {} hosts; use that number, or another folder", file.string(),
                                 cluster.hosts.size()));
  }

  ExitStatus down() const {
    const Cluster cluster = load_cluster(file_);
    note_keys(cluster);
    const std::vector<std::string> trouble = bring_down(HostDirectory(cluster));
    warn(trouble);
    return trouble.empty() ? ExitStatus::kOk : ExitStatus::kIncomplete;
  }

  CLI::App *init_, *up_, *down_;
  std::filesystem::path file_, folder_, was_in_;
  std::vector<std::string> machines_, accounted_;
  Arrival arrival_;
  unsigned hosts_ = 0;
  std::string here_;
  bool carries_over_ = false;
  RemoteShell shell_;
};

const Registration<ClusterCommand> kCluster{"cluster", "Make, start or stop a cluster of hosts"};

}  // namespace
}  // namespace skein
