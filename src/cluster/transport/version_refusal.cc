#include "cluster/transport/version_refusal.hh"

#include <regex>

namespace skein {

std::optional<Greeting> greeting_wanted_by(const std::string& refusal) {
  static const std::regex kVersion(R"(the host runs skein (\S{1,32}) \(protocol ([0-9]{1,9})\))");
  std::smatch found;
  if (!std::regex_search(refusal, found, kVersion)) return std::nullopt;
  return Greeting{.protocol = static_cast<uint32_t>(std::stoul(found[2])), .version = found[1]};
}

}  // namespace skein
