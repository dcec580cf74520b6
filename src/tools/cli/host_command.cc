#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/host/host.hh"
#include "cluster/host/signals.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/cli/command.hh"
#include "tools/cli/options.hh"
#include "tools/client/places.hh"
#include "tools/client/private_cluster.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kLookUp = 100ms;
constexpr Nanos kBetweenSlices = 1ms;  // So that a client's request gets its turn at the store.

class HostCommand final : public Command {
 public:
  explicit HostCommand(CLI::App& app) {
    add_cluster_option(app, cluster_)->required()->description("The cluster's file");
    app.add_option("--name", options_.name, "Which of its hosts this is")->required()->type_name("NAME");
    app.add_option("--data", data_, "Keep the data here, not where the cluster file says")->type_name("DIR");
    // For the hosts that `skein run` starts. They end when their standard input does.
    app.add_option("--shared-store", options_.shared_store)->group("");
    app.add_flag("--by-cluster-up", options_.is_by_cluster_up)->group("");
    app.add_flag("--joining", options_.arrival.is_joining)->group("");
    app.add_flag("--heir", options_.arrival.is_heir)->group("");
  }

  ExitStatus run() override {
    SignalQueue signals{SIGINT, SIGTERM};
    options_.cluster = load_cluster(cluster_);
    HostSpec& spec = options_.cluster.hosts[index_of(options_.cluster.find(options_.name))];
    if (!data_.empty()) spec.data = std::filesystem::absolute(data_);
    if (options_.shared_store.empty()) {
      for (std::optional<HostOptions> next = options_; next;) next = serve_cluster(*next, signals);
    } else {
      serve_one_run(signals);
    }
    return ExitStatus::kOk;
  }

 private:
  // Returns what it is to restart with, if anything.
  std::optional<HostOptions> serve_cluster(const HostOptions& options, SignalQueue& signals) const {
    const HostSpec& spec = options.cluster[options.cluster.find(options.name)];
    Host host(options);
    if (!data_.empty()) note_whereabouts(options.cluster, spec.name, spec.data);
    if (!options.is_by_cluster_up && !spec.is_loopback()) remember_place(options.cluster, spec, spec.data);
    spdlog::info("{} is listening at {}:{}", spec.name, spec.address, spec.port);
    for (const std::string& trouble : host.restore()) spdlog::warn("{}", trouble);

    bool is_ready = false;
    for (Nanos pause{0}; !signals.wait(pause) && !host.is_told_to_shut_down();) {
      if (host.is_checked() && !std::exchange(is_ready, true)) {
        fmt::print("ready: {} at {}:{}, with its data in {}\n", spec.name, spec.address, spec.port,
                   spec.data.string());
        std::fflush(stdout);
      }
      if (std::optional<HostOptions> next = host.successor()) return next;
      pause = host.maintain() ? kBetweenSlices : kLookUp;
    }
    return std::nullopt;
  }

  void serve_one_run(SignalQueue& signals) const {
    spdlog::set_level(spdlog::level::err);
    {
      Host host(options_);
      host.restore();
      while (!signals.wait(0s)) {
        if (!wait_until_readable(STDIN_FILENO, kLookUp)) continue;
        host.finish_run();
        break;
      }
    }
    remove_if_deserted(options_.cluster.file.parent_path());
  }

  HostOptions options_;
  std::filesystem::path cluster_, data_;
};

const Registration<HostCommand> kHost{"host", "Be one host of a cluster, in the foreground"};

}  // namespace
}  // namespace skein
