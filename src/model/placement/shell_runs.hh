#pragma once

#include <span>
#include <vector>

#include "base/random.hh"

namespace skein {

// Lays planes out in a row, shell by shell, and gives each host one run of that row in proportion to its
// speed. A shell is then cut only where a run ends. Every host gets a plane if there are enough.
class ShellRuns {
 public:
  // A shell is the planes that links join. `shell_of` has a number for each plane that only they share.
  ShellRuns(std::span<const uint32_t> shell_of, std::span<const double> weights,
            std::span<const double> speeds);

  // Each plane's host, with shells, planes and hosts in their own order.
  std::vector<uint32_t> in_order() const;
  // With shells and hosts in a random order, and each shell from a random plane on. A run that would end near
  // the end of a shell ends there.
  std::vector<uint32_t> shuffled(Random& random) const;

 private:
  using Shells = std::vector<std::vector<uint32_t>>;

  std::vector<uint32_t> deal(const Shells& shells, std::span<const uint32_t> hosts, double slack) const;

  Shells shells_;
  std::vector<uint32_t> hosts_;
  std::vector<double> weights_, speeds_;
};

}  // namespace skein
