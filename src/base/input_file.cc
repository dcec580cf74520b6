#include "base/input_file.hh"

#include <fmt/format.h>

#include "base/errors.hh"

namespace skein {

void InputFile::warn(std::string_view problem) { warnings.push_back(fmt::format("{}: {}", name, problem)); }

void InputFile::warn_of_format(std::string_view problem) {
  warn(fmt::format("{}, as in every scenario of format {}; set format = {} to change that", problem, format,
                   kScenarioFormat));
}

void InputFile::reject(std::string_view problem, int since_format) {
  if (format >= since_format) throw InputError(fmt::format("{}: {}", name, problem));
  warn(problem);
}

}  // namespace skein
