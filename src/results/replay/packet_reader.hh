#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <optional>
#include <unordered_map>

#include "record/run_records.hh"
#include "results/report/table_pieces.hh"

namespace skein {

// Turns the rows of a packets.csv back into records, on several threads. A row that skein would not have
// written is an InputError.
class PacketReader {
 public:
  // `header` names the nodes, and must outlive the reader.
  PacketReader(const std::filesystem::path& folder, const RunHeader& header);

  // In order of `sent`, then of id. An unconfirmed packet is due at kNever.
  std::optional<Ending> next();

 private:
  class Rows;

  void read_ahead();

  const RunHeader& header_;
  std::unordered_map<std::string_view, NodeId> nodes_;
  const ResultTable table_;
  const std::vector<TablePiece> chunks_ = pieces_of(table_);
  const size_t most_ahead_ = items_at_once(chunks_.size());
  size_t taken_ = 0;  // Of chunks_.
  std::deque<std::future<std::vector<Ending>>> ahead_;
  std::vector<Ending> packets_;
  size_t given_ = 0;  // Of packets_.
};

}  // namespace skein
