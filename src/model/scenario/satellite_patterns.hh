#pragma once

#include <optional>

#include "model/orbit/constellation.hh"
#include "model/scenario/names.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// Whether a name has the shell's wildcards, and whether it fits one that has.
bool is_pattern(std::string_view text);
bool fits_pattern(const std::string& name, const std::string& pattern);

// Finds the satellites that a scenario names. A catalogue's names follow from its orbits, so the first call
// works those out.
class SatellitePatterns {
 public:
  // Requires its sky.
  explicit SatellitePatterns(const Scenario& scenario) : scenario_(scenario) {}

  // Those of `key`, in ascending order. It is a name or a pattern, or a list of them, and each must fit one.
  std::vector<uint32_t> read(Section& section, std::string_view key);

  // These two require that read() has given the satellite.
  std::string name(uint32_t satellite) const { return sky_->name(satellite); }
  LatLon place_at_start(uint32_t satellite) const;

 private:
  const Scenario& scenario_;
  std::optional<Constellation> sky_;
  Names names_{"satellite"};
};

}  // namespace skein
