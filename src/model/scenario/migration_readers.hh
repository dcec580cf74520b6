#pragma once

#include "model/scenario/heading.hh"
#include "model/scenario/xml_track.hh"

// The two earlier ways of reading that are more than a rule left out. They must never change.
namespace skein {

// In place of read_heading, without Rule::kUnitsAsWritten. Outside brackets it sees only ASCII letters and
// digits, in any case.
std::optional<Heading> read_earlier_heading(std::string_view heading, std::string_view name,
                                            const Range& range);
// In place of xml_points, without Rule::kXmlTrackModes. It warns if the two differ.
std::vector<XmlPoint> earlier_xml_points(std::string_view text, InputFile& file);

}  // namespace skein
