#include "model/topology/forks.hh"

#include <bit>
#include <utility>

namespace skein {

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

void Forks::set_forks(std::span<const Fork> forks, std::vector<Branch> branches) {
  branches_ = std::move(branches);
  places_.assign(std::bit_ceil(2 * forks.size() + 2), {});
  place_shift_ = 64 - std::countr_zero(places_.size());
  for (const Fork& fork : forks) {
    size_t place = first_place(fork.router, fork.column);
    while (places_[place].first_branch != UINT32_MAX) place = (place + 1) & (places_.size() - 1);
    places_[place] = fork;
    routers_[fork.router].has_forks = true;
  }
}

}  // namespace skein
