#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/waivers.hh"

namespace skein {

// A user's file while it is read, and what its reader has to say about it.
struct InputFile {
  std::string name;  // For messages.
  std::string_view bytes;
  Waivers waivers;  // Of the scenario that names it.
  std::vector<std::string> warnings;

  // Says that something was left out, or is doubtful.
  void warn(std::string_view problem);
  // For what cannot be read rightly. Throws InputError, or warns if the flaw is waived.
  void reject(Flaw flaw, std::string_view problem);

  bool follows(Rule rule) const { return waivers.follows(rule); }
  // The same, where the rule makes a difference to this file. It warns if the rule is waived.
  bool applies(Rule rule, std::string_view particulars = {});
  // Those that are not waived.
  std::vector<std::string_view> known(std::vector<std::string_view> headings) const;
};

}  // namespace skein
