#include "model/topology/forks.hh"

#include <bit>
#include <utility>

#include "model/topology/route_table.hh"

namespace skein {
namespace {

template <typename Entry>
constexpr std::array<uint8_t, 256> for_each_byte(Entry entry) {
  std::array<uint8_t, 256> all{};
  for (unsigned byte = 0; byte < all.size(); ++byte) all[byte] = entry(static_cast<uint8_t>(byte));
  return all;
}

static_assert(Forks::Glancer::kUnsure == RouteTable::entry_for(RouteTable::kNoRoute));
constexpr auto kSameEntries = for_each_byte([](uint8_t entry) { return entry; });
constexpr auto kUnsureEntries = for_each_byte([](uint8_t) { return Forks::Glancer::kUnsure; });
constexpr auto kEntriesOfTies = for_each_byte([](uint8_t ties) {
  return std::has_single_bit(ties) ? RouteTable::entry_for(static_cast<uint8_t>(std::countr_zero(ties)))
                                   : Forks::Glancer::kUnsure;
});

}  // namespace

void Forks::reset(Settings settings, std::vector<Router> routers, size_t stride, size_t columns) {
  settings_ = settings;
  routers_ = std::move(routers);
  stride_ = stride;
  uint32_t rows = 0;
  for (Router& one : routers_) one.first_tie_row = std::exchange(rows, rows + one.tie_rows);
  // With room to grow, since pages that are never touched cost nothing.
  if (const size_t bytes = rows * stride + columns; ties_.size() < bytes)
    ties_ = HugeArray<uint8_t>{2 * bytes};
}

void Forks::set_forks(std::span<const Fork> forks, std::vector<Branch> branches, const uint8_t* table) {
  branches_ = std::move(branches);
  places_.assign(std::bit_ceil(2 * forks.size() + 2), {});
  place_shift_ = 64 - std::countr_zero(places_.size());
  for (const Fork& fork : forks) {
    size_t place = first_place(fork.router, fork.column);
    while (places_[place].first_branch != UINT32_MAX) place = (place + 1) & (places_.size() - 1);
    places_[place] = fork;
    routers_[fork.router].has_forks = true;
  }
  table_ = table;
  glances_.resize(routers_.size());
  for (uint32_t number = 0; number < routers_.size(); ++number) {
    const Router& own = routers_[number];
    const bool is_plain = !own.has_forks && !own.has_dead_ports && own.tie_rows <= 1;
    glances_[number] = {own.tie_rows == 0 ? table + number * stride_ : ties(number, 0),
                        (!is_plain           ? kUnsureEntries
                         : own.tie_rows == 0 ? kSameEntries
                                             : kEntriesOfTies)
                            .data()};
  }
}

}  // namespace skein
