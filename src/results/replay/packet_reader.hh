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
  struct Chunk {
    std::string_view rows;
    size_t line = 0;
    std::future<std::vector<Ending>> packets;
  };

  void read_ahead();

  const RunHeader& header_;
  std::unordered_map<std::string_view, NodeId> nodes_;
  const ResultTable table_;
  TablePiece unread_;
  size_t most_ahead_ = 0;
  std::deque<Chunk> ahead_;
  std::vector<Ending> packets_;
  size_t given_ = 0;  // Of packets_.
};

}  // namespace skein
