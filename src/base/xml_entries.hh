#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/input_file.hh"

namespace skein {

// One entry of a file that labels each value, such as an object of a JSON list.
using NamedValues = std::map<std::string, std::string, std::less<>>;

// What is within one element, at any depth. Namespaces are ignored.
struct XmlEntry {
  // The text of the first element of each name. One with a `name` attribute has the key "@NAME", and so has
  // any element <NAME> in KML's ExtendedData.
  NamedValues values;
  std::map<std::string, std::vector<std::string>, std::less<>> texts;  // Of all the elements of each name.
  NamedValues attributes;                                              // The entry's own.
};

// One for each element called `entry`. Throws InputError unless `text`, which is of `file`, is XML.
std::vector<XmlEntry> xml_entries(std::string_view text, InputFile& file, std::string_view entry);
// The same, one at a time.
void read_xml_entries(std::string_view text, InputFile& file, std::string_view entry,
                      const std::function<void(XmlEntry)>& take);

}  // namespace skein
