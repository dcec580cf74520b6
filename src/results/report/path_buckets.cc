#include "results/report/path_buckets.hh"

#include <cmath>

#include "results/report/result_table.hh"

namespace skein {
namespace {

constexpr size_t kMostPoints = 200'000;
// A watch that began just before its epoch's end says little about load.
constexpr int64_t kLeastSpanNs = 1'000'000;

struct Sums {
  double bits = 0, capacity_bits = 0;
  int64_t span_ns = 0, backlog_ns = 0, queue_full = 0;
};

// Over the buckets of one kind.
struct Worst {
  double load = 0;
  int64_t backlog_ns = 0, queue_full = 0;

  void add(const Sums& sums) {
    if (sums.span_ns >= kLeastSpanNs && sums.capacity_bits > 0)
      load = std::max(load, sums.bits / sums.capacity_bits);
    backlog_ns = std::max(backlog_ns, sums.backlog_ns);
    queue_full += sums.queue_full;
  }
};

}  // namespace

void add_path_buckets(const std::filesystem::path& folder,
                      const std::map<std::pair<std::string, std::string>, size_t>& chosen,
                      int64_t interval_ns, nlohmann::json& pairs) {
  if (!std::filesystem::exists(folder / "buckets.csv")) return;
  // For each pair, kind and interval.
  std::map<size_t, std::map<std::string, std::map<int64_t, Worst>>> worst;
  std::map<std::tuple<size_t, std::string, std::string, std::string>, Sums> open;
  int64_t interval = 0;
  const auto close = [&] {
    for (const auto& [bucket, sums] : std::exchange(open, {}))
      worst[std::get<0>(bucket)][std::get<1>(bucket)][interval].add(sums);
  };
  for (ResultTable table(folder / "buckets.csv",
                         {"time_ns", "span_ns", "from", "to", "bucket", "node", "bucket_to", "rate_bps",
                          "bytes", "queue_full", "backlog_ns"});
       table.next();) {
    const auto pair = chosen.find({table.text("from"), table.text("to")});
    if (pair == chosen.end()) continue;
    if (const int64_t now = table.integer("time_ns") / interval_ns; now != interval) {
      close();
      interval = now;
    }
    Sums& sums = open[{pair->second, table.text("bucket"), table.text("node"), table.text("bucket_to")}];
    sums.bits += 8 * table.number("bytes");
    sums.capacity_bits += table.number("rate_bps") * table.number("span_ns") / 1e9;
    sums.span_ns += table.integer("span_ns");
    sums.backlog_ns = std::max(sums.backlog_ns, table.integer("backlog_ns"));
    sums.queue_full += table.integer("queue_full");
  }
  close();

  size_t points = 0;
  for (const auto& [pair, kinds] : worst) {  // The busiest pairs come first.
    for (const auto& [kind, intervals] : kinds) {
      nlohmann::json& rows = pairs[pair]["buckets"][kind];
      for (const auto& [number, one] : intervals)
        rows.push_back({number, std::round(one.load * 1e6) / 1e6, one.backlog_ns, one.queue_full});
      points += intervals.size();
    }
    if (points >= kMostPoints) return;
  }
}

}  // namespace skein
