#include "results/replay/packet_list.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/csv.hh"
#include "base/csv_writer.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "model/topology/fleets.hh"
#include "record/ties.hh"
#include "results/replay/entry_file.hh"

namespace skein {
namespace {

class PacketList {
 public:
  PacketList(const Network& network, std::string_view text, const std::string& name)
      : network_(network), file_{name, text}, reader_(file_, columns()) {}

  uint64_t rows() const { return rows_; }
  std::optional<Entry> next() {
    constexpr int64_t kIpHeaderBytes = 20, kUdp = 17, kUsualTtl = 64;
    if (!reader_.next()) return std::nullopt;
    const RunTime sent = run_time(whole(kSent, 0, network_.scenario().duration.count() - 1));
    if (sent < std::exchange(last_sent_, sent)) reader_.fail("the rows must be in order of sent_ns");
    const auto ecn = static_cast<uint8_t>(whole(kEcn, 0, 3, 0));
    Entry entry{.id = packet_id(HostId{0}, ++rows_),
                .from = endpoint(kFrom),
                .to = endpoint(kTo),
                .protocol = static_cast<uint8_t>(whole(kProtocol, 0, UINT8_MAX, kUdp)),
                .src_port = static_cast<uint16_t>(whole(kSrcPort, 0, UINT16_MAX, 0)),
                .dst_port = static_cast<uint16_t>(whole(kDstPort, 0, UINT16_MAX, 0)),
                .bytes = static_cast<uint16_t>(whole(kBytes, kIpHeaderBytes, UINT16_MAX)),
                .sent = sent,
                .ttl = static_cast<uint8_t>(whole(kTtl, 1, UINT8_MAX, kUsualTtl)),
                .ecn = ecn != 0,
                .traffic_class = traffic_class_of(static_cast<uint8_t>(whole(kDscp, 0, 63, 0)), ecn)};
    if (entry.from == entry.to) reader_.fail("a packet from an endpoint to itself never enters the network");
    ties_.number(entry);
    return entry;
  }

 private:
  enum Column : uint8_t { kSent, kFrom, kTo, kBytes, kProtocol, kSrcPort, kDstPort, kTtl, kEcn, kDscp };

  static std::vector<CsvColumn> columns() {
    std::vector<CsvColumn> all;
    for (const char* const heading :
         {"sent_ns", "from", "to", "bytes", "protocol", "src_port", "dst_port", "ttl", "ecn", "dscp"})
      all.push_back({.headings = {heading}, .required = all.size() <= kBytes, .may_be_large = true});
    return all;
  }

  int64_t whole(Column column, int64_t least, int64_t most, std::optional<int64_t> if_empty = {}) {
    const std::string_view cell = reader_.text(column);
    if (cell.empty() && if_empty) return *if_empty;
    const double value = reader_.number(column);
    if (value != std::floor(value) || value < static_cast<double>(least) ||
        value > static_cast<double>(most)) {
      reader_.fail(fmt::format("{} must be a whole number from {} to {}, not \"{}\"", reader_.heading(column),
                               least, most, cell));
    }
    return static_cast<int64_t>(value);
  }

  NodeId endpoint(Column column) const {
    const std::string_view name = without_text_mark(reader_.text(column));
    std::optional<NodeId> node = network_.find(name);
    if (!node && column == kTo) node = find_fleet(network_, name);
    if (!node || network_.is_router(*node))
      reader_.fail(fmt::format("the scenario has no endpoint \"{}\"", name));
    return *node;
  }

  const Network& network_;
  InputFile file_;
  CsvReader reader_;
  RunTime last_sent_{};
  Ties ties_;
  uint64_t rows_ = 0;
};

}  // namespace

uint64_t write_listed_entries(const Network& network, const std::filesystem::path& list,
                              const std::filesystem::path& entries) {
  const std::string text = read_file(list);
  PacketList packets{network, text, list.string()};
  EntryFile file{entries};
  while (const std::optional<Entry> entry = packets.next()) file.add(*entry);
  file.finish();
  return packets.rows();
}

void check_listed_entries(const Network& network, const std::filesystem::path& list) {
  const std::string text = read_file(list);
  for (PacketList packets{network, text, list.string()}; packets.next();) continue;
}

}  // namespace skein
