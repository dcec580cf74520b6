#include "record/part_writer.hh"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/bytes.hh"
#include "base/cores.hh"
#include "base/thread_failures.hh"
#include "record/block.hh"
#include "record/lanes.hh"
#include "record/message_queue.hh"

namespace skein {
namespace {

constexpr size_t kFullBlockBytes = size_t{128} << 10;
constexpr size_t kMaxActivePairs = 4096;
using Pairs = TallyMap<std::pair<NodeId, NodeId>, RunTime>;  // With when each first sent.
using Sheets = std::span<const Sheet* const>;

struct CaptureHead {
  EndpointId endpoint;
  RunTime time;
};

template <typename T>
T from_bytes(std::string_view bytes) {
  T value{};
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

template <typename... Plain>
void unpack(uint8_t tag, std::string_view bytes, Record& record) {
  if (((tag == tag_of<Plain>() && (record = from_bytes<Plain>(bytes), true)) || ...)) return;
  const auto head = from_bytes<CaptureHead>(bytes);
  record = Capture{head.endpoint, head.time, std::string(bytes.substr(sizeof head))};
}

}  // namespace

struct PartWriter::State {
  explicit State(PartOptions given)
      : options(std::move(given)),
        queue(options.queue_bytes),
        lanes(options.queue_bytes, options.make_tally) {}

  template <typename Kind>
  void push(std::string_view head, std::string_view tail = {}) noexcept {
    if (!queue.push(tag_of<Kind>(), head, tail)) push_in_turn(tag_of<Kind>(), head, tail);
  }

  // A writer that is behind or stuck costs the run time. Only one that has ended costs records.
  void push_in_turn(uint8_t tag, std::string_view head, std::string_view tail) noexcept {
    while (!queue.push(tag, head, tail)) {
      if (has_ended) {
        lost.fetch_add(1, std::memory_order_relaxed);
        return;
      }
      std::this_thread::sleep_for(options.interval);
    }
  }

  // Hands the sink all that is queued, and then `last`.
  void flush(std::span<const Record> last) {
    const std::scoped_lock lock(writing);
    if (closed) return;
    drain();
    for (const Record& record : last) add(record);
    seal();
    closed = !last.empty() && std::holds_alternative<PartEnd>(last.back());
    if (closed) end();
  }

  void end() {
    has_ended = true;
    lanes.end();
  }

  void drain() {
    Record record;
    uint8_t tag = 0;
    for (const uint64_t mark = queue.mark(); !queue.has_passed(mark);) {
      if (!queue.pop(tag, message)) {
        std::this_thread::yield();
        continue;
      }
      if (tag == tag_of<Entry>()) {
        const auto entry = from_bytes<Entry>(message);
        remember_pair({entry.from, entry.to}, entry.sent);
        continue;
      }
      unpack<Handover, Notice, LinkSample, AppliedEpoch, BucketSample>(tag, message, record);
      add(record);
    }
    const RunTime whole_until = vouched;  // Read first, so that this round has all that it speaks of.
    lanes.collect([&](Sheets sheets) { add_round(sheets, whole_until); });
    const uint64_t lost_now = lost.load(std::memory_order_relaxed) + lanes.lost();
    if (std::exchange(lost_written, lost_now) != lost_now) add(LostRecords{lost_now});
  }

  // Entries go first, so that wherever the part breaks off, its endings' entries on this host are in it.
  void add_round(Sheets sheets, RunTime whole_until) {
    if (std::ranges::any_of(sheets, [](const Sheet* sheet) { return !sheet->batches<Entry>().empty(); })) {
      encoder.add(EntryRound{.is_open = true, .whole_until = std::exchange(vouched_written, whole_until)});
      add_batches<Entry>(sheets);
      encoder.add(EntryRound{.is_open = false, .whole_until = whole_until});
    }
    add_batches<Ending>(sheets);
    add_batches<Hop>(sheets);
    for (const Sheet* const sheet : sheets) remember(sheet->first_sent());
    seal();  // Their room is free only once the sink has them.
  }

  template <typename Kind>
  void add_batches(Sheets sheets) {
    for (const Sheet* const sheet : sheets) {
      for (const std::string& batch : sheet->batches<Kind>()) {
        encoder.add_batch(tag_of<Kind>(), batch);
        seal_if_full();
      }
    }
  }

  void add(const Record& record) {
    remember(record);
    options.observe(record);
    if (const auto* const loads = std::get_if<LinkLoads>(&record))
      return add_in_pieces(*loads, &LinkLoads::links, {loads->start, loads->end});
    if (const auto* const users = std::get_if<UserSecond>(&record))
      return add_in_pieces(*users, &UserSecond::playbacks, {users->second, users->entry, users->tally});
    encoder.add(record);
    seal_if_full();
  }

  // For a record whose list could outgrow a block. `piece` is all of it but that.
  template <typename Kind, typename Item>
  void add_in_pieces(const Kind& whole, std::vector<Item> Kind::*list, Kind piece) {
    constexpr size_t kMostInPiece = 100'000;
    std::span<const Item> left = whole.*list;
    do {
      const std::span<const Item> some = left.first(std::min(left.size(), kMostInPiece));
      left = left.subspan(some.size());
      (piece.*list).assign(some.begin(), some.end());
      encoder.add(piece);
      seal_if_full();
      if constexpr (requires { piece.tally; }) piece.tally = {};
    } while (!left.empty());
  }

  void remember(const Record& record) {
    const std::scoped_lock lock(knowing);
    facts.absorb(record);
  }

  void remember(const Sheet::FirstSent& first_sent) {
    for (const auto& [key, sent] : first_sent) {
      const auto [second, from, to] = key;
      remember_pair({from, to}, sent);
    }
  }

  void remember_pair(std::pair<NodeId, NodeId> pair, RunTime sent) {
    Pairs& pairs = active_pairs[std::chrono::floor<std::chrono::seconds>(sent.time_since_epoch())];
    if (pairs.size() >= kMaxActivePairs) return;
    RunTime& first = pairs.at(pair, sent);
    first = std::min(first, sent);
  }

  void seal_if_full() {
    if (encoder.plain().size() >= kFullBlockBytes) seal();
  }

  void seal() {
    if (encoder.plain().empty()) return;
    const std::string block = encoder.seal();
    if (failure) return;
    try {
      options.sink(block);
    } catch (...) {
      failure = std::current_exception();
    }
  }

  void run(const std::stop_token& stop) {
    name_and_pin_thread("skein-record", {});
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(options.interval);
      flush({});
    }
  }

  const PartOptions options;
  MessageQueue queue;
  RecordLanes lanes;
  std::atomic<uint64_t> lost{0};
  std::atomic<RunTime> vouched{kNever}, stop_time{kNever};
  std::atomic<bool> has_ended = false;  // The part is closed, or its thread has failed.

  std::mutex writing;  // Held across the sink. Its holder is the queue's consumer.
  BlockEncoder encoder;
  std::string message;
  uint64_t lost_written = 0;
  RunTime vouched_written = kNever;
  bool closed = false;
  std::exception_ptr failure;
  std::map<std::chrono::seconds, Pairs> active_pairs;

  std::mutex knowing;
  HostFacts facts;

  std::jthread thread;
};

PartWriter::PartWriter(PartOptions options) : state_(std::make_unique<State>(std::move(options))) {
  state_->add(PartStart{.host = state_->options.host});
  state_->thread = std::jthread([state = state_.get()](const std::stop_token& stop) {
    guarded([&] { state->run(stop); });
    state->end();
  });
}

PartWriter::~PartWriter() {
  state_->thread = {};
  guarded([this] { state_->flush({}); });
}

void PartWriter::write(const Entry& record) noexcept { state_->lanes.write(record); }
void PartWriter::write(const Ending& record) noexcept { state_->lanes.write(record); }
void PartWriter::write(const Hop& record) noexcept { state_->lanes.write(record); }
void PartWriter::write(const Handover& record) noexcept { state_->push<Handover>(bytes_of(record)); }
void PartWriter::write(const Notice& record) noexcept { state_->push<Notice>(bytes_of(record)); }
void PartWriter::write(const LinkSample& record) noexcept { state_->push<LinkSample>(bytes_of(record)); }
void PartWriter::write(const BucketSample& record) noexcept { state_->push<BucketSample>(bytes_of(record)); }
void PartWriter::write(const AppliedEpoch& record) noexcept { state_->push<AppliedEpoch>(bytes_of(record)); }

void PartWriter::note_receiver(const Entry& entry) noexcept { state_->push<Entry>(bytes_of(entry)); }
void PartWriter::vouch_for_entries(RunTime time) noexcept { state_->vouched = time; }

void PartWriter::capture(EndpointId endpoint, RunTime time, std::string_view packet) noexcept {
  state_->push<Capture>(bytes_of(CaptureHead{endpoint, time}), packet);
}

// It stays out of facts(), which hosts keep sending each other.
void PartWriter::note(const AppExit& exit) {
  const std::scoped_lock lock(state_->writing);
  if (!state_->closed) state_->encoder.add(exit);
}

RunTime PartWriter::stop_time() const noexcept { return state_->stop_time.load(std::memory_order_relaxed); }
void PartWriter::stop_at(RunTime time) { state_->stop_time = std::min(time, stop_time()); }

void PartWriter::append(const Record& record) { append_all({&record, 1}); }

void PartWriter::append_all(std::span<const Record> records) { state_->flush(records); }

void PartWriter::close(RunTime time) {
  append(PartEnd{time});
  const std::scoped_lock lock(state_->writing);
  if (state_->failure) std::rethrow_exception(state_->failure);
}

RunTime PartWriter::last_hop() const { return state_->lanes.last_hop(); }

HostFacts PartWriter::facts() const {
  const std::scoped_lock lock(state_->knowing);
  return state_->facts;
}

std::vector<std::pair<NodeId, NodeId>> PartWriter::take_active_pairs(RunTime before) {
  state_->flush({});
  const std::scoped_lock lock(state_->writing);
  auto& seconds = state_->active_pairs;
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (auto second = seconds.begin(); second != seconds.end() && RunTime{second->first} < before;) {
    Pairs later;
    for (const auto& [pair, sent] : second->second.sorted()) {
      if (sent >= before) later.at(pair, sent);
      if (sent < before && pairs.size() < kMaxActivePairs) pairs.insert(pair);
    }
    second->second = std::move(later);
    second = second->second.size() == 0 ? seconds.erase(second) : std::next(second);
  }
  return {pairs.begin(), pairs.end()};
}

}  // namespace skein
