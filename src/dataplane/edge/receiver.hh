#pragma once

#include <deque>

#include "base/task.hh"
#include "dataplane/access/endpoint_links.hh"
#include "dataplane/edge/admission.hh"
#include "dataplane/edge/entry_log.hh"
#include "dataplane/edge/router_names.hh"
#include "dataplane/edge/transmitter.hh"
#include "dataplane/io/ring_reader.hh"
#include "record/ties.hh"

namespace skein {

// Moves real packets on, for a share of the stations. A turn follows their way:
//
//   ring -> admission -> uplink -> engine ... engine -> downlink -> transmitter
//
// Each turn also gives the engine a new watermark.
class Receiver final : public Task {
 public:
  // Or one for each station, if that is fewer. Each steered one interrupts a core of its own, and an
  // interrupt costs as much as several sends, so those are few.
  static constexpr uint32_t transmitters(bool is_steered) { return is_steered ? 2 : 8; }

  struct Setup {
    const Network& network;
    const StationMap& stations;
    const Sandbox& sandbox;
    const RunClock& clock;
    Fence& fence;
    const Admission& admission;
    RouterNames& router_names;
    Recorder* pcap = nullptr;  // Null unless packets are captured.
    PacketRing::Keeping keeping;
    HostId host{};
    std::filesystem::path last_entries_folder;
  };

  // The share's stations are dealt to `transmitters` in turn.
  Receiver(const Setup& setup, StationShare share, FileDescriptor socket, EndpointLinks::Setup links,
           std::deque<Transmitter>& transmitters);

  // Any thread.
  void arrive(RealHandle packet) noexcept { links_.arrive(std::move(packet)); }
  // Every frame that came to the ring before this has a row, even if the ring lost it. Any thread.
  RunTime audited_until() const { return audited_until_; }

  // Takes in what the stations have already sent, and nothing after that. One thread only.
  void close_entry();

  // What is held, or arrives later, is host_lost.
  void finish();

 private:
  enum class Entrance : uint8_t { kOpen, kClosing, kClosed };

  bool is_called(RunTime now) const noexcept override;
  // Its links' queues fill a cache, and their delays hide a wait.
  Nanos cost_of_moving() const noexcept override { return std::chrono::microseconds{200}; }
  RunTime turn(RunTime now) override;

  bool is_listening(RunTime now) const noexcept;
  RunTime receive(RunTime now);
  bool read_ring(uint64_t most, RunTime since);
  bool is_far_ahead() const;
  void enter(const RingReader::TimedFrame& timed);
  void audit_ring();
  void account_for(const std::vector<RingReader::Loss>& losses) const;
  void transmit(RealHandle packet);
  Transmitter& transmitter_of(uint32_t station) const;

  const Setup setup_;
  const StationShare share_;
  EntryLog log_;
  PacketRing ring_;
  std::deque<Transmitter>& transmitters_;
  std::atomic<Entrance> entrance_{Entrance::kOpen};
  std::atomic<bool> is_behind_{false};
  std::atomic<RunTime> audited_until_{RunTime{}};

  alignas(64) EndpointLinks links_;
  Admission::Batch admitted_{setup_.admission, links_};
  RingReader reader_;
  Ties ties_;
  RunTime next_audit_{};
  uint64_t read_ahead_ = 0;  // Frames read since the engine was last close behind.
};

}  // namespace skein
