#include "results/replay/packet_reader.hh"

#include <fmt/format.h>

#include <utility>

#include "model/topology/fleets.hh"
#include "record/fields.hh"
#include "results/merge/in_order.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

std::pair<RunTime, PacketId> place_of(const Ending& packet) { return {packet.entry.sent, packet.entry.id}; }

}  // namespace

// One chunk.
class PacketReader::Rows {
 public:
  Rows(const PacketReader& reader, std::string_view rows, size_t line,
       std::pair<RunTime, PacketId> after = {})
      : header_(reader.header_), nodes_(reader.nodes_), table_(reader.table_, rows, line), last_(after) {}

  std::optional<Ending> next();

 private:
  Entry entry() const;
  NodeId node(std::string_view heading) const;
  template <typename Number>
  Number number(std::string_view heading) const;
  template <typename Enum>
  Enum named(std::string_view heading) const;

  const RunHeader& header_;
  const std::unordered_map<std::string_view, NodeId>& nodes_;
  ResultTable table_;
  std::pair<RunTime, PacketId> last_;
};

PacketReader::PacketReader(const std::filesystem::path& folder, const RunHeader& header)
    : header_(header),
      table_(folder / "packets.csv", {"id",       "from",      "to",      "protocol",  "src_port",
                                      "dst_port", "bytes",     "sent_ns", "due_ns",    "released_ns",
                                      "fate",     "detail",    "node",    "hops",      "propagation_ns",
                                      "wait_ns",  "jitter_ns", "bucket",  "bucket_to", "ttl",
                                      "lag_ns",   "slip_ns",   "ecn",     "fragment"},
             {"dscp", "tie"}) {
  for (uint32_t node = 0; node < header.node_names.size(); ++node)
    nodes_[header.node_names[node]] = NodeId{node};
  for (size_t fleet = 0; fleet < header.fleets.size(); ++fleet)
    nodes_.emplace(header.fleets[fleet], fleet_node(fleet));
}

void PacketReader::read_ahead() {
  const auto parse = [this](TablePiece piece) {
    constexpr size_t kShortRowBytes = 100;
    std::vector<Ending> packets;
    packets.reserve(piece.rows.size() / kShortRowBytes);
    for (Rows reader(*this, piece.rows, piece.line); const std::optional<Ending> packet = reader.next();)
      packets.push_back(*packet);
    return packets;
  };
  while (taken_ + ahead_.size() < chunks_.size() && ahead_.size() < most_ahead_)
    ahead_.push_back(std::async(std::launch::async, parse, chunks_[taken_ + ahead_.size()]));
}

std::optional<Ending> PacketReader::next() {
  while (given_ == packets_.size()) {
    read_ahead();
    if (ahead_.empty()) return std::nullopt;
    std::vector<Ending> packets = ahead_.front().get();
    ahead_.pop_front();
    report_items("reading packets", ++taken_, chunks_.size());
    if (packets.empty()) continue;
    // Reading its first row again then says what is wrong, and where.
    if (given_ > 0 && place_of(packets.front()) <= place_of(packets_.back()))
      Rows(*this, chunks_[taken_ - 1].rows, chunks_[taken_ - 1].line, place_of(packets_.back())).next();
    packets_ = std::move(packets);
    given_ = 0;
  }
  return packets_[given_++];
}

std::optional<Ending> PacketReader::Rows::next() {
  if (!table_.next()) return std::nullopt;
  Ending packet{
      .entry = entry(), .fate = named<Fate>("fate"), .detail = named<Detail>("detail"), .due = kNever};
  const std::pair place(packet.entry.sent, packet.entry.id);
  if (place <= std::exchange(last_, place)) table_.fail("the rows are not in order of sent_ns and id");
  if (packet.detail == Detail::kUnconfirmed) return packet;
  packet.node = node("node");
  packet.due = run_time(table_.integer("due_ns"));
  if (packet.fate == Fate::kDelivered) packet.released = run_time(table_.integer("released_ns"));
  packet.hops = number<uint8_t>("hops");
  packet.propagation = Nanos{table_.integer("propagation_ns")};
  packet.wait = Nanos{table_.integer("wait_ns")};
  packet.jitter = Nanos{table_.integer("jitter_ns")};
  packet.slip = Nanos{table_.integer("slip_ns")};
  if (table_.has("bucket")) packet.bucket_to = node("bucket_to") != kNoNode ? node("bucket_to") : packet.node;
  return packet;
}

Entry PacketReader::Rows::entry() const {
  const uint8_t dscp = table_.has("dscp") ? number<uint8_t>("dscp") : 0, ecn = number<uint8_t>("ecn");
  if (dscp > 63 || ecn > 3) table_.fail(fmt::format("dscp and ecn cannot be {} and {}", dscp, ecn));
  const Entry entry{
      .id = PacketId{number<uint64_t>("id")},
      .from = node("from"),
      .to = node("to"),
      .protocol = number<uint8_t>("protocol"),
      .src_port = number<uint16_t>("src_port"),
      .dst_port = number<uint16_t>("dst_port"),
      .bytes = number<uint16_t>("bytes"),
      .sent = run_time(table_.integer("sent_ns")),
      .ttl = number<uint8_t>("ttl"),
      .tie = table_.has("tie") ? number<uint32_t>("tie") : 0,
      .lag = Nanos{table_.integer("lag_ns")},
      .fragment = number<uint8_t>("fragment") != 0,
      .ecn = ecn != 0,
      .traffic_class = table_.has("dscp") ? traffic_class_of(dscp, ecn) : TrafficClass::kUnknown};
  if (entry.from == kNoNode) table_.fail("a packet is from nowhere");
  const bool is_for_fleet = is_fleet(entry.to) && is_endpoint(header_, entry.from);
  if (entry.to != kNoNode && !is_endpoint(header_, entry.to) && !is_for_fleet)
    table_.fail("a packet is not for an endpoint");
  return entry;
}

NodeId PacketReader::Rows::node(std::string_view heading) const {
  const std::string name = table_.untrimmed_text(heading);
  if (name.empty()) return kNoNode;
  const auto found = nodes_.find(name);
  if (found == nodes_.end() || (is_fleet(found->second) && heading != "to"))
    table_.fail(fmt::format("the result's scenario.toml has no node \"{}\"", name));
  return found->second;
}

template <typename Number>
Number PacketReader::Rows::number(std::string_view heading) const {
  const int64_t value = table_.integer(heading);
  if (!std::in_range<Number>(value)) table_.fail(fmt::format("{} cannot be {}", heading, value));
  return static_cast<Number>(value);
}

template <typename Enum>
Enum PacketReader::Rows::named(std::string_view heading) const {
  const std::string name = table_.text(heading);
  for (uint64_t value = 0; value <= kGreatest<Enum>; ++value)
    if (name_of(static_cast<Enum>(value)) == name) return static_cast<Enum>(value);
  table_.fail(fmt::format("{} cannot be \"{}\"", heading, name));
}

}  // namespace skein
