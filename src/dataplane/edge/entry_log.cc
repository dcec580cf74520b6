#include "dataplane/edge/entry_log.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <climits>

#include "base/files.hh"
#include "base/polling.hh"
#include "dataplane/access/addresses.hh"
#include "dataplane/access/packet_entry.hh"
#include "model/topology/fleets.hh"
#include "record/block.hh"
#include "record/last_entries.hh"

namespace skein {

struct EntryLog::Shared {
  // For 65 ms of a million packets a second.
  static constexpr uint64_t kEntries = 1 << 16;
  static constexpr size_t kMostStations = 1 << 16;

  struct Logged {
    Entry entry;
    uint64_t frame = 0;
  };

  static std::shared_ptr<Shared> map(int file) {
    void* const pages = ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (pages == MAP_FAILED) throw_system_error("map a ring's latest entries");
    return {static_cast<Shared*>(pages), [](void* start) { ::munmap(start, sizeof(Shared)); }};
  }

  Entry entry_of(const PacketRing::Frame& frame, RunTime earliest) const {
    const IpSummary ip = summarise(frame.packet).value_or(IpSummary{});
    const RunTime stamp{frame.stamp.time_since_epoch() - start_by_system_clock.load()};
    const uint32_t receiver = owner_of(ip.destination);
    return describe_entry(ip, node_of_station.at(frame.station),
                          receiver < endpoints ? NodeId{index_of(first_endpoint) + receiver} : kNoNode,
                          frame.bytes, std::max(stamp, earliest));
  }

  // The applications die with their host, but may send for a moment longer.
  void visit_last(PacketRing& ring, const std::function<void(const Entry&)>& visit) const {
    constexpr std::chrono::milliseconds kQuiet{100};
    // The oldest may have been half replaced.
    const uint64_t end = count, first = end - std::min(end, kEntries - 1);
    for (uint64_t at = first; at < end; ++at) visit(latest[at % kEntries].entry);
    const Logged& newest = latest[(end - 1) % kEntries];
    for (RunTime time = newest.entry.sent; poll_until(kQuiet, [&] { return ring.has_frame(); }); ring.pop()) {
      const Entry entry = entry_of(ring.peek().value(), time);
      time = entry.sent;
      if (end == 0 || ring.oldest_number() > newest.frame) visit(entry);
    }
  }

  void write_last(PacketRing& ring, int part) const {
    constexpr size_t kBlockBytes = 128 << 10;
    const std::string attempt = fmt::format("write {}", path.data());
    BlockEncoder encoder;
    encoder.add(PartStart{.host = host});
    uint32_t written = 0;
    visit_last(ring, [&](Entry entry) {
      entry.id = last_entry_id(host, ring_number, written++);
      if (index_of(entry.to) - index_of(first_endpoint) >= endpoints && !is_fleet(entry.to))
        entry.to = kNoNode;
      if (encoder.plain().size() >= kBlockBytes) write_all(part, encoder.seal(), attempt);
      encoder.add(entry);
    });
    if (written == 0) return;
    write_all(part, encoder.seal(), attempt);
    sync_descriptor(part, attempt);
  }

  std::array<char, PATH_MAX> path{};
  HostId host{};
  uint32_t ring_number = 0, endpoints = 0;
  NodeId first_endpoint{};
  std::array<NodeId, kMostStations> node_of_station{};
  std::atomic<Nanos> start_by_system_clock{Nanos{0}};  // Of the run. 0 until it has begun.
  std::atomic<uint64_t> count{0};
  std::array<Logged, kEntries> latest{};
};

EntryLog::EntryLog(const Network& network, const StationMap& stations, HostId host, uint32_t ring,
                   const std::filesystem::path& folder) {
  constexpr std::string_view kAttempt = "make room for a ring's latest entries";
  file_ = {::memfd_create("skein-entries", MFD_CLOEXEC), kAttempt};
  rlimit file_size{};
  check_call(::getrlimit(RLIMIT_FSIZE, &file_size), kAttempt);
  if (folder.empty() || file_size.rlim_cur < sizeof(Shared)) return;
  check_call(::ftruncate(file(), sizeof(Shared)), kAttempt);
  shared_ = Shared::map(file());
  Shared& shared = *new (shared_.get()) Shared;
  fmt::format_to_n(shared.path.data(), shared.path.size() - 1, "{}/{}{}-{}", folder.string(),
                   kLastEntriesPrefix, index_of(host), ring);
  shared.host = host;
  shared.ring_number = ring;
  shared.endpoints = network.endpoints();
  shared.first_endpoint = network.endpoint_node({});
  for (uint32_t station = 0; station < stations.size(); ++station)
    shared.node_of_station.at(station) = network.endpoint_node(stations.endpoint_at(station));
}

void EntryLog::add(const Entry& entry, uint64_t frame) noexcept {
  if (!shared_) return;
  const uint64_t count = shared_->count.load(std::memory_order_relaxed);
  shared_->latest[count % Shared::kEntries] = {entry, frame};
  shared_->count.store(count + 1, std::memory_order_release);
}

void EntryLog::note_time(RunTime now) noexcept {
  if (shared_)
    shared_->start_by_system_clock =
        std::chrono::system_clock::now().time_since_epoch() - now.time_since_epoch();
}

// The lock makes whoever rescues the host's files wait for this one, and for its process to end. A disk that
// takes no file is no reason to leave the ring unkept.
RingKeeper::Epilogue EntryLog::prepare_epilogue(int file) {
  if (::lseek(file, 0, SEEK_END) != sizeof(Shared)) return {};
  const std::shared_ptr<const Shared> shared = Shared::map(file);
  const int part = ::open(shared->path.data(), O_WRONLY | O_CREAT | O_EXCL, 0600);
  if (part < 0) return {};
  ::flock(part, LOCK_EX);
  return [shared, part](PacketRing& ring) {
    if (shared->start_by_system_clock.load() != Nanos{0}) shared->write_last(ring, part);
  };
}

}  // namespace skein
