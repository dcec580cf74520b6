#include "dataplane/front/page_bytes.hh"

#include <algorithm>
#include <cstring>
#include <span>
#include <tuple>
#include <vector>

#include "base/bytes.hh"

namespace skein {
namespace {

auto lists_of(auto& page) {
  auto& [copies, summaries] = page;
  return std::tie(copies, summaries);
}

bool is_sound(const Copy& copy, const EngineSetup& setup) {
  const Network& network = setup.network;
  return network.is_router(copy.course.node()) && !copy.course.is_real() &&
         index_of(copy.to) < network.routers() + network.terminals() &&
         copy.identity.flow < setup.demand.flow_count() && copy.window * kWindow < Feed::kPageSpan;
}

bool is_sound(const BucketSummary& summary, const EngineSetup& setup) {
  return setup.network.is_router(summary.from) && setup.network.is_router(summary.to);
}

template <typename Item>
void append_list(const std::vector<Item>& items, std::string& bytes) {
  append_values(bytes, static_cast<uint32_t>(items.size()));
  if (!items.empty()) bytes.append(bytes_of(items.front()).data(), items.size() * sizeof(Item));
}

template <typename Item>
bool take_list(std::string_view& bytes, const EngineSetup& setup, std::vector<Item>& items) {
  uint32_t count = 0;
  if (!take_values(bytes, count) || bytes.size() / sizeof(Item) < count) return false;
  if (count == 0) return true;
  items.resize(items.size() + count);
  const std::span added = std::span{items}.last(count);
  std::memcpy(added.data(), bytes.data(), added.size_bytes());
  bytes.remove_prefix(added.size_bytes());
  return std::ranges::all_of(added, [&](const Item& item) { return is_sound(item, setup); });
}

}  // namespace

bool is_blank(const Feed::Page& page) {
  return std::apply([](const auto&... list) { return (list.empty() && ...); }, lists_of(page));
}

void append_page(const Feed::Page& page, std::string& bytes) {
  std::apply([&](const auto&... list) { (append_list(list, bytes), ...); }, lists_of(page));
}

bool take_page(std::string_view& bytes, const EngineSetup& setup, Feed::Page& page) {
  return std::apply([&](auto&... list) { return (take_list(bytes, setup, list) && ...); }, lists_of(page));
}

void erase_page(Feed::Page& page) {
  std::apply([](auto&... list) { (list.clear(), ...); }, lists_of(page));
}

}  // namespace skein
