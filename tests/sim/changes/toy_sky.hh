#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "base/errors.hh"
#include "cluster/agreement/change_log.hh"
#include "record/run_records.hh"
#include "results/verdict/largest_partition.hh"
#include "sim/core/simulation.hh"

namespace skein::sim {

// In place of a timeline: epochs of 100 ms that the run's clock settles, and the log as lines of text.
class ToySky final : public ChangeTarget {
 public:
  static constexpr Nanos kEpoch = std::chrono::milliseconds{100};
  static constexpr Nanos kGrace = std::chrono::seconds{2};

  struct Entry {
    uint64_t epoch = 0;
    std::string what;

    bool operator==(const Entry&) const = default;
  };

  ToySky(Simulation& simulation, std::function<RunTime()> clock, RunTime end)
      : simulation_(simulation), clock_(std::move(clock)), end_(end) {}

  const std::vector<Entry>& log() const { return log_; }
  // What a power cut would leave of it.
  std::span<const Entry> synced() const {
    return {log_.begin(),
            log_.begin() + (std::ranges::upper_bound(synced_at_, simulation_.now()) - synced_at_.begin())};
  }
  // That, and the entries that a full disk has kept waiting.
  std::span<const Entry> synced_or_excused() const {
    return std::span{log_}.first(std::max(synced().size(), excused_));
  }
  HostSet outvoted() const { return outvoted_; }
  HostSet down() const { return down_; }
  const std::vector<TakenDown>& taken_down() const { return taken_down_; }
  // The first epoch that no packet has used.
  uint64_t settled() const {
    return std::min(held_from_, static_cast<uint64_t>(to_ns(clock_()) / kEpoch.count()) + 1);
  }
  bool is_held() const { return held_from_ != UINT64_MAX; }
  // What has not been synced by now waits until the disk has room again.
  void fill_disk(Nanos span) {
    full_until_ = std::max(full_until_, simulation_.now() + span);
    excused_ = log_.size();
    for (Nanos& done : synced_at_) done = done > simulation_.now() ? std::max(done, full_until_) : done;
  }
  bool was_ever_full() const { return full_until_ != Nanos::min(); }

  uint64_t hold(uint64_t not_before) override {
    simulation_.require(!is_held(), "a hold began inside another");
    return held_from_ = std::max(not_before, settled() + simulation_.below(2));
  }
  uint64_t hold_births() override {
    return births_held_from_ = settled() - (end_of_arrears() != 0 ? settled() / 2 : 0);
  }
  bool is_in_run(uint64_t epoch) const override { return start_of(epoch) < end_; }
  bool is_before_grace_ends(uint64_t epoch) const override { return start_of(epoch) < end_ + kGrace; }
  SeenQueues seen_queues() const override { return {}; }

  RunTime append(const ChangeRequest& request, uint64_t epoch, SeenQueues /*queues*/) override {
    if (request.keys.empty()) throw InputError("it changes nothing");
    add(epoch, request.keys.front());
    return start_of(epoch);
  }
  void note_outvoted(HostSet hosts) override { outvoted_ |= hosts; }
  uint32_t spare_time() const override { return static_cast<uint32_t>(settled() % 3); }
  uint64_t first_return() const override { return held_from_ + held_from_ % 5; }
  void append_loss(HostId host, uint64_t epoch, uint64_t back, std::span<const double> spare) override {
    down_ |= only(host);
    taken_down_.push_back({host, start_of(epoch)});
    simulation_.require(back > epoch, "satellites came back with their queues");
    simulation_.require(back >= first_return(), "satellites came back before a host could be ready");
    has_given_up_ |= spare.empty();
    if (!spare.empty()) check_takeover(spare);
    add(epoch, fmt::format("h{} is down{}{}", index_of(host),
                           spare.empty() ? "" : fmt::format(", and from {} shared as ", back),
                           fmt::join(spare, ":")));
  }
  // It is behind from when it was told to stand still, until births are skipped up to then.
  void stand_still_until_now() { stood_until_ = static_cast<uint64_t>(to_ns(clock_()) / kEpoch.count()) + 6; }
  uint64_t end_of_arrears() const override {
    return stood_until_ > std::max(skipped_until_, settled()) ? stood_until_ : 0;
  }
  void skip_births(uint64_t first, uint64_t until, uint64_t epoch) override {
    simulation_.require(first >= births_held_from_, "births were skipped that may have been drawn");
    simulation_.require(down_ != 0, "births were skipped with no host down");
    simulation_.count("gaps in the births");
    skipped_until_ = std::max(skipped_until_, until);
    add(epoch, fmt::format("no births from {} until {}", first, until));
  }
  // Whether it has left some host's satellites down for good.
  bool has_given_up() const { return has_given_up_; }
  void move(const std::vector<HostId>& placement, uint64_t epoch) override {
    simulation_.require(!contains(down_, placement.front()), "a satellite moved to a host that is down");
    simulation_.count(down_ == 0 ? "moves" : "moves after a loss");
    add(epoch, fmt::format("a satellite moves to h{}", index_of(placement.front())));
  }
  void steer(const LoggedAnswer& answer, uint64_t epoch) override {
    simulation_.count(down_ == 0 ? "answers" : "answers after a loss");
    add(epoch, answer.rows);
  }
  uint64_t release() override {
    using namespace std::chrono_literals;
    held_from_ = UINT64_MAX;
    const Nanos done = std::max(simulation_.now(), full_until_) +
                       simulation_.between(0ms, simulation_.chance(0.1) ? 400ms : 5ms);
    if (synced_at_.size() == log_.size()) return 0;
    synced_at_.resize(log_.size(), synced_at_.empty() ? done : std::max(done, synced_at_.back()));
    return log_.size();
  }
  bool is_synced(uint64_t ticket) const override { return ticket <= synced().size(); }
  bool can_store() const override { return simulation_.now() >= full_until_; }

  static RunTime start_of(uint64_t epoch) { return RunTime{kEpoch * static_cast<int64_t>(epoch)}; }

 private:
  void check_takeover(std::span<const double> spare) {
    HostSet takers = 0;
    for (size_t host = 0; host < spare.size(); ++host)
      takers |= spare[host] > 0 ? only(static_cast<HostId>(host)) : 0;
    simulation_.require(takers != 0 && (takers & down_) == 0,
                        "satellites went to no host, or to one that is down");
    simulation_.require(outnumbers(first_hosts(spare.size()) & ~down_, down_),
                        "a minority took satellites over");
    simulation_.count(taken_down_.size() > 1 ? "takeovers after an earlier loss" : "takeovers");
  }

  void add(uint64_t epoch, std::string what) {
    simulation_.require(epoch >= held_from_, "a change touched a settled epoch");
    simulation_.require(log_.empty() || log_.back().epoch <= epoch, "the log went back in time");
    log_.push_back({epoch, std::move(what)});
    if (!can_store()) excused_ = log_.size();
  }

  Simulation& simulation_;
  std::function<RunTime()> clock_;
  RunTime end_;
  uint64_t held_from_ = UINT64_MAX;
  std::vector<Entry> log_;
  std::vector<Nanos> synced_at_;  // For each entry that has been released.
  Nanos full_until_ = Nanos::min();
  size_t excused_ = 0;
  uint64_t stood_until_ = 0, skipped_until_ = 0, births_held_from_ = 0;
  bool has_given_up_ = false;
  HostSet down_ = 0, outvoted_ = 0;
  std::vector<TakenDown> taken_down_;
};

}  // namespace skein::sim
