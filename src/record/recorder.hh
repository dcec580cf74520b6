#pragma once

#include <string_view>

#include "record/run_records.hh"

namespace skein {

// Takes records from time-critical threads. Every call is thread-safe, and never waits for a disk or a
// network. A record that finds no room is counted, which makes the run degraded.
class Recorder {
 public:
  virtual ~Recorder() = default;

  virtual void write(const Entry& record) noexcept = 0;
  virtual void write(const Ending& record) noexcept = 0;
  virtual void write(const Hop& record) noexcept = 0;
  virtual void write(const Handover& record) noexcept = 0;
  virtual void write(const Notice& record) noexcept = 0;
  virtual void write(const LinkSample& record) noexcept = 0;
  virtual void write(const AppliedEpoch& record) noexcept = 0;
  virtual void write(const BucketSample& /*record*/) noexcept {}
  // The entry of a packet for a fleet was written before its receiver was known. This one names it.
  virtual void note_receiver(const Entry& /*entry*/) noexcept {}
  // Every packet that this host's endpoints sent before `time` now has its entry. Until the first call, that
  // is taken to hold of all before the latest entry.
  virtual void vouch_for_entries(RunTime /*time*/) noexcept {}
  // With record.pcap: an IP packet as it left or reached an endpoint.
  virtual void capture(EndpointId endpoint, RunTime time, std::string_view packet) noexcept = 0;
  // Once, as a host's endpoints start. Unlike the rest, it may wait.
  virtual void describe(const Platform& /*platform*/) {}
  // As soon as an application has ended. These may wait too. Other hosts and clients hear of what is
  // reported.
  virtual void report(const AppExit& /*exit*/) {}
  virtual void note(const AppExit& /*exit*/) {}
  // When the run was stopped, once this host has heard.
  virtual RunTime stop_time() const noexcept { return kNever; }
};

}  // namespace skein
