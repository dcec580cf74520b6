#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "results/merge/in_order.hh"
#include "results/merge/part.hh"

// A table is merged one window of keys at a time. Parts are nearly in key order, so a window's records lie in
// a few segments of each, and memory does not grow with the run.
namespace skein {

// Ascending ranges that together hold every key of these kinds, each from about a megabyte of parts, or up to
// four where long delays at a high rate would have many segments read for each.
std::vector<KeyRange> cut_windows(std::span<const Part> parts, Kinds kinds);

// Visits the records of these kinds whose keys are in `window`, part by part and in the order written.
// If there is a `visit_batch`, it gets batches whole, with any other keys that they hold.
void read_window(std::span<const Part> parts, Kinds kinds, KeyRange window,
                 const std::function<void(HostId, const Record&)>& visit,
                 const BatchVisitor& visit_batch = {});

template <typename Kind>
struct Written {
  HostId host{};
  Kind record;
};

struct EveryRecord {
  bool operator()(const auto& /*record*/) const { return true; }
};

// Gives `work` each window's `wanted` records, sorted by `order`, on several threads; then gives `take` what
// it returned, in order. `order` must sort by sort_key first. Ties stay in the order of hosts, then of
// writing.
template <typename Kind, typename Order, typename Work, typename Take, typename Wanted = EveryRecord>
void merge_table(std::span<const Part> parts, const Order& order, const Work& work, const Take& take,
                 const Wanted& wanted = {}) {
  const auto merge_window = [&](KeyRange window) {
    std::vector<Written<Kind>> records;
    read_window(parts, kKinds<Kind>, window, [&](HostId host, const Record& record) {
      if (const Kind& found = std::get<Kind>(record); wanted(found)) records.push_back({host, found});
    });
    std::stable_sort(records.begin(), records.end(),
                     [&](const auto& a, const auto& b) { return order(a.record) < order(b.record); });
    return work(std::move(records));
  };
  in_order(cut_windows(parts, kKinds<Kind>), merge_window, take);
}

}  // namespace skein
