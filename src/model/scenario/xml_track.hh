#pragma once

#include "model/scenario/track_builder.hh"

namespace skein {

// As the file has them, in degrees and metres.
struct XmlPoint {
  std::string time, lat, lon, altitude;
  bool jumps = false;  // From the point before.

  bool operator==(const XmlPoint&) const = default;
};

XmlPoint kml_point(std::string time, std::string_view coordinates);

// These throw InputError.
void check_kml_pairs(std::string_view file_name, size_t times, size_t places);
std::vector<XmlPoint> xml_points(std::string_view text, InputFile& file);  // From GPX or KML.
FileTrack track_through(const std::vector<XmlPoint>& points, InputFile& file);

}  // namespace skein
