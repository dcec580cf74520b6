#pragma once

#include <map>

#include "model/scenario/matrix_file.hh"
#include "model/scenario/reading.hh"

namespace skein {

// Reads the entries of `traffic` that have a `matrix`. Each city that one names becomes a group.
class MatrixReader {
 public:
  explicit MatrixReader(Reading& reading) : reading_(reading) {}

  // `common` has the entry's other settings. Returns one Traffic for each span of time in which some demands
  // send, and at least one.
  std::vector<Traffic> read(Section& section, const Traffic& common);

 private:
  struct Named {
    std::string words;                     // For messages.
    std::optional<DemandMatrix::End> end;  // Unless no demand can end there.
  };

  void list_names();
  FoundEnd find_end(std::string_view name);
  uint32_t group_for_city(std::string_view name, LatLon place);
  [[noreturn]] void refuse_unknown(std::string_view name) const;
  void warn_of_full_cities(std::span<const Traffic> spans);

  Reading& reading_;
  bool has_names_ = false;
  std::multimap<std::string, Named> named_;               // By their caseless names.
  std::map<std::pair<double, double>, uint32_t> cities_;  // Groups, by latitude and longitude.
};

// How many flows a demand is made of: one for each terminal of its larger end.
uint32_t flows_of(const Scenario& scenario, const DemandMatrix& matrix, const DemandMatrix::Row& row);

}  // namespace skein
