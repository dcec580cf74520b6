#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <set>
#include <string>

#include "apps/sandbox/lineage.hh"
#include "base/time.hh"

namespace skein {

// Ends every other process of the caller's PID namespace, of which it must be process 1.
//
// A process that reads another's output through a pipe, named or not, is left to finish by itself, so that
// `ping | grep` writes what it holds. It gets SIGINT only when its input has ended and half of the time then
// left has passed. One whose input is held by its own ancestor gets it after half of the grace at the latest,
// since a program that gave its child a pipe may only be waiting for that child to end.
//
// In `writer > fifo & reader fifo` the shell makes the writer ignore SIGINT, so it would use up its reader's
// grace. Such a writer gets SIGTERM after half of the grace.
class WindDown {
 public:
  // Sends SIGINT. What is left after `grace` is killed, and a pipe's reader a little after its writer.
  // `hosts_pipes` are written from outside the namespace, so their readers are not spared.
  // The launches in `cables` have at least 2 s to pass on their frames.
  // `keepers` would take readers with them, so they are killed last.
  WindDown(Nanos grace, std::set<std::string> hosts_pipes, const Lineages& lineages,
           std::set<uint64_t> cables, std::set<pid_t> keepers);

  // To be called every few milliseconds, until no process is left.
  void advance();
  const std::set<uint64_t>& killed_launches() const { return killed_; }

 private:
  using Clock = std::chrono::steady_clock;

  void interrupt_starved_readers();
  void end_deaf_writers();
  void kill_processes(bool readers_too);

  const Nanos longest_hold_;
  const std::set<std::string> hosts_pipes_;
  const Lineages& lineages_;
  const std::set<uint64_t> cables_;
  const std::set<pid_t> keepers_;
  Clock::time_point kill_time_, cables_kill_time_, half_time_, next_look_;
  bool has_killed_writers_ = false, has_named_pipes_ = false;
  std::map<pid_t, Clock::time_point> readers_;  // With when each gets SIGINT.
  std::set<pid_t> terminated_;
  std::set<uint64_t> killed_;
};

}  // namespace skein
