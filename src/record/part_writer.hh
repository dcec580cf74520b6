#pragma once

#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "record/host_facts.hh"
#include "record/recorder.hh"
#include "record/sheet.hh"

namespace skein {

struct PartOptions {
  HostId host{};
  // Gets the part's next bytes, whole blocks at a time, in order and never from two threads at once. Their
  // concatenation is the part, and any prefix of it is readable. While it blocks, records wait in memory,
  // and once that is full their writers do. If it throws, it is not called again, and close() rethrows.
  std::function<void(std::string_view bytes)> sink;
  // Sees each record but entries, endings and hops, before the sink does, and never from two threads at once.
  std::function<void(const Record&)> observe = [](const Record&) {};
  // If set, makes the tallies that see every entry and ending. Any thread may call it.
  std::function<std::unique_ptr<SheetTally>()> make_tally;
  Nanos interval = std::chrono::milliseconds{5};
  // For about a million real packets' entries and endings, and as much again for captures and the rest.
  size_t queue_bytes = size_t{32} << 20;
};

// Writes one host's part of a result. Any thread may call it. Entries, endings and hops are packed and summed
// by the threads that write them (lanes.hh). The rest go through one queue, in order.
class PartWriter final : public Recorder {
 public:
  explicit PartWriter(PartOptions options);
  // Without close(), hands over what is queued and leaves the part with no end mark.
  ~PartWriter() override;

  void write(const Entry& record) noexcept override;
  void write(const Ending& record) noexcept override;
  void write(const Hop& record) noexcept override;
  void write(const Handover& record) noexcept override;
  void write(const Notice& record) noexcept override;
  void write(const LinkSample& record) noexcept override;
  void write(const BucketSample& record) noexcept override;
  void write(const AppliedEpoch& record) noexcept override;
  void note_receiver(const Entry& entry) noexcept override;
  void vouch_for_entries(RunTime time) noexcept override;
  void capture(EndpointId endpoint, RunTime time, std::string_view packet) noexcept override;
  void describe(const Platform& platform) override { append(platform); }
  void report(const AppExit& exit) override { append(exit); }
  void note(const AppExit& exit) override;
  RunTime stop_time() const noexcept override;
  // For one thread.
  void stop_at(RunTime time);

  // For the rest: RunHeader, Checkpoint (the engine's totals plus the edge's), NodeTable, PeerLoss, Stop,
  // AppExit and Usage. Never lost: it returns once the sink has had this record and all that were queued.
  void append(const Record& record);
  void append_all(std::span<const Record> records);
  // Writes the end mark. Append the final Checkpoint first.
  void close(RunTime time);

  // What has been written so far. Never waits for the sink.
  HostFacts facts() const;
  // The latest start of a hop that it has been given, queued or not.
  RunTime last_hop() const;
  // The pairs of nodes between which a real packet was sent before that time, and since those of
  // the last call. It first writes what is queued.
  std::vector<std::pair<NodeId, NodeId>> take_active_pairs(RunTime before);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace skein
