#pragma once

namespace skein {

// Joins lambdas into one visitor for std::visit.
template <typename... Each>
struct Overloaded : Each... {
  using Each::operator()...;
};
template <typename... Each>
Overloaded(Each...) -> Overloaded<Each...>;

}  // namespace skein
