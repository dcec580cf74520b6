#include "model/scenario/row_spans.hh"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace skein {
namespace {

// Here and below, `add` takes a span's two ends and a function that names it.
template <typename Add>
void each_link_span(const OwnLinks& links, const Add& add) {
  struct Contact {
    std::pair<size_t, size_t> ends;
    const LinkTable* table = nullptr;
    const LinkTable::Row* row = nullptr;
  };
  std::vector<Contact> contacts;
  std::unordered_map<std::string_view, size_t> numbers;
  for (const auto& table : links.tables) {
    std::vector<size_t> number_of(table->names.size());
    for (size_t at = 0; at < number_of.size(); ++at)
      number_of[at] = numbers.try_emplace(table->names[at], numbers.size()).first->second;
    for (const LinkTable::Row& row : table->rows)
      contacts.push_back({std::minmax(number_of[row.a], number_of[row.b]), table.get(), &row});
  }
  std::ranges::stable_sort(contacts, {}, [](const Contact& one) { return std::pair{one.ends, one.row->at}; });
  const Contact* before = nullptr;
  for (const Contact& one : contacts) {
    const auto named = [&](const char* noun) {
      return [&one, noun] { return fmt::format("{}:{}: {}", one.table->file, one.row->line, noun); };
    };
    add(one.row->at, one.row->until, named("this row"));
    if (before != nullptr && before->ends == one.ends)
      add(before->row->until, one.row->at, named("the gap before this row"));
    before = &one;
  }
}

// A row holds until the next for its link, or for its node and destination. Where the run starts part of the
// way through the file, nobody wrote what its two ends leave of a row.
template <typename Add>
void each_route_span(const RouteFile& file, RunTime run_end, const Add& add) {
  std::unordered_map<uint64_t, RunTime> replaced_at;
  for (auto row = file.rows.rbegin(); row != file.rows.rend() && row->time >= file.clock_start; ++row) {
    RunTime& next =
        replaced_at.try_emplace(uint64_t{row->nodes[0]} << 32 | row->nodes[1], kNever).first->second;
    const RunTime start = file.start_of(*row);
    const RunTime end = std::exchange(next, start);
    if (file.clock_start == Nanos{0} || end <= run_end)
      add(start, end, [&] { return file.origin(*row) + ": this row"; });
  }
}

}  // namespace

RowSpans spans_of_rows(const Scenario& scenario, const std::function<bool(RunTime, RunTime)>& is_wanted) {
  RowSpans spans;
  const auto add = [&](RunTime from, RunTime until, const auto& name) {
    if (from >= until || !is_wanted(from, until)) return;
    if (const auto [span, is_new] = spans.try_emplace({from, until}); is_new) span->second = name();
  };
  each_link_span(scenario.own_links, add);
  for (const auto& file : {scenario.routing.weights, scenario.routing.next_hops}) {
    if (file) each_route_span(*file, RunTime{scenario.duration}, add);
  }
  return spans;
}

}  // namespace skein
