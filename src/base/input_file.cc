#include "base/input_file.hh"

#include <fmt/format.h>

#include "base/errors.hh"

namespace skein {

void InputFile::warn(std::string_view problem) { warnings.push_back(fmt::format("{}: {}", name, problem)); }

void InputFile::reject(Flaw flaw, std::string_view problem) {
  if (!waivers.flaws.contains(flaw)) throw InputError(fmt::format("{}: {}", name, problem));
  warn(problem);
}

bool InputFile::applies(Rule rule, std::string_view particulars) {
  if (follows(rule)) return true;
  warn(waivers.warning(rule, particulars));
  return false;
}

std::vector<std::string_view> InputFile::known(std::vector<std::string_view> headings) const {
  std::erase_if(headings, [&](std::string_view heading) { return waivers.headings.contains(heading); });
  return headings;
}

}  // namespace skein
