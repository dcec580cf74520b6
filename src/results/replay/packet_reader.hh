#pragma once

#include <filesystem>
#include <optional>
#include <unordered_map>

#include "record/run_records.hh"
#include "results/report/result_table.hh"

namespace skein {

// Turns the rows of a packets.csv back into records. A row that skein would not have written is an
// InputError.
class PacketReader {
 public:
  // `header` names the nodes, and must outlive the reader.
  PacketReader(const std::filesystem::path& folder, const RunHeader& header);

  // In order of `sent`, then of id. An unconfirmed packet is due at kNever.
  std::optional<Ending> next();

 private:
  Entry entry() const;
  NodeId node(std::string_view heading) const;
  template <typename Number>
  Number number(std::string_view heading) const;
  template <typename Enum>
  Enum named(std::string_view heading) const;

  const RunHeader& header_;
  std::unordered_map<std::string_view, NodeId> nodes_;
  ResultTable table_;
  std::pair<RunTime, PacketId> last_{};
};

}  // namespace skein
