#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/orbit/bearing.hh"

namespace skein {

// The parts of a terminal's sky through which it has no link.
class Obstructions {
 public:
  struct Cover {
    bool is_blocked = false;
    double margin_deg = 0;  // The same is true of every direction that is nearer than this.
  };

  virtual ~Obstructions() = default;
  virtual Cover at(Bearing bearing) const = 0;
};

class SectorList final : public Obstructions {
 public:
  // Clockwise from `from_deg`.
  struct Sector {
    double from_deg = 0, width_deg = 360;
    double bottom_deg = 0, top_deg = 90;
  };

  explicit SectorList(std::vector<Sector> sectors) : sectors_(std::move(sectors)) {}
  Cover at(Bearing bearing) const override;

 private:
  std::vector<Sector> sectors_;
};

// A dish's own map: a disc in a square of pixels, whose distances from the zenith's are their angles from it.
class SkyMap final : public Obstructions {
 public:
  struct Picture {
    size_t side = 0;
    std::vector<bool> is_blocked;  // Row by row, from the top left.
    double rim_deg = 80;           // From the middle to an edge.
    // For a map in the dish's frame: its middle, whose azimuth is down, with the next quarter to the right.
    // Otherwise the middle is the zenith, north is up and east is right.
    std::optional<Bearing> boresight;
  };

  explicit SkyMap(Picture picture);
  Cover at(Bearing bearing) const override;

 private:
  Picture picture_;
  std::vector<uint16_t> rings_alike_;  // For each pixel: how many squares round it are all as it is.
};

}  // namespace skein
