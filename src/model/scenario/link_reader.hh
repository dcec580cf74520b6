#pragma once

#include "model/scenario/file_start.hh"

namespace skein {

// Reads a terminal's `links`. Each becomes an Endpoint: see LinkRole.
class LinkReader {
 public:
  // `endpoint` has its name and host, and is to be the scenario's next. It becomes the first link.
  LinkReader(Reading& reading, Section& section, Names& host_names, Endpoint& endpoint);

  // Once all the endpoints that the scenario lists have their stacks' settings.
  void add_later_links();

 private:
  Endpoint read_link(Section& link);
  void require_heir(std::string_view key) const;
  void require_heirs_of_handover() const;
  void require_one_track() const;
  void read_avoided(size_t rank);

  Reading& reading_;
  Section& section_;
  Names& host_names_;
  Endpoint common_;
  SharedStart start_;
  std::vector<Section*> links_;
  std::vector<uint32_t> positions_;  // Of each, in Scenario::endpoints.
  Names names_{"link"};
};

// The key `shells`, if the section has it.
void read_dish_shells(Section& section, DishRules& rules);

}  // namespace skein
