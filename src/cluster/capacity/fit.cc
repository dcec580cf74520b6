#include "cluster/capacity/fit.hh"

#include <fmt/format.h>

#include <cmath>

#include "cluster/capacity/amounts.hh"

namespace skein {
namespace {

// Of the measured bandwidth: traffic between hosts comes in bursts, and a queue there makes packets late.
constexpr double kMostNetworkShare = 0.6;
// A builder that is busier falls behind whenever it shares its core.
constexpr double kMostBuilderShare = 0.9;

class Judge {
 public:
  Judge(const Survey& found, std::span<const HostRoom> rooms, std::span<const HostNeeds> needs)
      : found_(found), rooms_(rooms), needs_(needs) {}

  Fit fit() {
    fit_.headroom = INFINITY;
    judge_link_state();
    judge_workers();
    judge_memory();
    judge_network();
    return fit_;
  }

 private:
  // The host with the least room.
  template <typename Room>
  size_t tightest(Room&& room_of) const {
    size_t worst = 0;
    for (size_t host = 1; host < needs_.size(); ++host) {
      if (room_of(host) < room_of(worst)) worst = host;
    }
    return worst;
  }
  void limit(double headroom) { fit_.headroom = std::clamp(headroom, 0.0, fit_.headroom); }
  void complain(size_t host, const std::string& problem) {
    fit_.problems.push_back(rooms_.size() == 1 ? problem
                                               : fmt::format("on {}, {}", rooms_[host].name, problem));
  }

  void judge_link_state() {
    const size_t host = tightest([&](size_t at) { return needs_[at].plan.builders; });
    const unsigned builders = needs_[host].plan.builders;
    if (rooms_[host].offline || found_.link_state_cores <= kMostBuilderShare * builders) return;
    limit(0);
    complain(host, fmt::format("link state needs {:.1f} cores and would have {}: lower time.dilation, or "
                               "lengthen handover.slot or time.epoch",
                               found_.link_state_cores / kMostBuilderShare, builders));
  }

  void judge_workers() {
    if (rooms_.front().offline) return;
    const HostNeeds& slowest = needs_[tightest([&](size_t at) { return needs_[at].work_headroom; })];
    limit(slowest.work_headroom);
    const unsigned enough = needs_[tightest([&](size_t at) { return -1.0 * needs_[at].workers; })].workers;
    fit_.workers = slowest.work_headroom >= 1 ? enough : slowest.plan.most_workers;
    fit_.needs_more_workers = slowest.plan.workers < fit_.workers;

    const size_t host = tightest([&](size_t at) { return -needs_[at].busy; });
    const HostNeeds& needs = needs_[host];
    if (needs.busy <= needs.most_busy) return;
    const std::string busy =
        fmt::format("{:.0f}% busy, and keeps time up to {:.0f}%", 100 * needs.busy, 100 * needs.most_busy);
    complain(host, needs.workers == 0
                       ? fmt::format("the busiest worker would be {}; no number of workers is enough", busy)
                       : fmt::format("forwarding needs {} and would have {}: the busiest would be {}",
                                     counted(needs.workers, "worker"),
                                     std::min(needs.plan.workers, needs.plan.most_workers), busy));
  }

  void judge_memory() {
    const auto headroom = [&](size_t at) {
      return needs_[at].memory_bytes.headroom(rooms_[at].memory_bytes);
    };
    const size_t host = tightest(headroom);
    limit(headroom(host));
    if (headroom(host) >= 1) return;
    complain(host, fmt::format("it needs {} of memory and would have {}",
                               amount(needs_[host].memory_bytes.total(), "B"),
                               amount(rooms_[host].memory_bytes, "B")));
  }

  void judge_network() {
    const auto headroom = [&](size_t at) -> double {
      if (rooms_[at].network_bytes_per_s == 0 || rooms_[at].offline) return INFINITY;
      return needs_[at].network_bytes_per_s.headroom(kMostNetworkShare * rooms_[at].network_bytes_per_s);
    };
    const size_t host = tightest(headroom);
    limit(headroom(host));
    if (headroom(host) >= 1) return;
    complain(host,
             fmt::format("traffic between hosts needs a network of {}, and it measured {}",
                         amount(8 * needs_[host].network_bytes_per_s.total() / kMostNetworkShare, "bit/s"),
                         amount(8 * rooms_[host].network_bytes_per_s, "bit/s")));
  }

  const Survey& found_;
  std::span<const HostRoom> rooms_;
  std::span<const HostNeeds> needs_;
  Fit fit_;
};

}  // namespace

double Fit::most_scale(double scale) const { return down_to_two_figures(scale * headroom); }

std::string Fit::remedy() const {
  if (headroom == 0) return "it would not fit even without synthetic traffic";
  if (headroom >= 1) return fmt::format("--workers {} would fit", workers);
  const std::string more = needs_more_workers ? fmt::format(" --workers {}", workers) : "";
  if (sample) return fmt::format("--sample {:g}{} would fit", *sample, more);
  return fmt::format("there is room for {:g} times its synthetic traffic{}{}{}{}; use more cores or hosts",
                     most_scale(1), more.empty() ? "" : " with", more, obstacle.empty() ? "" : ", and ",
                     obstacle);
}

Fit judge_fit(const Survey& found, std::span<const HostRoom> rooms, std::span<const HostNeeds> needs) {
  return Judge{found, rooms, needs}.fit();
}

}  // namespace skein
